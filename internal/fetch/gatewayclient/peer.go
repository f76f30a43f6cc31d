package gatewayclient

import (
	"context"
	"time"
)

// These are the constants of sdk/js/src/mesh/peer.ts, which gives their reasons.
const (
	demotionTime            = 30 * time.Second
	livenessTime            = time.Second
	newConnectionRoundTrips = 3
	keepAliveTime           = time.Minute
	timeoutFactor           = 1.25
	timeoutMargin           = 30 * time.Millisecond
	initialTimeout          = time.Second
	sampleCount             = 8
)

// Peer is a connection and its recent behavior.
type Peer struct {
	Connection
	URL       string
	isSession bool

	// The mutex of the pool guards these fields, and the methods require it.
	activeCount, failureCount             int
	demotedUntil, busyUntil, lastReceived time.Time
	// roundTrip is 0 until it has been measured.
	roundTrip time.Duration
	// probeDeadline is when the probe in progress becomes late. It is zero without one.
	probeDeadline time.Time
	// connectDeadline is when the connection of a first probe becomes late. It is zero once that has one.
	connectDeadline time.Time
	// cancelProbe is nil unless a probe is in progress and has not been canceled.
	cancelProbe context.CancelFunc
	failedAt    time.Time
}

// isLive reports whether the peer has shown that it can answer a request of startTime.
func (p *Peer) isLive(startTime time.Time) bool {
	return startTime.Sub(p.lastReceived) <= livenessTime
}

func (p *Peer) isProbed() bool { return !p.probeDeadline.IsZero() }

func (p *Peer) stopProbe() {
	if p.cancelProbe != nil {
		p.cancelProbe()
		p.cancelProbe = nil
	}
}

func (p *Peer) isSilent(now time.Time) bool { return p.isProbed() && !now.Before(p.probeDeadline) }

func (p *Peer) countRoundTrips(now time.Time) float64 {
	if !p.isSession && now.Sub(p.lastReceived) > keepAliveTime {
		return newConnectionRoundTrips
	}
	return 1
}

// getTimeout returns the time after which the answer to a probe is late.
func (p *Peer) getTimeout(now time.Time) time.Duration {
	if p.roundTrip == 0 {
		return initialTimeout
	}
	return scaleDuration(p.roundTrip, timeoutFactor*p.countRoundTrips(now)) + timeoutMargin
}

func (p *Peer) recordRoundTrip(sample time.Duration) {
	if p.roundTrip == 0 {
		p.roundTrip = sample
	}
	p.roundTrip = min(sample, p.roundTrip+(sample-p.roundTrip)/sampleCount)
}

// recordFailure demotes the peer. Concurrent requests that fail together count once.
func (p *Peer) recordFailure() {
	if time.Now().After(p.demotedUntil) {
		p.failureCount++
	}
	p.failedAt, p.demotedUntil = time.Now(), time.Now().Add(demotionTime)
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
