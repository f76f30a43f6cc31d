package node

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
)

// The numbers of requests that may be in progress, from all senders and from
// one. Further ones get a busy reply, and their senders turn to other nodes or retry.
const (
	maxConcurrentReads, maxReadsPerSender           = 512, 384
	maxConcurrentPolls, maxPollsPerSender           = 512, 32
	maxConcurrentChallenges, maxChallengesPerSender = 32, 16
	maxConcurrentDialBacks, maxDialBacksPerSender   = 8, 2
	// A node of the production mesh holds 40 watches on average.
	maxConcurrentWatches, maxWatchesPerSender = 512, 64
	// Peers hold about 10 requests for new headers and blocks at a node, and a neighborhood 20 at an owner.
	maxConcurrentPeerWatches, maxPeerWatchesPerSender = 256, 32
)

// maxStreamDuration lets the largest record arrive at 3 Mbit/s.
const maxStreamDuration = 3 * time.Minute

// failureLogInterval limits the warnings about a failed socket.
const failureLogInterval = time.Minute

// handler dispatches requests to the parts of a node.
type handler struct {
	*node
	reads, polls, challenges, dialBacks, watches *transport.Quota
	peerWatches                                  *transport.Quota
	idleWorker                                   chan func()
}

func newHandler(n *node) *handler {
	h := &handler{
		node: n, idleWorker: make(chan func()),
		reads:      transport.NewQuota(maxConcurrentReads, maxReadsPerSender),
		polls:      transport.NewQuota(maxConcurrentPolls, maxPollsPerSender),
		challenges: transport.NewQuota(maxConcurrentChallenges, maxChallengesPerSender),
		dialBacks:  transport.NewQuota(maxConcurrentDialBacks, maxDialBacksPerSender),
		watches:    transport.NewQuota(maxConcurrentWatches, maxWatchesPerSender),

		peerWatches: transport.NewQuota(maxConcurrentPeerWatches, maxPeerWatchesPerSender),
	}
	n.tasks.Go(h.runWorker)
	failureLogLimiter := &rate.Sometimes{Interval: failureLogInterval}
	n.endpoint.SetFailureHandler(func(err error) {
		if errors.Is(err, uplink.ErrBudgetSpent) {
			return // monitorBudget reports it.
		}
		failureLogLimiter.Do(func() {
			n.logger.Warn("the node cannot serve: check this host's network connection and firewall", "error", err)
		})
	})
	return h
}

// scheduledHandler sends replies through the uplink, within the monthly budget. It must be the outermost
// handler, because a scheduled reply skips the Reply method of what it wraps.
type scheduledHandler struct {
	transport.Handler
	uplink     *uplink.Uplink
	meter      *uplink.Meter
	refuseRead func(*transport.Request)
}

func (h scheduledHandler) HandleRequest(request *transport.Request) {
	if !h.meter.AdmitRequest(request) {
		h.refuseRead(request)
		return
	}
	h.uplink.ScheduleReplies(request)
	h.Handler.HandleRequest(request)
}

