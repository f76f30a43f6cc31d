package testmesh

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// LongLedgerSize is a number of final blocks at which tiles 0 and 1 are no longer recent.
const LongLedgerSize = (commitment.RecentTileCount + 2) * commitment.TileSize

// Ledger is a signed list of final hashes, of which the first have blocks.
type Ledger struct {
	Blocks  []ledger.Block
	Records []*record.Record
	Hashes  []ledger.Hash
	State   *commitment.State
}

// NewBlock returns a valid block whose body has dataSize incompressible bytes.
// Blocks that differ in number or dataSize have different hashes.
func NewBlock(t testing.TB, number, dataSize int) ledger.Block {
	return buildBlock(t, number, dataSize, 1)
}

// NewSegmentedBlock is NewBlock with one transaction per 1,000 bytes, so that a large body has many segments.
func NewSegmentedBlock(t testing.TB, number, dataSize int) ledger.Block {
	return buildBlock(t, number, dataSize, max(1, dataSize/1000))
}

func buildBlock(t testing.TB, number, dataSize, transactionCount int) ledger.Block {
	random := rand.NewChaCha8([32]byte{byte(number), byte(number >> 8)})
	body, receipts := new(types.Body), types.Receipts{}
	for range transactionCount {
		data := make([]byte, dataSize/transactionCount)
		_, _ = random.Read(data)
		body.Transactions = append(body.Transactions, types.NewTx(&types.LegacyTx{Data: data}))
		receipts = append(receipts, &types.Receipt{Status: types.ReceiptStatusSuccessful, CumulativeGasUsed: uint64(number)})
	}
	header := &types.Header{Number: big.NewInt(int64(number)), Difficulty: big.NewInt(1)}
	block, err := ledger.EncodeBlock(types.NewBlock(header, body, receipts, trie.NewStackTrie(nil)), receipts)
	RequireNoError(t, err)
	return block
}

// NewLedger returns a ledger of hashCount hashes whose first blockCount blocks have dataSize bytes each.
func NewLedger(t testing.TB, signers *commitmenttest.Signers, hashCount, blockCount, dataSize int) *Ledger {
	return BuildLedger(t, signers, hashCount, blockCount, func(number int) ledger.Block { return NewBlock(t, number, dataSize) })
}

// NewSegmentedLedger is NewLedger with the blocks of NewSegmentedBlock.
func NewSegmentedLedger(t testing.TB, signers *commitmenttest.Signers, hashCount, blockCount, dataSize int) *Ledger {
	return BuildLedger(t, signers, hashCount, blockCount, func(number int) ledger.Block { return NewSegmentedBlock(t, number, dataSize) })
}

// BuildLedger returns a ledger of hashCount hashes whose first blockCount blocks come from newBlock.
func BuildLedger(t testing.TB, signers *commitmenttest.Signers, hashCount, blockCount int, newBlock func(number int) ledger.Block) *Ledger {
	built := &Ledger{Hashes: commitmenttest.GenerateHashes(1, hashCount)}
	for number := range blockCount {
		built.Blocks = append(built.Blocks, newBlock(number))
		built.Hashes[number] = ledger.HashHeader(built.Blocks[number].Header)
	}
	for number, block := range built.Blocks {
		var tileProof []ledger.Hash
		if start := number - number%commitment.TileSize; start+commitment.TileSize <= hashCount {
			tileProof = commitment.ProveInTile(built.Hashes[start:start+commitment.TileSize], number-start)
		}
		built.Records = append(built.Records, record.FromBlock(uint64(number), block, tileProof))
	}
	built.State = signers.BuildState(t, built.Hashes, nil)
	return built
}

// GetTile returns the record of a full tile.
func (l *Ledger) GetTile(index uint64) *record.Record {
	return record.FromTile(index, l.Hashes[index*commitment.TileSize:][:commitment.TileSize])
}

// GetPiece returns what a fetch of the given kind yields for a block.
func (l *Ledger) GetPiece(kind content.Kind, number int) ledger.Block {
	block := l.Blocks[number]
	if kind == content.KindHeader || kind == content.KindReceipts {
		block.Body = nil
	}
	if kind == content.KindHeader || kind == content.KindBody {
		block.Receipts = nil
	}
	return block
}

// NewItems converts records for an offer or a challenge. They may be invalid.
func NewItems(records ...*record.Record) (items []replication.Item) {
	for _, source := range records {
		canonical, _ := source.Decompress()
		items = append(items, replication.NewMemoryItem(source, canonical))
	}
	return items
}
