package fetch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// expectedReplySize holds a checkpoint, a proof in a tree of 2^26 blocks, a
	// header and the first round's referrals.
	expectedReplySize = 2 * transport.FragmentSize
	// replyQueueLength exceeds the widest wave. A reply that finds the queue full counts as lost.
	replyQueueLength = 128
	// WideWaveCount waves at the start of a round ask for long referral lists.
	WideWaveCount = 3
	// recruitInterval lets the holders that one wave finds take effect before the next.
	recruitInterval = 400 * time.Millisecond
	// A busy reply without an envelope proves nothing, so it extends a fetch by at most maxUnprovenBusyRounds.
	maxUnprovenBusyRounds = 2
	// fillFallbackDelay lets the cache fills that holders admitted first complete.
	fillFallbackDelay = 7 * time.Second
	// The pause between rounds grows by roundPauseStep up to maxRoundPause.
	roundPauseStep = 250 * time.Millisecond
	maxRoundPause  = 2 * time.Second
)

// ReferralCounts is the referral length by round; the last entry repeats. Later
// rounds go past the owners, to former owners that kept their copies.
var ReferralCounts = []uint8{10, 48, wire.MaxReferralCount}

// query is one Get in flight.
type query struct {
	peer       *Candidate
	call       *transport.Call
	sentAt     time.Time
	isByHash   bool
	isAnswered bool
}

type queryReply struct {
	query     *query
	data      []byte
	roundTrip time.Duration
}

// busyHolder is a holder that redirected the fetch. It is used if the
// redirection finds nothing better by fallbackTime.
type busyHolder struct {
	announcement
	fallbackTime time.Time
}

// operation is one fetch in progress.
type operation struct {
	*reporter
	endpoint *transport.Endpoint
	request  Request
	// question is the key that peers are asked for. It changes from a number to
	// a hash once a final hash is proven, because the holders of an old block
	// know it by hash only.
	question content.Key
	// resolution is the first evidence of the block's number and hash.
	resolution *content.Evidence

	search      *Search
	round       int
	queries     []*query
	replies     chan queryReply
	transfer    *transfer
	screening   screening
	verdict     verdict
	busyHolders []busyHolder
	// recruitTime is when more holders were last sought for a large payload.
	recruitTime time.Time
}

func newOperation(ctx context.Context, fetcher *Fetcher, endpoint *transport.Endpoint, request Request) *operation {
	o := &operation{
		reporter: newReporter(ctx, fetcher), endpoint: endpoint, request: request, question: request.Key,
		replies: make(chan queryReply, replyQueueLength),
		verdict: verdict{key: request.Key, start: fetcher.Now()},
	}
	o.transfer = newTransfer(o.reporter, endpoint, request)
	o.screening = screening{endpoint: endpoint, request: request}
	o.startRound()
	return o
}

func (o *operation) run(ctx context.Context) (*Result, error) {
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		for len(o.replies) > 0 && !o.transfer.isDone() {
			o.handleReply(<-o.replies) // A reply that has arrived must not be taken for a timeout.
		}
		result, deadline := o.transfer.advanceDownloads(time.Now())
		if o.transfer.isDone() {
			return result, o.transfer.upgradeErr
		}
		err := o.verdict.checkCommitment(o.fetcher.getView())
		if err == nil && o.needsHolders() {
			err = o.advanceSearch(time.Now())
			deadline = getEarlier(deadline, o.search.NextWaveTime)
		} else if err == nil && time.Since(o.recruitTime) > recruitInterval && o.transfer.isWorthMoreHolders(time.Now()) {
			o.recruitHolders(time.Now())
		}
		if err != nil {
			return nil, o.explainRejections(err)
		}
		timer.Stop()
		if !deadline.IsZero() {
			timer.Reset(time.Until(deadline))
		}
		select {
		case reply := <-o.replies:
			o.handleReply(reply)
		case claim := <-o.screening.passed:
			o.transfer.addScreenedHolder(claim)
		case <-o.transfer.progress:
		case <-timer.C:
		case <-ctx.Done():
			return nil, o.explainRejections(fmt.Errorf("%w: %s: %w", ErrUnavailable,
				o.verdict.explainFailure(o.fetcher.getView()), ctx.Err()))
		}
	}
}

// startRound forgets whom the previous round asked, and starts again from the directory.
func (o *operation) startRound() {
	o.search = NewSearch(o.request.Purpose, o.question.Kind)
	o.search.AddPath(slices.Concat(o.request.Seeds, o.fetcher.SelectSeeds(o.question, o.round)))
}

