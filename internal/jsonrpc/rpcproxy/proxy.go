// Package rpcproxy joins the mesh's JSON-RPC endpoint and an upstream full node into one endpoint.
//
// History below a boundary block comes from the mesh, verified, and never falls
// back to the upstream. Every other allowed call is forwarded, and the mesh supplies
// the history that the upstream lacks. Each reply names its source.
// A Proxy is safe for concurrent use.
package rpcproxy

import (
	"context"
	"sync/atomic"

	gethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
)

// Options configures a Proxy.
type Options struct {
	// URL is the HTTP or WebSocket endpoint of the upstream, or "@FILE" for a file that contains it.
	URL string
	// Methods lists what may be forwarded: names, patterns "NAMESPACE_*" and DefaultMethods.
	Methods []string
	// PreferUpstream moves the boundary from the mesh's first non-final block down to
	// the upstream's oldest block, except for logs. That gains the upstream's speed. It is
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
	// checkpointError is set while the last attempt to fetch one has failed. It spares calls the wait for a mesh that is down.
	checkpointError atomic.Pointer[error]
	// oldestNumber is the upstream's oldest block. It is nil until it is known, and without preferUpstream.
	oldestNumber atomic.Pointer[uint64]
	currentFork  atomic.Pointer[ethjson.Fork]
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

// GetCurrentFork implements rpc.Proxy.
func (p *Proxy) GetCurrentFork() *ethjson.Fork { return p.currentFork.Load() }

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

// refreshCheckpoint leaves the order of checkpoints to the fetcher, which knows the signer rotations.
func (p *Proxy) refreshCheckpoint(ctx context.Context) (*commitment.Checkpoint, error) {
	fetched, err := p.fetcher.FetchCheckpoint(ctx)
	if err == nil {
		p.checkpoint.Store(fetched)
		p.checkpointError.Store(nil)
	} else if ctx.Err() == nil {
		p.checkpointError.Store(&err)
	}
	return fetched, err
}

// getFinalCount returns the number of final blocks: the mesh's, or the upstream's until the mesh has been reached.
func (p *Proxy) getFinalCount(ctx context.Context) (uint64, error) {
	checkpoint, meshErr := p.getCheckpoint(ctx)
	if meshErr == nil {
		return checkpoint.Size, nil
	}
	number, err := p.resolveTag(ctx, gethrpc.FinalizedBlockNumber)
	if err != nil {
		return 0, meshErr
	}
	return uint64(number) + 1, nil
}
