package gatewayclient

import (
	"context"
	"net/http/httptrace"
	"slices"
	"time"
)

// Each request and probe over HTTP/1.1 has its own connection. A pool therefore keeps one
// wave of probes open, and a query that no peer has answered for stallTimeout one connection in all.
// stallTimeout covers the three round trips of a new connection on a weak link.
const stallTimeout = 2 * time.Second

// maxProbeDoublings take initialTimeout to silenceTimeout.
const maxProbeDoublings = 2

// A host that accepts no connection within connectDelay is dead or far. An overloaded one does accept it.
const connectDelay = 250 * time.Millisecond

// startFirstProbe sets the deadlines of a probe of unknown distance, and returns its context. The
// time to connect is one round trip, which shows how long TLS and the request will take. It requires p.mutex.
func (p *Pool) startFirstProbe(ctx context.Context, peer *Peer, startTime time.Time) context.Context {
	timeout := initialTimeout << min(p.lateProbeCount/spareCount, maxProbeDoublings)
	if peer.probeDeadline = startTime.Add(timeout); p.lateProbeCount == 0 {
		peer.connectDeadline = startTime.Add(connectDelay)
	}
	// The second wave has waited for a far host. From then on, a new connection notices the end of an outage sooner than TCP's backoff.
	isInOutage := p.lateProbeCount > 2*spareCount
	updateProbe := func(action func()) {
		p.update(func() {
			if ctx.Err() == nil && peer.isProbed() {
				action()
				p.notifyQueries()
			}
		})
	}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		ConnectStart: func(_, _ string) {
			if isInOutage {
				updateProbe(func() { peer.probeDeadline = time.Now().Add(initialTimeout) })
			}
		},
		ConnectDone: func(_, _ string, err error) {
			if neededTime := min(2*newConnectionRoundTrips*time.Since(startTime), silenceTimeout); err == nil {
				updateProbe(func() {
					peer.connectDeadline, peer.probeDeadline = time.Time{}, startTime.Add(max(timeout, neededTime))
				})
			}
		},
	})
}

// canAnswerProbe reports whether the peer has a probe in progress whose connection is not late.
func (p *Peer) canAnswerProbe(now time.Time) bool {
	return p.isProbed() && (p.connectDeadline.IsZero() || now.Before(p.connectDeadline))
}

// isUnanswered reports whether every peer is an entry node that has sent nothing during the query.
func (o *Operation) isUnanswered() bool {
	return !slices.ContainsFunc(o.pool.peers, func(peer *Peer) bool { return peer.isSession || peer.isLive(o.startedAt) })
}

func (o *Operation) isStalled(now time.Time) bool {
	return now.Sub(o.startedAt) >= stallTimeout && o.isUnanswered()
}

func (p *Pool) countOpenProbes() (count int) {
	for _, peer := range p.peers {
		if peer.cancelProbe != nil {
			count++
		}
	}
	return count
}

// cancelLateProbes spares the peers of unknown distance, unless the query is stalled or Pool.ProbesFirst is set.
func (o *Operation) cancelLateProbes(now time.Time) {
	for _, peer := range o.pool.peers {
		if peer.cancelProbe != nil && peer.isSilent(now) && (peer.roundTrip > 0 || o.isStalled(now) || o.pool.ProbesFirst) {
			peer.stopProbe()
			o.pool.lateProbeCount++
		}
	}
}

// claimProbe reports whether one more probe may start. It may cancel late ones for that.
func (o *Operation) claimProbe(now time.Time) bool {
	switch {
	case o.isStalled(now):
		return len(o.attempts)+o.pool.countOpenProbes() == 0
	case o.hasStalled:
		return o.pool.countOpenProbes() == 0
	case o.pool.ProbesFirst && len(o.attempts) == 0 && o.isUnanswered():
		o.cancelLateProbes(now)
		limit := spareCount
		if slices.ContainsFunc(o.pool.peers, func(peer *Peer) bool { return peer.cancelProbe != nil && !peer.canAnswerProbe(now) }) {
			limit += spareCount
		}
		return o.pool.countOpenProbes() < limit
	case slices.ContainsFunc(o.pool.peers, func(peer *Peer) bool { return peer.isSession }) || o.pool.countOpenProbes() <= o.pool.WideProbeCount:
		return true
	default:
		o.cancelLateProbes(now)
		return o.pool.countOpenProbes() <= o.pool.WideProbeCount
	}
}
