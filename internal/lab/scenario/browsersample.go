package scenario

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/browser"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/jsonlines"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

const (
	// A sampled page opens every samplePageInterval, and sends samplePageRequestCount
	// requests. That keeps about 3 of the replay's browser processes in use.
	samplePageInterval     = 2 * time.Second
	sampleRequestInterval  = time.Second
	samplePageRequestCount = 4
	// browserStartTime lets the browsers start on a busy machine.
	browserStartTime    = 25 * time.Second
	sampleTraceFileName = "sample-trace.jsonl"
)

// sampleTypes starts with the emulated pages, with which the others are compared.
var sampleTypes = []string{history.TypeBrowser, browser.Chromium, browser.Firefox}

// startBrowserSample replays one small trace with each of sampleTypes, at the same
// time and on equal links. It returns one warm-up before that trace starts.
func (h *Harness) startBrowserSample(clientArguments []string) (reportSample func()) {
	h.RunStep("write the browser sample's trace", func(context.Context) error { return h.writeSampleTrace() })
	startAt := time.Now().Add(max(browserStartTime, h.Options.WarmUp))
	var replays sync.WaitGroup
	for _, clientType := range sampleTypes {
		arguments := slices.Concat([]string{
			"replay", "--client-type", clientType, "--link", h.Options.Link.String(), "--start-at", startAt.Format(time.RFC3339Nano),
			"--trace", h.getPath(sampleTraceFileName), "--history", h.getSampleHistoryPath(clientType), "--timeout", h.selectDeadline().String(),
		}, clientArguments)
		replays.Go(func() {
			h.RunStep("replay the sample of type "+clientType, func(ctx context.Context) error {
				command := exec.CommandContext(ctx, h.Options.Executable, arguments...)
				// A killed replay would leave its browsers running.
				command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
				if output, err := command.CombinedOutput(); err != nil {
					return fmt.Errorf("%w: %s", err, output)
				}
				return nil
			})
		})
	}
	h.Logf("starting the browsers")
	h.Sleep(time.Until(startAt) - h.Options.WarmUp)
	return func() {
		replays.Wait()
		h.RunStep("read the browser sample", func(context.Context) error { return h.reportBrowserSample() })
	}
}

func (h *Harness) getSampleHistoryPath(clientType string) string {
	return h.getPath("sample-" + clientType + ".jsonl")
}

// writeSampleTrace takes its requests from the reference mix, and replaces their times and clients.
func (h *Harness) writeSampleTrace() error {
	mix := h.Options.buildMix(h.BlockCount)
	// Twice the needed rate and duration leave no shortfall by chance.
	mix.Seed, mix.WarmUp, mix.Duration, mix.Rate = mix.Seed+1, 0, 2*mix.Duration, 2*samplePageRequestCount/samplePageInterval.Seconds()
	var drawn, rewritten bytes.Buffer
	if err := workload.Write(&drawn, mix); err != nil {
		return err
	}
	decoder, encoder := json.NewDecoder(&drawn), json.NewEncoder(&rewritten)
	for index := time.Duration(0); index < samplePageRequestCount*(h.Options.Duration/samplePageInterval) && decoder.More(); index++ {
		var request workload.Request
		decodeErr := decoder.Decode(&request)
		page := index / samplePageRequestCount
		request.Client = int64(page)
		request.AtMs = workload.ToMilliseconds(page*samplePageInterval + index%samplePageRequestCount*sampleRequestInterval)
		if err := errors.Join(decodeErr, encoder.Encode(request)); err != nil {
			return err
		}
	}
	return os.WriteFile(h.getPath(sampleTraceFileName), rewritten.Bytes(), 0o644)
}

func (h *Harness) reportBrowserSample() error {
	table := Table{{"browser sample", "requests", "p50 ms", "max ms", "failures", "p50 ms over emulated", "sessions p50", "max lag ms"}}
	type requestKey struct {
		client int64
		atMs   float64
	}
	emulatedLatencies, failureCount := map[requestKey]float64{}, 0
	for _, page := range []string{"new page", "open page"} {
		for _, clientType := range sampleTypes {
			var distribution history.Distribution
			var differences, sessionCounts, lags []float64
			err := jsonlines.ReadFile(h.getSampleHistoryPath(clientType), func(entry history.Entry) error {
				key := requestKey{entry.Client, entry.AtMs}
				if clientType == history.TypeBrowser {
					emulatedLatencies[key] = entry.LatencyMs
				}
				if entry.IsNewClient == (page == "new page") {
					distribution.Add(entry)
					differences, lags = append(differences, entry.LatencyMs-emulatedLatencies[key]), append(lags, entry.LagMs)
					sessionCounts = append(sessionCounts, float64(entry.SessionCount))
				}
				return nil
			})
			if err != nil {
				return err
			}
			statistics := distribution.ComputeStatistics()
			failureCount += statistics.FailureCount
			table.AddRow("%s, %s\t%d\t%.0f\t%.0f\t%d\t%.0f\t%.0f\t%.0f", page, strings.Replace(clientType, history.TypeBrowser, "emulated", 1),
				statistics.RequestCount, statistics.LatencyMs.P50, statistics.LatencyMs.Max, statistics.FailureCount,
				history.ComputeQuantiles(differences).P50, history.ComputeQuantiles(sessionCounts).P50, history.ComputeQuantiles(lags).Max)
		}
	}
	h.ReportTable(table)
	h.Require("failed requests of the browser sample", float64(failureCount), AtMost(0))
	return nil
}
