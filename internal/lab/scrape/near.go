package scrape

import (
	"context"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
)

const (
	// NearCopyTimeout lets a node fetch about 150 MB of near copies.
	NearCopyTimeout      = 8 * time.Minute
	nearCopyPollInterval = 5 * time.Second
)

// WaitForNearCopies waits until no node that answers has a backlog of near
// copies or in one of otherGauges, or for timeout, and describes the result.
func WaitForNearCopies(ctx context.Context, nodes []devnet.Process, timeout time.Duration, otherGauges ...string) string {
	for startTime := time.Now(); ; {
		sums, answerCount := map[string]float64{}, 0
		for _, node := range nodes {
			values := map[string]float64{}
			if scrapeMetrics(ctx, node.MetricsURL, values) == nil {
				answerCount++
			}
			for name, value := range values {
				sums[name] += value
			}
		}
		backlog := sums["nuvola_near_copy_backlog"]
		for _, name := range otherGauges {
			backlog += sums[name]
		}
		if backlog == 0 || time.Since(startTime) >= timeout || !timing.Sleep(ctx, nearCopyPollInterval) {
			return fmt.Sprintf("after %s, %d nodes have %.0f near copies of %.0f MB, have received %.0f MB for them, and have a backlog of %.0f",
				time.Since(startTime).Round(time.Second), answerCount, sums["nuvola_near_copies"], sums["nuvola_near_copy_bytes"]/1e6,
				sums["nuvola_near_copy_received_bytes_total"]/1e6, backlog)
		}
	}
}
