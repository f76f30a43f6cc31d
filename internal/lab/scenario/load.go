package scenario

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/jsonlines"
	"github.com/nuvola-mesh/nuvola/internal/lab/recovery"
	"github.com/nuvola-mesh/nuvola/internal/lab/replay"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

const (
	traceFileName   = "trace.jsonl"
	historyFileName = "history.jsonl"
	// replayStartMargin lets a replay read its trace before a fixed start time.
	replayStartMargin = 3 * time.Second
	// shardStartMargin also lets the shards create their network namespaces.
	shardStartMargin = 10 * time.Second
	// At fieldRatePerShard fetches per second, the pages of one process hold about 3,000
	// sockets, and several times that while hedges pile up.
	fieldRatePerShard = 75
)

// load is a replay. Each shard runs as its own process, so that its CPU time and
// file descriptors exclude those of the harness.
type load struct {
	commands []*exec.Cmd
	// running ends once every process has exited and has set its element of reports.
	running sync.WaitGroup
	reports []replay.Report

	// startedAt is trace time 0.
	startedAt       time.Time
	faultAt         time.Duration
	initialCounters Counters
	isSummarized    bool
}

// LoadOption changes the trace or the arguments of the replay.
type LoadOption func(mix *workload.Mix, replayArguments *[]string)

// WithMix returns the option that edits the reference mix.
func WithMix(edit func(*workload.Mix)) LoadOption {
	return func(mix *workload.Mix, _ *[]string) { edit(mix) }
}

// WithReplayArguments returns the option that adds arguments to the replay.
func WithReplayArguments(arguments ...string) LoadOption {
	return func(_ *workload.Mix, all *[]string) { *all = append(*all, arguments...) }
}

// StartLoad waits until the initial blocks are published, starts the load and the
// churn, and returns at the end of the warm-up. Every script calls it once.
func (h *Harness) StartLoad(options ...LoadOption) {
	h.startWarmUp(options...)
	h.SleepUntilLoadTime(0)
}

// startWarmUp is like StartLoad, but returns at trace time 0.
func (h *Harness) startWarmUp(options ...LoadOption) {
	h.WaitUntilPublished()
	mix := h.Options.buildMix(h.BlockCount)
	arguments := []string{
		"replay", "--json", "--network", h.networkFile, "--link", h.Options.Link.String(),
		"--trace", h.getPath(traceFileName), "--timeout", h.selectDeadline().String(),
	}
	for _, apply := range options {
		apply(&mix, &arguments)
	}
	h.RunStep("write the trace", func(context.Context) error {
		file, err := os.Create(h.getPath(traceFileName))
		if err != nil {
			return err
		}
		return errors.Join(workload.Write(file, mix), file.Close())
	})
	h.RunStep("start the load", func(ctx context.Context) error {
		shardCount := max(h.shardCount, 1)
		startMargin := replayStartMargin
		if h.Options.Link.IsField {
			shardCount, startMargin = int(math.Ceil(mix.Rate/fieldRatePerShard)), shardStartMargin
		}
		if mix.BunchShare > 0 {
			// Trace time 0 must be the time of a new block.
			sinceStart := time.Since(h.Options.Source.StartTime) + replayStartMargin + mix.BlockInterval
			arguments = append(arguments, "--start-at", h.Options.Source.StartTime.Add(sinceStart.Truncate(mix.BlockInterval)).Format(time.RFC3339Nano))
		} else if shardCount > 1 {
			arguments = append(arguments, "--start-at", time.Now().Add(startMargin).Format(time.RFC3339Nano))
		}
		return h.startReplay(ctx, arguments, shardCount)
	})
	h.Logf("load started: %g fetches/s on link %s", mix.Rate, h.Options.Link)
	if h.Options.Churn > 0 {
		h.background.Go(h.churnContinuously)
	}
}

// startReplay returns at trace time 0.
func (h *Harness) startReplay(ctx context.Context, arguments []string, shardCount int) error {
	l := &load{reports: make([]replay.Report, shardCount)}
	h.load = l
	var starting sync.WaitGroup
	for index := range shardCount {
		command := exec.CommandContext(ctx, h.Options.Executable, arguments...)
		command.Args = append(command.Args, "--shard", fmt.Sprint(index, "/", shardCount), "--history", h.getHistoryPath(index),
			"--control", h.getPath(fmt.Sprint(recovery.ReplayPrefix, index)))
		if index == 0 {
			command.Args = append(command.Args, "--cpu-profile", h.Options.ClientProfile)
		}
		if h.shardProcessorCount > 0 {
			// The runtime takes the last value, so the user's own wins.
			count := min(h.shardProcessorCount, runtime.GOMAXPROCS(0))
			command.Env = append([]string{fmt.Sprint("GOMAXPROCS=", count)}, os.Environ()...)
		}
		var output bytes.Buffer
		command.Stdout = &output
		pipe, err := command.StderrPipe()
		if err != nil {
			return err
		}
		if err := command.Start(); err != nil {
			return err
		}
		l.commands = append(l.commands, command)
		starting.Add(1)
		l.running.Go(func() {
			messages := bufio.NewReader(pipe)
			firstLine, _ := messages.ReadString('\n') // Without the line there is no report, which is an error below.
			starting.Done()
			rest, _ := io.ReadAll(messages)
			// An interrupted replay has a failure exit code, but a complete report.
			if err := command.Wait(); json.Unmarshal(output.Bytes(), &l.reports[index]) != nil {
				h.cancel(fmt.Errorf("replay gave no report (%w): %s%s", err, firstLine, rest))
			}
		})
	}
	starting.Wait()
	l.startedAt = time.Now()
	l.initialCounters = h.ReadCounters()
	return nil
}

