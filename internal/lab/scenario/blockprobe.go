package scenario

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/internal/lab/replay"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

const (
	// probesPerBlock new clients ask for each block as it appears, and as many for an unknown hash.
	probesPerBlock  = 4
	probeTimeout    = 30 * time.Second
	probeRetryDelay = 100 * time.Millisecond
)

// BlockSamples holds the results of ProbeNewBlocks. The latency of a failure is infinite.
type BlockSamples struct {
	// LatenciesMs count from a block's appearance. ExcessesMs omit its time on the downlink.
	LatenciesMs, ExcessesMs     []float64
	UnknownMs, UnknownKilobytes []float64
	ReplacedCount, FailedCount  int
}

type blockProber struct {
	oracle      *oracle.Oracle
	factory     *replay.Factory
	encoder     *zstd.Encoder
	firstClient int64

	mutex sync.Mutex
	BlockSamples
}

// ProbeNewBlocks fetches each block by hash as it appears, while shouldContinue. The values of its clients count from firstClient.
func ProbeNewBlocks(ctx context.Context, source *oracle.Oracle, factory *replay.Factory, firstClient int64, shouldContinue func() bool) (BlockSamples, error) {
	encoder, err := zstd.NewWriter(nil)
	if err != nil {
		return BlockSamples{}, err
	}
	p := &blockProber{oracle: source, factory: factory, encoder: encoder, firstClient: firstClient}
	var probes errgroup.Group
	extent, err := source.ReadExtentAt(ctx, time.Now())
	for next := extent.BlockCount * probesPerBlock; err == nil && timing.Sleep(ctx, probeRetryDelay) && shouldContinue(); {
		for extent, err = source.ReadExtentAt(ctx, time.Now()); next < extent.BlockCount*probesPerBlock; next++ {
			index := next
			probes.Go(func() error { return p.fetchNewBlock(ctx, index) })
			probes.Go(func() error { return p.fetchUnknownHash(ctx, index) })
		}
	}
	err = errors.Join(err, probes.Wait())
	return p.BlockSamples, err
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
	wallet, err := p.factory.NewWallet(p.firstClient + int64(index))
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
		p.ReplacedCount++
	} else {
		p.LatenciesMs, p.ExcessesMs = append(p.LatenciesMs, latencyMs), append(p.ExcessesMs, latencyMs-workload.ToMilliseconds(transferTime))
		if piece == nil {
			p.FailedCount++
		}
	}
	return errors.Join(hashError, currentError, err)
}

func (p *blockProber) fetchUnknownHash(ctx context.Context, index uint64) error {
	start := time.Now()
	wallet, err := p.factory.NewWallet(p.firstClient + int64(index))
	if err != nil {
		return err
	}
	defer wallet.Close()
	_, err = wallet.Fetch(ctx, content.KindHeader, content.ByHash(sha256.Sum256(fmt.Append(nil, index))))
	latencyMs, stats := measureLatencyMs(start, errors.Is(err, client.ErrNotFound)), wallet.GetStats()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.UnknownMs, p.UnknownKilobytes = append(p.UnknownMs, latencyMs), append(p.UnknownKilobytes, float64(stats.SentBytes+stats.ReceivedBytes)/1000)
	return nil
}
