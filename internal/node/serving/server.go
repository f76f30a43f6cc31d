// Package serving answers clients' reads on a node: it builds self-contained
// replies from the node's records and commitment state, and refers the client
// to other nodes for what the node lacks.
package serving

import (
	"context"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
)

const (
	// alternativeCount other holders accompany a payload that needs a transfer.
	alternativeCount = 6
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
	// IsCaughtUp, if set, reports whether the node knows the signer rotations of its peers.
	IsCaughtUp func() bool
	// IsSeed is true if the network file lists the node as a seed.
	IsSeed  bool
	Metrics Metrics

	index       *statesync.Slice
	archive     *replication.Archive
	table       *routing.Table
	uplink      *uplink.Uplink
	readCache   *cache.Cache
	headerCache *cache.Cache
	itemCache   *cache.Cache
	bucketCache *cache.Cache
	filler      *cache.Filler
	recent      Recent
	tracker     *tracker
	admission   admission
}

// NewServer returns the server of a node.
func NewServer(archive *replication.Archive, index *statesync.Slice, table *routing.Table, sender *uplink.Uplink, filler *cache.Filler, recent Recent) *Server {
	return &Server{
		archive: archive, index: index, table: table, uplink: sender, filler: filler, recent: recent,
		readCache: cache.New(readCacheSize), headerCache: cache.New(headerCacheSize), tracker: newTracker(),
		itemCache: cache.New(itemCacheSize), bucketCache: cache.New(bucketCacheSize), Metrics: newMetrics(),
	}
}

// ServeGet answers message, which is that of request, and returns the reply. It may read the disk.
func (s *Server) ServeGet(ctx context.Context, request *transport.Request, message *wire.Get) *wire.GetReply {
	if reply := s.buildAbsenceReply(message); reply != nil {
		request.Reply(reply)
		return reply
	}
	message = s.resolveHead(message)
	from := requester{request.From, request.IsValidated}
	if message.Kind == content.KindBucket {
		reply := s.answerBuckets(from, message, request.ReplyLimit)
		request.Reply(reply)
		return reply
	}
	found := s.resolveKey(message.Key())
	if s.observeRequest(from, message, found); found.entry == nil && s.waitForFill(ctx, message, found) {
		found = s.resolveKey(message.Key())
	}
	if s.withholdsSpareCopy(message, found) {
		reply := s.BuildReferral(message, request.ReplyLimit)
		request.Reply(reply)
		return reply
	}
	message, found = s.resolveItem(message, found)
	reply := s.buildGetReply(from, message, found, request.ReplyLimit)
	start := len(reply.Payload)
	if !request.IsValidated || message.Credit == 0 || reply.Availability != wire.AvailabilityHeld || start == reply.Layout.GetSize() {
		request.Reply(reply)
		return reply
	}
	pushed := found.entry.GetPayloadRange(message.Kind, start, start+min(int(message.Credit), int(s.uplink.GetRate()*maxPushTime.Seconds())+1))
	if len(pushed) == 0 {
		request.Reply(reply)
		return reply
	}
	reply.PushedSize = uint32(len(pushed))
	s.observeRange(readKey{request.From, found.id, message.Kind}, len(pushed), 0)
	encoded, priority := wire.Encode(reply), getPriority(message.Purpose)
	firstIndex := transport.CountFragments(len(encoded))
	fragmentCount := firstIndex + transport.CountFragments(len(pushed))
	s.uplink.SendFragments(request, uplink.PriorityReply, 0, fragmentCount, encoded)
	s.uplink.SendFragments(request, priority, firstIndex, fragmentCount, pushed)
	return reply
}

// AnswerGet returns the reply to a request without a credit. A replyLimit above
// transport.MaxMessageSize is that of a local caller, and includes any payload that fits.
func (s *Server) AnswerGet(request *wire.Get, replyLimit int) *wire.GetReply {
	if request.Kind == content.KindBucket {
		return s.answerBuckets(requester{}, request, replyLimit)
	}
	request, found := s.resolveItem(request, s.resolveKey(request.Key()))
	return s.buildGetReply(requester{}, request, found, replyLimit)
}

// BuildReferral answers request as a node that lacks the payload. It may read the disk.
func (s *Server) BuildReferral(request *wire.Get, replyLimit int) *wire.GetReply {
	if reply := s.buildAbsenceReply(request); reply != nil {
		return reply
	}
	found := s.resolveKey(request.Key())
	if found.entry = nil; len(found.envelope.Header) > 0 {
		hash, _ := found.missingKey.Reference.Hash()
		found.envelope.Hash, found.envelope.Header = hash[:], nil
	}
	return s.buildGetReply(requester{}, request, found, replyLimit)
}

func (s *Server) buildGetReply(from requester, request *wire.Get, found resolution, replyLimit int) *wire.GetReply {
	reply := s.newGetReply(request, found.envelope)
	reply.SlotStart = s.recent.Slots.GetStart()
	if found.entry != nil {
		s.announcePayload(reply, from, request, found, replyLimit)
	} else {
		s.addReferral(reply, request, found, int(request.ReferralCount), replyLimit)
		s.addFarRegions(reply, request, found, replyLimit)
	}
	if request.ReferralCount == wire.SlotPeersReferralCount && reply.Availability != wire.AvailabilityBusy {
		s.addSlotPeers(reply, replyLimit)
	}
	return reply
}

// countFittingContacts returns how many more contacts, each with its round trip, keep reply within sizeLimit bytes.
func countFittingContacts(reply *wire.GetReply, sizeLimit int) int {
	return max(0, sizeLimit-reply.BoundSize()) / (wire.MaxContactSize + 1)
}

