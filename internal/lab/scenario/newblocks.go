package scenario

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/internal/lab/replay"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/timing"
)

const (
	// probesPerBlock new clients ask for each block as it appears, and as many for an unknown hash.
	probesPerBlock  = 4
	probeTimeout    = 30 * time.Second
	probeRetryDelay = 100 * time.Millisecond
)

var newBlocksScenario = Scenario{
	Name:        "new-blocks",
	Summary:     "New clients fetch each new 1.1 MB block, and unknown hashes, with 30% of the nodes silenced",
	SetDefaults: func(o *Options) { o.Source.LiveBlockSize, o.Duration = 1_100_000, 5*time.Minute },
	Script: func(h *Harness) {
		h.StartLoad()
		h.PauseProcesses(h.PickNodes(outageFraction))
		h.MarkFault()
		p := &hashProber{oracle: h.oracle, factory: &replay.Factory{NetworkFile: h.networkFile, Link: h.Options.Link}}
		h.RunStep("fetch new blocks", func(ctx context.Context) error {
			var probes errgroup.Group
			extent, err := h.oracle.ReadExtentAt(ctx, time.Now())
			for next := extent.BlockCount * probesPerBlock; err == nil && h.IsLoadScheduled(); h.Sleep(probeRetryDelay) {
				for extent, err = h.oracle.ReadExtentAt(ctx, time.Now()); next < extent.BlockCount*probesPerBlock; next++ {
					index := next
					probes.Go(func() error { return p.fetchNewBlock(ctx, index) })
					probes.Go(func() error { return p.fetchUnknownHash(ctx, index) })
				}
			}
			return errors.Join(err, probes.Wait())
		})
		h.Report("fetches of new blocks", float64(len(p.blockMs)))
		h.Report("fetches whose block was replaced first", float64(p.replacedCount))
		h.requireSamples("ms from a block's appearance until it is fetched by hash", p.blockMs, 6000)
		h.requireSamples("ms, unknown hash", p.unknownMs, 1000)
		h.requireSamples("kB sent and received, unknown hash", p.unknownKilobytes, 40)
	},
}

func (h *Harness) requireSamples(name string, samples []float64, maxP99 float64) {
	if len(samples) == 0 {
		samples = []float64{math.NaN()}
	}
	quantiles := history.ComputeQuantiles(samples)
	h.Report("p50 "+name, float64(quantiles.P50))
	h.Require("p99 "+name, float64(quantiles.P99), Below(maxP99))
}

// hashProber collects the samples of newBlocksScenario.
type hashProber struct {
	oracle  *oracle.Oracle
	factory *replay.Factory

	mutex                                sync.Mutex
	blockMs, unknownMs, unknownKilobytes []float64
	replacedCount                        int
}

func measureLatencyMs(start time.Time, hasSucceeded bool) float64 {
	if !hasSucceeded {
		return math.Inf(1)
	}
	return workload.ToMilliseconds(time.Since(start))
}

// fetchNewBlock retries while the block is not yet available.
func (p *hashProber) fetchNewBlock(ctx context.Context, index uint64) error {
	number := index / probesPerBlock
	start := p.oracle.GetPublishTime(number)
	hash, hashError := p.oracle.ReadHashAt(ctx, number, start)
	wallet, err := p.factory.NewWallet(int64(index))
	if err != nil {
		return err
	}
	defer wallet.Close()
	fetchContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	piece, err := wallet.Fetch(fetchContext, content.KindBlock, content.ByHash(hash))
	for errors.Is(err, client.ErrNotYetAvailable) && timing.Sleep(fetchContext, probeRetryDelay) {
		piece, err = wallet.Fetch(fetchContext, content.KindBlock, content.ByHash(hash))
	}
	latencyMs := measureLatencyMs(start, err == nil)
	currentHash, currentError := p.oracle.ReadHashAt(ctx, number, time.Now())
	digest, _, err := p.oracle.ReadDigest(ctx, content.KindBlock, number, start)
	if err == nil && piece != nil && oracle.ComputeDigest(piece) != digest {
		err = fmt.Errorf("block %d differs from the source's", number)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if piece == nil && currentHash != hash {
		p.replacedCount++
	} else {
		p.blockMs = append(p.blockMs, latencyMs)
	}
	return errors.Join(hashError, currentError, err)
}

func (p *hashProber) fetchUnknownHash(ctx context.Context, index uint64) error {
	start := time.Now()
	wallet, err := p.factory.NewWallet(int64(index))
	if err != nil {
		return err
	}
	defer wallet.Close()
	_, err = wallet.Fetch(ctx, content.KindHeader, content.ByHash(sha256.Sum256(fmt.Append(nil, index))))
	latencyMs, stats := measureLatencyMs(start, errors.Is(err, client.ErrNotFound)), wallet.GetStats()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unknownMs, p.unknownKilobytes = append(p.unknownMs, latencyMs), append(p.unknownKilobytes, float64(stats.SentBytes+stats.ReceivedBytes)/1000)
	return nil
}
