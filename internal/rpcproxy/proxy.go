// Package rpcproxy joins the mesh's JSON-RPC endpoint and an upstream full node into one endpoint.
//
// History below a boundary block comes from the mesh, verified, and never falls
// back to the upstream. Every other allowed call is forwarded, and the mesh supplies
// the history that the upstream lacks. Each reply names its source.
// A Proxy is safe for concurrent use.
package rpcproxy

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	gethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/rpc"
	"github.com/nuvola-mesh/nuvola/internal/timing"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// refreshInterval is the usual age limit of the boundary: under half of Ethereum's block interval.
const refreshInterval = 5 * time.Second

var errOtherChain = errors.New("the upstream follows another chain than the mesh")

// Options configures a Proxy.
type Options struct {
	// URL is the HTTP or WebSocket endpoint of the upstream, or "@FILE" for a file that contains it.
	URL string
	// Methods lists what may be forwarded: names, patterns "NAMESPACE_*" and DefaultMethods.
	Methods []string
	// PreferUpstream moves the boundary from the mesh's first non-final block down to
	// the upstream's oldest block. That gains the upstream's speed and log index. It is
	// off because those replies are not verified; turn it on for a node that you
	// trust. See journal/full-node-proxy.md.
	PreferUpstream bool
}

// Proxy implements rpc.Proxy.
type Proxy struct {
	fetcher        rpc.Fetcher
	upstream       *upstream
	allowed        allowList
	preferUpstream bool
	// checkpoint is the mesh's newest checkpoint, or nil until one is known.
	checkpoint atomic.Pointer[commitment.Checkpoint]
	// checkpointError is the last failure of Run to fetch one. It spares calls the wait for a mesh that is down.
	checkpointError atomic.Pointer[error]
	// oldestNumber is the upstream's oldest block. It is nil until it is known, and without preferUpstream.
	oldestNumber atomic.Pointer[uint64]
	backlog      eventBacklog
	filters      *filterTable
}

// New checks options. It does not connect, so the upstream may start later.
func New(fetcher rpc.Fetcher, options Options) (*Proxy, error) {
	allowed, err := parseAllowList(options.Methods)
	if err != nil {
		return nil, err
	}
	node, err := newUpstream(options.URL)
	if err != nil {
		return nil, err
	}
	return &Proxy{fetcher: fetcher, upstream: node, allowed: allowed, preferUpstream: options.PreferUpstream, filters: newFilterTable()}, nil
}

// Run refreshes the boundary until ctx is done, and then closes the upstream's
// connections. It fails if the upstream has another genesis block than the mesh.
func (p *Proxy) Run(ctx context.Context) error {
	defer p.upstream.closeConnections()
	for isSameChain := false; ; {
		// The previous values stay valid after an error, and calls report a missing one.
		if _, err := p.refreshCheckpoint(ctx); err != nil {
			p.checkpointError.Store(&err)
		}
		if p.preferUpstream {
			_, _ = p.refreshOldestNumber(ctx)
		}
		if !isSameChain {
			err := p.compareGenesis(ctx)
			if errors.Is(err, errOtherChain) {
				return err
			}
			isSameChain = err == nil
		}
		if !timing.Sleep(ctx, refreshInterval) {
			return nil
		}
	}
}

func (p *Proxy) compareGenesis(ctx context.Context) error {
	// A pruned node keeps its headers, but not every client has this method.
	var block blockSummary
	if err := p.upstream.callMethod(ctx, &block, "eth_getHeaderByNumber", "0x0"); err != nil || block.Hash == (ledger.Hash{}) {
		if block, err = p.findBlock(ctx, gethrpc.BlockNumberOrHashWithNumber(0)); err != nil {
			return err
		}
	}
	genesis, err := p.fetcher.Fetch(ctx, content.KindHeader, content.ByNumber(0))
	if err == nil && genesis.Hash != block.Hash {
		return fmt.Errorf("%w: its genesis hash is %s, expected %s", errOtherChain, block.Hash, genesis.Hash)
	}
	return err
}

// getBoundary returns the first block that is requested from the upstream.
func (p *Proxy) getBoundary(ctx context.Context) (uint64, error) {
	if !p.preferUpstream {
		return p.getFinalCount(ctx)
	}
	if number := p.oldestNumber.Load(); number != nil {
		return *number, nil
	}
	return p.refreshOldestNumber(ctx)
}

func (p *Proxy) refreshOldestNumber(ctx context.Context) (uint64, error) {
	number, err := p.resolveTag(ctx, gethrpc.EarliestBlockNumber)
	if err == nil {
		p.oldestNumber.Store(new(uint64(number)))
	}
	return uint64(number), err
}

func (p *Proxy) getCheckpoint(ctx context.Context) (*commitment.Checkpoint, error) {
	if checkpoint := p.checkpoint.Load(); checkpoint != nil {
		return checkpoint, nil
	} else if err := p.checkpointError.Load(); err != nil {
		return nil, *err
	}
	return p.refreshCheckpoint(ctx)
}

// refreshCheckpoint never replaces the known checkpoint with an older one.
func (p *Proxy) refreshCheckpoint(ctx context.Context) (*commitment.Checkpoint, error) {
	fetched, err := p.fetcher.FetchCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
	for {
		if known := p.checkpoint.Load(); known != nil && known.Time > fetched.Time {
			return known, nil
		} else if p.checkpoint.CompareAndSwap(known, fetched) {
			return fetched, nil
		}
	}
}

func (p *Proxy) getFinalCount(ctx context.Context) (uint64, error) {
	checkpoint, err := p.getCheckpoint(ctx)
	if err != nil {
		return 0, err
	}
	return checkpoint.Size, nil
}

// getCommittedCount returns the number of blocks that the mesh has committed. While that is unknown, it may have any block.
func (p *Proxy) getCommittedCount(ctx context.Context) uint64 {
	checkpoint, err := p.getCheckpoint(ctx)
	if err != nil {
		return math.MaxInt64
	}
	return checkpoint.CommittedCount()
}
