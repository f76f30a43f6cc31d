package fetch

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch/control"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
	"github.com/nuvola-mesh/nuvola/internal/fetch/transfer"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

var availabilitySteps = map[wire.Availability]Step{wire.AvailabilityHeld: StepHolds, wire.AvailabilityPartial: StepHolds, wire.AvailabilityBusy: StepBusy}

// operation is one search on control.RouteNodes. It verifies replies, and connects a lookup and a transfer to the
// network.
type operation struct {
	*reporter
	driver    *driver
	search    control.StartSearch
	endpoint  *transport.Endpoint
	request   Request
	lookup    *lookup.Lookup
	exchanges map[*lookup.Query]*exchange
	// credited is the latest exchange that carries a credit, or nil.
	credited *exchange
	// deferred wait for the leases of their senders.
	deferred []*exchange
	download *download
	assembly
	hasAnswer bool

	// Either of result and err is the outcome. isConcluded is true once the machine has it.
	result      *Result
	err         error
	isConcluded bool
	// awaitsAnswers is true while requests that are in flight or planned may complete a quorum.
	awaitsAnswers bool
}

func newOperation(d *driver, search control.StartSearch) *operation {
	o := &operation{
		reporter: d.newReporter(), driver: d, search: search, endpoint: d.endpoint.Endpoint, request: d.request,
		exchanges: make(map[*lookup.Query]*exchange), awaitsAnswers: true,
	}
	o.request.Key = search.Key
	f := d.fetcher
	config := lookup.Config{
		Key: search.Key, Purpose: o.request.Purpose, Seeds: o.request.Seeds, MaxRounds: o.request.MaxRounds,
		HasCurrentCheckpoint: o.request.HasCurrentCheckpoint, NeedsQuorum: search.NeedsQuorum,
		Directory: f.Directory, Memory: &f.Memory, BlockCountHint: f.BlockCountHint,
		ReadWallClock: f.Now, IsExcluded: o.isExcluded, NumberHint: o.request.NumberHint,
		MinHedgeDelay:    o.request.MinHedgeDelay,
		WasLinkFullSince: f.pacer.hadBacklogSince,
		Account:          d.machine.GetAccount(search.Goal),
		GetDeadline: func() time.Time {
			deadline, _ := d.ctx.Deadline()
			return timing.GetEarlier(deadline, d.machine.GetDeadline())
		},
	}
	if search.ExpectsSeeds {
		config.LateSeedCount = d.routes.Bootstrap.CountSeeds()
	}
	if search.ReusesSeeds {
		config.Seeds = slices.Concat(d.foundSeeds, config.Seeds)
	}
	if search.Goal == control.GoalPiece {
		f.runningCount.Add(1)
	} else {
		o.request.Purpose = wire.PurposeInteractive
		config.Purpose = wire.PurposeInteractive
		config.IsEndless = true
		config.MaxRounds = 0
		config.GetDeadline = nil
		config.IsExcluded = func(peer wire.Contact) bool {
			return o.isExcluded(peer) || d.nodePiece != nil && d.nodePiece.hasReplyOf(peer)
		}
	}
	o.download = newDownload(o)
	o.lookup = lookup.New(config)
	return o
}

func (o *operation) isDone() bool { return o.isConcluded || o.result != nil || o.err != nil }

// readReplies handles what has arrived, which must not be taken for a timeout.
func (o *operation) readReplies() {
	for _, waiting := range o.takeSettledReplies() {
		o.handleReply(waiting)
		o.reportOutcome()
	}
	for tasks := o.download.takeTasks(); len(tasks) > 0; tasks = o.download.takeTasks() {
		for _, run := range tasks {
			run()
			o.reportOutcome()
		}
	}
}

// advance sends the requests that are due, and returns when to call it again, or zero.
func (o *operation) advance(now time.Time) (dueTime time.Time) {
	machine := o.driver.machine
	if o.search.Goal != control.GoalPiece {
		return o.stepLookup(lookup.Timeout{})
	}
	if !o.isConcluded {
		if deadline := machine.GetDeadline(); !deadline.IsZero() && !now.Before(deadline) {
			return time.Time{} // The fetch waits only for the requests in flight.
		}
		if dueTime = o.stepLookup(lookup.Timeout{}); o.isDone() {
			o.reportOutcome()
			return time.Time{}
		}
	}
	if o.isConcluded {
		for _, waiting := range o.deferred {
			o.stepLookup(lookup.Discarded{Query: waiting.query}) // The machine knows how long its lease may take.
		}
	}
	missing := lookup.AnswersMissing{Count: machine.CountMissingAnswers(now)}
	if !o.hasAnswer {
		missing.Count = max(missing.Count, 1)
	}
	answerTime := o.stepLookup(missing)
	if o.isConcluded && o.awaitsAnswers == answerTime.IsZero() {
		o.awaitsAnswers = !answerTime.IsZero()
		o.driver.hasChanged = true
	}
	return timing.GetEarlier(dueTime, answerTime)
}

