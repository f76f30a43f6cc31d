package scenario

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/internal/lab/recovery"
	"github.com/nuvola-mesh/nuvola/internal/lab/replay"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/netsim"
	"github.com/nuvola-mesh/nuvola/internal/timing"
)

const (
	// probesPerBlock new clients ask for each block as it appears, and as many for an unknown hash.
	probesPerBlock  = 4
	probeTimeout    = 30 * time.Second
	probeRetryDelay = 100 * time.Millisecond
)

func newNewBlocksScenario() Scenario {
	var usesPages bool
	return Scenario{
		Name:        "new-blocks",
		Summary:     "New clients fetch each new 1.1 MB block, and then unknown hashes, with 30% of the nodes silenced",
		SetDefaults: func(o *Options) { o.Source.LiveBlockSize, o.Duration = recovery.LargeBlockSize, 5*time.Minute },
		AddFlags: func(flags *pflag.FlagSet) {
			flags.BoolVar(&usesPages, "pages", false, "emulated pages ask for the unknown hashes, not native clients")
		},
		Script: func(h *Harness) {
			h.StartLoad()
			h.PauseProcesses(h.PickNodes(outageFraction))
			h.MarkFault()
			factory := &replay.Factory{NetworkFile: h.networkFile, Link: h.Options.Link, ClientType: history.TypeNative}
			h.measureNewBlocks(factory)
			h.WaitForLoad()
			if usesPages {
				// Only a downlink counts the bytes of a page.
				factory.ClientType, factory.Link.Downlink = history.TypeBrowser, cmp.Or(factory.Link.Downlink, netsim.StableUplink)
			}
			h.RunStep("start the HTTPS proxies", func(context.Context) error { return factory.Start() })
			defer factory.Close()
			h.measureUnknownHashes(factory)
		},
	}
}

func (h *Harness) measureNewBlocks(factory *replay.Factory) {
	p := &blockProber{oracle: h.oracle, factory: factory}
	h.RunStep("fetch new blocks", func(ctx context.Context) (err error) {
		if p.encoder, err = zstd.NewWriter(nil); err != nil {
			return err
		}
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
	h.Report("fetches of new blocks", float64(len(p.latenciesMs)))
	h.Report("fetches whose block was replaced first", float64(p.replacedCount))
	h.Require("failed fetches of new blocks", float64(p.failedCount), AtMost(0))
	h.Report("p99 ms from a block's appearance until it is fetched by hash", float64(history.ComputeQuantiles(p.latenciesMs).P99))
	h.requireSamples("ms of that beyond the link's own transfer time", p.excessesMs, 6000)
	h.requireSamples("ms, unknown hash under load", p.unknownMs, 1000)
	h.requireSamples("kB sent and received, unknown hash under load", p.unknownKilobytes, 40)
}

func (h *Harness) requireSamples(name string, samples []float64, maxP99 float64) {
	if len(samples) == 0 {
		samples = []float64{math.NaN()}
	}
	quantiles := history.ComputeQuantiles(samples)
	h.Report("p50 "+name, float64(quantiles.P50))
	h.Require("p99 "+name, float64(quantiles.P99), Below(maxP99))
}

// blockProber collects the samples of measureNewBlocks.
type blockProber struct {
	oracle  *oracle.Oracle
	factory *replay.Factory
	encoder *zstd.Encoder

	mutex                       sync.Mutex
	latenciesMs, excessesMs     []float64
	unknownMs, unknownKilobytes []float64
	replacedCount, failedCount  int
}

func measureLatencyMs(start time.Time, hasSucceeded bool) float64 {
	if !hasSucceeded {
		return math.Inf(1)
	}
	return workload.ToMilliseconds(time.Since(start))
}

// fetchNewBlock retries while the block is not yet available.
func (p *blockProber) fetchNewBlock(ctx context.Context, index uint64) error {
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
	var transferTime time.Duration
	if piece != nil {
		transferTime = wallet.Link.ComputeDownloadTime(int64(len(p.encoder.EncodeAll(slices.Concat(piece.Header, piece.Body, piece.Receipts), nil))))
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if piece == nil && currentHash != hash {
		p.replacedCount++
	} else {
		p.latenciesMs, p.excessesMs = append(p.latenciesMs, latencyMs), append(p.excessesMs, latencyMs-workload.ToMilliseconds(transferTime))
		if piece == nil {
			p.failedCount++
		}
	}
	return errors.Join(hashError, currentError, err)
}

func (p *blockProber) fetchUnknownHash(ctx context.Context, index uint64) error {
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
