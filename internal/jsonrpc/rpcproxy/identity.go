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

// compareChains uses block 0 as the reference. Until the mesh has served that, it uses another final block.
func (p *Proxy) compareChains(ctx context.Context) error {
	if known := p.upstream.reference.Load(); known == nil || known.number > 0 {
		if piece, err := p.fetcher.Fetch(ctx, content.KindHeader, content.ByNumber(0)); err == nil {
			p.upstream.reference.Store(&referenceBlock{0, piece.Hash})
		} else if known == nil {
			if p.refreshFinalBlock(ctx); p.upstream.finalBlock.Load() == nil {
				return err
			}
			p.upstream.reference.Store(p.upstream.finalBlock.Load())
		}
	}
	if err := p.upstream.checkChain(withStallAbort(ctx)); errors.Is(err, errOtherChain) {
		return err
	}
	p.refreshFinalBlock(ctx)
	return p.compareFinalBlocks(withStallAbort(ctx))
}

// compareFinalBlocks compares the newest final block, or the upstream's head if that is below it.
func (p *Proxy) compareFinalBlocks(ctx context.Context) error {
	newest := p.upstream.finalBlock.Load()
	if isCompared, err := p.upstream.checkFinalBlock(ctx, newest); isCompared || err != nil || newest == nil {
		return err
	}
	var head hexutil.Uint64
	if err := p.upstream.exchangeCall(ctx, &head, "eth_blockNumber"); err != nil || uint64(head) >= newest.number {
		return err
	}
	piece, err := p.fetcher.Fetch(ctx, content.KindHeader, content.ByNumber(uint64(head)))
	if err == nil {
		_, err = p.upstream.checkFinalBlock(ctx, &referenceBlock{piece.Number, piece.Hash})
	}
	return err
}

func (p *Proxy) refreshFinalBlock(ctx context.Context) {
	checkpoint, err := p.getCheckpoint(ctx)
	if known := p.upstream.finalBlock.Load(); err != nil || checkpoint.Size == 0 || known != nil && known.number >= checkpoint.Size-1 {
		return
	}
	piece, err := p.fetcher.Fetch(ctx, content.KindHeader, content.ByNumber(checkpoint.Size-1))
	if err == nil {
		p.RecordFinalBlock(piece.Number, piece.Hash)
	}
}

// RecordFinalBlock implements rpc.Proxy. A mesh that holds only a range of the chain may serve no other reference.
func (p *Proxy) RecordFinalBlock(number uint64, hash ledger.Hash) {
	for known := p.upstream.finalBlock.Load(); known == nil || known.number < number; known = p.upstream.finalBlock.Load() {
		p.upstream.finalBlock.CompareAndSwap(known, &referenceBlock{number, hash})
	}
}

// checkNewConnections runs checkChain if a connection was opened since its last success. A restart closes all connections.
func (u *upstream) checkNewConnections(ctx context.Context) error {
	if u.reference.Load() == nil || u.checkedDialCount.Load() == u.dialer.dialCount.Load() {
		return u.getDivergence()
	}
	return u.checkChain(ctx)
}

// checkChain compares the upstream's block with the reference. An upstream that does not serve that block passes.
func (u *upstream) checkChain(ctx context.Context) error {
	dialCount, expected := u.dialer.dialCount.Load(), *u.reference.Load()
	hash, err := u.fetchBlockHash(ctx, expected.number)
	if errors.Is(err, errUpstreamUnavailable) {
		return err
	} else if hash != (ledger.Hash{}) && hash != expected.hash {
		if expected.number > 0 {
			return fmt.Errorf("%w: its block %d has hash %s, expected %s", errOtherChain, expected.number, hash, expected.hash)
		}
		return fmt.Errorf("%w: its genesis hash is %s, expected %s", errOtherChain, hash, expected.hash)
	}
	if _, err := u.checkFinalBlock(ctx, u.finalBlock.Load()); err != nil {
		return err
	}
	u.checkedDialCount.Store(dialCount)
	return u.getDivergence()
}

// checkFinalBlock updates the result of getDivergence, unless expected is nil or the upstream serves no block of its number.
func (u *upstream) checkFinalBlock(ctx context.Context, expected *referenceBlock) (isCompared bool, err error) {
	if expected == nil {
		return false, nil
	}
	switch hash, err := u.fetchBlockHash(ctx, expected.number); {
	case errors.Is(err, errUpstreamUnavailable):
		return false, err
	case hash == (ledger.Hash{}):
		return false, nil
	case hash == expected.hash:
		u.divergence.Store(nil)
	default:
		u.divergence.Store(new(fmt.Errorf("%w: its block %d has hash %s, but the final block has %s", errUpstreamUnavailable, expected.number, hash, expected.hash)))
		u.subscriptions.closeClient(u.subscriptions.client.Load())
	}
	return true, nil
}

// getDivergence returns an error while the upstream is on a branch that contradicts a final block.
func (u *upstream) getDivergence() error {
	if err := u.divergence.Load(); err != nil {
		return *err
	}
	return nil
}

// fetchBlockHash returns zero if the upstream does not serve block number.
func (u *upstream) fetchBlockHash(ctx context.Context, number uint64) (ledger.Hash, error) {
	// A pruned node keeps its headers, but not every client has this method.
	var block struct{ Hash ledger.Hash }
	err := u.exchangeCall(ctx, &block, "eth_getHeaderByNumber", hexutil.Uint64(number))
	if block.Hash == (ledger.Hash{}) && !errors.Is(err, errUpstreamUnavailable) {
		err = u.exchangeCall(ctx, &block, "eth_getBlockByNumber", hexutil.Uint64(number), false)
	}
	return block.Hash, err
}
