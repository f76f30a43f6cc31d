// Package serving answers clients' reads on a node: it builds self-contained
// replies from the node's records and commitment state, and refers the client
// to other nodes for what the node lacks.
package serving

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cache"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/replication"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/transport"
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
	// envelopeFraming bounds the RLP framing and fixed fields of a GetReply.
	envelopeFraming = 64
)

// Server answers Get and GetRange. It is safe for concurrent use.
type Server struct {
	archive *replication.Archive
	table   *routing.Table
	uplink  *transport.Uplink
	// isReconciled reports whether the node holds everything that it should.
	isReconciled func() bool
	readCache    *cache.Cache
	Cancellations
	filler          *cache.Filler
	provenRedirects *rate.Limiter
	fills           *fillTracker
}

// NewServer returns the server of a node.
func NewServer(archive *replication.Archive, table *routing.Table, uplink *transport.Uplink, filler *cache.Filler, isReconciled func() bool) *Server {
	return &Server{
		archive: archive, table: table, uplink: uplink, filler: filler, isReconciled: isReconciled,
		readCache: cache.New(readCacheSize), provenRedirects: rate.NewLimiter(provenRedirectRate, provenRedirectRate), fills: newFillTracker(),
	}
}

// AnswerGet returns the reply to request. It includes the payload if the reply
// then stays within replyLimit bytes. It may read the disk.
func (s *Server) AnswerGet(request *wire.Get, replyLimit int) *wire.GetReply {
	found := s.resolveKey(request.Key())
	if request.Purpose == wire.PurposeInteractive {
		s.countDemand(request.Kind, found)
	}
	reply := &wire.GetReply{Envelope: found.envelope}
	envelope := &reply.Envelope
	freeSize := max(0, replyLimit-envelopeFraming-len(envelope.Checkpoint)-len(envelope.Proof)-len(envelope.Hash)-len(envelope.Header))
	referralCount, maxReferralCount := int(request.ReferralCount), min(freeSize/wire.MaxContactSize, wire.MaxReferralCount)
	switch {
	case found.entry != nil:
		reply.Availability, reply.Tag = wire.AvailabilityHeld, found.entry.Tags[request.Kind]
		referralCount = min(referralCount, alternativeCount)
		backlog := s.uplink.GetBacklog(s.getPriority(request.Purpose))
		reply.BacklogMilliseconds = uint16(min(backlog, wire.MaxBacklog).Milliseconds())
		if reply.Tag.Size > transport.FragmentSize && (backlog > wire.BusyBacklog || !s.admitRead(request.Purpose, reply.Tag)) {
			if !s.provenRedirects.Allow() {
				reply.Envelope = content.Envelope{}
			}
			reply.Availability, reply.Contacts = wire.AvailabilityBusy, s.selectRedirects(found.id, referralCount)
			return reply
		}
		if int(reply.Tag.Size) <= freeSize {
			reply.Payload = found.entry.GetPayload(request.Kind)
			return reply
		}
		if s.uplink.GetUtilization() > maxCacheUtilization && !s.archive.Has(found.id) && request.Purpose != wire.PurposeCache {
			reply.Availability = wire.AvailabilityBusy
		}
		maxReferralCount = referralCount
	case s.isAbsent(found.id):
		reply.Availability = wire.AvailabilityAbsent
	}
	reply.Contacts, reply.ReferralKind = s.table.SelectReferral(found.id.Position(), referralCount, maxReferralCount, routing.SharedRandom, time.Now())
	return reply
}

func (s *Server) admitRead(purpose wire.Purpose, tag wire.PayloadTag) bool {
	return purpose != wire.PurposeCache || s.fills.admitFill(s.uplink.ComputeSendTime(int(tag.Size)), time.Now())
}

func (s *Server) countDemand(kind content.Kind, found resolution) {
	if found.entry == nil && found.missingKey != nil {
		s.filler.ObserveMiss(found.id, *found.missingKey, time.Now())
	}
	hasPayload := kind != content.KindHeader && kind != content.KindTile
	if hasPayload && found.envelope.IsProven && found.envelope.Number+fetch.TipBlockCount >= s.archive.GetState().Checkpoint().CommittedCount() {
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
