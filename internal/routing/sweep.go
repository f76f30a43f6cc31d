package routing

import (
	"slices"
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
	// maxSweepCount bounds the sweeps that wait for newer ones to end.
	maxSweepCount = 8
	// SweepMinAge is how long a sweep relies on the result of an earlier probe.
	SweepMinAge = 10 * time.Second
	// A sweep makes one probe every SweepInterval, and one more for every
	// ReferralsPerSweepProbe referrals, so the tables that clients use are corrected first.
	SweepInterval          = time.Second
	ReferralsPerSweepProbe = 3
	// silencePeriod without any answer exceeds the timeout of a probe.
	silencePeriod = 4 * time.Second
)

// sweep searches either the live peers for failures, or the others for
// recoveries. Prober.mutex guards it.
type sweep struct {
	isOfLivePeers bool
	// cutoff excludes the peers that were probed since the sweep began.
	cutoff         time.Time
	remainingCount int
	isClosestTurn  bool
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

// extendSweep reacts to a change of a peer whose previous state is trigger. Repair
// depends on the partners, so if trigger is one, the others are probed at once.
func (p *Prober) extendSweep(trigger Peer, now time.Time) {
	fresh := &sweep{isOfLivePeers: trigger.DownSince.IsZero(), cutoff: now.Add(-SweepMinAge)}
	if trigger.IsPartner {
		p.Schedule(p.table.ListContacts(func(peer *Peer) bool { return peer.IsPartner && fresh.includes(peer) })...)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A peer that changed after a sweep probed it shows a further event, which needs its own sweep.
	index := slices.IndexFunc(p.sweeps, func(running *sweep) bool {
		return running.includes(&trigger) || running.isOfLivePeers == fresh.isOfLivePeers && fresh.cutoff.Sub(running.cutoff) < SweepMinAge
	})
	if index < 0 {
		p.sweeps = append(p.sweeps[max(0, len(p.sweeps)+1-maxSweepCount):], fresh)
		index = len(p.sweeps) - 1
	}
	p.sweeps[index].remainingCount = min(p.sweeps[index].remainingCount+SweepFanout, MaxSweepBacklog)
	// The pace protects live peers, so it applies only while some answer.
	if now.Sub(p.lastAnswerTime) > silencePeriod {
		for range SweepFanout {
			p.advanceSweep()
		}
	}
	p.setSweepTimer()
}

// setSweepTimer requires p.mutex.
func (p *Prober) setSweepTimer() {
	if p.isSweepTimerSet || len(p.sweeps) == 0 || p.ctx.Err() != nil {
		return
	}
	p.isSweepTimerSet = true
	time.AfterFunc(SweepInterval, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.isSweepTimerSet = false
		p.advanceSweep()
		p.setSweepTimer()
	})
}

// ObserveReferral notes that the node referred a client to other peers.
func (p *Prober) ObserveReferral() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.referralCount++
	if p.referralCount%ReferralsPerSweepProbe == 0 {
		p.advanceSweep()
	}
}

// advanceSweep starts the next probe of a sweep, if there is one. It requires p.mutex.
func (p *Prober) advanceSweep() {
	if len(p.sweeps) == 0 {
		return
	}
	newest := p.sweeps[len(p.sweeps)-1]
	next, ok := p.findSweepPeer(newest)
	if ok {
		p.enqueueProbe(next, &p.required)
	}
	newest.remainingCount--
	if newest.remainingCount == 0 || !ok {
		p.sweeps = p.sweeps[:len(p.sweeps)-1]
	}
}

// findSweepPeer returns a peer that the sweep has yet to probe. It alternates
// between the closest, because referrals name neighbors as holders, and the one
// with the oldest probe, so that repeated failures cannot starve the far buckets.
func (p *Prober) findSweepPeer(running *sweep) (next wire.Contact, isFound bool) {
	running.isClosestTurn = !running.isClosestTurn
	oldestTime := running.cutoff
	for peer := range p.table.WalkClosest(p.table.self) {
		if !running.includes(peer) || !peer.getLastProbeTime().Before(oldestTime) {
			continue
		}
		if _, isScheduled := p.scheduled[peer.Contact]; isScheduled {
			continue
		}
		next, isFound, oldestTime = peer.Contact, true, peer.getLastProbeTime()
		if running.isClosestTurn {
			break
		}
	}
	return next, isFound
}
