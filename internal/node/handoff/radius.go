package handoff

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node/repair"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

const (
	// After handOffTimeout the radius shrinks as far as the ready records allow.
	handOffTimeout = 30 * time.Second
	// restoreBackoff is the longest random wait after a failed hand-off. It
	// separates two nodes that each counted on the other.
	restoreBackoff = time.Minute
	// extensionLifetime lets the sender of a last resort repeat its offer before the radius shrinks again.
	extensionLifetime = 10 * time.Second
)

// handOff is the state of the node's radius control.
type handOff struct {
	// desiredRadius is valid while isRunning.
	desiredRadius                  uint64
	startTime, retryTime, growTime time.Time
	isRunning, hasDepartures       bool
	// isBlocked is true if the store needs space and the latest hand-off met a record that too few other nodes take.
	isBlocked bool
	// isRadiusVolatile is true while the disk has a larger radius than the one in effect.
	isRadiusVolatile bool
	backoff          deletionBackoff
	// removalError is the result of the latest removal from the store.
	removalError error
}

// advanceHandOff starts a hand-off if the store needs space that no trim is freeing,
// and takes its next step: persist the smaller radius, collect confirmations, delete.
func (c *Controller) advanceHandOff(ctx context.Context, isMakingSpace bool) {
	state, fill, now := &c.handOff, c.Archive.GetFill(), time.Now()
	switch {
	case state.isRunning || isMakingSpace || now.Before(state.retryTime):
	case fill.NeedsSpace():
		state.isRunning, state.startTime, state.desiredRadius = true, now, fill.ComputeShrunkRadius(c.listStoredCopies())
	case c.canGrowRadius(now):
		c.setRadius(placement.MaxRadius)
	}
	previous := c.Archive.Radius()
	desired := previous
	if state.isRunning {
		desired = min(previous, state.desiredRadius)
	}
	departures := c.Repairer.PlanHandOff(desired)
	hasReadiness := func(readiness placement.Readiness) bool {
		return slices.ContainsFunc(departures, func(departure placement.Departure) bool { return departure.Readiness == readiness })
	}
	isOverdue := now.Sub(state.startTime) > handOffTimeout
	// Repair lists a large store over several passes, and an unlisted record is not ready.
	if reach := c.Archive.GetUsage().Reach; reach > desired && (len(departures) == 0 || departures[len(departures)-1].Distance < reach) {
		departures = append(departures, placement.Departure{Distance: reach})
	}
	c.setRadius(placement.DecideRadius(previous, desired, departures, isOverdue))
	state.hasDepartures = len(departures) > 0
	state.isBlocked = state.isBlocked && fill.NeedsSpace()
	if state.isRunning && (isOverdue || !hasReadiness(placement.HandOffPending)) {
		// A blocked hand-off resumes in the next step, so repair keeps its refusals and offers nothing twice.
		state.isRunning, state.isBlocked = false, hasReadiness(placement.HandOffBlocked)
	}
	if c.Archive.Radius() > previous && !c.Repairer.IsDraining {
		state.retryTime = now.Add(rand.N(restoreBackoff))
	}
	if evictions := c.selectEvictions(departures); len(evictions) > 0 && state.backoff.isDue() {
		deletedCount := c.deleteRecords(ctx, evictions, false)
		state.backoff.recordBatch(deletedCount)
		if deletedCount > 0 && state.isRadiusVolatile {
			state.isRadiusVolatile = c.Archive.SetRadius(c.Archive.Radius()) != nil
		}
	}
}

func (c *Controller) canGrowRadius(now time.Time) bool {
	return c.Archive.GetFill().CanGrow() && !c.Repairer.IsDraining && !now.Before(c.handOff.growTime) && c.GetProbationEnd() == nil
}

// extendRadius covers the record of a last resort. Anybody can claim one, so the node's own view must agree.
func (c *Controller) extendRadius(summary repair.Summary) {
	radius := c.Archive.RequestedRadius.Swap(0)
	position := c.Repairer.Self.Position ^ radius
	if radius > c.Archive.Radius() && !summary.IsCutOff && c.GetProbationEnd() == nil &&
		c.Repairer.Table.IsNeighbor(position) && summary.Neighborhood.NeedsLastResort(position) {
		c.setRadius(radius)
		c.handOff.isRunning, c.handOff.retryTime = false, time.Now().Add(extensionLifetime)
	}
}

func (c *Controller) setRadius(radius uint64) {
	previous := c.Archive.Radius()
	if radius == previous {
		return
	}
	// GrowCount is part of the node's epoch, so it changes before the radius covers evicted records.
	if radius > previous {
		c.GrowCount.Add(1)
	} else {
		c.ShrinkCount.Add(1)
		c.handOff.growTime = time.Now().Add(placement.GrowDelay)
	}
	err := c.Archive.SetRadius(radius)
	if err != nil && radius > previous {
		c.Logger.Warn("changing the radius failed", "error", err)
		return
	}
	// A full file system needs evictions before it can store the radius. As with a withdrawal, a restart changes the epoch.
	if c.handOff.isRadiusVolatile = err != nil; err != nil {
		c.Archive.LimitRadius(radius)
	}
	c.Logger.Info("radius changed", "radius_ratio", float64(radius)/placement.MaxRadius)
}

// selectEvictions returns one batch of the ready records outside the radius, farthest first.
func (c *Controller) selectEvictions(departures []placement.Departure) []uint64 {
	return takeDeletions(func(yield func(placement.Copy) bool) {
		for _, departure := range slices.Backward(departures) {
			entry, isStored := c.Archive.Find(c.Archive.NodeID().Position() ^ departure.Distance)
			isEvictable := isStored && departure.Readiness == placement.HandOffReady && departure.Distance > c.Archive.Radius()
			if isEvictable && !yield(placement.Copy{Distance: departure.Distance, Size: entry.Size}) {
				return
			}
		}
	})
}
