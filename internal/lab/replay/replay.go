// Package replay sends the requests of a trace, open loop, and records a
// history.
//
// One goroutine follows the schedule and gives each request a goroutine, so
// a slow reply delays no later request. Latency counts from the scheduled time.
// An answer is compared with the source after its latency has been taken.
package replay

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

// StartedLine is written to Config.Progress at trace time 0.
const StartedLine = "replay started\n"

// completedQueueLength absorbs a stall of the history file for several seconds.
const completedQueueLength = 1 << 16

// Config describes a replay.
type Config struct {
	// Requests are ordered by time.
	Requests []workload.Request
	Oracle   *oracle.Oracle
	// NewClient is called at the first request of each client value.
	NewClient func(value int64) (Client, error)
	// Timeout counts from a request's scheduled time. 0 leaves the timeout to the client.
	Timeout time.Duration
	// StartAt is trace time 0. The zero value starts at once.
	StartAt time.Time
	// FaultAt, unless it is 0, divides the summary into phases.
	FaultAt time.Duration
	// CountProxyBytes, if set, returns the bytes that the HTTPS proxies have sent.
	CountProxyBytes func() uint64

	History  io.Writer
	Progress io.Writer
}

// Report is the result of a replay.
type Report struct {
	history.Summary
	// ClientCPUMs is the process's CPU time per request, without the comparison.
	// It includes link emulation, scheduling and writing the history.
	ClientCPUMs float64 `json:"client_cpu_ms_per_fetch"`
	// ComparisonCPUMs is the CPU time per request of comparing with the source.
	ComparisonCPUMs float64 `json:"comparison_cpu_ms_per_fetch"`
	// Usage has the totals at each whole second of trace time, from 0.
	Usage []Usage `json:"usage,omitempty"`
}

// FormatTable returns the report as lines of text.
func (r Report) FormatTable() string {
	return r.Summary.FormatTable() +
		fmt.Sprintf("client CPU per fetch: %.3f ms, plus %.3f ms to compare with the source\n", r.ClientCPUMs, r.ComparisonCPUMs)
}

type replayer struct {
	Config
	comparisons cpuMeter
	completed   chan *history.Entry
	usage       []Usage
}

// Run replays config.Requests. If ctx is cancelled, it sends no further request,
// completes those in flight, and reports them without an error.
func Run(ctx context.Context, config Config) (Report, error) {
	ctx, stopSending := context.WithCancel(ctx)
	defer stopSending()
	r := &replayer{Config: config, completed: make(chan *history.Entry, completedQueueLength)}
	summarizer := history.NewSummarizer(config.FaultAt)
	var recorder errgroup.Group
	recorder.Go(func() error { return r.recordEntries(summarizer, stopSending) })
	// Comparisons leave half of the processors to the timed path.
	r.comparisons.semaphore = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))

	cpuBefore, beforeErr := ReadProcessCPU(os.Getpid())
	replayErr := r.sendRequests(ctx)
	close(r.completed)
	recordErr := recorder.Wait()
	cpuAfter, afterErr := ReadProcessCPU(os.Getpid())
	if err := errors.Join(replayErr, recordErr, beforeErr, afterErr); err != nil {
		return Report{}, err
	}
	report := Report{Summary: summarizer.ComputeSummary(), Usage: r.usage}
	comparisonCPU, requestCount := time.Duration(r.comparisons.total.Load()), float64(max(report.RequestCount, 1))
	report.ClientCPUMs = workload.ToMilliseconds(max(cpuAfter-cpuBefore-comparisonCPU, 0)) / requestCount
	report.ComparisonCPUMs = workload.ToMilliseconds(comparisonCPU) / requestCount
	return report, nil
}

func (r *replayer) sendRequests(ctx context.Context) error {
	unsentCounts := map[int64]int{}
	for _, request := range r.Requests {
		unsentCounts[request.Client]++
	}
	if r.StartAt.IsZero() {
		r.StartAt = time.Now()
	}
	// A parsed time has no monotonic clock reading; this gives it one.
	now := time.Now()
	r.StartAt = now.Add(r.StartAt.Sub(now))
	if !timing.Sleep(ctx, time.Until(r.StartAt)) {
		return nil
	}
	fmt.Fprint(r.Progress, StartedLine)
	defer r.startUsageSampler()()

	group, scheduleContext := errgroup.WithContext(ctx)
	requestContext := context.WithoutCancel(ctx)
	workers := workerPool{group: group, idle: make(chan func() error)}
	clients := map[int64]*clientState{}
	for _, request := range r.Requests {
		if !timing.Sleep(scheduleContext, request.GetOffset()-time.Since(r.StartAt)) {
			break
		}
		current, isReturning := clients[request.Client]
		if !isReturning {
			current = &clientState{unfinishedCount: unsentCounts[request.Client]}
			clients[request.Client] = current
		}
		unsentCounts[request.Client]--
		if unsentCounts[request.Client] == 0 {
			delete(clients, request.Client)
		}
		workers.startTask(func() error {
			return r.runRequest(requestContext, current, &history.Entry{Request: request, IsNewClient: !isReturning})
		})
	}
	err := workers.waitForTasks()
	var closers errgroup.Group
	for _, interrupted := range clients {
		closers.Go(interrupted.closeClient)
	}
	return errors.Join(err, closers.Wait())
}

// recordEntries consumes r.completed to its end, even after a write error, for
// which it calls stopSending.
func (r *replayer) recordEntries(summarizer *history.Summarizer, stopSending func()) error {
	buffered := bufio.NewWriter(r.History)
	encoder := json.NewEncoder(buffered)
	var err error
	for entry := range r.completed {
		summarizer.Add(*entry)
		if err = cmp.Or(err, encoder.Encode(entry)); err != nil {
			stopSending()
		}
	}
	return cmp.Or(err, buffered.Flush())
}
