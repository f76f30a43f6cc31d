package client_test

import (
	"crypto/ed25519"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/index/indextest"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

var (
	// frequentAddress receives a transaction in every block, and 40 in every tenth.
	frequentAddress = common.Address{1}
	// rareAddress is a topic in every seventh block.
	rareAddress = common.Address{2}
)

// buildIndexedBlock returns a block of unsigned transactions that differ for each fork.
func buildIndexedBlock(t *testing.T, number int, fork uint64, extraRecipients ...*common.Address) ledger.Block {
	recipients := []*common.Address{&frequentAddress, &indextest.CollidingAddresses[number%2], nil}
	recipients = append(recipients, extraRecipients...)
	if number%10 == 0 {
		recipients = append(recipients, slices.Repeat([]*common.Address{&frequentAddress}, 39)...)
	}
	body := new(types.Body)
	var receipts types.Receipts
	for offset, recipient := range recipients {
		transaction := &types.LegacyTx{Nonce: uint64(number<<8 + offset), To: recipient, Gas: 30_000 + fork}
		receipt := &types.Receipt{Status: types.ReceiptStatusSuccessful, CumulativeGasUsed: 21_000 * uint64(offset+1)}
		if offset == 1 && number%7 == 0 {
			receipt.Logs = []*types.Log{
				{Address: common.Address{3}, Topics: []common.Hash{common.BytesToHash(rareAddress[:])}},
			}
		}
		receipt.Bloom = types.CreateBloom(receipt)
		body.Transactions = append(body.Transactions, types.NewTx(transaction))
		receipts = append(receipts, receipt)
	}
	header := &types.Header{Number: big.NewInt(int64(number)), Difficulty: big.NewInt(1)}
	block, err := ledger.EncodeBlock(types.NewBlock(header, body, receipts, trie.NewStackTrie(nil)), receipts)
	testmesh.RequireNoError(t, err)
	return block
}

// indexedMesh is 4 nodes that hold every block of a chain, of which those from finalCount on are pending.
type indexedMesh struct {
	*testmesh.Mesh
	t          *testing.T
	signers    *commitmenttest.Signers
	finalCount int
	hashes     []ledger.Hash
	// blocks is zero where only the hash exists.
	blocks []ledger.Block
	// extraPaymentCounts has the further transactions to frequentAddress of some blocks.
	extraPaymentCounts map[int]int
	// intercept, if set, reports whether it has handled a request for buckets.
	intercept func(nodeIndex int, request *transport.Request, honest transport.Handler) bool
}

func startIndexedMesh(t *testing.T, mesh *testmesh.Mesh, fromBlock uint64) *indexedMesh {
	m := &indexedMesh{Mesh: mesh, t: t, signers: mesh.Signers}
	mesh.Config.TransactionIndex = &network.TransactionIndex{FromBlock: fromBlock}
	nodeCount := 0
	mesh.StartNodes(4, func(config *node.Config) {
		nodeIndex := nodeCount
		nodeCount++
		config.WrapHandler = func(honest transport.Handler, _ ed25519.PrivateKey) transport.Handler {
			return testmesh.Script{OnStream: honest.HandleStream, OnRequest: func(request *transport.Request) {
				get, isGet := request.Message.(*wire.Get)
				isIntercepted := isGet && get.Kind == content.KindBucket && m.intercept != nil
				if !isIntercepted || !m.intercept(nodeIndex, request, honest) {
					honest.HandleRequest(request)
				}
			}}
		}
	})
	return m
}

// publishBlocks replaces the chain from block first on with count blocks of fork. It sends no roots.
func (m *indexedMesh) publishBlocks(first, count int, fork uint64) {
	m.hashes = append(m.hashes, commitmenttest.GenerateHashes(1, max(0, first-len(m.hashes)))...)[:first]
	m.blocks = append(m.blocks, make([]ledger.Block, first)...)[:first]
	var records []*record.Record
	for number := first; number < first+count; number++ {
		extraRecipients := slices.Repeat([]*common.Address{&frequentAddress}, m.extraPaymentCounts[number])
		block := buildIndexedBlock(m.t, number, fork, extraRecipients...)
		m.blocks = append(m.blocks, block)
		m.hashes = append(m.hashes, ledger.HashHeader(block.Header))
		records = append(records, record.FromBlock(uint64(number), block, nil))
	}
	state := m.signers.BuildState(m.t, m.hashes[:m.finalCount], m.hashes[m.finalCount:])
	for _, holder := range m.Nodes {
		holder.StoreRecordsBesideRepair(state, records...)
	}
}

// publishRoots sends receivers the roots of the blocks from first up to end.
func (m *indexedMesh) publishRoots(first, end int, receivers ...*testmesh.Node) {
	for number := first; number < end; number++ {
		run := indextest.BuildRun(m.t, uint64(number), m.blocks[number])
		offer := &wire.ExchangeRoots{
			Offered: [][]byte{indextest.SignRoot(m.signers, m.hashes[:number+1], run).Encode()},
		}
		for _, receiver := range receivers {
			receiver.Exchange(offer, new(wire.Roots))
		}
	}
}

func (m *indexedMesh) publishIndexed(first, count int, fork uint64) {
	m.publishBlocks(first, count, fork)
	m.publishRoots(first, first+count, m.Nodes...)
}

// getHash returns that of the transaction at offset of block number.
func (m *indexedMesh) getHash(number, offset int) ledger.Hash {
	body, err := ledger.DecodeBody(m.blocks[number].Body)
	testmesh.RequireNoError(m.t, err)
	return body.Transactions[offset].Hash()
}

// requireHistory compares the history of address from block first on with a scan.
func (m *indexedMesh) requireHistory(reader *client.Client, address common.Address, first int) {
	m.t.Helper()
	history, err := reader.FetchHistory(
		m.t.Context(),
		address,
		uint64(first),
		content.ByNumber(uint64(len(m.blocks)-1)),
	)
	testmesh.RequireNoError(m.t, err)
	scan := indextest.ScanBlocks(m.t, m.blocks[first:]...)
	var positions []index.Position
	for _, block := range history.Blocks {
		testmesh.RequireEqual(m.t, "block hash", block.Hash, m.hashes[block.Number])
		for _, listed := range block.Transactions {
			position := index.Position{BlockNumber: block.Number, TransactionIndex: listed.Index}
			testmesh.RequireEqual(m.t, "position of the hash", scan.Hashes[listed.Transaction.Hash()], position)
			positions = append(positions, position)
		}
	}
	testmesh.RequireEqual(m.t, "positions", positions, scan.Addresses[address])
}

func (m *indexedMesh) requireTransaction(reader *client.Client, number, offset int) {
	m.t.Helper()
	piece, err := reader.FindTransaction(m.t.Context(), m.getHash(number, offset))
	testmesh.RequireNoError(m.t, err)
	testmesh.RequireEqual(m.t, "block hash", piece.Hash, m.hashes[number])
	testmesh.RequireEqual(m.t, "index", piece.Item.Index, uint64(offset))
}
