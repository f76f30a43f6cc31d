package scenario

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/lab/replay"
)

const (
	// unknownHashTime is one block interval, so that it and the quiet periods around it have the same publishing traffic.
	unknownHashTime = 12 * time.Second
	// unknownRatePerNode is a third of the reference load.
	unknownRatePerNode = 0.5
	// maxNewPageRate keeps the sockets of the pages within the file descriptors of one process.
	maxNewPageRate = 50
)

// unknownHashSamples has one element for each new client that asked for an unknown hash.
type unknownHashSamples struct {
	latenciesMs, receivedKilobytes, requestCounts []float64
}

// measureUnknownHashes needs a mesh without other load. It subtracts the mean
// request rate of the nodes in a quiet period before and after each case.
func (h *Harness) measureUnknownHashes(factory *replay.Factory) {
	measureRequestRate := func(action func()) float64 {
		before := h.ReadCounters()
		action()
		increase := h.ReadCounters().Subtract(before)
		return computeSum(increase.ListRates(MetricRequestsSent, 1)) + computeSum(increase.ListRates(MetricGatewayRequests, 1))
	}
	stayQuiet := func() { h.Sleep(unknownHashTime) }
	quietRate := measureRequestRate(stayQuiet)
	for hashStep, name := range []string{"the same unknown hash", "distinct unknown hashes"} {
		var samples unknownHashSamples
		var elapsed time.Duration
		rate := measureRequestRate(func() {
			startedAt := time.Now()
			samples = h.fetchUnknownHashes(factory, hashStep)
			elapsed = time.Since(startedAt)
		})
		previousQuietRate := quietRate
		quietRate = measureRequestRate(stayQuiet)
		nodeRequestCount := max(rate-(previousQuietRate+quietRate)/2, 0) * elapsed.Seconds()
		h.requireSamples("ms, "+name, samples.latenciesMs, 600)
		h.requireSamples("kB toward the client, "+name, samples.receivedKilobytes, 30)
		h.Require("requests in the mesh per fetch, "+name, (nodeRequestCount+computeSum(samples.requestCounts))/float64(len(samples.requestCounts)), AtMost(30))
	}
}

// fetchUnknownHashes derives the hash of each fetch from its index times hashStep.
func (h *Harness) fetchUnknownHashes(factory *replay.Factory, hashStep int) unknownHashSamples {
	rate := unknownRatePerNode * float64(h.Options.NodeCount)
	if factory.UsesHTTPS() {
		rate = min(rate, maxNewPageRate)
	}
	count := int(rate * unknownHashTime.Seconds())
	samples := unknownHashSamples{make([]float64, count), make([]float64, count), make([]float64, count)}
	h.RunStep("fetch unknown hashes", func(ctx context.Context) error {
		var probes errgroup.Group
		startedAt := time.Now()
		for index := 0; index < count && h.IsRunning(); index++ {
			scheduledAt := startedAt.Add(unknownHashTime * time.Duration(index) / time.Duration(count))
			h.Sleep(time.Until(scheduledAt))
			probes.Go(func() error {
				fetcher, err := factory.NewClient(int64(index))
				if err != nil {
					return err
				}
				fetchContext, cancel := context.WithTimeout(ctx, client.DefaultTimeout)
				defer cancel()
				_, err = fetcher.Fetch(fetchContext, content.KindHeader, content.ByHash(sha256.Sum256(fmt.Append(nil, hashStep, index*hashStep))))
				samples.latenciesMs[index] = measureLatencyMs(scheduledAt, errors.Is(err, client.ErrNotFound))
				h.Sleep(link.LingerTime) // Later replies count too.
				stats := fetcher.GetStats()
				samples.receivedKilobytes[index], samples.requestCounts[index] = float64(stats.ReceivedBytes)/1000, float64(stats.SentRequestCount)
				return fetcher.Close()
			})
		}
		return probes.Wait()
	})
	return samples
}
