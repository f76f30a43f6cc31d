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
	current, err := w.factory.loadNetwork()
	if err != nil {
		return nil, err
	}
	if own := w.network.Load(); own != current && !slices.Equal(current.Bootnodes, own.Bootnodes) {
		if piece, err := w.fetchUnlessSilent(ctx, kind, reference); !errors.Is(err, context.Canceled) {
			return piece, err
		}
		if err := w.SetBootnodes(current.Bootnodes); err != nil {
			return nil, err
		}
		w.network.Store(current)
	}
	return w.Client.Fetch(ctx, kind, reference)
}

// fetchUnlessSilent cancels the fetch if no node answers within staleContactTimeout.
func (w *Wallet) fetchUnlessSilent(ctx context.Context, kind content.Kind, reference content.Reference) (*content.Piece, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(staleContactTimeout, cancel)
	defer silence.Stop()
	return w.Client.Fetch(client.WithTrace(ctx, func(event client.TraceEvent) {
		if event.Step != client.StepAsked {
			silence.Stop()
		}
	}), kind, reference)
}
