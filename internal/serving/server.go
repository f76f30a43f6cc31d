// Package serving answers clients' reads on a node: it builds self-contained
// replies from the node's records and commitment state, and refers the client
// to other nodes for what the node lacks.
package serving

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cache"
	"github.com/nuvola-mesh/nuvola/internal/lookup"
	"github.com/nuvola-mesh/nuvola/internal/replication"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/statesync"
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
	// In a redirect, recruitCount of them are random nodes instead.
	recruitCount = alternativeCount / 2
	// A client is given recruits for recruitmentTime, or about 3 waves, so that it causes few copies however long it waits.
	recruitmentTime = 400 * time.Millisecond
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
	index   *statesync.Slice
	archive *replication.Archive
	table   *routing.Table
	uplink  *uplink.Uplink
	// isReconciled reports whether the node holds everything that it should.
	isReconciled func() bool
	readCache    *cache.Cache
	Cancellations
	filler          *cache.Filler
	provenRedirects *rate.Limiter
	tracker         *tracker
	admission       admission
}

// NewServer returns the server of a node.
func NewServer(archive *replication.Archive, index *statesync.Slice, table *routing.Table, sender *uplink.Uplink, filler *cache.Filler, isReconciled func() bool) *Server {
	return &Server{
		archive: archive, index: index, table: table, uplink: sender, filler: filler, isReconciled: isReconciled,
		readCache: cache.New(readCacheSize), provenRedirects: rate.NewLimiter(provenRedirectRate, provenRedirectRate), tracker: newTracker(),
	}
}

// ServeGet answers message, which is that of request, and returns the reply. It may read the disk.
func (s *Server) ServeGet(ctx context.Context, request *transport.Request, message *wire.Get) *wire.GetReply {
	if reply := s.buildAbsenceReply(message); reply != nil {
		request.Reply(reply)
		return reply
	}
	found := s.resolveKey(message.Key())
	reply := s.buildGetReply(requester{request.From, request.IsValidated}, message, found, request.ReplyLimit)
	start := len(reply.Payload)
	if !request.IsValidated || message.Credit == 0 || reply.Availability != wire.AvailabilityHeld || start == reply.Layout.GetSize() {
		request.Reply(reply)
		return reply
	}
	pushed := found.entry.GetPayloadRange(message.Kind, start, start+min(int(message.Credit), int(s.uplink.GetRate()*maxPushTime.Seconds())+1))
	reply.PushedSize = uint32(len(pushed))
	s.admission.observeRange(request.From, s.uplink.ComputeSendTime(len(pushed)), time.Now())
	encoded, priority := wire.Encode(reply), getPriority(message.Purpose)
	firstIndex := transport.CountFragments(len(encoded))
	fragmentCount := firstIndex + transport.CountFragments(len(pushed))
	s.uplink.SendFragments(ctx, request.From, uplink.PriorityReply, request, 0, fragmentCount, encoded)
	<-s.uplink.SendFragments(ctx, request.From, priority, request, firstIndex, fragmentCount, pushed)
	return reply
}

// AnswerGet returns the reply to a request without a credit. A replyLimit above
// transport.MaxMessageSize is that of a local caller, and includes any payload that fits.
func (s *Server) AnswerGet(request *wire.Get, replyLimit int) *wire.GetReply {
	return s.buildGetReply(requester{}, request, s.resolveKey(request.Key()), replyLimit)
}

func (s *Server) buildGetReply(from requester, request *wire.Get, found resolution, replyLimit int) *wire.GetReply {
	if request.Purpose == wire.PurposeInteractive {
		s.countDemand(from, request, found)
	}
	reply := newGetReply(request, found.envelope)
	if found.entry != nil {
		s.announcePayload(reply, from, request, found, replyLimit)
		return reply
	}
	if request.WaitMilliseconds > 0 && found.missingKey != nil && found.missingKey.Kind == content.KindBlock && s.filler.GetHolding(found.id) != nil {
		// The owners have turned the requester away, and this node will soon serve it.
		return &wire.GetReply{Availability: wire.AvailabilityBusy, Contacts: s.selectRedirects(found.id, request)}
	}
	if s.isAbsent(found) {
		reply.Availability = wire.AvailabilityAbsent
	}
	maxCount := min(max(0, replyLimit-reply.BoundSize())/wire.MaxContactSize, wire.MaxReferralCount)
	reply.Contacts, reply.ReferralKind = s.table.SelectReferral(found.id.Position(), int(request.ReferralCount), maxCount, routing.SharedRandom, time.Now())
	return reply
}