func (o *operation) advanceSearch(now time.Time) error {
	if now.Before(o.search.NextWaveTime) {
		return nil
	}
	if len(o.busyHolders) > 0 && now.After(o.busyHolders[0].fallbackTime) {
		for _, busy := range o.busyHolders {
			o.admitHolder(busy.announcement)
		}
		o.busyHolders = nil
		if !o.needsHolders() {
			return nil
		}
	}
	o.search.isOverloadFalse = o.transfer.countSilentStalls() >= minFalseHolderCount
	if wave := o.search.TakeWave(now, ComputeHedgeDelay(o.fetcher.getRoundTrip())); len(wave) > 0 {
		o.askPeers(wave)
		return nil
	}
	o.round++
	if err := o.checkRoundEnd(); err != nil {
		return err
	}
	o.closeQueries(maxRoundPause)
	o.startRound()
	o.search.NextWaveTime = now.Add(min(time.Duration(o.round-1)*roundPauseStep, maxRoundPause))
	return nil
}

// checkRoundEnd returns the error that ends the fetch after a round, or nil if it continues.
func (o *operation) checkRoundEnd() error {
	if len(o.busyHolders) > 0 || o.search.busyWave > 0 && o.round <= maxUnprovenBusyRounds {
		o.verdict.hasAskedAll = true
		return nil
	}
	newest := o.fetcher.getView()
	if err := o.verdict.checkExhaustedRound(o.round, o.search, o.resolution, newest); err != nil {
		return err
	}
	if o.request.MaxRounds > 0 && o.round >= o.request.MaxRounds && !o.transfer.isRunning() {
		return fmt.Errorf("%w: %s", ErrUnavailable, o.verdict.explainFailure(newest))
	}
	return nil
}

func (o *operation) recruitHolders(now time.Time) {
	o.recruitTime = now
	if !o.search.hasUnasked() {
		o.startRound()
	}
	o.askPeers(o.search.TakeWave(now, ComputeHedgeDelay(o.fetcher.getRoundTrip())))
}

func (o *operation) askPeers(peers []*Candidate) {
	get := wire.NewGet(o.question)
	get.Purpose, get.ReferralCount = o.request.Purpose, ReferralCounts[0]
	if o.search.waveCount <= WideWaveCount {
		get.ReferralCount = ReferralCounts[min(o.round, len(ReferralCounts)-1)]
	}
	for _, peer := range peers {
		if o.isExcluded(peer.Contact) {
			peer.IsPending = false
			continue
		}
		sent := &query{peer: peer, sentAt: time.Now(), isByHash: get.Hash != nil}
		var err error
		sent.call, err = o.endpoint.StartMessage(peer.Contact, get, expectedReplySize, func(data []byte) {
			select {
			case o.replies <- queryReply{sent, data, time.Since(sent.sentAt)}:
			default:
			}
		})
		peer.IsPending = err == nil
		if peer.IsPending {
			o.queries = append(o.queries, sent)
			o.traceStep(peer.Contact, StepAsked, nil)
		}
	}
}

