// Package rpc serves Ethereum's JSON-RPC history methods from verified pieces.
//
// Replies and error messages equal geth's byte for byte. A block is reported as
// absent only on the Fetcher's evidence of absence; a timeout is an error. The
// handler keeps no blocks and is safe for concurrent use.
package rpc

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/ethereum/go-ethereum/params"
	gethrpc "github.com/ethereum/go-ethereum/rpc"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/net/netutil"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/httpio"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/txindex"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// DefaultListen is the address that Ethereum tools use by default.
const DefaultListen = "127.0.0.1:8545"

// maxConnectionCount bounds the memory that connections need outside the budget. Further ones wait to be accepted.
const maxConnectionCount = 8192

// Fetcher returns verified pieces. *client.Client implements it.
type Fetcher interface {
	Fetch(ctx context.Context, kind content.Kind, reference content.Reference) (*content.Piece, error)
	FetchItem(ctx context.Context, reference content.Reference, index uint64) (*content.Piece, error)
	FetchCheckpoint(ctx context.Context) (*commitment.Checkpoint, error)
	FetchRange(ctx context.Context, kind content.Kind, first, last uint64) iter.Seq2[*content.Piece, error]
}

// Options configures the endpoint. The zero value is valid.
type Options struct {
	// Listen is the TCP address for Run. The default is DefaultListen.
	Listen string
	// ChainConfig gives the chain ID and the blob schedule. If it is nil, a
	// public chain is recognized by its genesis hash.
	ChainConfig *params.ChainConfig
	// IsNetworkChainID tells that the network file states the chain ID of ChainConfig. If that
	// is not a public chain's, it is served while the mesh lacks the blocks for a comparison.
	IsNetworkChainID bool
	// Timeout bounds each fetch from the mesh. By default, the Fetcher
	// ends a fetch that makes no progress.
	Timeout time.Duration
	// AllowedHosts lists the names accepted in the Host header besides
	// localhost and IP addresses. "*" accepts all.
	AllowedHosts []string
	// AllowedOrigins lists the web origins that may send requests. "*" accepts
	// all.
	AllowedOrigins []string
	// Index, if set, answers lookups by transaction hash.
	Index *txindex.Index
	// Hints, if set, gives the positions for such lookups that Index cannot answer.
	Hints *HintSource
	// Proxy, if set, routes the calls.
	Proxy Proxy
	// Version is reported by web3_clientVersion.
	Version string
	// Logger receives the URL from Run. The default is slog.Default().
	Logger *slog.Logger
}

// NewHandler returns the JSON-RPC endpoint.
func NewHandler(fetcher Fetcher, options Options) (http.Handler, error) {
	return newHandler(newBackend(fetcher, options), options)
}

func newBackend(fetcher Fetcher, options Options) *backend {
	mesh := &backend{fetcher: fetcher, timeout: options.Timeout, proxy: options.Proxy, isNetworkChainID: options.IsNetworkChainID}
	mesh.servedNumbers, _ = lru.New[ledger.Hash, uint64](maxServedCount) // It fails only if the count is not positive.
	mesh.chainConfig.Store(options.ChainConfig)
	return mesh
}

func newHandler(mesh *backend, options Options) (http.Handler, error) {
	server := gethrpc.NewServer()
	server.SetBatchLimits(maxBatchSize, maxResponseSize)
	server.SetHTTPBodyLimit(maxRequestSize)
	if err := errors.Join(
		server.RegisterName("eth", &blockAPI{mesh}),
		server.RegisterName("eth", &chainAPI{mesh}),
		server.RegisterName("eth", &feeAPI{mesh}),
		server.RegisterName("eth", &logAPI{mesh}),
		server.RegisterName("eth", rawPositionAPI{mesh}),
		server.RegisterName("eth", unsupportedAPI{}),
		server.RegisterName("debug", &debugAPI{mesh}),
		server.RegisterName("net", &netAPI{mesh}),
		server.RegisterName("web3", &web3API{version: cmp.Or(options.Version, "devel")}),
	); err != nil {
		return nil, err
	}
	if options.Index != nil || options.Hints != nil || options.Proxy != nil || mesh.getFinder() != nil {
		// These replace the methods that report errNeedsTransactionIndex.
		transactions := &transactionAPI{mesh, options.Index, options.Hints}
		if err := errors.Join(server.RegisterName("eth", transactions), server.RegisterName("debug", debugTransactionAPI{transactions})); err != nil {
			return nil, err
		}
	}
	var meshHandler http.Handler = server
	if heads, ok := mesh.fetcher.(headSource); ok {
		meshHandler = eventHandler{heads, mesh, server}
	}
	var handler http.Handler = batchHandler{meshHandler}
	if proxy := options.Proxy; proxy != nil {
		handler = proxy.WrapRequests(batchHandler{proxy.WrapCalls(meshHandler)})
	}
	return restrictHosts(options.AllowedHosts, restrictOrigins(options.AllowedOrigins, acceptWebSockets(handler))), nil
}

// Run serves the endpoint until ctx is done, or the ledger contradicts options.ChainConfig.
func Run(ctx context.Context, fetcher Fetcher, options Options) error {
	mesh := newBackend(fetcher, options)
	handler, err := newHandler(mesh, options)
	if err != nil {
		return err
	}
	limitConnections := func(listener net.Listener) net.Listener { return netutil.LimitListener(listener, maxConnectionCount) }
	server, err := httpio.StartWrappedServer(cmp.Or(options.Listen, DefaultListen), limitConnections, handler)
	if err != nil {
		return err
	}
	cmp.Or(options.Logger, slog.Default()).Info("serving JSON-RPC", "url", server.URL())
	if err := mesh.awaitChainCheck(ctx); err != nil {
		return errors.Join(err, server.Close())
	}
	<-ctx.Done()
	return server.Close()
}
