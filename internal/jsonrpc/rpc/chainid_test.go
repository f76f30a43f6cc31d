package rpc

import (
	"context"
	"errors"
	"log/slog"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// createSignedFetcher returns genesis, a block with a transaction for signedID unless that is 0, and an empty block.
func createSignedFetcher(t *testing.T, genesis *types.Block, signedID int64) *rpctest.Fetcher {
	var body types.Body
	var receipts types.Receipts
	if signedID != 0 {
		body.Transactions = types.Transactions{types.NewTx(&types.DynamicFeeTx{ChainID: big.NewInt(signedID)})}
		receipts = types.Receipts{{Type: types.DynamicFeeTxType}}
	}
	encodeBlock := func(block *types.Block, receipts types.Receipts) ledger.Block {
		encoded, err := ledger.EncodeBlock(block, receipts)
		testmesh.RequireNoError(t, err)
		return encoded
	}
	return rpctest.NewFetcher([]ledger.Block{
		encodeBlock(genesis, nil),
		encodeBlock(types.NewBlock(&types.Header{Number: big.NewInt(1)}, &body, receipts, trie.NewStackTrie(nil)), receipts),
		encodeBlock(types.NewBlock(&types.Header{Number: big.NewInt(2)}, nil, nil, nil), nil),
	})
}

func TestChainIDIsComparedWithLedger(t *testing.T) {
	private, sepolia := types.NewBlock(&types.Header{}, nil, nil, nil), core.DefaultSepoliaGenesisBlock().ToBlock()
	for name, test := range map[string]struct {
		genesis                *types.Block
		isGenesisUnavailable   bool
		signedID, configuredID int64
		expected               string
	}{
		"public ID on a private ledger":       {private, false, 1337, 1, "has genesis hash " + params.MainnetGenesisHash.Hex()},
		"public ID without transactions":      {private, false, 0, 1, "the ledger's is " + private.Hash().Hex()},
		"private ID on a public ledger":       {sepolia, false, 0, 7, "is that of chain ID 11155111"},
		"ID of another private ledger":        {private, false, 1337, 7, "chain ID 1337, expected 7"},
		"wrong ID without block 0":            {private, true, 1337, 1, "chain ID 1337, expected 1"},
		"no evidence":                         {private, true, 0, 1, `"code":-32603`},
		"matching ID without block 0":         {private, true, 1, 1, `"result":"0x1"`},
		"public ledger":                       {sepolia, false, 0, 11155111, `"result":"0xaa36a7"`},
		"fork of a public ledger":             {sepolia, false, 7, 7, `"result":"0x7"`},
		"private ledger that reuses an ID":    {private, false, 1, 1, `"result":"0x1"`},
		"private ledger without transactions": {private, false, 0, 7, `"result":"0x7"`},
	} {
		fetcher := createSignedFetcher(t, test.genesis, test.signedID)
		fetcher.InterceptFetch = func(_ context.Context, _ content.Kind, reference content.Reference) error {
			if test.isGenesisUnavailable && reference == content.ByNumber(0) {
				return client.ErrUnavailable
			}
			return nil
		}
		handler := createHandler(t, fetcher, Options{ChainConfig: &params.ChainConfig{ChainID: big.NewInt(test.configuredID)}})
		if reply := serveRequest(handler, createRequest(rpctest.FormatCall("eth_chainId", ""))).Body.String(); !strings.Contains(reply, test.expected) {
			t.Errorf("%s: got %s, expected %s", name, reply, test.expected)
		}
	}
}

func TestEndpointExitsOnGenesisMismatch(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	err := Run(ctx, createFetcher(t), Options{Listen: "127.0.0.1:0", ChainConfig: params.MainnetChainConfig, Logger: slog.New(slog.DiscardHandler)})
	if err == nil || !strings.Contains(err.Error(), "genesis hash") {
		t.Errorf("got error %v, expected a genesis mismatch", err)
	}
}

func TestPrivateChainIDOfNetworkFileIsServedWithoutBlocks(t *testing.T) {
	for _, test := range []struct {
		chainID          int64
		isNetworkChainID bool
		expected         string
	}{{7, true, `"result":"0x7"`}, {7, false, `"code":-32603`}, {1, true, `"code":-32603`}} {
		fetcher := createSignedFetcher(t, types.NewBlock(&types.Header{}, nil, nil, nil), 1337)
		fetcher.InterceptFetch = func(context.Context, content.Kind, content.Reference) error { return client.ErrUnavailable }
		options := Options{ChainConfig: &params.ChainConfig{ChainID: big.NewInt(test.chainID)}, IsNetworkChainID: test.isNetworkChainID}
		mesh := newBackend(fetcher, options)
		handler, err := newHandler(mesh, options)
		testmesh.RequireNoError(t, err)
		if reply := serveRequest(handler, createRequest(rpctest.FormatCall("eth_chainId", ""))).Body.String(); !strings.Contains(reply, test.expected) {
			t.Errorf("%+v: got %s", test, reply)
		}
		fetcher.InterceptFetch = nil
		if err := mesh.awaitChainCheck(t.Context()); !errors.Is(err, errChainMismatch) {
			t.Errorf("%+v: once the blocks are available, the check gave %v, expected a mismatch", test, err)
		}
	}
}
