package node

import (
	"context"
	"sync"

	"github.com/nuvola-mesh/nuvola/internal/p2p/bootstrap"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// followLeases must start before the node has caught up, which may need a lease that no neighbor has.
func (n *node) followLeases(finder *bootstrap.Finder) {
	if err := n.config.Network.RequireLease(); err != nil {
		n.logger.Warn("this node follows rotations, but gives wallets no signer lease", "cause", err)
		return
	}
	n.syncer.SearchLeases(n.ctx, func(ctx context.Context) (seeds []wire.Contact) {
		var mutex sync.Mutex
		finder.ResolveSeeds(ctx, func(seed wire.Contact) {
			mutex.Lock()
			defer mutex.Unlock()
			if seed.PublicKey != n.self.PublicKey {
				seeds = append(seeds, seed)
			}
		})
		return seeds
	})
}