func (o *operation) handleReply(received queryReply) {
	peer := received.query.peer
	received.query.isAnswered = true
	o.search.MarkAnswered(peer)
	reply, evidence, err := o.verifyReply(received.data)
	if err != nil {
		o.rejectPeer(peer.Contact, err)
		return
	}
	reply.Contacts = routing.FilterReferrals(peer.Contact, reply.Contacts)
	o.fetcher.Directory.ReportAnswer(peer.Contact)
	o.fetcher.observeRoundTrip(received.roundTrip)
	if evidence.Checkpoint != nil {
		o.fetcher.observeCheckpoint(evidence.Checkpoint)
		o.verdict.addWitness(peer.Contact)
	}
	if reply.Availability == wire.AvailabilityAbsent {
		peer.denial = evidence.Checkpoint
	}

	isProven := evidence.IsProven && o.verdict.isCurrent(evidence, o.fetcher.getView())
	if err := evidence.CheckFork(); isProven && err != nil {
		o.transfer.upgradeErr = &UpgradeError{Envelope: reply.Envelope, cause: err}
		return
	}
	if isProven && o.resolution == nil {
		o.adoptResolution(evidence, peer)
		if !received.query.isByHash && !evidence.IsComplete() {
			reply.Contacts = o.fetcher.ImproveReferral(reply.Contacts, evidence.ID().Position())
		}
	}
	if _, isByHash := o.question.Reference.Hash(); isByHash && !received.query.isByHash && !isProven {
		peer.Wave = 0 // It did not know the hash, so it may still hold the block.
		return
	}
	switch {
	case isProven && evidence.IsComplete() && reply.Availability == wire.AvailabilityHeld:
		o.traceStep(peer.Contact, StepHolds, nil)
		o.verdict.hasHolder = true
		o.search.markHolder(peer)
		o.search.addContacts(peer, reply.Contacts, reply.ReferralKind)
		o.admitHolder(announcement{peer.Contact, evidence, reply, received.roundTrip})
		return
	case reply.Availability == wire.AvailabilityBusy:
		o.traceStep(peer.Contact, StepBusy, nil)
		o.search.markHolder(peer)
		o.search.markBusy()
		if isProven && evidence.IsComplete() {
			o.addBusyHolder(busyHolder{announcement: announcement{peer.Contact, evidence, reply, received.roundTrip}})
		}
	default:
		o.traceStep(peer.Contact, StepReferred, nil)
	}
	// A key beyond the checkpoint needs only witnesses, and those are already asked.
	isBeyond := evidence.Checkpoint != nil && o.verdict.isBeyond(o.fetcher.GetNewestCheckpoint())
	if o.needsHolders() && !isBeyond {
		o.askPeers(o.search.AddReferral(peer, reply.Contacts, reply.ReferralKind, time.Now(), ComputeGatherDelay(received.roundTrip)))
	} else {
		o.search.addContacts(peer, reply.Contacts, reply.ReferralKind)
	}
}

// needsHolders reports whether the search must continue.
func (o *operation) needsHolders() bool {
	return o.transfer.needsHolders() || o.transfer.countSilentStalls() > 0
}

// admitHolder adds a holder to the transfer. Where false claims are likely, it screens the holder first.
func (o *operation) admitHolder(claim announcement) {
	if len(claim.reply.Payload) < int(claim.reply.Tag.Size) && (o.search.isCrowded || o.transfer.countSilentStalls() > 0) {
		o.screening.screenHolder(claim)
	} else {
		o.transfer.addHolder(claim.contact, claim.evidence, claim.reply, claim.roundTrip)
	}
}

func (o *operation) addBusyHolder(busy busyHolder) {
	busy.fallbackTime = time.Now().Add(3 * busy.roundTrip / 2) // The redirect has been answered by then.
	if o.request.Purpose == wire.PurposeCache {
		busy.fallbackTime = time.Now().Add(fillFallbackDelay)
	}
	o.verdict.hasHolder, o.busyHolders = true, append(o.busyHolders, busy)
}

// verifyReply decodes a reply and verifies its envelope. A reply with nothing
// that the anchor can check yields empty evidence.
func (o *operation) verifyReply(data []byte) (*wire.GetReply, *content.Evidence, error) {
	var reply wire.GetReply
	if err := wire.Decode(data, &reply); err != nil {
		return nil, nil, err
	}
	if len(reply.Envelope.Checkpoint) == 0 {
		return &reply, new(content.Evidence), nil
	}
	evidence, err := content.VerifyEnvelope(o.request.Anchor, o.request.Key, &reply.Envelope)
	if errors.Is(err, content.ErrOutsideAnchor) {
		o.verdict.isOutsideAnchor = true
		return &reply, new(content.Evidence), nil
	}
	return &reply, evidence, err
}

// adoptResolution redirects a search by number to the holders of the proven hash.
func (o *operation) adoptResolution(evidence *content.Evidence, resolver *Candidate) {
	o.resolution = evidence
	if _, isByNumber := o.question.Reference.Number(); !isByNumber || o.question.Kind == content.KindTile || isRecent(evidence) {
		return
	}
	o.question.Reference = content.ByHash(evidence.Hash)
	o.search.Retarget(resolver, o.fetcher.SelectSeeds(o.question, o.round))
}

// closeQueries stops waiting for the queries older than minAge, and reports the silent peers among them.
func (o *operation) closeQueries(minAge time.Duration) {
	hedgeDelay := ComputeHedgeDelay(o.fetcher.getRoundTrip())
	o.queries = slices.DeleteFunc(o.queries, func(sent *query) bool {
		age := time.Since(sent.sentAt)
		if age < minAge {
			return false
		}
		sent.call.Close()
		if !sent.isAnswered && age > hedgeDelay {
			o.fetcher.Directory.ReportSilence(sent.peer.Contact)
		}
		return true
	})
}

func (o *operation) close() {
	o.closeQueries(0)
	o.screening.close()
	o.transfer.close()
}
