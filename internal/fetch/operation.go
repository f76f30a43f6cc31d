package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
	"github.com/nuvola-mesh/nuvola/internal/fetch/retry"
	"github.com/nuvola-mesh/nuvola/internal/fetch/transfer"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// minProgressRate is 26 kbit/s, in bytes per second. A congested phone link passes, and a holder that trickles does not.
const minProgressRate = 3250

// The lateness of the host postpones a timeout by up to maxPostponement. The timeouts' own margins cover minPostponement.
const minPostponement, maxPostponement = 25 * time.Millisecond, time.Second

var availabilitySteps = map[wire.Availability]Step{wire.AvailabilityHeld: StepHolds, wire.AvailabilityPartial: StepHolds, wire.AvailabilityBusy: StepBusy}

// operation is one fetch in progress.
type operation struct {
	*reporter
	endpoint  *transport.Endpoint
	request   Request
	lookup    *lookup.Lookup
	exchanges map[*lookup.Query]*exchange
	// credited is the latest exchange that carries a credit, or nil.
	credited *exchange
	download *download
	assembly
	// onAnswer is called with each reply.
	onAnswer func()
	// signers is nil unless the fetch follows leases.
	signers *signerUse
	// checkpointCount replies have shown a valid checkpoint.
	checkpointCount int
	// foundSeeds are the contacts from request.LateSeeds.
	foundSeeds []wire.Contact

	// progressTime is when receivedSize must next have grown beyond checkedSize, or zero.
	progressTime time.Time
	checkedSize  int64
	// answerTime is that of the latest valid reply or payload, or zero. receivedSize was then answeredSize.
	answerTime   time.Time
	answeredSize int64
	hasMetOutage bool
	// hasMetFullLink is true once the client's other headers have restarted the timeout.
	hasMetFullLink bool

	// Either of result and err ends the fetch.
	result *Result
	err    error
}

func newOperation(ctx context.Context, fetcher *Fetcher, endpoint *transport.Endpoint, request Request) *operation {
	o := &operation{reporter: newReporter(ctx, fetcher), endpoint: endpoint, request: request, exchanges: make(map[*lookup.Query]*exchange)}
	o.download = newDownload(o)
	o.lookup = lookup.New(lookup.Config{
		Key: request.Key, Purpose: request.Purpose, Seeds: request.Seeds, MaxRounds: request.MaxRounds, HasCurrentCheckpoint: request.HasCurrentCheckpoint,
		Directory: fetcher.Directory, Memory: &fetcher.Memory, BlockCountHint: fetcher.BlockCountHint,
		ReadWallClock: fetcher.Now, IsExcluded: o.isExcluded,
		NeedsQuorum:   request.needsLeaseQuorum || o.mayBeNonFinal() && !fetcher.hasCheckpointQuorum(o.start),
		NumberHint:    request.NumberHint,
		LateSeedCount: request.LateSeedCount, IsEndless: request.EndsAtLeaseQuorum,
		GetDeadline: func() time.Time {
			deadline, _ := ctx.Deadline()
			return timing.GetEarlier(deadline, o.progressTime)
		},
	})
	if request.ProgressTimeout > 0 {
		o.progressTime = o.start.Add(request.ProgressTimeout)
	}
	return o
}

func (o *operation) isDone() bool { return o.result != nil || o.err != nil }

func (o *operation) run(ctx context.Context) (*Result, error) {
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for deadline := o.advance(); !o.isDone(); deadline = o.advance() {
		if timer.Stop(); !deadline.IsZero() {
			timer.Reset(time.Until(deadline))
		}
		select {
		case <-o.download.wake:
		case contacts := <-o.request.LateSeeds:
			o.foundSeeds = append(o.foundSeeds, contacts...)
			o.stepLookup(lookup.SeedsFound{Contacts: contacts})
		case <-o.request.BackoffEnds:
			o.stepLookup(lookup.BackoffEnded{})
		case dueTime := <-timer.C:
			o.waitForQueuedReplies(ctx, dueTime)
		case <-ctx.Done():
			o.abortFetch(ctx.Err())
		}
	}
	// The replies that are due may spare a lookup for a quorum.
	timeout := o.fetcher.GetHedgeDelay()
	if o.request.LateSeedCount > 0 {
		timeout = max(timeout, o.fetcher.GetNearTimeout()+lookup.FarSeedDelay*3/4)
	}
	if o.waitForLateReplies(ctx, timeout); o.result != nil {
		return o.result, nil
	}
	return nil, o.explainRejections(o.err)
}

// waitForQueuedReplies postpones a timeout on a host that is short of CPU. The replies
// may be waiting inside the host, and further requests would only add to its load.
func (o *operation) waitForQueuedReplies(ctx context.Context, dueTime time.Time) {
	postponement := max(timing.WakeupCount*timing.MeasureLateness(dueTime), 2*o.endpoint.GetLateness())
	if !o.progressTime.IsZero() {
		postponement = min(postponement, time.Until(o.progressTime))
	}
	if postponement < minPostponement {
		return
	}
	select {
	case <-o.download.wake:
	case <-time.After(min(postponement, maxPostponement)):
	case <-ctx.Done():
	}
}

