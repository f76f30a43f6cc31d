package bridge

import (
	"context"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/publish/lease"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
)

// startFollowingLease runs signer.FollowLease until stop is called.
func (b *bridge) startFollowingLease(ctx context.Context) (stop func(), err error) {
	nodes, err := lease.OpenMesh(b.Network, b.WrapSocket)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var follower sync.WaitGroup
	follower.Go(func() { signer.FollowLease(ctx, b.signers, nodes.FetchPolicy, time.Now, b.Logger) })
	return func() {
		cancel()
		follower.Wait()
		nodes.Close()
	}, nil
}