// reportOutcome passes a new outcome to the machine. The requests in flight stay open, because they can complete a
// quorum.
func (o *operation) reportOutcome() {
	if o.isConcluded || !o.isDone() || o.search.Goal != control.GoalPiece {
		return
	}
	f := o.fetcher
	if o.err == nil || errors.Is(o.err, ErrNotYetAvailable) {
		f.Budget.RecordSuccess()
	}
	if o.err == nil && o.request.Key.Kind == content.KindHeader && f.PacesStarts && f.pacer.wasLinkFullSince(o.start) {
		f.burstHeaderCount.Add(1)
	}
	o.endTransfer()
	o.stepLookup(lookup.Concluded{})
	o.driver.reportOutcome(control.RouteNodes, o.reporter, o.result, o.explainRejections(o.err))
}

func (o *operation) endTransfer() {
	if o.isConcluded {
		return
	}
	o.isConcluded = true
	if o.search.Goal == control.GoalPiece {
		o.fetcher.runningCount.Add(-1)
	}
	for _, sent := range o.exchanges {
		if sent.evidence != nil {
			sent.call.Close()
		}
	}
	o.download.close()
}

// hasReplyOf reports whether peer has answered a query that is still open.
func (o *operation) hasReplyOf(peer wire.Contact) bool {
	for query, sent := range o.exchanges {
		if query.Contact == peer && sent.evidence != nil {
			return true
		}
	}
	return false
}

func (o *operation) stepLookup(event lookup.Event) time.Time {
	actions, deadline := o.lookup.Step(time.Now(), event)
	for _, action := range actions {
		switch action := action.(type) {
		case lookup.Ask:
			o.sendQuery(action)
		case lookup.CloseQuery:
			o.closeQuery(action)
		case lookup.UseHolder:
			o.addHolder(o.exchanges[action.Query])
		case lookup.Fail:
			if o.isDone() || o.search.Goal != control.GoalPiece {
				break
			}
			if o.err = action.Err; action.Proof != nil {
				o.err = &UpgradeError{Envelope: o.exchanges[action.Proof].reply.Envelope, cause: action.Err}
			}
		}
	}
	return deadline
}

func (o *operation) sendQuery(ask lookup.Ask) {
	sent, get := &exchange{download: o.download, query: ask.Query}, &ask.Query.Request
	get.CacheKey = o.request.CacheKey
	if o.search.AsksForHead && !ask.Query.IsCheckpointOnly {
		get.AskForHead(*o.request.Confirmations)
	}
	if known := o.fetcher.GetNewestCheckpoint(); known != nil && !ask.Query.SeeksRegion {
		sent.knownCheckpoint = known.Encode()
		get.KnownCheckpoint = wire.ComputeDigest(sent.knownCheckpoint)
	}
	isDownlinkIdle := !o.isConcluded && len(o.variants) == 0 && o.fetcher.runningCount.Load() == 1
	if ask.IsPreferred && get.Purpose == wire.PurposeInteractive && get.Kind != content.KindHeader && !get.Kind.IsDerived() && isDownlinkIdle && o.endpoint.HasToken(ask.Query.Contact) {
		get.Credit, o.credited = uint32(o.fetcher.engine.getFirstCredit()), sent
	}
	requester := o.endpoint.WithCause(cmp.Or(o.request.Cause, ask.Cause))
	if !o.driver.isAdmitted {
		requester = requester.AsInitial(time.Since(o.driver.startTime))
	}
	if err := sent.start(requester, o.handleReply, o.handleRefusal); err != nil {
		o.stepLookup(lookup.Discarded{Query: ask.Query})
		return
	}
	if len(o.variants) == 0 && get.Purpose == wire.PurposeInteractive {
		o.fetcher.engine.applyEvent(transfer.RepliesExpected{})
	}
	o.exchanges[ask.Query] = sent
	o.traceStep(ask.Query.Contact, StepAsked, nil)
}