// announcePayload completes the reply of a holder.
func (s *Server) announcePayload(reply *wire.GetReply, from requester, request *wire.Get, found resolution, replyLimit int) {
	reply.Availability, reply.Layout = wire.AvailabilityHeld, found.entry.BuildLayout(request.Kind)
	size, referralCount := reply.Layout.GetSize(), min(int(request.ReferralCount), alternativeCount)
	if size > transport.FragmentSize && !s.admitRead(reply, from, request, size) {
		if s.tracker.observeRefusal(found.id, from.address, time.Now()); !s.provenRedirects.Allow() {
			*reply = wire.GetReply{}
		}
		reply.Availability, reply.Contacts = wire.AvailabilityBusy, s.selectRedirects(found.id, request)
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

// admitRead sets the backlog of reply, and reports whether to offer a payload of size bytes.
func (s *Server) admitRead(reply *wire.GetReply, from requester, request *wire.Get, size int) bool {
	sendTime, waitTime := s.uplink.ComputeSendTime(size), time.Duration(request.WaitMilliseconds)*time.Millisecond
	if request.Purpose == wire.PurposeBulk {
		sendTime = 0 // It yields on the uplink.
	}
	// Fills replace each segment that leaves, so their queue delays a long read more than once.
	queueTime := s.uplink.GetBacklog(from.address, getPriority(request.Purpose)) + min(sendTime, 2*s.tracker.getSegmentBacklog())
	backlog, isAdmitted := s.admission.admitReader(from, sendTime, queueTime, waitTime, time.Now())
	reply.BacklogMilliseconds = uint16(min(backlog, wire.MaxBacklog).Milliseconds())
	return isAdmitted
}

// selectRedirects returns the peers that a busy node sends a client to: members of the
// swarm or else other owners, and recruits, which join it when redirected clients ask them.
func (s *Server) selectRedirects(id content.ID, request *wire.Get) []wire.Contact {
	var recruits []wire.Contact
	if time.Duration(request.WaitMilliseconds)*time.Millisecond < recruitmentTime {
		recruits = s.tracker.selectRecruits(id, func() []wire.Contact { return s.table.SamplePeers(0, 0, recruitCount, time.Now()) })
	}
	contacts := slices.Concat(recruits, s.tracker.sampleMembers(id, alternativeCount-len(recruits)))
	if missingCount := alternativeCount - len(contacts); missingCount > 0 && request.WaitMilliseconds == 0 {
		owners, _ := s.table.SelectReferral(id.Position(), missingCount, 0, routing.SharedRandom, time.Now())
		contacts = append(contacts, owners...)
	}
	return routing.SampleSlice(contacts, int(request.ReferralCount))
}

func (s *Server) countDemand(from requester, request *wire.Get, found resolution) {
	if found.entry == nil && found.missingKey != nil {
		s.filler.ObserveMiss(found.id, *found.missingKey, from.address, request.WaitMilliseconds > 0, time.Now())
	}
	hasPayload := request.Kind != content.KindHeader && request.Kind != content.KindTile
	if hasPayload && request.WaitMilliseconds == 0 && found.envelope.IsProven && found.envelope.Number+lookup.TipBlockCount >= s.archive.GetState().Checkpoint().CommittedCount() {
		s.filler.ObserveTipRequest(from.address, time.Now())
	}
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
func (s *Server) isAbsent(found resolution) bool {
	position := found.id.Position()
	return s.isReconciled() && s.archive.Covers(position) && (found.isReplaced || !s.archive.Has(found.id)) &&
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