func (h *Harness) getHistoryPath(shardIndex int) string {
	if shardIndex == 0 {
		return h.getPath(historyFileName)
	}
	return h.getPath(fmt.Sprintf("history-%d.jsonl", shardIndex))
}

// mergeReports returns the request count and the CPU times of all shards.
func (l *load) mergeReports() (merged replay.Report) {
	for _, report := range l.reports {
		merged.RequestCount += report.RequestCount
	}
	for _, report := range l.reports {
		share := float64(report.RequestCount) / float64(max(merged.RequestCount, 1))
		merged.ClientCPUMs += share * report.ClientCPUMs
		merged.ComparisonCPUMs += share * report.ComparisonCPUMs
	}
	return merged
}

// SleepUntilLoadTime waits until offset after the end of the warm-up.
func (h *Harness) SleepUntilLoadTime(offset time.Duration) {
	if h.IsRunning() {
		h.Sleep(h.Options.WarmUp + offset - time.Since(h.load.startedAt))
	}
}

// IsLoadScheduled reports whether the trace has not yet reached its end.
func (h *Harness) IsLoadScheduled() bool {
	return h.IsRunning() && time.Since(h.load.startedAt) < h.Options.WarmUp+h.Options.Duration
}

// MarkFault divides the summary into the phases before and after this moment.
func (h *Harness) MarkFault() {
	if h.IsRunning() {
		h.load.faultAt = time.Since(h.load.startedAt)
	}
}

// StopLoad ends the load before the end of its trace.
func (h *Harness) StopLoad() {
	h.RunStep("stop the load", func(context.Context) error {
		for _, command := range h.load.commands {
			if err := command.Process.Signal(os.Interrupt); err != nil && !errors.Is(err, os.ErrProcessDone) {
				return err
			}
		}
		return nil
	})
	h.WaitForLoad()
}

// WaitForLoad waits for the end of the load and returns its summary.
func (h *Harness) WaitForLoad() history.Summary {
	h.RunStep("summarize the load", func(context.Context) error {
		h.load.running.Wait()
		if h.load.isSummarized {
			return nil
		}
		h.load.isSummarized, h.result.Load = true, h.load.mergeReports()
		increase := h.ReadCounters().Subtract(h.load.initialCounters)
		h.result.NodeCPUMs = history.Value(1000 * increase.ComputeSum(MetricCPUSeconds) / float64(h.result.Load.RequestCount))
		h.result.UploadKbit = history.ComputeQuantiles(increase.ListRates(MetricSentBytes, 8.0/1000))

		summarizer := history.NewSummarizer(h.load.faultAt)
		err := h.readHistory(func(entry history.Entry) error { summarizer.Add(entry); return nil })
		h.result.Load.Summary = summarizer.ComputeSummary()
		return err
	})
	return h.result.Load.Summary
}

func (h *Harness) readHistory(visit func(history.Entry) error) error {
	for index := range h.load.reports {
		if err := jsonlines.ReadFile(h.getHistoryPath(index), visit); err != nil {
			return err
		}
	}
	return nil
}

// MeasureRequests waits for the end of the load, and describes the selected
// requests that were sent from offset after the end of the warm-up.
func (h *Harness) MeasureRequests(offset time.Duration, isSelected func(history.Entry) bool) history.Statistics {
	h.WaitForLoad()
	var distribution history.Distribution
	h.RunStep("read the history", func(context.Context) error {
		return h.readHistory(func(entry history.Entry) error {
			if entry.GetOffset() >= h.Options.WarmUp+offset && isSelected(entry) {
				distribution.Add(entry)
			}
			return nil
		})
	})
	return distribution.ComputeStatistics()
}

// RequireP99 requires at least one request, and a p99 latency under limit.
func (h *Harness) RequireP99(name string, statistics history.Statistics, limit time.Duration) {
	p99 := float64(statistics.LatencyMs.P99)
	if statistics.RequestCount == 0 {
		p99 = math.NaN()
	}
	h.Require("p99 ms, "+name, p99, Below(workload.ToMilliseconds(limit)))
}

// selectDeadline returns the replay's --timeout. The field profile has links on which a large piece needs longer than fetchDeadline.
func (h *Harness) selectDeadline() time.Duration {
	if h.Options.Link.IsField {
		return 0
	}
	return fetchDeadline
}
