package routing

import (
	"time"

	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// A sweep probes further peers after one has failed or returned, because
// failures and recoveries come in groups. Its pace is limited: after a large
// outage every node sweeps at once, and probes that overload live peers fail
// too. See journal/outage-response.md.
const (
	// SweepFanout probes are added to the sweep by each change. If
	// more than 1 in SweepFanout peers has changed, the sweep covers the whole table.
	SweepFanout = 6
	// MaxSweepBacklog bounds the probes that a sweep has left.
	MaxSweepBacklog = 8 * SweepFanout
	// SweepMinAge is how long a sweep relies on the result of an earlier probe.
	SweepMinAge = 10 * time.Second
	// A sweep makes one probe every SweepInterval, and one more for every
	// ReferralsPerSweepProbe referrals, so the tables that clients use are corrected first.
	SweepInterval          = time.Second
	ReferralsPerSweepProbe = 3
)

// sweep searches either the live peers for failures, or the others for
// recoveries. Prober.mutex guards it.
type sweep struct {
	isOfLivePeers bool
	// cutoff excludes the peers that were probed since the sweep began.
	cutoff         time.Time
	remainingCount int
}

func (p *Peer) getLastProbeTime() time.Time {
	if p.DownSince.IsZero() {
		return p.LastSeen
	}
	return p.LastFailure
}

func (s *sweep) includes(peer *Peer) bool {
	return peer.DownSince.IsZero() == s.isOfLivePeers && peer.getLastProbeTime().Before(s.cutoff)
}

// extendSweep reacts to a change of trigger. Repair depends on the partners, so
// if trigger is one, the others are probed at once.
func (p *Prober) extendSweep(extended *sweep, trigger Peer, now time.Time) {
	fresh := sweep{isOfLivePeers: extended.isOfLivePeers, cutoff: now.Add(-SweepMinAge)}
	if trigger.IsPartner {
		p.Schedule(p.table.ListContacts(func(peer *Peer) bool { return peer.IsPartner && fresh.includes(peer) })...)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if extended.remainingCount == 0 {
		extended.cutoff = fresh.cutoff
	}
	extended.remainingCount = min(extended.remainingCount+SweepFanout, MaxSweepBacklog)
	p.setSweepTimer()
}

// setSweepTimer requires p.mutex.
func (p *Prober) setSweepTimer() {
	if p.isSweepTimerSet || p.failures.remainingCount+p.recoveries.remainingCount == 0 || p.ctx.Err() != nil {
		return
	}
	p.isSweepTimerSet = true
	time.AfterFunc(SweepInterval, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.isSweepTimerSet = false
		p.advanceSweeps()
		p.setSweepTimer()
	})
}

// ObserveReferral notes that the node referred a client to other peers.
func (p *Prober) ObserveReferral() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.referralCount++
	if p.referralCount%ReferralsPerSweepProbe == 0 {
		p.advanceSweeps()
	}
}

// advanceSweeps starts the next probe of each running sweep. It requires p.mutex.
func (p *Prober) advanceSweeps() {
	for _, running := range []*sweep{&p.failures, &p.recoveries} {
		if running.remainingCount == 0 {
			continue
		}
		running.remainingCount--
		if next, ok := p.findSweepPeer(running); ok {
			p.enqueueProbe(next, &p.required)
		}
	}
}

// findSweepPeer returns the closest peer that the sweep has yet to probe.
// Neighbors thus come first, and they are the holders that referrals name.
func (p *Prober) findSweepPeer(running *sweep) (wire.Contact, bool) {
	for peer := range p.table.WalkClosest(p.table.self) {
		if !running.includes(peer) {
			continue
		}
		if _, isScheduled := p.scheduled[peer.Contact]; !isScheduled {
			return peer.Contact, true
		}
	}
	return wire.Contact{}, false
}
