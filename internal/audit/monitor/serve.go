package monitor

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/nuvola-mesh/nuvola/internal/base/httpio"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/publish/bridge"
)

// DefaultInterval leaves most of the 5 minutes from a loss to its alert to the round and to Prometheus.
const DefaultInterval = time.Minute

const (
	// importPollInterval delays a devnet's first round by little.
	importPollInterval = time.Second
	// importStallTimeout keeps a dead or blocked bridge from hiding a loss.
	importStallTimeout = time.Minute
)

// ServeOptions configures Monitor.Serve.
type ServeOptions struct {
	// Listen is the TCP address of the page and the metrics.
	Listen string
	// Interval is the time from the start of one round to the next.
	Interval time.Duration
	// FindingsFile, if set, keeps the findings across restarts.
	FindingsFile string
	// BridgeStatusURL, if set, delays the first round while that bridge imports history.
	BridgeStatusURL string
	Logger          *slog.Logger
}

// Serve runs rounds and serves the latest result, until ctx ends.
func (m *Monitor) Serve(ctx context.Context, options ServeOptions) error {
	logger := options.Logger
	if err := m.findings.loadFile(options.FindingsFile); err != nil {
		logger.Warn("earlier findings are unreadable, so rounds must find them again", "error", err)
	}
	var latest atomic.Pointer[Report]
	server, err := httpio.StartServer(options.Listen, newHandler(latest.Load))
	if err != nil {
		return err
	}
	logger.Info("serving the page and /metrics", "url", server.URL())
	if options.BridgeStatusURL != "" {
		logger.Info("the first round waits until the bridge has saved its backlog", "url", options.BridgeStatusURL)
		waitForImport(ctx, func(ctx context.Context) (status bridge.Status, err error) {
			err = httpio.FetchJSON(ctx, options.BridgeStatusURL, &status)
			return status, err
		})
	}
	for ctx.Err() == nil {
		startTime := time.Now()
		report := m.RunRound(ctx)
		if ctx.Err() == nil {
			latest.Store(report)
			logReport(ctx, logger, report)
		}
		if err := m.findings.saveFile(options.FindingsFile); err != nil {
			logger.Warn("cannot store the findings", "error", err)
		}
		timing.Sleep(ctx, options.Interval-time.Since(startTime))
	}
	return server.Close()
}

// waitForImport returns once the bridge has saved as many blocks as it had committed at first, or none for
// importStallTimeout. Blocks that it has yet to place have no copy, and would be reported as lost.
func waitForImport(ctx context.Context, fetchStatus func(context.Context) (bridge.Status, error)) {
	var savedCount, targetCount uint64
	for deadline := time.Now().Add(importStallTimeout); time.Now().Before(deadline); {
		requestContext, cancel := context.WithDeadline(ctx, deadline)
		status, err := fetchStatus(requestContext)
		cancel()
		targetCount = cmp.Or(targetCount, status.CommittedCount)
		if err == nil && status.CheckpointTime != 0 && status.SavedCount >= targetCount {
			return
		}
		if status.SavedCount > savedCount {
			savedCount = status.SavedCount
			deadline = time.Now().Add(importStallTimeout)
		}
		if !timing.Sleep(ctx, importPollInterval) {
			return
		}
	}
}

func logReport(ctx context.Context, logger *slog.Logger, report *Report) {
	level := slog.LevelWarn
	if report.Status == StatusSaved {
		level = slog.LevelInfo
	}
	attributes := []any{"status", report.Status, "nodes", report.ReachableNodeCount, "seconds", report.DurationSeconds}
	if report.Error != "" {
		attributes = append(attributes, "error", report.Error)
	}
	if ranges := report.LostRanges; len(ranges) > 0 {
		attributes = append(attributes, "first_lost_ranges", ranges[:min(len(ranges), maxPrintedRangeCount)])
	}
	logger.Log(ctx, level, report.Summarize(), attributes...)
	if report.IsLeaseRenewalDue {
		logger.Warn("the signer lease needs renewal: run 'nuvola network renew'", "expiry", report.LeaseExpiry)
	}
}

// newHandler serves the result of getReport, which is nil before the first round has finished.
func newHandler(getReport func() *Report) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{getReport, time.Now()},
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := httpio.NewStatusHandler(registry, func() any {
		if report := getReport(); report != nil {
			return report
		}
		return map[string]string{"status": "starting"}
	})
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, _ *http.Request) {
		writePage(writer, getReport(), time.Now())
	})
	mux.HandleFunc("GET /lost-ranges", func(writer http.ResponseWriter, _ *http.Request) {
		report := getReport()
		if report == nil || !report.HasCounts() {
			http.Error(writer, "the latest round has counted no copies; see /status", http.StatusServiceUnavailable)
			return
		}
		writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
		for _, blocks := range report.LostRanges {
			_, _ = io.WriteString(writer, blocks+"\n") // An error means that the client has disconnected.
		}
	})
	return mux
}
