package liveness

import (
	"slices"
	"sort"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// A sweep probes further peers after one has failed or returned, because
// failures and recoveries come in groups. The search for failures is paced: after a large
// outage every node sweeps at once, and probes that overload live peers fail
// too. The search for recoveries is driven by its answers. See journal/outage-response.md.
const (
	// SweepFanout probes are added to the sweep by each change. If
	// more than 1 in SweepFanout peers has changed, the sweep covers the whole table.
	SweepFanout = 6
	// MaxSweepBacklog bounds the probes that a sweep has left.
	MaxSweepBacklog = 8 * SweepFanout
	// maxReportedSweepBacklog replaces it while reports arrive: one from each part of the neighborhood suffices.
	maxReportedSweepBacklog = 2 * SweepFanout
	// maxSweepCount bounds the sweeps that wait for newer ones to end.
	maxSweepCount = 8
	// One walk of the table selects sweepBatchSize peers in each order. A walk for each probe took 3% of a node's CPU.
	sweepBatchSize = 16
	// SweepMinAge is how long a sweep relies on the result of an earlier probe.
	SweepMinAge = 10 * time.Second
	// A sweep makes one probe every SweepInterval, and one more for every
	// referralsPerSweepProbe referrals, so the tables that clients use are corrected first.
	SweepInterval          = time.Second
	referralsPerSweepProbe = 3
)

// sweep searches either the live peers for failures, or the others for recoveries.
type sweep struct {
	isOfLivePeers bool
	// cutoff excludes the peers that were probed since the sweep began.
	cutoff         time.Time
	remainingCount int
	isClosestTurn  bool
	// closest and oldest are the next peers in each order.
	closest, oldest []wire.Contact
}

func (s *sweep) includes(peer Peer) bool {
	isLeftToReports := s.isOfLivePeers && peer.IsFar && peer.IsReported
	return peer.IsLive == s.isOfLivePeers && peer.LastProbeTime.Before(s.cutoff) && !isLeftToReports
}

// findContact returns a peer that the sweep has yet to probe. It alternates
// between the closest, because referrals name neighbors as holders, and the one
// with the oldest probe, so that repeated failures cannot starve the far buckets.
func (s *sweep) findContact(table Table, isRunning func(wire.Contact) bool) (next wire.Contact, isFound bool) {
	s.isClosestTurn = !s.isClosestTurn
	batch := &s.oldest
	if s.isClosestTurn {
		batch = &s.closest
	}
	for len(*batch) > 0 || s.selectBatches(table, isRunning) {
		next, *batch = (*batch)[0], (*batch)[1:]
		if peer, isKnown := table.GetPeer(next); isKnown && s.includes(peer) && !isRunning(next) {
			return next, true
		}
	}
	return wire.Contact{}, false
}

// selectBatches replaces both batches, and reports whether the sweep has a peer left.
func (s *sweep) selectBatches(table Table, isRunning func(wire.Contact) bool) bool {
	s.closest, s.oldest = nil, nil
	oldestTimes := make([]time.Time, 0, sweepBatchSize+1)
	for peer := range table.WalkPeers() {
		if !s.includes(peer) || isRunning(peer.Contact) {
			continue
		}
		if len(s.closest) < sweepBatchSize {
			s.closest = append(s.closest, peer.Contact)
		}
		isNewer := func(index int) bool { return oldestTimes[index].After(peer.LastProbeTime) }
		index := sort.Search(len(oldestTimes), isNewer)
		if index < sweepBatchSize {
			length := min(len(s.oldest)+1, sweepBatchSize)
			s.oldest = slices.Insert(s.oldest, index, peer.Contact)[:length]
			oldestTimes = slices.Insert(oldestTimes, index, peer.LastProbeTime)[:length]
		}
	}
	return len(s.closest) > 0
}

// sweeper paces the sweeps. Each credit allows one probe of the newest.
type sweeper struct {
	sweeps []*sweep // Oldest first.
	// creditCount is zero while there is no sweep.
	creditCount    int
	nextCreditTime time.Time
	referralCount  int
	// recoveryTime is when the first of the latest group of peers returned.
	recoveryTime time.Time
}

func (s *sweeper) createSweep(trigger Peer, now time.Time) *sweep {
	if trigger.IsLive {
		return &sweep{isOfLivePeers: true, cutoff: now.Add(-SweepMinAge)}
	}
	if now.Sub(s.recoveryTime) >= SweepMinAge {
		s.recoveryTime = now
	}
	// A recovery outdates every probe that began before it, however recently.
	return &sweep{cutoff: s.recoveryTime.Add(MinProbeTimeout)}
}

// extendSweep adds SweepFanout probes to the sweep that covers trigger, or else starts fresh.
func (s *sweeper) extendSweep(fresh *sweep, trigger Peer, now time.Time) {
	if len(s.sweeps) == 0 {
		s.nextCreditTime = now.Add(SweepInterval)
	}
	// A peer that changed after a sweep probed it shows a further event, which needs its own sweep.
	index := slices.IndexFunc(s.sweeps, func(running *sweep) bool {
		return running.includes(trigger) || running.isOfLivePeers == fresh.isOfLivePeers && fresh.cutoff.Sub(running.cutoff) < SweepMinAge
	})
	if index < 0 {
		s.sweeps = append(s.sweeps[max(0, len(s.sweeps)+1-maxSweepCount):], fresh)
		index = len(s.sweeps) - 1
	}
	extended := s.sweeps[index]
	maxBacklog := MaxSweepBacklog
	if trigger.IsLive && trigger.IsReported {
		maxBacklog = maxReportedSweepBacklog
	}
	extended.remainingCount = min(extended.remainingCount+SweepFanout, maxBacklog)
	if !extended.isOfLivePeers {
		s.sweeps = append(slices.Delete(s.sweeps, index, index+1), extended)
		s.addCredits(SweepFanout)
	}
}

func (s *sweeper) addCredits(count int) {
	if len(s.sweeps) > 0 {
		s.creditCount = min(s.creditCount+count, MaxSweepBacklog)
	}
}

func (s *sweeper) advancePace(now time.Time) {
	if !now.Before(s.nextCreditTime) {
		s.addCredits(1)
		s.nextCreditTime = now.Add(SweepInterval)
	}
}

// recordReferral reports whether the referral ended a lack of credits.
func (s *sweeper) recordReferral() bool {
	s.referralCount++
	if s.referralCount%referralsPerSweepProbe != 0 {
		return false
	}
	s.addCredits(1)
	return s.creditCount == 1
}

// takeContact spends a credit on the newest sweep.
func (s *sweeper) takeContact(table Table, isRunning func(wire.Contact) bool) (next wire.Contact, isFound bool) {
	newest := s.sweeps[len(s.sweeps)-1]
	next, isFound = newest.findContact(table, isRunning)
	s.creditCount--
	newest.remainingCount--
	if newest.remainingCount == 0 || !isFound {
		s.sweeps = s.sweeps[:len(s.sweeps)-1]
		if len(s.sweeps) == 0 || !newest.isOfLivePeers {
			s.creditCount = 0
		}
	}
	return next, isFound
}
