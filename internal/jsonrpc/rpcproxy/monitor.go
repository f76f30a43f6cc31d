package rpcproxy

import (
	"context"
	"errors"
	"time"

	gethrpc "github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
)

// refreshInterval is the usual age limit of the boundary: under half of Ethereum's block interval.
const refreshInterval = 5 * time.Second

// Run monitors both backends until ctx is done, and then closes the upstream's
// connections. It fails if the upstream follows another chain than the mesh.
func (p *Proxy) Run(ctx context.Context) error {
	defer p.upstream.closeConnections()
	group, ctx := errgroup.WithContext(ctx)
	// Each task has its own goroutine, so that a backend that hangs delays no other task.
	for _, refresh := range []func(context.Context) error{p.refreshMesh, p.refreshUpstream, p.compareChains, p.upstream.probeLiveness} {
		group.Go(func() error {
			for isRunning := true; isRunning; isRunning = timing.Sleep(ctx, refreshInterval) {
				// The previous values stay valid after another error, and calls report a missing one.
				if err := refresh(ctx); errors.Is(err, errOtherChain) {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (p *Proxy) refreshMesh(ctx context.Context) error {
	_, err := p.refreshCheckpoint(ctx)
	return err
}

func (p *Proxy) refreshUpstream(ctx context.Context) (err error) {
	ctx = withStallAbort(ctx)
	var config struct{ Current *ethjson.Fork }
	// The head is read first, so that the fork is at least as new. After an error, its time of 0 confirms no block.
	head, _ := p.findBlock(ctx, gethrpc.BlockNumberOrHashWithNumber(gethrpc.LatestBlockNumber))
	if err = p.upstream.callMethod(ctx, &config, "eth_config"); err == nil {
		if config.Current != nil {
			config.Current.HeadTime = uint64(head.Timestamp)
		}
		p.currentFork.Store(config.Current)
	}
	if p.preferUpstream {
		_, err = p.refreshOldestNumber(ctx)
	}
	return err
}