// HandleRequest implements transport.Handler.
func (h *handler) HandleRequest(request *transport.Request) {
	if isSheddable(request.Message) && h.uplink.GetBacklog(request.From, uplink.PriorityReply) > 2*wire.BusyBacklog {
		h.counters.AddDrops(transport.DropUplink, 1)
		return
	}
	if !h.isCaughtUp.Load() && isVote(request.Message) {
		request.ReplyBusy()
		return
	}
	switch message := request.Message.(type) {
	case *wire.Ping:
		h.handlePing(request, message)
	case *wire.FindNodes:
		contacts := h.table.FindReferrals(request.From, message.Target, int(message.Count), time.Now())
		roundTrips := h.table.EncodeRoundTrips(contacts)
		request.Reply(&wire.Nodes{Status: h.GetStatus(), Contacts: contacts, RoundTrips: roundTrips})
	case *wire.GetState:
		request.Reply(h.archive.Keeper.BuildReply(message, false))
	case *wire.GetShards:
		h.startTask(h.polls, request, func() { request.Reply(h.shards.UpdateStatus()) })
	case *wire.GetRotations:
		request.Reply(h.archive.Keeper.ListRotations(message))
	case *wire.GetLease:
		request.Reply(h.archive.Keeper.AnswerGetLease(message))
	case *wire.Inventory:
		request.Reply(h.receiver.AnswerInventory(message))
	case *wire.Get:
		h.startTask(h.reads, request, func() { h.handleGet(request, message) })
	case *wire.GetHeaders:
		h.startTask(h.reads, request, func() { h.server.ServeHeaders(request, message) })
	case *wire.GetBucket:
		h.startTask(h.reads, request, func() { request.Reply(h.pages.AnswerGetBucket(message)) })
	case *wire.ListRuns:
		h.startTask(h.reads, request, func() { h.pages.ServeListRuns(request, message) })
	case *wire.FindEntries:
		h.startTask(h.reads, request, func() { request.Reply(h.recent.Runs.AnswerFindEntries(message)) })
	case *wire.PageInventory:
		request.Reply(h.pages.AnswerInventory(message))
	default:
		h.handleValidated(request)
	}
}

// isVote reports whether a client counts the reply as evidence that no newer signer set or checkpoint exists.
func isVote(message wire.Request) bool {
	switch message.(type) {
	case *wire.GetLease, *wire.GetRotations, *wire.WatchHead:
		return true
	default:
		return false
	}
}

// isSheddable excludes running transfers, and the requests by which neighbors judge a
// node, so that flooding it with reads cannot get it banned.
func isSheddable(message wire.Request) bool {
	switch message.(type) {
	case *wire.Get, *wire.GetLease, *wire.GetRotations, *wire.FindNodes, *wire.GetBucket, *wire.ListRuns,
		*wire.FindEntries:
		return true
	default:
		return false
	}
}

// handleValidated handles the requests that are too costly to serve for a forged source address.
func (h *handler) handleValidated(request *transport.Request) {
	if !request.IsValidated {
		request.RequireValidation()
		return
	}
	switch message := request.Message.(type) {
	case *wire.GetRange:
		h.server.ServeRange(request, message, func(task func()) { h.startTask(h.reads, request, task) })
	case *wire.WatchParts:
		h.startTask(h.reads, request, func() { h.server.ServeWatch(h.ctx, request, message) })
	case *wire.WatchHead:
		h.startTask(h.watches, request, func() {
			if head := h.headFeed.WaitForHead(message); head != nil {
				head.Envelope.LeaseVersion = h.archive.Keeper.GetLeaseVersion()
				request.Reply(head)
			}
		})
	case *wire.GetRecentHeaders:
		h.startTask(h.peerWatches, request, func() { h.recent.Headers.ServeHeaders(h.ctx, request, message) })
	case *wire.WatchSlot:
		h.startTask(h.peerWatches, request, func() { h.recent.Slots.ServeWatch(h.ctx, request, message) })
	case *wire.AnnounceBlock:
		h.startTask(h.peerWatches, request, func() { h.recent.Slots.ServeAnnouncement(h.ctx, request, message) })
	case *wire.ExchangeRoots:
		h.startTask(h.peerWatches, request, func() { h.recent.Runs.ServeExchange(h.ctx, request, message) })
	case *wire.OfferRun:
		h.startTask(h.peerWatches, request, func() { h.pages.ServeOfferRun(h.ctx, request, message) })
	case *wire.Challenge:
		h.startTask(h.challenges, request, func() { request.Reply(h.receiver.AnswerChallenge(message, request.From)) })
	case *wire.CompareRanges:
		h.startTask(h.polls, request, func() { request.Reply(h.receiver.CompareRanges(message)) })
	case *wire.DialBack:
		h.handleDialBack(request, resolveSender(message.Sender, request))
	default:
		h.counters.MalformedMessages.Add(1)
	}
}

