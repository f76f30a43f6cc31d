package rpcproxy

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-mesh/nuvola/ledger"
)

var errOtherChain = errors.New("the upstream follows another chain than the mesh")

// checkNewConnections runs checkGenesis if a connection was opened since its last success. A restart closes all connections.
func (u *upstream) checkNewConnections(ctx context.Context) error {
	if u.genesisHash.Load() == nil || u.checkedDialCount.Load() == u.dialer.dialCount.Load() {
		return nil
	}
	return u.checkGenesis(ctx)
}

// checkGenesis compares the upstream's block 0 with genesisHash. An upstream that does not serve that block passes.
func (u *upstream) checkGenesis(ctx context.Context) error {
	dialCount, expected := u.dialer.dialCount.Load(), *u.genesisHash.Load()
	// A pruned node keeps its headers, but not every client has this method.
	var block struct{ Hash ledger.Hash }
	err := u.exchangeCall(ctx, &block, "eth_getHeaderByNumber", "0x0")
	if block.Hash == (ledger.Hash{}) && !errors.Is(err, errUpstreamUnavailable) {
		err = u.exchangeCall(ctx, &block, "eth_getBlockByNumber", "0x0", false)
	}
	if errors.Is(err, errUpstreamUnavailable) {
		return err
	} else if block.Hash != (ledger.Hash{}) && block.Hash != expected {
		return fmt.Errorf("%w: its genesis hash is %s, expected %s", errOtherChain, block.Hash, expected)
	}
	u.checkedDialCount.Store(dialCount)
	return nil
}
