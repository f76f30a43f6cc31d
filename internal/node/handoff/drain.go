package handoff

import (
	"context"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node/repair"
	"github.com/nuvola-mesh/nuvola/internal/replication"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/timing"
	"github.com/nuvola-mesh/nuvola/network"
)

// A drain fails once it has evicted nothing for drainTimeout, which outlasts the
// grace period of silent peers, or for blockedDrainTimeout if nothing can be tried.
const (
	drainTimeout        = routing.AbsenceGracePeriod + 2*time.Minute
	blockedDrainTimeout = 15 * time.Second
)

// Drain hands records off until the store is within its capacity. Call it in place of Run.
func (c *Controller) Drain(ctx context.Context) error {
	c.isDraining = true
	progressTime, remaining := time.Now(), c.Archive.GetFill().Used
	for remaining > c.Archive.GetFill().Capacity {
		c.runStep(ctx, c.Repairer.GetSummary())
		switch usage, idleTime := c.Archive.GetUsage(), time.Since(progressTime); {
		case usage.RecordBytes < remaining:
			progressTime, remaining = time.Now(), usage.RecordBytes
			c.Logger.Info("draining", "records_left", usage.RecordCount, "bytes_left", remaining)
			continue
		case c.Repairer.IsSending():
			progressTime = time.Now()
		case idleTime > drainTimeout || c.handOff.isBlocked && idleTime > blockedDrainTimeout:
			return fmt.Errorf("drain stopped with %d records (%d bytes) kept: %s", usage.RecordCount, remaining, c.explainStoppedDrain())
		}
		if !timing.Sleep(ctx, stepInterval) {
			return ctx.Err()
		}
	}
	return nil
}

func (c *Controller) explainStoppedDrain() string {
	if c.Repairer.GetSummary().IsCutOff {
		return "most of the known nodes do not answer; check the connection and retry"
	}
	state := c.Archive.GetState()
	for entry := range c.Archive.All() {
		if !c.handOff.isBlocked && !repair.IsProvable(entry, state) {
			number, _ := replication.GetUnprovenNumber(entry)
			return fmt.Sprintf("peers cannot verify the stored block %d; retry once that number is final and its tile is published", number)
		}
	}
	return fmt.Sprintf("fewer than %d other nodes hold or accept the farthest of them; add nodes and retry", network.SavedCopies)
}
