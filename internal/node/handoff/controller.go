// Package handoff keeps a node within its capacity. It sets the radius, the core
// radius and the rank limit, and is the only package that deletes committed records.
//
// Every deletion takes the same steps, in an order that keeps two nodes from each
// relying on the other: stop confirming the record, collect network.SavedCopies
// fresh confirmations, delete while those holders answer and still confirm it.
// A node stops confirming by shrinking its radius, or else by withdrawing the record.
// Of all nodes that delete one record, the last to stop confirming got its confirmations from nodes that keep it.
package handoff

import (
	"context"
	"iter"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/node/repair"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
)

const (
	// stepInterval is that of repair's passes, whose results a step acts on.
	stepInterval = time.Second
	// One step deletes at most maxDeletionCount records and about maxDeletionBytes,
	// which bounds the reads that its challenges cause.
	maxDeletionCount = 2048
	maxDeletionBytes = 16 << 20
)

// Controller runs a node's hand-offs and trims.
type Controller struct {
	Archive  *replication.Archive
	Repairer *repair.Repairer
	Logger   *slog.Logger
	// StartTime is when the node's uptime began.
	StartTime time.Time

	// GrowCount is part of the node's epoch.
	ShrinkCount, GrowCount, EvictedCount, TrimmedCount atomic.Uint64

	probationEnd atomic.Pointer[time.Time]

	// Only the goroutine that runs the steps uses these.
	handOff         handOff
	trim            trim
	restoration     restoration
	lateRestoration lateRestoration
	firstUpdateTime time.Time
}

// Run works until ctx ends.
func (c *Controller) Run(ctx context.Context) {
	var latest repair.Summary
	timing.RepeatAligned(ctx, stepInterval, func() {
		summary := c.Repairer.GetSummary()
		c.startLateRestoration(summary.Neighborhood, time.Now())
		c.advanceRestoration(summary, time.Now())
		c.extendRadius(summary)
		if summary != latest || c.Archive.GetFill().NeedsSpace() || c.Archive.GetRequestedBytes(time.Now()) > 0 || c.handOff.hasDepartures || !c.trim.surplusTime.IsZero() {
			latest = summary
			c.runStep(ctx, summary)
		}
	})
}

func (c *Controller) runStep(ctx context.Context, summary repair.Summary) {
	trimmer := c.UpdateLimits()
	if summary.IsCutOff {
		return
	}
	isMakingSpace := !c.Repairer.IsDraining && c.trimCopies(ctx, trimmer)
	c.advanceHandOff(ctx, isMakingSpace)
}

// UpdateLimits sets what the node accepts from the latest pass of repair. Call it
// once before the node becomes ready, and not during Run.
func (c *Controller) UpdateLimits() placement.Trimmer {
	view, fill := c.Repairer.GetSummary().Neighborhood, c.Archive.GetFill()
	if c.firstUpdateTime.IsZero() {
		c.startRestoration(view, time.Now())
		c.lateRestoration = lateRestoration{c.Archive.GetUsage().RecordCount == 0 && !view.IsSpaceScarce(), len(view.Members)}
	}
	c.updateProbation(view, time.Now())
	desired := view.CoreRadius
	if !fill.CanGrow() {
		desired = min(desired, fill.ComputeMaxCoreRadius(c.listStoredCopies()))
	}
	trimmer := placement.Trimmer{View: view, Fill: fill, Copies: c.Repairer.ListCopies()}
	trimmer.CoreRadius = placement.AdjustCoreRadius(c.Archive.CoreRadius.Load(), desired)
	c.Archive.CoreRadius.Store(trimmer.CoreRadius)
	c.Archive.RankLimit.Store(uint32(trimmer.ComputeRankLimit()))
	var trimmableBytes int64
	if !fill.HasRoom(c.Archive.EstimateSize(wire.MaxRecordSize), placement.PriorityOptional) {
		for held := range trimmer.SelectTrimmable() {
			if _, isStored := c.Archive.Find(c.Repairer.Self.Position ^ held.Distance); isStored { // Repair lists a deleted copy until its next plan.
				trimmableBytes += held.Size
			}
		}
	}
	c.Archive.TrimmableBytes.Store(trimmableBytes)
	c.Archive.IsReserveDepleted.Store(view.IsReserveDepleted())
	return trimmer
}

// listStoredCopies yields the distances and sizes of the store, which repair may not have listed yet.
func (c *Controller) listStoredCopies() iter.Seq[placement.Copy] {
	return func(yield func(placement.Copy) bool) {
		for entry := range c.Archive.All() {
			if !yield(placement.Copy{Distance: c.Archive.GetDistance(entry.ID.Position()), Size: entry.Size}) {
				return
			}
		}
	}
}

// takeDeletions returns the distances of the leading copies that one step may delete.
func takeDeletions(copies iter.Seq[placement.Copy]) (distances []uint64) {
	var byteCount int64
	for held := range copies {
		distances, byteCount = append(distances, held.Distance), byteCount+held.Size
		if len(distances) == maxDeletionCount || byteCount >= maxDeletionBytes {
			break
		}
	}
	return distances
}
