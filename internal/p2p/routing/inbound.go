package routing

import (
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/liveness"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// A peer's Pong names the session in which it sends its own requests. A fresh ping in that session
// is thus as authentic as a Pong, and one exchange serves both sides. See journal/background-cost.md.

// maxUptimeLag covers the rounding of two uptimes, a queue of 1 s, and the drift of two clocks in an hour.
const maxUptimeLag = 3 * time.Second

// getContactTime returns when the peer last showed its status, in an answer or in an authenticated ping.
func (p *Peer) getContactTime() time.Time {
	if p.lastPingTime.After(p.LastSeen) {
		return p.lastPingTime
	}
	return p.LastSeen
}

// isCurrentUptime reports whether a status with uptime is neither a replay nor a delayed one. A far
// peer pings too seldom to have a token, which would show that too.
func (p *Peer) isCurrentUptime(uptime uint32, now time.Time) bool {
	increase := (time.Duration(uptime) - time.Duration(p.Status.Uptime)) * time.Second
	return increase > 0 && increase >= now.Sub(p.getContactTime())-maxUptimeLag
}

// recordPing adopts the status in the ping that is request.
// It returns false, and changes nothing, if only an answer to a probe can settle that status.
func (t *Table) recordPing(sender wire.Contact, request *transport.Request, status wire.Status, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer := t.findPeer(sender)
	if peer == nil || peer.Contact != sender || !peer.DownSince.IsZero() || peer.sessionKey != request.SessionKey {
		return false
	}
	if !request.IsValidated && (request.From != peer.Address || !peer.isCurrentUptime(status.Uptime, now)) {
		return false
	}
	// Datagrams can overtake each other, and only the uptime orders them.
	isChanged := !IsPlacementEqual(status, peer.Status)
	if status.Uptime < peer.Status.Uptime || isChanged && status.Uptime == peer.Status.Uptime {
		return false
	}
	if t.isExcluded(sender, &status) {
		return false
	}
	if isChanged {
		t.noteChange(peer)
	}
	status.NearRadius = t.clampNearRadius(peer.Position, status.NearRadius)
	peer.Status = status
	peer.lastPingTime = now
	return true
}

// ObservePing reports whether ping is authentic, and has replaced a probe of sender.
// The caller must answer with a status that it takes afterwards, because that replaces an announcement.
func (p *Prober) ObservePing(sender wire.Contact, ping *wire.Ping, request *transport.Request) bool {
	now := time.Now()
	if !p.table.recordPing(sender, request, ping.Status, now) {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.scheduler.CancelPacedProbes(sender)
	if suspect, isFound := p.table.findSuspect(ping.Suspect, now); isFound && !liveness.IsEndpointLate(p.endpoint) {
		p.enqueueProbe(suspect, liveness.ClassLive)
	}
	return true
}
