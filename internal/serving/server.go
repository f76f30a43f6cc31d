// Package serving answers clients' reads on a node: it builds self-contained
// replies from the node's records and commitment state, and refers the client
// to other nodes for what the node lacks.
package serving

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cache"
	"github.com/nuvola-mesh/nuvola/internal/lookup"
	"github.com/nuvola-mesh/nuvola/internal/replication"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// readCacheSize keeps stored records in memory from a Get to its GetRange requests.
	readCacheSize = 2 << 20
	// alternativeCount other holders accompany a payload that needs a transfer.
	alternativeCount = 6
	// Above maxCacheUtilization of its uplink, a node sends the clients of a record
	// that it only caches to its peers closest to the record, which cache it in turn.
	// Bootnodes see every hot key first, and would otherwise serve them all.
	maxCacheUtilization = 0.4
	// Only provenRedirectRate redirects per second carry the envelope, which is 80% of
	// their size. More would displace the cache fills that end an overload.
	provenRedirectRate = 20
	// A holder fills its reply up to pairSize with the start of the payload. The
	// gap between the two datagrams gives the client a first estimate of its downlink.
	pairSize = 2 * transport.FragmentSize
	// maxInlineSize bounds a reply that has the whole payload. Every holder that is
	// asked sends it, and one lost fragment loses all of it.
	maxInlineSize = 4 * transport.FragmentSize
	// A holder uses the credit of a Get for at most maxPushTime. One round trip later, others can help.
	maxPushTime = 80 * time.Millisecond
)

// Server answers Get and GetRange. It is safe for concurrent use.
type Server struct {
	archive *replication.Archive
	table   *routing.Table
	uplink  *uplink.Uplink
	// isReconciled reports whether the node holds everything that it should.
	isReconciled func() bool
	readCache    *cache.Cache
	Cancellations
	filler          *cache.Filler
	provenRedirects *rate.Limiter
	fills           *fillTracker
}

// NewServer returns the server of a node.
func NewServer(archive *replication.Archive, table *routing.Table, sender *uplink.Uplink, filler *cache.Filler, isReconciled func() bool) *Server {
	return &Server{
		archive: archive, table: table, uplink: sender, filler: filler, isReconciled: isReconciled,
		readCache: cache.New(readCacheSize), provenRedirects: rate.NewLimiter(provenRedirectRate, provenRedirectRate), fills: newFillTracker(),
	}
}

// ServeGet answers message, which is that of request, and returns the reply. It may read the disk.
func (s *Server) ServeGet(ctx context.Context, request *transport.Request, message *wire.Get) *wire.GetReply {
	found := s.resolveKey(message.Key())
	reply := s.buildGetReply(request.From, message, found, request.ReplyLimit)
	start := len(reply.Payload)
	if !request.IsValidated || message.Credit == 0 || reply.Availability != wire.AvailabilityHeld || start == reply.Layout.GetSize() {
		request.Reply(reply)
		return reply
	}
	pushed := found.entry.GetPayloadRange(message.Kind, start, start+min(int(message.Credit), int(s.uplink.GetRate()*maxPushTime.Seconds())+1))
	reply.PushedSize = uint32(len(pushed))
	encoded, priority := wire.Encode(reply), s.getPriority(request.From, message.Purpose)
	firstIndex := transport.CountFragments(len(encoded))
	fragmentCount := firstIndex + transport.CountFragments(len(pushed))
	s.uplink.SendFragments(ctx, request.From, uplink.PriorityReply, request, 0, fragmentCount, encoded)
	<-s.uplink.SendFragments(ctx, request.From, priority, request, firstIndex, fragmentCount, pushed)
	return reply
}

// AnswerGet returns the reply to a request without a credit. A replyLimit above
// transport.MaxMessageSize is that of a local caller, and includes any payload that fits.
func (s *Server) AnswerGet(request *wire.Get, replyLimit int) *wire.GetReply {
	return s.buildGetReply(netip.AddrPort{}, request, s.resolveKey(request.Key()), replyLimit)
}

func (s *Server) buildGetReply(requester netip.AddrPort, request *wire.Get, found resolution, replyLimit int) *wire.GetReply {
	if request.Purpose == wire.PurposeInteractive {
		s.countDemand(request.Kind, found)
	}
	reply := &wire.GetReply{Envelope: found.envelope}
	if request.KnownCheckpoint == wire.ComputeDigest(reply.Envelope.Checkpoint) {
		reply.Envelope.Checkpoint, reply.OmitsCheckpoint = nil, true
	}
	if found.entry != nil {
		s.announcePayload(reply, requester, request, found, replyLimit)
		return reply
	}
	if s.isAbsent(found.id) {
		reply.Availability = wire.AvailabilityAbsent
	}
	maxCount := min(max(0, replyLimit-reply.BoundSize())/wire.MaxContactSize, wire.MaxReferralCount)
	reply.Contacts, reply.ReferralKind = s.table.SelectReferral(found.id.Position(), int(request.ReferralCount), maxCount, routing.SharedRandom, time.Now())
	return reply
}

