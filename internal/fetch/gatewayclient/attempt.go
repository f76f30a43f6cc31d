package gatewayclient

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
)

// These are the constants of sdk/js/src/mesh/attempt.ts, which gives their reasons and the rule of the deadline.
const (
	slownessFactor      = 4
	pauseTimeoutCount   = 2
	outrunFactor        = 1.1
	maxLookupTime       = 3 * time.Second
	typicalResponseSize = 128 << 10
	flightSize          = 16 << 10
)

// attempt is one request of a query. The mutex of the pool guards it.
type attempt struct {
	peer      *Peer
	downlink  *downlink
	cancel    context.CancelFunc
	isOverdue bool

	// answerDeadline applies until the peer is live. Received bytes move extendedDeadline.
	answerDeadline, extendedDeadline               time.Time
	startedAt, firstByteAt, lastByteAt, verifiedAt time.Time
	// omitted is what the request skips, and received a payload's response so far.
	// Only the request's goroutine writes received, so it reads it without the mutex.
	omitted  leadingSegments
	received []byte
	// size is the peer's claim, or 0.
	receivedSize, size int64
	// raceSize bytes have arrived since the newest response of the query began.
	raceSize int
	backoff  int

	// The request's goroutine sets these fields before it sends the attempt to Operation.completed.
	response Response
	err      error
}

func (a *attempt) isStreaming() bool { return !a.firstByteAt.IsZero() }

// getPrefixSize returns the size of the response so far, with the segments that it omits.
func (a *attempt) getPrefixSize() int {
	return len(a.omitted.data) - a.omitted.manifestSize + len(a.received)
}

func (a *attempt) isDistanceUnknown() bool {
	return a.peer.roundTrip == 0 && !a.peer.isLive(a.startedAt)
}

func (a *attempt) recordBytes(byteCount int, size int64, now time.Time) {
	a.downlink.recordBytes(byteCount, a.isStreaming(), now)
	a.receivedSize += int64(byteCount)
	a.raceSize += byteCount
	a.size, a.lastByteAt, a.peer.lastReceived = max(size, 0), now, now
	if !a.isStreaming() {
		a.downlink.streamCount++
		a.firstByteAt, a.verifiedAt, a.extendedDeadline = now, now, now.Add(a.getPause(now))
	}
}

func (a *attempt) getPause(now time.Time) time.Duration {
	return pauseTimeoutCount * max(a.peer.getTimeout(now), minHedgeDelay)
}

func (a *attempt) hasShownRate(now time.Time) bool { return now.Sub(a.firstByteAt) >= a.getPause(now) }

// extendDeadline credits byteCount bytes of source, which is a itself or an attempt that it can wait behind.
func (a *attempt) extendDeadline(source *attempt, byteCount int, now time.Time) {
	if !a.peer.isLive(a.startedAt) { // The answer to a probe passes any queue soon.
		return
	}
	limit := timing.GetEarlier(now.Add(a.getPause(now)), source.verifiedAt.Add(maxDeferral*time.Duration(source.backoff*a.downlink.streamCount)))
	start := timing.GetEarlier(now, a.getDeadline())
	start = start.Add(max(a.extendedDeadline.Sub(start), 0))
	a.extendedDeadline = start.Add(max(min(a.downlink.getTransferTime(byteCount), limit.Sub(start)), 0))
}

func (a *attempt) getDeadline() time.Time {
	delay := a.answerDeadline.Sub(a.startedAt)
	if a.isStreaming() {
		delay = 0
	} else if a.peer.isLive(a.startedAt) {
		delay = min(max(a.peer.lastReceived.Sub(a.startedAt), a.peer.roundTrip), maxDeferral) + a.downlink.getHedgeDelay()
	}
	return a.startedAt.Add(max(delay, a.extendedDeadline.Sub(a.startedAt)))
}

// getOverdueTime allows for a silent connection that is only waiting behind the other responses.
func (a *attempt) getOverdueTime() time.Time {
	otherCount := a.downlink.streamCount
	if a.isOverdue || a.peer.lastReceived.After(a.getDeadline()) {
		otherCount = 0
	} else if a.isStreaming() {
		otherCount--
	}
	return a.getDeadline().Add(a.downlink.getTransferTime(otherCount * typicalResponseSize))
}

// checkProgress updates isOverdue. isOutrun means that another peer has answered since the request.
func (a *attempt) checkProgress(now time.Time, isOutrun bool) {
	if isOutrun && a.isDistanceUnknown() {
		a.answerDeadline = timing.GetEarlier(a.answerDeadline, a.startedAt.Add(scaleDuration(now.Sub(a.startedAt), outrunFactor)))
	}
	wasOverdue := a.isOverdue
	if a.isOverdue = !now.Before(a.getOverdueTime()); a.isOverdue && !wasOverdue && a.peer.isLive(a.startedAt) {
		a.peer.recordFailure() // The hedges of concurrent queries avoid the peer too.
	}
}

// isBroken reports whether the connection has been silent for longer than a fetch of the peer can explain.
func (a *attempt) isBroken(now time.Time) bool {
	if a.isStreaming() {
		return now.Sub(a.lastByteAt) >= silenceTimeout
	}
	if a.peer.isLive(a.startedAt) {
		return now.Sub(a.startedAt) >= maxLookupTime+silenceTimeout
	}
	return now.Sub(a.startedAt) >= silenceTimeout
}

// selectDuplicates returns the attempts that would only duplicate the bytes of the one that is expected to finish first.
// Several responses first race for a few round trips, and an overdue one keeps its hedges until they have raced.
func selectDuplicates(attempts []*attempt, now time.Time) []*attempt {
	racers := slices.DeleteFunc(slices.Clone(attempts), func(a *attempt) bool { return a.size == 0 })
	if len(racers) == 0 || len(racers) > 1 && slices.ContainsFunc(racers, func(a *attempt) bool { return !a.hasShownRate(now) }) {
		return nil
	}
	estimateDuration := func(a *attempt) float64 { return float64(max(a.size-a.receivedSize, 1)) / float64(a.raceSize) }
	leader := slices.MinFunc(racers, func(a, b *attempt) int { return cmp.Compare(estimateDuration(a), estimateDuration(b)) })
	if leader.isOverdue && leader.raceSize > 0 && slices.ContainsFunc(racers, func(a *attempt) bool { return a.startedAt.After(leader.firstByteAt) }) {
		// The hedge was no faster, so the downlink is the limit.
		leader.backoff *= 2
		leader.isOverdue, leader.verifiedAt, leader.extendedDeadline = false, now, now.Add(time.Duration(leader.backoff)*leader.getPause(now))
	}
	if leader.isOverdue || leader.size-leader.receivedSize <= flightSize {
		return nil
	}
	return slices.DeleteFunc(attempts, func(a *attempt) bool { return a == leader })
}
