package rpc

import (
	"context"

	"github.com/ethereum/go-ethereum/common/hexutil"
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
