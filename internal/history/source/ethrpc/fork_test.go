package ethrpc

import (
	"errors"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// forkedNode serves blocks, all final. No header can be rebuilt from its JSON, as if a field had another name.
type forkedNode struct {
	blocks []ledger.Block
}

func (n *forkedNode) BlockNumber() hexutil.Uint64 { return hexutil.Uint64(len(n.blocks) - 1) }

func (n *forkedNode) GetBlockByNumber(number rpc.BlockNumber, _ bool) map[string]any {
	if number < 0 {
		number = rpc.BlockNumber(n.BlockNumber())
	}
	header := n.blocks[number].Header
	link, _ := ledger.DecodeHeaderLink(header)
	return map[string]any{"hash": ledger.HashHeader(header), "number": hexutil.Uint64(number), "timestamp": hexutil.Uint64(link.Time)}
}

type forkedDebugAPI forkedNode

func (n *forkedDebugAPI) GetRawHeader(number hexutil.Uint64) hexutil.Bytes {
	return n.blocks[number].Header
}

func (n *forkedDebugAPI) GetRawBlock(number hexutil.Uint64) (hexutil.Bytes, error) {
	body, _, _ := rlp.SplitList(n.blocks[number].Body)
	return rlp.EncodeToBytes([]rlp.RawValue{n.blocks[number].Header, body})
}

func (n *forkedDebugAPI) GetRawReceipts(number hexutil.Uint64) ([]hexutil.Bytes, error) {
	var receipts [][]any
	if err := rlp.DecodeBytes(n.blocks[number].Receipts, &receipts); err != nil {
		return nil, err
	}
	fields := receipts[0][1:]
	if number != testmesh.UnknownReceiptLayoutNumber {
		fields = slices.Insert(fields, 2, any(types.Bloom{}))
	}
	encoded, err := rlp.EncodeToBytes(fields)
	return []hexutil.Bytes{slices.Concat(receipts[0][0].([]byte), encoded)}, err
}

func startForkedNode(t *testing.T, blocks []ledger.Block, hasDebugAPI bool) string {
	handler := rpc.NewServer()
	testmesh.RequireNoError(t, handler.RegisterName("eth", &forkedNode{blocks}))
	if hasDebugAPI {
		testmesh.RequireNoError(t, handler.RegisterName("debug", &forkedDebugAPI{blocks}))
	}
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func TestUnknownForkAffectsOnlyItsBlocks(t *testing.T) {
	blocks := testmesh.NewForkedChain(t)
	opened := openSource(t, startForkedNode(t, blocks, true), nil)
	extent, err := opened.GetExtent(t.Context())
	testmesh.RequireNoError(t, err)
	testmesh.RequireEqual(t, "HasUnknownFork", extent.HasUnknownFork, true)
	_, hashes, err := opened.ReadHashes(t.Context(), 0, len(blocks))
	testmesh.RequireNoError(t, err)
	for number, expected := range blocks {
		testmesh.RequireEqual(t, "hash", hashes[number], ledger.HashHeader(expected.Header))
		block, err := opened.ReadBlock(t.Context(), uint64(number))
		if number >= testmesh.FirstUnsupportedNumber {
			testmesh.RequireError(t, err, ledger.ErrUpgradeRequired)
			continue
		}
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "block", block, expected)
	}
}

func TestUnknownHeaderWithoutItsRLPNamesTheUpgrade(t *testing.T) {
	_, err := Open(t.Context(), startForkedNode(t, testmesh.NewForkedChain(t), false), Options{})
	if !errors.Is(err, ledger.ErrUpgradeRequired) {
		t.Errorf("error is %v, expected ErrUpgradeRequired", err)
	}
}
