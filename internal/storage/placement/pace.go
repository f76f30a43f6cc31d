package placement

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

// Repair of a saved record is spread over a period, so that an outage, which
// starts it on all nodes at once, adds little to their load. See journal/outage-response.md.
const (
	// earlyRepairPeriod applies to the copies that repair keeps at all times.
	earlyRepairPeriod = 3 * time.Minute
	// fullRepairPeriod restores the target within 15 minutes of an outage, with the
	// grace period of silent peers and time to spare.
	fullRepairPeriod = 5 * time.Minute
	// overdueRepairPeriod is the least time over which the rest is spread.
	overdueRepairPeriod = time.Minute
	// overdueEarlyPeriod is shorter, because during the grace period no other copies add to the rate.
	overdueEarlyPeriod = 20 * time.Second
	// A node that is cut off spreads the repair to network.SavedCopies over cutOffRepairPeriod, and what
	// remains over overdueCutOffPeriod. With the detection of the loss, that takes under 90 s. See journal/mass-failures.md.
	cutOffRepairPeriod  = 30 * time.Second
	overdueCutOffPeriod = 5 * time.Second
	// MinRepairRate, in bytes per second, finishes a small backlog early.
	MinRepairRate = 64_000
)

// IsPaced reports whether the record is saved, so that its offers can wait.
func (p *Plan) IsPaced() bool {
	return p.CountCopies() >= network.SavedCopies && !p.IsEndangered()
}

// ComputeRepairRate returns the bytes per second that each holder of a paced
// record must send to complete the plan's offers in time. The record has size
// bytes, and has lacked copies for elapsed.
func (v *View) ComputeRepairRate(plan *Plan, size int64, elapsed time.Duration) float64 {
	computeCopyRate := func(period, overduePeriod time.Duration) float64 {
		return float64(size) / float64(plan.CountCopies()) / max(period-elapsed, overduePeriod).Seconds()
	}
	earlyCount := min(len(plan.Offers), max(0, v.GetRepairGoal().LiveCopies-plan.CountCopies()))
	return float64(earlyCount)*computeCopyRate(earlyRepairPeriod, overdueEarlyPeriod) +
		float64(len(plan.Offers)-earlyCount)*computeCopyRate(fullRepairPeriod, overdueRepairPeriod)
}

// ComputeCutOffRepairRate is ComputeRepairRate for a plan of View.GetCutOffGoal that has at least 1 holder.
func (p *Plan) ComputeCutOffRepairRate(size int64, elapsed time.Duration) float64 {
	period := max(cutOffRepairPeriod-elapsed, overdueCutOffPeriod)
	return float64(size) * float64(len(p.Offers)) / float64(len(p.Holders)) / period.Seconds()
}

// ComputeOfferDelay returns how long the holder at position waits before it
// makes a plan's offers. The closest holder goes first. The others are
// standbys, in groups of 4, which usually find that the record has arrived.
func (v *View) ComputeOfferDelay(plan *Plan, position uint64) time.Duration {
	const (
		groupSize    = 4
		standbyDelay = 20 * time.Second
		// maxGroup bounds the wait behind closer holders that never offer.
		maxGroup = 4
		// shortStandbyDelay applies below the copies that repair keeps at all times.
		shortStandbyDelay = 4 * time.Second
	)
	turn := slices.IndexFunc(plan.Holders, func(index int) bool { return v.Members[index].Position == position })
	if turn < 0 {
		turn = len(plan.Holders)
	}
	group := time.Duration(min((turn+groupSize-1)/groupSize, maxGroup))
	if plan.CountCopies() < v.GetRepairGoal().LiveCopies || plan.IsEndangered() {
		return group * shortStandbyDelay
	}
	return group * standbyDelay
}

// ComputeExchangeDelay returns how much longer the offer of the record at position to the member at index waits.
// A nearly full member deletes another copy for it, which is wasted work while the counts of a filling
// region are still falling. So is a last resort while the owners are trimming, or their statuses are outdated.
func (v *View) ComputeExchangeDelay(plan *Plan, position uint64, index int) time.Duration {
	const exchangeDelay, lastResortDelay = 2 * time.Minute, time.Minute
	switch member := &v.Members[index]; {
	case member.Position^position > member.Status.Radius:
		return lastResortDelay
	case plan.CountCopies() >= network.SavedCopies && member.Status.Flags.Has(wire.FlagNearlyFull):
		return exchangeDelay
	default:
		return 0
	}
}
