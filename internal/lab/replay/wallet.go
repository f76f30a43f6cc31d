package replay

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/network"
)

// staleContactTimeout is the p99 latency target. A wallet that hears from no
// node for that long takes the newer network file, if there is one.
const staleContactTimeout = time.Second

// Wallet is a client that keeps its network file for as long as that works.
type Wallet struct {
	*client.Client
	// Link is the link that was drawn for the wallet.
	Link netsim.Config

	factory *Factory
	network atomic.Pointer[network.Config]
}

// Fetch is client.Client.Fetch, except that it starts again on the current
// bootnodes if the wallet's are outdated and no node at all answers.
func (w *Wallet) Fetch(ctx context.Context, kind content.Kind, reference content.Reference) (*content.Piece, error) {
	return w.runFetch(ctx, func(ctx context.Context) (*content.Piece, error) { return w.Client.Fetch(ctx, kind, reference) })
}

// FetchItem is client.Client.FetchItem, with the exception of Fetch.
func (w *Wallet) FetchItem(ctx context.Context, reference content.Reference, index uint64) (*content.Piece, error) {
	return w.runFetch(ctx, func(ctx context.Context) (*content.Piece, error) { return w.Client.FetchItem(ctx, reference, index) })
}

type clientCall func(context.Context) (*content.Piece, error)

func (w *Wallet) runFetch(ctx context.Context, fetch clientCall) (*content.Piece, error) {
	current, err := w.factory.loadNetwork()
	if err != nil {
		return nil, err
	}
	if own := w.network.Load(); own != current && !slices.Equal(current.Bootnodes, own.Bootnodes) {
		if piece, err := fetchUnlessSilent(ctx, fetch); !errors.Is(err, context.Canceled) {
			return piece, err
		}
		if err := w.SetBootnodes(current.Bootnodes); err != nil {
			return nil, err
		}
		w.network.Store(current)
	}
	return fetch(ctx)
}

// fetchUnlessSilent cancels the fetch if no node answers within staleContactTimeout.
func fetchUnlessSilent(ctx context.Context, fetch clientCall) (*content.Piece, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(staleContactTimeout, cancel)
	defer silence.Stop()
	return fetch(client.WithTrace(ctx, func(event client.TraceEvent) {
		if event.Step != client.StepAsked {
			silence.Stop()
		}
	}))
}