// addReferral names count peers for the record of found. Of a crowd it names as many as keep reply within crowdLimit bytes.
func (s *Server) addReferral(reply *wire.GetReply, request *wire.Get, found resolution, count, crowdLimit int) {
	maxCount := min(countFittingContacts(reply, crowdLimit), wire.MaxReferralCount)
	reply.Contacts, reply.ReferralKind = s.selectReferral(found, request.Purpose, count, maxCount)
	reply.RoundTrips = s.table.EncodeRoundTrips(reply.Contacts)
}

// announcePayload completes the reply of a holder.
func (s *Server) announcePayload(reply *wire.GetReply, from requester, request *wire.Get, found resolution, replyLimit int) {
	reply.Availability, reply.Layout = wire.AvailabilityHeld, found.entry.BuildLayout(request.Kind)
	size, referralCount := reply.Layout.GetSize(), min(int(request.ReferralCount), alternativeCount)
	if (size > transport.FragmentSize || reply.Layout.MissingParts != nil) && !s.admitRead(reply, from, request, found) {
		*reply = s.buildBusyReply(found, request, reply)
		return
	}
	if request.ReferralCount == wire.ShortReplyReferralCount {
		replyLimit = min(replyLimit, pairSize)
	} else if replyLimit <= transport.MaxMessageSize {
		replyLimit = min(replyLimit, maxInlineSize)
	}
	if reply.Layout.MissingParts != nil {
		reply.Availability, size = wire.AvailabilityPartial, int(reply.Layout.PartSizes[0])
	} else if size <= max(0, replyLimit-reply.BoundSize()) {
		reply.Payload = found.entry.GetPayload(request.Kind)
		switch {
		case request.Kind == content.KindHeader && s.recent.Headers.FindHeader(found.id) != nil:
			// A client that reads only recent headers gets no other referral, and would stay on the seeds.
			s.addReferral(reply, request, found, min(int(request.ReferralCount), countFittingContacts(reply, min(replyLimit, pairSize))), 0)
			s.addFarRegions(reply, request, found, replyLimit)
		case request.KnownCheckpoint == (wire.Digest{}):
			// A new client would otherwise need the seeds for its next fetch too.
			s.addReferral(reply, request, found, min(referralCount, countFittingContacts(reply, replyLimit)), 0)
		}
		return
	}
	if request.IsContended() {
		reply.Contacts = s.selectAlternatives(found, referralCount)
	} else {
		s.addReferral(reply, request, found, referralCount, 0)
	}
	if request.Kind.IsDerived() {
		size = int(reply.Layout.PartSizes[0]) // One credit brings the rest, so it needs no rate, and every holder would repeat these bytes.
	}
	reply.Payload = found.entry.GetPayloadRange(request.Kind, 0, min(size, min(replyLimit, pairSize)-reply.BoundSize()))
}

// admitRead sets the backlog of reply, and reports whether to offer the payload of its layout.
func (s *Server) admitRead(reply *wire.GetReply, from requester, request *wire.Get, found resolution) bool {
	size := reply.Layout.GetSize()
	isInSlot := s.recent.Slots.FindEntry(found.id) != nil
	isStored := isInSlot || s.archive.CanServe(found.id)
	requested := read{
		readKey: readKey{from.address, found.id, request.Kind}, isValidated: from.isValidated, entry: found.entry, cacheKey: request.CacheKey,
		sendTime: s.uplink.ComputeSendTime(size), share: 1,
		isInCrowd: !isStored && request.Purpose == wire.PurposeInteractive && request.WaitMilliseconds > 0,
		queueTime: s.uplink.GetBacklog(from.address, getPriority(request.Purpose)), maxBacklog: computeMaxBacklog(request, isStored),
	}
	switch {
	case request.Purpose == wire.PurposeBulk:
		requested.sendTime = 0 // It yields on the uplink.
	case request.IsContended():
		requested.share = wire.ContendedShare
	case !isStored && !s.uplink.HasSpareCapacity():
		requested.queueTime += horizon // Bootnodes see every hot key first, and would otherwise serve them all.
	}
	// Reads that coincide in an idle slot are faster with one more holder. They still count as demand for caches.
	demandBacklog := requested.maxBacklog
	isWalletRead := request.Purpose == wire.PurposeInteractive
	if isWalletRead && isInSlot && !found.entry.IsPartial() && s.uplink.HasSpareCapacity() && !s.tracker.isHot(found.id, time.Now()) {
		requested.maxBacklog += wire.BusyBacklog
	}
	backlog, isAdmitted := s.admission.admitRead(requested, time.Now())
	if isWalletRead && backlog > demandBacklog && !found.entry.IsTile {
		s.inviteCaches(found, from, request, requested.sendTime)
	}
	s.countRead(request, found, requested, isAdmitted)
	reply.UplinkRate = s.uplink.GetPayloadRate()
	reply.BacklogMilliseconds = uint16(min(backlog, wire.MaxBacklog).Milliseconds())
	return isAdmitted
}

// BuildReply returns the self-contained reply for key, or nil if the node lacks the piece.
func (s *Server) BuildReply(key content.Key) *content.Reply {
	found := s.resolveWholeKey(key)
	if found.entry == nil || found.entry.IsPartial() {
		return nil
	}
	payload := found.entry.GetPayload(key.Kind)
	if payload == nil && found.entry.IsOnDisk() && key.Kind != content.KindHeader {
		return nil
	}
	return &content.Reply{Envelope: found.envelope, Payload: payload}
}

// HasFinalPiece reports whether the node can serve key, and prove it final. It may read the disk.
func (s *Server) HasFinalPiece(key content.Key) bool {
	found := s.resolveKey(key)
	return found.entry != nil && found.envelope.Number < s.archive.GetState().Version().Size
}
