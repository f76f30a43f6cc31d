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
// peer pings too seldom to have a token, which would show that too. The lag counts from
// the latest answer, so that it cannot accumulate over delayed pings.
func (p *Peer) isCurrentUptime(uptime uint32, now time.Time) bool {
	increase := (time.Duration(uptime) - time.Duration(p.answerUptime)) * time.Second
	return uptime > p.Status.Uptime && increase >= now.Sub(p.LastSeen)-maxUptimeLag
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
	t.link.observeContact(now)
	return true
}

// maxPreparedSessionCount bounds the sessions of waiting probes, so that invented senders displace few others.
const maxPreparedSessionCount = 256

// PrepareSession opens the session of the probe that sender's ping is about to cause, so that the Pong can name it.
// Otherwise sender could authenticate no ping of this node, and would answer its next change of status with a probe.
func (p *Prober) PrepareSession(sender wire.Contact) {
	p.mutex.Lock()
	waitingCount, _ := p.scheduler.CountProbes(liveness.ClassIntroduced)
	p.mutex.Unlock()
	if waitingCount < maxPreparedSessionCount {
		_ = p.endpoint.OpenSession(sender.PublicKey) // The probe treats an invalid key as silence.
	}
}

// isOvertaken reports whether the ping that is request is in sender's session, and older than its known status.
func (t *Table) isOvertaken(sender wire.Contact, request *transport.Request, status *wire.Status) bool {
	peer, _ := t.GetPeer(sender)
	isInSession := peer.Contact == sender && peer.DownSince.IsZero() && peer.sessionKey == request.SessionKey
	return isInSession && status.Uptime < peer.Status.Uptime
}

// ObservePing reports whether ping is authentic, so that its status needs no probe of sender.
// The caller must answer with a status that it takes afterwards, because that replaces an announcement.
func (p *Prober) ObservePing(sender wire.Contact, ping *wire.Ping, request *transport.Request) bool {
	now := time.Now()
	if !p.table.recordPing(sender, request, ping.Status, now) {
		return p.table.isOvertaken(sender, request, &ping.Status)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.scheduler.CancelPacedProbes(sender)
	if liveness.IsEndpointLate(p.endpoint) {
		return true
	}
	if suspect, isFound := p.table.markSuspect(sender, ping.Suspect, now); isFound {
		p.enqueueProbe(suspect, liveness.ClassLive)
	}
	p.followFailureReport(sender, ping.Failures, false, now)
	return true
}