// announcePayload completes the reply of a holder.
func (s *Server) announcePayload(reply *wire.GetReply, requester netip.AddrPort, request *wire.Get, found resolution, replyLimit int) {
	reply.Availability, reply.Layout = wire.AvailabilityHeld, found.entry.BuildLayout(request.Kind)
	size, referralCount := reply.Layout.GetSize(), min(int(request.ReferralCount), alternativeCount)
	backlog := s.uplink.GetBacklog(requester, s.getPriority(requester, request.Purpose))
	reply.BacklogMilliseconds = uint16(min(backlog, wire.MaxBacklog).Milliseconds())
	if size > transport.FragmentSize && (backlog > wire.BusyBacklog || !s.admitRead(request.Purpose, size)) {
		if !s.provenRedirects.Allow() {
			*reply = wire.GetReply{}
		}
		reply.Availability, reply.Contacts = wire.AvailabilityBusy, s.selectRedirects(found.id, referralCount)
		return
	}
	if replyLimit <= transport.MaxMessageSize {
		replyLimit = min(replyLimit, maxInlineSize)
	}
	if size <= max(0, replyLimit-reply.BoundSize()) {
		reply.Payload = found.entry.GetPayload(request.Kind)
		return
	}
	reply.Contacts, reply.ReferralKind = s.table.SelectReferral(found.id.Position(), referralCount, referralCount, routing.SharedRandom, time.Now())
	if s.uplink.GetUtilization() > maxCacheUtilization && !s.archive.Has(found.id) && request.Purpose != wire.PurposeCache {
		reply.Availability = wire.AvailabilityBusy
		return
	}
	reply.Payload = found.entry.GetPayloadRange(request.Kind, 0, min(replyLimit, pairSize)-reply.BoundSize())
}

func (s *Server) admitRead(purpose wire.Purpose, size int) bool {
	return purpose != wire.PurposeCache || s.fills.admitFill(s.uplink.ComputeSendTime(size), time.Now())
}

func (s *Server) countDemand(kind content.Kind, found resolution) {
	if found.entry == nil && found.missingKey != nil {
		s.filler.ObserveMiss(found.id, *found.missingKey, time.Now())
	}
	hasPayload := kind != content.KindHeader && kind != content.KindTile
	if hasPayload && found.envelope.IsProven && found.envelope.Number+lookup.TipBlockCount >= s.archive.GetState().Checkpoint().CommittedCount() {
		s.filler.ObserveTipRequest(time.Now())
	}
}

// selectRedirects returns the peers that an overloaded node sends a client to.
// Half are known caches, or else other owners. The rest are random nodes, which
// cache the record if they are asked for it often.
func (s *Server) selectRedirects(id content.ID, count int) []wire.Contact {
	caches := s.fills.sampleCaches(id, count/2)
	others := s.table.SamplePeers(0, 0, count-count/2, time.Now())
	owners, _ := s.table.SelectReferral(id.Position(), count/2-len(caches), 0, routing.SharedRandom, time.Now())
	return routing.SampleSlice(slices.Concat(caches, owners, others), count)
}

// BuildReply returns the self-contained reply for key, or nil if the node lacks the piece.
func (s *Server) BuildReply(key content.Key) *content.Reply {
	found := s.resolveKey(key)
	if found.entry == nil {
		return nil
	}
	return &content.Reply{Envelope: found.envelope, Payload: found.entry.GetPayload(key.Kind)}
}

// isAbsent reports whether the node can say that it would hold the record if
// it were saved, which only its core and the closest nodes must. It cannot
// while enough nodes to hold every copy are down.
func (s *Server) isAbsent(id content.ID) bool {
	position := id.Position()
	return s.isReconciled() && s.archive.Covers(position) && !s.archive.Has(id) &&
		(position^s.table.GetPosition() <= s.archive.CoreRadius.Load() || s.table.IsAmongClosest(position, network.SavedCopies, time.Now())) &&
		s.table.CountDown(position, 2*network.SavedCopies) < network.SavedCopies
}

// findEntry returns a record from memory or from the store, or nil.
func (s *Server) findEntry(id content.ID) *cache.Entry {
	if entry := s.readCache.Get(id); entry != nil {
		return entry
	}
	if !s.archive.Has(id) {
		return s.filler.Get(id)
	}
	return s.loadEntry(id)
}

func (s *Server) loadEntry(id content.ID) *cache.Entry {
	stored, err := s.archive.ReadRecord(id)
	if err != nil {
		return nil
	}
	entry := cache.NewEntry(stored)
	s.readCache.Add(id, entry)
	return entry
}
