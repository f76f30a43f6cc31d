package gatewayclient

import (
	"slices"
	"time"
)

// Each request and probe over HTTP/1.1 has its own connection. A pool therefore keeps one
// wave of probes open, and a query that no peer has answered for stallTimeout one connection in all.
// stallTimeout covers the three round trips of a new connection on a weak link.
const stallTimeout = 2 * time.Second

// maxProbeDoublings take initialTimeout to silenceTimeout.
const maxProbeDoublings = 2

// isUnanswered reports whether every peer is an entry node that has sent nothing during the query.
func (o *operation) isUnanswered() bool {
	return !slices.ContainsFunc(o.pool.peers, func(peer *Peer) bool { return peer.isSession || peer.isLive(o.startedAt) })
}

func (o *operation) isStalled(now time.Time) bool {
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
func (o *operation) cancelLateProbes(now time.Time) {
	for _, peer := range o.pool.peers {
		if peer.cancelProbe != nil && peer.isSilent(now) && (peer.roundTrip > 0 || o.isStalled(now) || o.pool.ProbesFirst) {
			peer.cancelProbe()
			peer.cancelProbe = nil
			o.pool.lateProbeCount++
		}
	}
}

// claimProbe reports whether one more probe may start. It may cancel late ones for that.
func (o *operation) claimProbe(now time.Time) bool {
	switch {
	case o.isStalled(now):
		return len(o.attempts)+o.pool.countOpenProbes() == 0
	case o.hasStalled:
		return o.pool.countOpenProbes() == 0
	case o.pool.ProbesFirst && len(o.attempts) == 0 && o.isUnanswered():
		o.cancelLateProbes(now)
		return o.pool.countOpenProbes() < spareCount
	case slices.ContainsFunc(o.pool.peers, func(peer *Peer) bool { return peer.isSession }) || o.pool.countOpenProbes() <= o.pool.WideProbeCount:
		return true
	default:
		o.cancelLateProbes(now)
		return o.pool.countOpenProbes() <= o.pool.WideProbeCount
	}
}