// advance handles what has arrived, which must not be taken for a timeout, and returns the next deadline.
func (o *operation) advance() time.Time {
	if size := o.download.receivedSize.Load(); size != o.answeredSize {
		o.answerTime, o.answeredSize = time.Now(), size // A slow transfer is no outage.
	}
	for tasks := o.download.takeTasks(); len(tasks) > 0 && !o.isDone(); tasks = o.download.takeTasks() {
		for _, run := range tasks {
			if !o.isDone() {
				run()
			}
		}
	}
	if o.request.EndsAtLeaseQuorum && o.fetcher.HasLeaseQuorum() {
		o.err = errQuorumReached
	}
	if o.checkProgress(); o.isDone() {
		return time.Time{}
	}
	deadline := timing.GetEarlier(o.stepLookup(lookup.Timeout{}), o.progressTime)
	if o.isDone() {
		return time.Time{}
	}
	return timing.GetEarlier(deadline, o.replaceSilentPeers())
}

func (o *operation) checkProgress() {
	if o.isDone() || o.progressTime.IsZero() || time.Now().Before(o.progressTime) {
		return
	}
	receivedSize := o.download.receivedSize.Load()
	if !o.hasMetFullLink && o.fetcher.pacer.wasLinkFullSince(cmp.Or(o.answerTime, o.start)) {
		o.hasMetFullLink = true // The link's queue may have dropped every reply since.
	} else if float64(receivedSize-o.checkedSize) < minProgressRate*o.request.ProgressTimeout.Seconds() && !o.download.wasQueuedSince(o.progressTime.Add(-o.request.ProgressTimeout)) {
		o.abortFetch(context.DeadlineExceeded)
	}
	o.progressTime, o.checkedSize = time.Now().Add(o.request.ProgressTimeout), receivedSize
}

// recordAnswer extends the timeout if a valid reply ends the first outage of the fetch.
func (o *operation) recordAnswer(now time.Time) {
	if end := now.Add(retry.OutageTime); !o.hasMetOutage && now.Sub(cmp.Or(o.answerTime, o.start)) >= retry.OutageTime && !o.progressTime.IsZero() && o.progressTime.Before(end) {
		o.hasMetOutage, o.progressTime = true, end
	}
	o.answerTime = now
}

func (o *operation) abortFetch(cause error) {
	o.err = fmt.Errorf("%w: %w", o.lookup.ExplainFailure(time.Now()), cause)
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
	if known := o.fetcher.GetNewestCheckpoint(); known != nil {
		sent.knownCheckpoint = known.Encode()
		get.KnownCheckpoint = wire.ComputeDigest(sent.knownCheckpoint)
	}
	isDownlinkIdle := len(o.variants) == 0 && o.fetcher.runningCount.Load() == 1
	if ask.IsPreferred && get.Purpose == wire.PurposeInteractive && get.Kind != content.KindHeader && !get.Kind.IsDerived() && isDownlinkIdle && o.endpoint.HasToken(ask.Query.Contact) {
		get.Credit, o.credited = uint32(o.fetcher.engine.getFirstCredit()), sent
	}
	if err := sent.start(o.endpoint, cmp.Or(o.request.Cause, ask.Cause), o.handleReply); err != nil {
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

func (o *operation) handleReply(received *exchange) {
	if o.exchanges[received.query] == nil {
		return // It was closed while this task waited.
	}
	o.onAnswer()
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
	o.recordAnswer(time.Now())
	o.traceStep(peer, cmp.Or(availabilitySteps[reply.Availability], StepReferred), nil)
	if reply.UnixTime > 0 && !o.request.HasCurrentCheckpoint && o.request.Purpose != wire.PurposeCache {
		o.fetcher.ObserveClock(time.Now(), peer.Address.Addr().String(), time.Unix(int64(min(reply.UnixTime, math.MaxUint32)), 0))
	}
	contacts := routing.FilterReferrals(peer, reply.Contacts)
	o.fetcher.Directory.ReportAnswer(peer)
	o.fetcher.Directory.ReportReferral(contacts)
	o.fetcher.engine.applyEvent(transfer.ReplyReceived(received.getTiming()))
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
	if o.signers == nil || o.result == nil || !o.request.needsLeaseQuorum || !o.lacksQuorum() {
		o.closeExchanges()
		o.download.close()
		return
	}
	// Peers that are farther than the first to answer still count, while a lookup replaces the silent ones.
	for _, sent := range o.exchanges {
		if sent.evidence != nil {
			sent.call.Close()
		}
	}
	o.download.close()
	o.result = nil // The caller owns it.
	go func() {
		o.waitForLateReplies(o.fetcher.Lifetime, quorumTimeout)
		o.closeExchanges()
	}()
}

func (o *operation) closeExchanges() {
	o.stepLookup(lookup.Closed{})
	for _, sent := range o.exchanges {
		sent.call.Close()
	}
}