// getFirstCreditTime lets the holder that sent announcement wait for an equally
// near one that has a credit already. Both would otherwise send the same segments.
func (o *operation) getFirstCreditTime(announcement *exchange) time.Time {
	gatherDelay := lookup.ComputeGatherDelay(announcement.timing.RoundTrip)
	// A request of a later wave would cost up to a round trip of waiting.
	if o.credited == nil || o.credited.evidence != nil || o.credited.sendTime.Sub(announcement.sendTime) > gatherDelay {
		return time.Time{}
	}
	return o.credited.sendTime.Add(announcement.timing.RoundTrip + gatherDelay)
}

func (o *operation) closeQuery(closed lookup.CloseQuery) {
	// A holder's exchange stays, because the lookup may yet fall back on it, or its credit be in flight.
	if sent := o.exchanges[closed.Query]; sent != nil && sent.reply.Availability < wire.AvailabilityHeld {
		sent.call.Close()
		delete(o.exchanges, closed.Query)
	}
	if closed.IsSilent {
		o.fetcher.Directory.ReportSilence(closed.Query.Contact)
	}
}

func (o *operation) handleRefusal(refused *exchange, overloadRatio int, redirect []wire.Contact) {
	if o.exchanges[refused.query] == nil || refused.evidence != nil {
		return
	}
	if redirect == nil {
		o.traceStep(refused.query.Contact, StepBusy, nil)
		o.stepLookup(lookup.Refused{Query: refused.query, OverloadRatio: overloadRatio})
		return
	}
	o.traceStep(refused.query.Contact, StepReferred, nil)
	contacts := routing.FilterReferrals(refused.query.Contact, redirect)
	if o.lookup.IsSeed(refused.query.Contact) {
		o.fetcher.Directory.ReportReferral(contacts) // The next fetch then needs no seed, even if this one fails.
	}
	o.stepLookup(lookup.Redirected{Query: refused.query, Contacts: contacts})
}

func (o *operation) handleReply(received *exchange) {
	if o.exchanges[received.query] == nil || o.isConcluded && !o.driver.followsLeases {
		return // It was closed while this task waited, or can change nothing.
	}
	o.driver.onAnswer()
	peer, reply := received.query.Contact, &received.reply
	isDeferred, err := o.verifyReply(received)
	if isDeferred {
		return
	}
	isOutsideAnchor := errors.Is(err, content.ErrOutsideAnchor)
	if err != nil && !isOutsideAnchor {
		o.rejectPeer(peer, err)
		o.stepLookup(lookup.Discarded{Query: received.query})
		return
	}
	o.hasAnswer = true
	o.driver.isAdmitted = true
	if !o.isConcluded {
		o.traceStep(peer, cmp.Or(availabilitySteps[reply.Availability], StepReferred), nil)
	}
	if reply.UnixTime > 0 && !o.request.HasCurrentCheckpoint && o.request.Purpose != wire.PurposeCache {
		o.fetcher.ObserveClock(time.Now(), peer.Address.Addr().String(), time.Unix(int64(min(reply.UnixTime, math.MaxUint32)), 0))
	}
	contacts := routing.FilterReferrals(peer, reply.Contacts)
	o.fetcher.Directory.ReportAnswer(peer)
	o.fetcher.Directory.ReportReferral(contacts)
	if !o.isConcluded {
		o.fetcher.engine.applyEvent(transfer.ReplyReceived(received.getTiming()))
	}
	o.stepLookup(lookup.Answered{
		Query: received.query, RoundTrip: received.timing.RoundTrip, Availability: reply.Availability,
		Contacts: contacts, RoundTrips: reply.DecodeRoundTrips(len(contacts)), ReferralKind: reply.ReferralKind, RetryDelay: reply.GetBacklog(),
		SlotStart: reply.SlotStart, SlotPeers: filterSlotPeers(peer, reply.SlotPeers),
		Evidence: received.evidence, IsComplete: received.evidence.IsComplete(), Position: received.evidence.ID().Position(), IsOutsideAnchor: isOutsideAnchor,
	})
}

// filterSlotPeers applies routing.FilterReferrals to peers.
func filterSlotPeers(referrer wire.Contact, peers []wire.SlotPeer) []wire.SlotPeer {
	return slices.DeleteFunc(peers, func(named wire.SlotPeer) bool {
		return len(routing.FilterReferrals(referrer, []wire.Contact{named.Contact})) == 0
	})
}

func (o *operation) close() {
	o.endTransfer()
	o.stepLookup(lookup.Closed{})
	for _, sent := range o.exchanges {
		sent.call.Close()
	}
	o.rejectWithheldLeases()
}
