package rpcproxy

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

var errOtherChain = errors.New("the upstream follows another chain than the mesh")

// referenceBlock is a final block of the mesh that identifies its chain.
type referenceBlock struct {
	number uint64
	hash   ledger.Hash
}

// compareChains uses block 0 as the reference. Until the mesh has served that, it uses a block that was the newest final one.
func (p *Proxy) compareChains(ctx context.Context) error {
	if known := p.upstream.reference.Load(); known == nil || known.number > 0 {
		piece, err := p.fetcher.Fetch(ctx, content.KindHeader, content.ByNumber(0))
		if checkpoint := p.checkpoint.Load(); err != nil && known == nil && checkpoint != nil && checkpoint.Size > 0 {
			piece, err = p.fetcher.Fetch(ctx, content.KindHeader, content.ByNumber(checkpoint.Size-1))
		}
		if err == nil {
			p.upstream.reference.Store(&referenceBlock{piece.Number, piece.Hash})
		} else if known == nil {
			return err
		}
	}
	return p.upstream.checkChain(withStallAbort(ctx))
}

// checkNewConnections runs checkChain if a connection was opened since its last success. A restart closes all connections.
func (u *upstream) checkNewConnections(ctx context.Context) error {
	if u.reference.Load() == nil || u.checkedDialCount.Load() == u.dialer.dialCount.Load() {
		return nil
	}
	return u.checkChain(ctx)
}

// checkChain compares the upstream's block with the reference. An upstream that does not serve that block passes.
func (u *upstream) checkChain(ctx context.Context) error {
	dialCount, expected := u.dialer.dialCount.Load(), *u.reference.Load()
	// A pruned node keeps its headers, but not every client has this method.
	var block struct{ Hash ledger.Hash }
	err := u.exchangeCall(ctx, &block, "eth_getHeaderByNumber", hexutil.Uint64(expected.number))
	if block.Hash == (ledger.Hash{}) && !errors.Is(err, errUpstreamUnavailable) {
		err = u.exchangeCall(ctx, &block, "eth_getBlockByNumber", hexutil.Uint64(expected.number), false)
	}
	if errors.Is(err, errUpstreamUnavailable) {
		return err
	} else if block.Hash != (ledger.Hash{}) && block.Hash != expected.hash {
		if expected.number > 0 {
			return fmt.Errorf("%w: its block %d has hash %s, expected %s", errOtherChain, expected.number, block.Hash, expected.hash)
		}
		return fmt.Errorf("%w: its genesis hash is %s, expected %s", errOtherChain, block.Hash, expected.hash)
	}
	u.checkedDialCount.Store(dialCount)
	return nil
}
