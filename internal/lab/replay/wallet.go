package replay

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/network"
)

// staleContactTimeout is the p99 latency target. A wallet that misses it takes
// the newer network file, if there is one.
const staleContactTimeout = time.Second

// Wallet is a client that keeps its network file for as long as that works.
type Wallet struct {
	*client.Client
	factory *Factory
	network atomic.Pointer[network.Config]
}

// Fetch is client.Client.Fetch, with one retry on the current bootnodes if the
// wallet's are outdated and give no result within staleContactTimeout.
func (w *Wallet) Fetch(ctx context.Context, kind content.Kind, reference content.Reference) (*content.Piece, error) {
	current, err := w.factory.loadNetwork()
	if err != nil {
		return nil, err
	}
	if !slices.Equal(current.Bootnodes, w.network.Load().Bootnodes) {
		attemptContext, cancel := context.WithTimeout(ctx, staleContactTimeout)
		defer cancel()
		if piece, err := w.Client.Fetch(attemptContext, kind, reference); !errors.Is(err, context.DeadlineExceeded) {
			return piece, err
		}
		if err := w.SetBootnodes(current.Bootnodes); err != nil {
			return nil, err
		}
		w.network.Store(current)
	}
	return w.Client.Fetch(ctx, kind, reference)
}
