package rpc

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/ethjson"
)

// chainAPI, netAPI and web3API have the methods that tools call to connect.
type (
	chainAPI struct{ backend *backend }
	netAPI   struct{ backend *backend }
	web3API  struct{ version string }
)

//nolint:revive // The server derives the name eth_chainId from this spelling.
func (a *chainAPI) ChainId(ctx context.Context) (*hexutil.Big, error) {
	chainID, err := a.backend.findChainID(ctx)
	return (*hexutil.Big)(chainID), err
}

func (a *chainAPI) BlockNumber(ctx context.Context) (hexutil.Uint64, error) {
	number, err := a.backend.fetchHeadNumber(ctx)
	return hexutil.Uint64(number), err
}

// Syncing is false because the endpoint has no local chain to synchronize.
func (a *chainAPI) Syncing() bool { return false }

// Accounts is empty because the endpoint holds no keys.
func (a *chainAPI) Accounts() []string { return []string{} }

func (a *netAPI) Version(ctx context.Context) (string, error) {
	chainID, err := a.backend.findChainID(ctx)
	return chainID.String(), err
}

// Listening is what web3.js calls to test its connection.
func (a *netAPI) Listening() bool { return true }

func (a *web3API) ClientVersion() string {
	return "Nuvola/" + a.version
}

func (b *backend) findChainID(ctx context.Context) (*big.Int, error) {
	if config := b.chainConfig.Load(); config != nil {
		return config.ChainID, nil
	}
	genesis, err := b.requirePiece(ctx, content.KindHeader, content.ByNumber(0))
	if err != nil {
		return nil, fmt.Errorf("without --chain-config, the chain ID is derived from block 0: %w", err)
	}
	config := ethjson.FindChainConfig(genesis.Hash)
	if config == nil {
		return nil, fmt.Errorf("the chain with genesis hash %s is not built in: start the endpoint with --chain-config", genesis.Hash)
	}
	b.chainConfig.Store(config)
	return config.ChainID, nil
}
