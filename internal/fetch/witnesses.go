package fetch

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// A witness is a node that the network file lists, so no reply has influenced its choice. A survey
// asks witnesses for their rotations, and confirms the signers once a majority has answered.
const (
	// witnessInterval is how long a survey confirms the signers. A client that fetches every minute waits in 2% of its fetches.
	witnessInterval = time.Hour
	// minWitnessHold, from the start of a fetch, leaves it time to end within 2 s if most witnesses are down.
	minWitnessHold = 1500 * time.Millisecond
	// SurveyTimeout is how long a survey waits for a witness.
	SurveyTimeout = 3 * time.Second
	// The pause after a survey without a majority doubles from minSurveyBackoff to maxSurveyBackoff.
	minSurveyBackoff = 10 * time.Second
	maxSurveyBackoff = 5 * time.Minute
)

// ErrUnconfirmedSigners means that no majority of the witnesses has answered.
var ErrUnconfirmedSigners = errors.New("most of the network file's nodes did not answer, so its signers may have been retired; try again later, or get a current network file")

// SurveyTrigger describes the reply that starts a survey.
type SurveyTrigger struct {
	IsOverHTTPS bool
	// ReplyDelay counts from the start of the fetch. RoundTrip counts from the reply's own request,
	// includes the waits inside this host, and is 0 over HTTPS.
	ReplyDelay, RoundTrip time.Duration
	// Confirmations has a channel for each node that the fetch has asked, by public key. It is closed if
	// the node's reply shows that it knows no successor of the signers, which spares it AskWitness.
	Confirmations map[[32]byte]chan struct{}
	// watch is nil if no outcome waits for the survey.
	watch *signerWatch
}

// HasWaitingOutcomes is false for the repeats of a survey without a majority.
func (t SurveyTrigger) HasWaitingOutcomes() bool { return t.watch != nil }

// HoldOutcomes keeps outcomes waiting for a majority until release is called. Call release once.
func (t SurveyTrigger) HoldOutcomes() (release func()) {
	addHolds := func(count int) {
		if t.watch != nil {
			t.watch.mutex.Lock()
			defer t.watch.mutex.Unlock()
			if t.watch.holdCount += count; t.watch.holdCount == 0 {
				t.watch.wakeUses()
			}
		}
	}
	addHolds(1)
	return func() { addHolds(-1) }
}

// witnessState is guarded by the mutex of its signerWatch.
type witnessState struct {
	// confirmTime is the end of the latest survey with a majority, and holdEnd that of the latest hold.
	confirmTime, holdEnd time.Time
	// holdCount is the number of calls of HoldOutcomes that prolong it.
	holdCount   int
	isSurveying bool
	// surveyEnd and surveyBackoff space the surveys after one has failed.
	surveyEnd     time.Time
	surveyBackoff time.Duration
}

// isWithin uses the wall clock, which, unlike the monotonic one, advances while a device sleeps.
func isWithin(instant time.Time, duration time.Duration) bool {
	return time.Since(instant.Round(0)).Abs() <= duration
}

func (s *witnessState) isConfirmed() bool { return isWithin(s.confirmTime, witnessInterval) }

// AreSignersWitnessed reports whether a survey has recently confirmed the signers. Only then may one peer's word on them suffice.
func (f *Fetcher) AreSignersWitnessed() bool {
	f.watch.mutex.Lock()
	defer f.watch.mutex.Unlock()
	return f.watch.isConfirmed() && len(f.watch.inquiries) == 0
}

// requestSurvey starts a survey if one is due. Call it with each valid checkpoint: before the first, a
// survey would only add to an overload, or be lost in an outage.
func (u *signerUse) requestSurvey(buildTrigger func() SurveyTrigger) {
	verifier := u.fetcher.Verifier
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if verifier == nil || u.hasRequestedSurvey || u.isConfirmed() {
		return
	}
	u.hasRequestedSurvey = true
	trigger := buildTrigger()
	trigger.ReplyDelay = time.Since(u.startTime)
	if !isWithin(u.holdEnd, witnessInterval) {
		// On a slow link, the witnesses get twice the time of the first reply.
		u.holdEnd, u.surveyBackoff = time.Now().Add(min(max(minWitnessHold-trigger.ReplyDelay, 2*trigger.ReplyDelay), SurveyTimeout)), 0
		trigger.watch = u.signerWatch
	}
	if u.isSurveying || !verifier.RequiresWitnesses && isWithin(u.surveyEnd, u.surveyBackoff) && u.surveyBackoff > 0 {
		return
	}
	u.isSurveying = true
	go func() {
		hasMajority := verifier.RunSurvey(verifier.Lifetime, trigger)
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.isSurveying, u.surveyEnd, u.surveyBackoff = false, time.Now(), min(max(2*u.surveyBackoff, minSurveyBackoff), maxSurveyBackoff)
		if hasMajority {
			u.confirmTime, u.holdEnd = time.Now(), time.Time{}
		}
		u.wakeUses()
	}()
}

// getHoldDuration returns for how much longer an outcome from outcomeTime must be held, or the error that replaces it.
func (u *signerUse) getHoldDuration(outcomeTime time.Time) (duration time.Duration, err error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, pending := range u.inquiries {
		duration = max(duration, min(time.Until(pending.deadline), maxInquiryDelay-time.Since(outcomeTime))+pending.holdTimer.GetPostponement())
	}
	switch {
	case !u.hasRequestedSurvey || u.isConfirmed():
		return duration, nil
	case !u.fetcher.Verifier.RequiresWitnesses && u.holdCount == 0:
		return max(duration, min(time.Until(u.holdEnd), SurveyTimeout)), nil
	case u.isSurveying || u.holdCount > 0:
		return SurveyTimeout, nil
	default:
		return 0, fmt.Errorf("%w: %w", ErrUnavailable, ErrUnconfirmedSigners)
	}
}

// askWitness adopts the rotations of one peer. It starts at the network file's set, to see a second successor too.
func (f *Fetcher) askWitness(ctx context.Context, fetchPage pageFunction) error {
	page, err := f.adoptPage(ctx, fetchPage, f.Signers.ComputeInitialID())
	if err != nil || len(page) == 0 {
		return err
	}
	// A chain that the client knows may be longer than one page.
	policy := f.Signers.GetPolicy()
	if known := policy.ListRotationsFrom(page[0].RetiredID); len(known) > 0 && known[len(known)-1].Successor.ComputeID(policy.NetworkID) != policy.ComputeCurrentID() {
		_, err = f.adoptPage(ctx, fetchPage, policy.ComputeCurrentID())
	}
	return err
}
