package scenario

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/byzantine"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/network"
)

// MetricRejected counts the messages that failed a node's verification.
const MetricRejected = "nuvola_rejected_total"

const (
	// A sweep fetches every saved block. It uses a new client for each
	// sweepBatchSize blocks, because a client avoids the forgers that it has met.
	sweepBatchSize   = 16
	sweepConcurrency = 32
	// fetchDeadline is the deadline of one fetch.
	fetchDeadline = 10 * time.Second
)

// ApplyByzantine makes the nodes of a devnet or fleet misbehave as mix says.
// Nodes that are added later are honest.
func ApplyByzantine(options *devnet.Options, mix byzantine.Mix) {
	behaviors, isFleet := mix.AssignBehaviors(max(options.NodeCount, 0), options.Source.Seed), options.Fleet != nil
	AddArguments(options, func(role string, index int) []string {
		behavior := behaviors[index]
		if role != devnet.RoleNode || behavior == byzantine.Honest {
			return nil
		}
		if isFleet && behavior == byzantine.ReferInvented {
			behavior = byzantine.ReferDistant // A fleet owns no unused addresses.
		}
		return []string{"--" + byzantine.BehaviorFlag, string(behavior)}
	})
}

var byzantineScenario = Scenario{
	Name:    "byzantine",
	Summary: "Peak load with 30% misbehaving nodes; no forged byte is returned or stored",
	SetDefaults: func(o *Options) {
		_ = o.Byzantine.Set("mixed=0.3") // The text is a valid constant.
	},
	Script: func(h *Harness) {
		h.StartLoad()
		h.RequireP99("overall", h.MeasureRequests(0, history.Entry.IsBelowTip), 2*time.Second)
		h.Report("replies rejected by the load's clients", float64(h.WaitForLoad().RejectedCount))
		h.Report("messages rejected by nodes", h.ReadCounters().ComputeSum(MetricRejected))
		h.RunStep("fetch every saved block", h.sweepBlocks)
		h.RunStep("compare the honest disks with the source", h.compareHonestDisks)
	},
}

// sweep holds the results of fetching every saved block. It is safe for concurrent use.
type sweep struct {
	// behaviors has the behavior of each node by its address.
	behaviors                                  map[string]byzantine.Behavior
	failedCount, wrongCount, countedRejections atomic.Uint64

	mutex            sync.Mutex
	tracedRejections map[byzantine.Behavior]float64
}

func (s *sweep) observeEvent(event client.TraceEvent) {
	if event.Err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.tracedRejections[s.behaviors[event.Address.String()]]++
	}
}

// sweepBlocks also detects forged bytes in an honest node's cache, as a rejection of that node.
func (h *Harness) sweepBlocks(ctx context.Context) error {
	h.Logf("fetching all %d initial blocks", h.BlockCount)
	config, err := network.Load(h.networkFile)
	if err != nil {
		return err
	}
	results := &sweep{behaviors: map[string]byzantine.Behavior{}, tracedRejections: map[byzantine.Behavior]float64{}}
	for _, p := range h.selectProcesses(func(*Process) bool { return true }) {
		results.behaviors[p.Address] = byzantine.FindBehavior(p.Argv)
	}
	group, ctx := errgroup.WithContext(client.WithTrace(ctx, results.observeEvent))
	group.SetLimit(sweepConcurrency)
	for first := uint64(0); first < h.BlockCount && ctx.Err() == nil; first += sweepBatchSize {
		group.Go(func() error { return h.sweepBatch(ctx, config, first, results) })
	}
	err = group.Wait()
	h.reportSweep(results)
	return err
}

func (h *Harness) sweepBatch(ctx context.Context, config *network.Config, first uint64, results *sweep) error {
	fetcher, err := client.New(config, client.Options{})
	if err != nil {
		return err
	}
	defer fetcher.Close()
	for number := first; number < min(first+sweepBatchSize, h.BlockCount); number++ {
		expected, _, err := h.oracle.ReadDigest(ctx, content.KindBlock, number, time.Now())
		if err != nil {
			return err
		}
		fetchCtx, cancel := context.WithTimeout(ctx, fetchDeadline)
		piece, err := fetcher.Fetch(fetchCtx, content.KindBlock, content.ByNumber(number))
		cancel()
		if err != nil {
			h.Logf("block %d: %v", number, err)
			results.failedCount.Add(1)
		} else if oracle.ComputeDigest(piece) != expected {
			results.wrongCount.Add(1)
		}
	}
	results.countedRejections.Add(fetcher.GetStats().RejectedCount)
	return nil
}

func (h *Harness) reportSweep(results *sweep) {
	h.Require("sweep: saved blocks not retrieved", float64(results.failedCount.Load()), AtMost(0))
	h.Require("sweep: blocks that differ from the source", float64(results.wrongCount.Load()), AtMost(0))
	h.Require("sweep: rejections of honest nodes", results.tracedRejections[byzantine.Honest], AtMost(0))
	tracedCount := computeSum(slices.Collect(maps.Values(results.tracedRejections)))
	h.Require("sweep: rejections that the client did not count", tracedCount-float64(results.countedRejections.Load()), AtMost(0))
	for _, behavior := range byzantine.ListBehaviors() {
		if count := results.tracedRejections[behavior]; count > 0 {
			h.Report(fmt.Sprintf("sweep: rejections of %s nodes", behavior), count)
		}
	}
}

func (h *Harness) compareHonestDisks(ctx context.Context) error {
	h.Logf("comparing the record files of honest nodes with the source")
	var directories []string
	for _, p := range h.selectProcesses(func(p *Process) bool { return p.Role == devnet.RoleNode }) {
		if byzantine.FindBehavior(p.Argv) == byzantine.Honest {
			directories = append(directories, p.DataDirectory)
		}
	}
	comparison, err := CompareRecords(ctx, h.oracle, directories)
	for _, mismatch := range comparison.Mismatches {
		h.Logf("%v", mismatch)
	}
	h.Require("record files on honest disks", float64(comparison.RecordCount), AtLeast(float64(h.BlockCount)))
	h.Require("record files on honest disks that differ from the source", float64(len(comparison.Mismatches)), AtMost(0))
	return err
}
