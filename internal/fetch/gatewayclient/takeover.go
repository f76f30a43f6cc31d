package gatewayclient

import (
	"cmp"
	"time"
)

// These are the constants of sdk/js/src/mesh/attempt.ts, which gives their reasons.
const (
	slowStartFactor = 4
	minTakeoverGain = 100 * time.Millisecond
)

// isSlowerThan reports whether session would finish sooner than a far entry node, which has most of TCP's slow start ahead.
func (a *attempt) isSlowerThan(session *Peer, now time.Time) bool {
	// The answer to the peer's first probe may be queued behind the payload.
	roundTrip := cmp.Or(a.peer.roundTrip, a.firstByteAt.Sub(a.startedAt)/newConnectionRoundTrips)
	isNearer := session.isLive(now) && session.roundTrip > 0 && session.roundTrip+minTakeoverGain <= roundTrip
	isInSlowStart := !a.isStreaming() || a.size >= slowStartFactor*max(a.receivedSize, flightSize)
	return !a.peer.isSession && session.isSession && isNearer && isInSlowStart
}

// leaveFarEntry cancels the only request if the next candidate is a much nearer session, which then sends the remaining
// segments. It acts once, so that sessions that stall cannot keep the query from finishing at an entry node.
func (o *Operation) leaveFarEntry(now time.Time) {
	if o.hasLeftFarEntry || len(o.attempts) != 1 {
		return
	}
	attempts := o.listAttempts()
	if candidates := o.listCandidates(now); len(candidates) > 0 && attempts[0].isSlowerThan(candidates[0], now) {
		o.hasLeftFarEntry = true
		o.freeCount++
		o.cancelAttempts(attempts)
	}
}
