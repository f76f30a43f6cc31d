package gatewayclient

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/timing"
)

// These are the constants of sdk/js/src/mesh/attempt.ts, which gives their reasons.
const (
	initialLatency        = 200 * time.Millisecond
	minHedgeDelay         = 150 * time.Millisecond
	initialBytesPerSecond = 200_000
	rateDecay             = 0.75
	minRateFraction       = 0.25
	windowTimeoutCount    = 2
	pauseTimeoutCount     = 6
	maxDeferral           = 1200 * time.Millisecond
	outrunFactor          = 1.1
	maxLookupTime         = 3 * time.Second
	flightSize            = 16 << 10
)

// verificationInterval spares most responses a second verification, and leaves a segment time to arrive within maxDeferral.
const verificationInterval = maxDeferral / 3

// downlink is what the queries of one pool have measured.
type downlink struct {
	latency time.Duration
	// bytesPerSecond is the recent peak of all streamCount arriving responses together.
	bytesPerSecond, streamCount, receivedSize float64
	operations                                map[*operation]struct{}
}

func (d *downlink) getHedgeDelay() time.Duration { return max(2*d.latency, minHedgeDelay) }

// recordBytes defers the hedges, and after progress the timeouts, of the operations that can wait
// behind source. A much earlier one cannot, or steady traffic would defer it forever.
func (d *downlink) recordBytes(source *operation, isSlow, isProgress bool, now time.Time) {
	for follower := range d.operations {
		isBehind := source.startedAt.Sub(follower.startedAt) <= d.getHedgeDelay()
		if isBehind && isProgress {
			follower.progressedAt = now
		}
		if isBehind && !isSlow && follower != source {
			follower.queuedAt = now
		}
	}
}

// counters is the bytes that an attempt, its peer and the downlink have received at time.
type counters struct {
	time            time.Time
	own, peer, link float64
}

// attempt is one request of a query. The mutex of the pool guards it.
type attempt struct {
	peer     *Peer
	downlink *downlink
	cancel   context.CancelFunc
	// isSlow judges the response alone. isOverdue adds that the client's other queries do not explain it.
	isSlow, isOverdue, isMeasured bool

	startedAt, answerDeadline, firstByteAt, lastByteAt, verifiedAt time.Time
	// omitted is what the request skips, and received a payload's response so far.
	// Only the request's goroutine writes received and verifiedAt, so it reads them without the mutex.
	omitted  leadingSegments
	received []byte
	// size is the peer's claim, or 0.
	receivedSize, size int64
	window             counters
	// bytesPerSecond is the rate of the last window, or else that of the downlink.
	bytesPerSecond, backoff float64

	// The request's goroutine sets these fields before it sends the attempt to operation.completed.
	response Response
	err      error
}

func (a *attempt) isStreaming() bool { return !a.firstByteAt.IsZero() }

func (a *attempt) recordBytes(byteCount int, size int64, now time.Time) {
	a.receivedSize += int64(byteCount)
	a.peer.receivedSize += float64(byteCount)
	a.downlink.receivedSize += float64(byteCount)
	a.size, a.lastByteAt, a.peer.lastReceived = max(size, 0), now, now
	if !a.isStreaming() {
		a.firstByteAt, a.verifiedAt, a.window, a.bytesPerSecond = now, now, a.readCounters(now), a.downlink.bytesPerSecond
		a.isSlow, a.isOverdue = false, false
		a.downlink.streamCount++
	}
}

func (a *attempt) readCounters(now time.Time) counters {
	return counters{now, float64(a.receivedSize), a.peer.receivedSize, a.downlink.receivedSize}
}

func (a *attempt) isDistanceUnknown() bool {
	return a.peer.roundTrip == 0 && !a.peer.isLive(a.startedAt)
}

// getDeferralEnd returns until when the bytes that another query received at queuedAt explain a delay.
func (a *attempt) getDeferralEnd(queuedAt time.Time) time.Time {
	end := queuedAt.Add(scaleDuration(max(a.peer.getTimeout(a.startedAt), minHedgeDelay), min(1+a.downlink.streamCount*float64(a.peer.activeCount), pauseTimeoutCount)))
	if a.peer.isLive(a.startedAt) {
		return end
	}
	return timing.GetEarlier(end, a.answerDeadline.Add(scaleDuration(maxDeferral, a.downlink.streamCount)))
}

