package devnet

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/publish/bridge"
)

// waitUntilIndexed waits for the runs of the recent blocks, and for the stored runs. The devnet works without them,
// so a stall only ends the wait. A run shows no progress until it is saved, and takes longer on a larger ledger or
// a slower host, as the publishing of the blocks has.
func (g *group) waitUntilIndexed(ctx context.Context, manifest *Manifest, publishingTime time.Duration) error {
	if g.network.TransactionIndex == nil {
		return nil
	}
	bridgeProcess := manifest.SelectRole(RoleBridge)[0]
	lowestCount := math.MaxInt
	reporter := createReporter()
	for progressTime := time.Now(); time.Since(progressTime) < max(blockedTimeout, publishingTime); {
		var status bridge.Status
		if FetchStatus(ctx, bridgeProcess.StatusURL(), &status) == nil && status.CheckpointTime > 0 {
			remainingCount := status.UnindexedCount + status.UnstoredCount
			if remainingCount == 0 {
				return nil
			}
			if remainingCount < lowestCount {
				lowestCount = remainingCount
				progressTime = time.Now()
			}
			reporter.Do(
				func() { fmt.Fprintf(g.Options.Progress, "indexing: %d blocks remain\n", remainingCount) },
			)
		}
		if !timing.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
	fmt.Fprintf(g.Options.Progress, "warning: the transaction index is not complete yet; see %s\n", bridgeProcess.LogFile)
	return nil
}
