// Package rpcproxy joins the mesh's JSON-RPC endpoint and an upstream full node into one endpoint.
//
// History below a boundary block comes from the mesh, verified, and never falls
// back to the upstream. Every other allowed call is forwarded. Each reply names
// its source. A Proxy is safe for concurrent use.
package rpcproxy

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	gethrpc "github.com/ethereum/go-ethereum/rpc"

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
	// boundary is the first block that the upstream serves, or nil until it is known.
	boundary atomic.Pointer[uint64]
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
	return &Proxy{fetcher: fetcher, upstream: node, allowed: allowed, preferUpstream: options.PreferUpstream}, nil
}

// Run refreshes the boundary until ctx is done, and then closes the upstream's
// connections. It fails if the upstream has another genesis block than the mesh.
func (p *Proxy) Run(ctx context.Context) error {
	defer p.upstream.closeConnections()
	for isSameChain := false; ; {
		_, _ = p.refreshBoundary(ctx) // The previous boundary stays valid, and calls report a missing one.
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
	var block blockID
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

func (p *Proxy) getBoundary(ctx context.Context) (uint64, error) {
	if boundary := p.boundary.Load(); boundary != nil {
		return *boundary, nil
	}
	return p.refreshBoundary(ctx)
}

func (p *Proxy) refreshBoundary(ctx context.Context) (boundary uint64, err error) {
	if p.preferUpstream {
		var oldest blockID
		oldest, err = p.findBlock(ctx, gethrpc.BlockNumberOrHashWithNumber(gethrpc.EarliestBlockNumber))
		boundary = uint64(oldest.Number)
	} else {
		boundary, err = p.fetchFinalCount(ctx)
	}
	if err == nil {
		p.boundary.Store(new(boundary))
	}
	return boundary, err
}

func (p *Proxy) fetchFinalCount(ctx context.Context) (uint64, error) {
	checkpoint, err := p.fetcher.FetchCheckpoint(ctx)
	if err != nil {
		return 0, err
	}
	return checkpoint.Size, nil
}

type blockID struct {
	Number hexutil.Uint64
	Hash   ledger.Hash
}

var errUnknownBlock = &callError{Code: codeServerError, Message: "unknown block"}

// findBlock resolves selector on the upstream.
func (p *Proxy) findBlock(ctx context.Context, selector gethrpc.BlockNumberOrHash) (blockID, error) {
	method, parameter := "eth_getBlockByNumber", any(selector.BlockNumber)
	if selector.BlockHash != nil {
		method, parameter = "eth_getBlockByHash", selector.BlockHash
	}
	var block *blockID
	if err := p.upstream.callMethod(ctx, &block, method, parameter, false); err != nil {
		return blockID{}, err
	} else if block == nil {
		return blockID{}, errUnknownBlock
	}
	return *block, nil
}