// getCheckTime returns when checkProgress is due.
func (a *attempt) getCheckTime() time.Time {
	switch {
	case a.isStreaming():
		return a.window.time.Add(scaleDuration(max(a.downlink.getHedgeDelay(), windowTimeoutCount*a.peer.getTimeout(a.firstByteAt)), a.backoff))
	case !a.peer.isLive(a.startedAt):
		return a.answerDeadline
	}
	return a.startedAt.Add(min(max(a.peer.lastReceived.Sub(a.startedAt), a.peer.roundTrip), maxDeferral) + a.downlink.getHedgeDelay())
}

// checkProgress updates isSlow and isOverdue. isOutrun means that another peer has answered since the request.
func (a *attempt) checkProgress(now time.Time, isOutrun bool, queuedAt time.Time) {
	if isOutrun && a.isDistanceUnknown() {
		a.answerDeadline = timing.GetEarlier(a.answerDeadline, a.startedAt.Add(scaleDuration(now.Sub(a.startedAt), outrunFactor)))
	}
	isDue := !now.Before(a.getCheckTime())
	if !a.isStreaming() {
		a.isSlow = isDue
	} else if isDue {
		link, start, seconds := a.downlink, a.window, now.Sub(a.window.time).Seconds()
		a.window, a.isMeasured = a.readCounters(now), true
		windowSize := a.window.own - start.own
		a.bytesPerSecond = windowSize / seconds
		meanSize := max(windowSize, (a.window.peer-start.peer)/min(float64(a.peer.activeCount), link.streamCount))
		isBelowShare := meanSize/seconds*link.streamCount < minRateFraction*link.bytesPerSecond && (a.size == 0 || float64(a.size-a.receivedSize) > windowSize)
		a.isSlow = isBelowShare || min(now.Sub(a.verifiedAt).Seconds(), a.estimateRemainingSeconds()) >= maxDeferral.Seconds()*a.backoff*link.streamCount
		if windowSize > 0 {
			link.bytesPerSecond = max((a.window.link-start.link)/seconds, link.bytesPerSecond*rateDecay)
		}
	}
	a.isOverdue = a.isSlow && (a.isOverdue || !now.Before(a.getDeferralEnd(queuedAt)))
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

func (a *attempt) estimateRemainingSeconds() float64 {
	if a.size == 0 {
		return math.Inf(1)
	}
	return float64(max(a.size-a.receivedSize, 1)) / a.bytesPerSecond
}

// selectDuplicates returns the attempts that would only duplicate the bytes of the one that is expected to finish first.
func selectDuplicates(attempts []*attempt) []*attempt {
	sized := slices.DeleteFunc(slices.Clone(attempts), func(a *attempt) bool { return a.size == 0 })
	slices.SortFunc(sized, func(a, b *attempt) int {
		return cmp.Compare(a.estimateRemainingSeconds(), b.estimateRemainingSeconds())
	})
	if len(sized) == 0 || sized[0].size-sized[0].receivedSize <= flightSize {
		return nil
	}
	// An assumed rate does not beat a measured one, and an overdue attempt beats only measured ones.
	leader := sized[0]
	duplicates := slices.DeleteFunc(attempts, func(a *attempt) bool {
		return a == leader || a.isMeasured && !leader.isMeasured || !a.isMeasured && leader.isOverdue
	})
	if leader.isMeasured && leader.bytesPerSecond > 0 && slices.ContainsFunc(duplicates, func(a *attempt) bool { return a.startedAt.After(leader.firstByteAt) }) {
		leader.isSlow, leader.isOverdue, leader.backoff = false, false, 2*leader.backoff // The hedge was no faster, so the downlink is the limit.
		leader.downlink.bytesPerSecond = leader.bytesPerSecond * leader.downlink.streamCount
	}
	return duplicates
}
