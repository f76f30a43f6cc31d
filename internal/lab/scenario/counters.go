package scenario

import (
	"fmt"
	"maps"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/scrape"
)

// Keys of a Reading. The first two come from the operating system.
const (
	MetricCPUSeconds          = scrape.CPUSeconds
	MetricResidentBytes       = scrape.ResidentBytes
	MetricSentBytes           = "nuvola_sent_bytes_total"
	MetricReceivedBytes       = "nuvola_received_bytes_total"
	MetricRequestsSent        = "nuvola_requests_sent_total"
	MetricRequestsReceived    = "nuvola_requests_received_total"
	MetricDroppedRequests     = "nuvola_dropped_requests_total"
	MetricGatewayRequests     = "nuvola_gateway_requests_total"
	MetricGatewayRefusals     = "nuvola_gateway_limited_total"
	MetricRadiusRatio         = "nuvola_radius_ratio"
	MetricRadiusChanges       = "nuvola_radius_changes_total"
	MetricRadiusShrinks       = MetricRadiusChanges + `{direction="shrink"}`
	MetricRecordReceivedBytes = "nuvola_record_received_bytes_total"
	MetricRecordStoredBytes   = "nuvola_record_stored_bytes_total"
	MetricCacheReceivedBytes  = "nuvola_cache_received_bytes_total"
	MetricNearCopyBacklog     = "nuvola_near_copy_backlog"
	MetricSlotReceivedBytes   = "nuvola_slot_received_bytes_total"
	MetricSlotStoredBytes     = "nuvola_slot_stored_bytes_total"
	MetricCacheStoredBytes    = "nuvola_cache_stored_bytes_total"
)

// scrapeConcurrency reads 2,000 nodes in well under a second.
const scrapeConcurrency = 16

// Reading holds the metrics of one node process. Values has the keys of scrape.ReadNode.
type Reading struct {
	Values map[string]float64
	// Elapsed is the time that the counters cover.
	Elapsed time.Duration
}

// Counters holds the Reading of each node process by PID, including the last
// one of a process that has been paused or killed.
type Counters map[int]Reading

// ReadCounters reads every live node.
func (h *Harness) ReadCounters() Counters { return h.updateCounters(h.ListLive(devnet.RoleNode)) }

func (h *Harness) updateCounters(processes []*Process) Counters {
	var group errgroup.Group
	group.SetLimit(scrapeConcurrency)
	for _, node := range h.copyProcesses(processes) {
		if node.Role != devnet.RoleNode || node.state != stateRunning {
			continue
		}
		group.Go(func() error {
			values, err := scrape.ReadNode(h.ctx, node.Process)
			if err != nil {
				return fmt.Errorf("%s: %w", node.Name(), err)
			}
			h.counterMutex.Lock()
			defer h.counterMutex.Unlock()
			h.counters[node.PID] = Reading{Values: values, Elapsed: time.Since(node.startedAt)}
			return nil
		})
	}
	// A new node may not listen yet, and a crash is a miss at the end of the run.
	if err := group.Wait(); err != nil {
		h.Logf("no current metrics of %v", err)
	}
	h.counterMutex.Lock()
	defer h.counterMutex.Unlock()
	return maps.Clone(h.counters)
}

// Subtract returns the increase of each counter since earlier.
func (c Counters) Subtract(earlier Counters) Counters {
	increase := Counters{}
	for pid, reading := range c {
		if reading.Elapsed == earlier[pid].Elapsed {
			continue
		}
		values := map[string]float64{}
		for key, value := range reading.Values {
			values[key] = value - earlier[pid].Values[key]
		}
		increase[pid] = Reading{Values: values, Elapsed: reading.Elapsed - earlier[pid].Elapsed}
	}
	return increase
}

// ListValues returns compute's result for each reading that has key. If none has
// it, the one result is NaN, so that an absent metric meets no requirement.
func (c Counters) ListValues(key string, compute func(value float64, reading Reading) float64) []float64 {
	var values []float64
	for _, reading := range c {
		if value, ok := reading.Values[key]; ok {
			values = append(values, compute(value, reading))
		}
	}
	if len(values) == 0 {
		return []float64{math.NaN()}
	}
	return values
}

// ListRates returns each node's value of key per second, multiplied by scale.
func (c Counters) ListRates(key string, scale float64) []float64 {
	return c.ListValues(key, func(value float64, reading Reading) float64 { return scale * value / reading.Elapsed.Seconds() })
}

// ComputeSum returns the sum of key over all nodes.
func (c Counters) ComputeSum(key string) float64 {
	return computeSum(c.ListValues(key, func(value float64, _ Reading) float64 { return value }))
}

func computeSum(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

func computeMean(values []float64) float64 { return computeSum(values) / float64(len(values)) }
