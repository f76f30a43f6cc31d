package ledger_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// opaqueList is a list of trie values for types.DeriveSha.
type opaqueList [][]byte

func (l opaqueList) Len() int                                    { return len(l) }
func (l opaqueList) EncodeIndex(index int, output *bytes.Buffer) { output.Write(l[index]) }

func deriveRoot(list types.DerivableList) ledger.Hash {
	return types.DeriveSha(list, trie.NewStackTrie(nil))
}

func checkTransactionsRoot(t *testing.T, itemCount int, drawSize func() int) {
	t.Helper()
	items := make(opaqueList, itemCount)
	for index := range items {
		items[index] = bytes.Repeat([]byte{byte(1 + index%127)}, drawSize())
	}
	roots, err := ledger.ComputeBodyRoots(encodeValue(t, []any{items, []any{}}))
	requireNoError(t, err)
	if expected := deriveRoot(items); roots.Transactions != expected {
		t.Fatalf("root of %d items is %s, expected %s", itemCount, roots.Transactions, expected)
	}
}

// The counts cross each key length. The sizes produce leaves, branches and
// extensions that are embedded in their parent, and ones that are hashed.
func TestTrieShapesMatchGoEthereum(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for itemCount := range 530 {
		for _, sizeRange := range []int{1, 60} {
			checkTransactionsRoot(t, itemCount, func() int { return 2 + random.IntN(sizeRange) })
		}
	}
	for _, itemCount := range []int{4097, 65536, 65537, 65538, ledger.MaxItemCount} {
		checkTransactionsRoot(t, itemCount, func() int { return 2 })
	}
}

func TestLeafSizesMatchGoEthereum(t *testing.T) {
	for _, first := range []int{2, 65400} {
		for size := first; size < first+300; size++ {
			checkTransactionsRoot(t, 1, func() int { return size })
		}
	}
}

func drawReceipt(random *rand.Rand, maxLogCount int) *types.Receipt {
	// Few distinct bytes at any offset give both repeats and near-collisions.
	drawValue := func(size int) []byte {
		value := make([]byte, size)
		value[random.IntN(size)] = byte(random.IntN(16))
		return value
	}
	receipt := &types.Receipt{Type: byte(random.IntN(5)), Status: random.Uint64N(2), CumulativeGasUsed: random.Uint64() >> random.IntN(65)}
	if random.IntN(4) == 0 {
		receipt.PostState = drawValue(common.HashLength)
	}
	for range random.IntN(maxLogCount + 1) {
		log := &types.Log{Address: common.Address(drawValue(common.AddressLength)), Data: make([]byte, random.IntN(100))}
		for range random.IntN(5) {
			log.Topics = append(log.Topics, common.Hash(drawValue(common.HashLength)))
		}
		receipt.Logs = append(receipt.Logs, log)
	}
	receipt.Bloom = types.CreateBloom(receipt)
	return receipt
}

func TestReceiptRootsMatchGoEthereum(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		receipts := make(types.Receipts, random.IntN(1<<random.IntN(10)))
		for index := range receipts {
			receipts[index] = drawReceipt(random, 1500/len(receipts))
		}
		encoded, err := ledger.EncodeReceipts(receipts)
		requireNoError(t, err)
		root, bloom, err := ledger.ComputeReceiptsRoot(encoded)
		requireNoError(t, err)
		if root != deriveRoot(receipts) || bloom != types.MergeBloom(receipts) {
			t.Fatalf("seed %d: root or bloom differs from go-ethereum's", seed)
		}
	}
}