func (h *handler) handleGet(request *transport.Request, message *wire.Get) {
	// Only a final piece is as valid under an outdated state as under the current one.
	if !h.isCaughtUp.Load() && !h.server.HasFinalPiece(message.Key()) {
		request.ReplyBusy()
		return
	}
	if message.Purpose == wire.PurposeInteractive {
		h.walletReadCount.Add(1)
	}
	reply := h.server.ServeGet(h.ctx, request, message)
	// The longest backlog marks a hot block, whose readers need the redirects that shedding would withhold.
	isBusy := reply.Availability == wire.AvailabilityBusy && reply.GetBacklog() < wire.MaxBacklog
	if isBusy || reply.UplinkRate > 0 {
		// A mostly idle uplink also refuses reads that coincide, and its readers need the alternatives that it names.
		h.endpoint.ObserveRead(request.From, isBusy && !h.uplink.HasSpareCapacity())
	}
	if reply.Availability != wire.AvailabilityHeld {
		h.prober.ObserveReferral()
	}
}

// startTask runs task in the background, or refuses request if its sender has no share of quota left.
func (h *handler) startTask(quota *transport.Quota, request *transport.Request, task func()) {
	if !quota.TryAcquire(request.From) {
		h.counters.AddDrops(transport.DropQuota, 1)
		request.ReplyBusy()
		return
	}
	run := func() {
		defer quota.Release(request.From)
		task()
	}
	select {
	case h.idleWorker <- run:
	default:
		go run()
	}
}

// runWorker runs tasks on a goroutine whose stack has already grown. Growing a
// new stack for each request costs a node 5% of its CPU.
func (h *handler) runWorker() {
	for {
		select {
		case run := <-h.idleWorker:
			run()
		case <-h.ctx.Done():
			return
		}
	}
}

// HandleStream implements transport.Handler.
func (h *handler) HandleStream(request wire.Request, stream transport.Stream) {
	if h.penalties.isSenderBanned(stream.RemoteAddress()) {
		h.counters.AddDrops(transport.DropBanned, 1)
		return
	}
	ctx, cancel := context.WithTimeout(h.ctx, maxStreamDuration)
	defer cancel()
	switch message := request.(type) {
	case *wire.Offer:
		if err := h.receiver.ReceiveOffer(message, transport.EnforceProgress(ctx, stream, nil)); errors.Is(err, replication.ErrRejected) {
			h.penalties.rejectSender(stream.RemoteAddress(), err)
		} else if errors.Is(err, wire.ErrMalformed) {
			h.counters.MalformedMessages.Add(1)
		}
	case *wire.Forward:
		_ = h.receiver.Forwarder.ServeForward(ctx, message, stream) // Only the requester needs the result.
	case *wire.GetState:
		_ = wire.WriteMessage(transport.EnforceProgress(ctx, stream, h.uplink.NewThrottle(uplink.PriorityBackground)), h.archive.Keeper.BuildReply(message, true))
	case *wire.OfferPages:
		h.receivePages(ctx, message, stream)
	case *wire.OfferLease:
		if err := h.archive.Keeper.AdoptLease(message.Encoded); err != nil {
			h.penalties.rejectSender(stream.RemoteAddress(), err)
		}
		reply := &wire.LeaseReply{Version: h.archive.Keeper.GetLeaseVersion()}
		_ = wire.WriteMessage(transport.EnforceProgress(ctx, stream, nil), reply)
	case *wire.GetShards:
		h.shards.ServeShards(message, transport.EnforceProgress(ctx, stream, h.uplink.NewThrottle(uplink.PriorityBackground)))
	case *wire.OfferShards:
		if err := h.shards.ReceiveShards(message, transport.EnforceProgress(ctx, stream, nil)); errors.Is(err, commitment.ErrMismatch) {
			h.penalties.rejectSender(stream.RemoteAddress(), err)
		}
	default:
		h.counters.MalformedMessages.Add(1)
	}
}
