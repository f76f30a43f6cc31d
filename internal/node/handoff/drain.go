package handoff

import (
	"context"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/node/repair"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/network"
)

// A drain fails once it has evicted nothing for drainTimeout, which outlasts the
// grace period of silent peers, or for blockedDrainTimeout if nothing can be tried.
const (
	drainTimeout        = routing.AbsenceGracePeriod + 2*time.Minute
	blockedDrainTimeout = 15 * time.Second
	// departureDelay lets the neighbors and a bridge's next poll see that the node has drained.
	departureDelay = 10 * time.Second
)

// Drain hands records off until the store is within its capacity. Call it in place of Run.
// It calls afterHandOff before it waits for the peers to notice.
func (c *Controller) Drain(ctx context.Context, afterHandOff func()) error {
	err := c.handOffRecords(ctx)
	afterHandOff()
	if err == nil && c.Archive.GetUsage().CapBytes == 0 {
		c.Archive.LimitRadius(0)
		c.Repairer.Prober.Announce(c.Repairer.Table.ListNeighbors()...)
		timing.Sleep(ctx, departureDelay)
	}
	return err
}

func (c *Controller) handOffRecords(ctx context.Context) error {
	progressTime, remaining := time.Now(), c.Archive.GetFill().Used
	for remaining > c.Archive.GetFill().Capacity {
		c.runStep(ctx, c.Repairer.GetSummary())
		isCutOff := c.Repairer.GetSummary().IsCutOff
		switch usage, idleTime := c.Archive.GetUsage(), time.Since(progressTime); {
		case usage.RecordBytes < remaining:
			progressTime, remaining = time.Now(), usage.RecordBytes
			c.Logger.Info("draining", "records_left", usage.RecordCount, "bytes_left", remaining)
			continue
		case usage.CapBytes == 0 && c.sumReplacedBytes() >= usage.RecordBytes:
			c.Logger.Info("the remaining blocks were replaced by a reorganization, and need no hand-off", "records_left", usage.RecordCount)
			return nil
		case c.Repairer.IsSending() && !isCutOff:
			progressTime = time.Now()
		case idleTime > drainTimeout || idleTime > blockedDrainTimeout && c.isDrainBlocked():
			return fmt.Errorf("drain stopped with %d records (%d bytes) kept: %s", usage.RecordCount, remaining, c.explainStoppedDrain())
		}
		if !timing.Sleep(ctx, stepInterval) {
			return ctx.Err()
		}
	}
	return nil
}

func (c *Controller) sumReplacedBytes() (byteCount int64) {
	state := c.Archive.GetState()
	for entry := range c.Archive.All() {
		if repair.IsReplaced(entry, state) {
			byteCount += entry.Size
		}
	}
	return byteCount
}

// isDrainBlocked reports whether waiting cannot help.
func (c *Controller) isDrainBlocked() bool {
	fill := c.Archive.GetFill()
	return c.handOff.isBlocked || c.handOff.removalError != nil || fill.Used-c.sumReplacedBytes() <= fill.Capacity
}

func (c *Controller) explainStoppedDrain() string {
	if summary := c.Repairer.GetSummary(); summary.IsCutOff {
		return fmt.Sprintf("too few of the %d known nodes answer; check the connection and retry", summary.KnownNodeCount)
	}
	if err := c.handOff.removalError; err != nil {
		return fmt.Sprintf("the node cannot delete from its data directory: %v", err)
	}
	state := c.Archive.GetState()
	for entry := range c.Archive.All() {
		if !c.handOff.isBlocked && !c.Archive.IsProvable(entry, state) {
			number, _ := replication.GetUnprovenNumber(entry)
			return fmt.Sprintf("peers cannot verify the stored block %d; retry once that number is final and its tile is published", number)
		}
	}
	return fmt.Sprintf("fewer than %d other nodes hold or accept the farthest of them; add nodes and retry", network.SavedCopies)
}
