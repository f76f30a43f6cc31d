package ledger_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// nodeSet receives the nodes of go-ethereum's proofs.
type nodeSet map[ledger.Hash][]byte

func (s nodeSet) Put(hash, node []byte) error { s[ledger.Hash(hash)] = bytes.Clone(node); return nil }
func (s nodeSet) Delete([]byte) error         { return nil }

func proveWithGoEthereum(t testing.TB, items opaqueList, indexes []uint64) nodeSet {
	reference, nodes := trie.NewEmpty(nil), nodeSet{}
	for index, item := range items {
		reference.MustUpdate(rlp.AppendUint64(nil, uint64(index)), item)
	}
	reference.Hash()
	for _, index := range indexes {
		requireNoError(t, reference.Prove(rlp.AppendUint64(nil, min(index, ledger.MaxItemCount)), nodes))
	}
	return nodes
}

func (b *segmentedBody) proveItems(t testing.TB, indexes ...uint64) (proof []byte, readIndexes []int) {
	layout, err := ledger.NewLayout(ledger.Transactions, b.outline)
	requireNoError(t, err)
	proof, err = layout.ProveItems(indexes, func(index int) ([]byte, error) {
		readIndexes = append(readIndexes, index)
		return b.segments[index], nil
	})
	requireNoError(t, err)
	return proof, readIndexes
}

func (b *segmentedBody) selectItems(indexes []uint64) [][]byte {
	values := make([][]byte, len(indexes))
	for position, index := range indexes {
		if index < uint64(len(b.items)) {
			values[position] = b.items[index]
		}
	}
	return values
}

func TestItemProofsOfEveryTrieShapeMatchGoEthereum(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(4, 4))
	generateBodies(t, random, func(body *segmentedBody) {
		length := uint64(len(body.items))
		indexes := []uint64{0, 1, 127, 128, 255, 256, length - 1, length, length + 16, random.Uint64N(length + 1), random.Uint64N(1 << 17), math.MaxUint64}
		random.Shuffle(len(indexes), reflect.Swapper(indexes))
		indexes = indexes[:1+random.IntN(len(indexes))]
		proof, _ := body.proveItems(t, indexes...)
		if values, err := ledger.Transactions.VerifyItems(body.header, indexes, proof); err != nil || !reflect.DeepEqual(values, body.selectItems(indexes)) {
			t.Fatalf("indexes %v of %d: got error %v or other values", indexes, length, err)
		}
		var encodedNodes []rlp.RawValue
		requireNoError(t, rlp.DecodeBytes(proof, &encodedNodes))
		nodes := nodeSet{}
		for _, node := range encodedNodes {
			nodes[crypto.Keccak256Hash(node)] = node
		}
		if expected := proveWithGoEthereum(t, body.items, indexes); !reflect.DeepEqual(nodes, expected) {
			t.Fatalf("indexes %v of %d: the %d nodes differ from go-ethereum's %d", indexes, length, len(nodes), len(expected))
		}
	})
}

func TestItemProofReadsOnlyTheSegmentsOnItsPaths(t *testing.T) {
	body := buildOpaqueBody(t, 200, func() int { return 40 })
	body.moveBoundaries(t, 64, 64, 72)
	for index, expected := range map[uint64][]int{0: {0}, 63: {0}, 64: {1}, 128: {2}, 200: {2}, 256: nil, 5000: nil} {
		if _, readIndexes := body.proveItems(t, index, index); !slices.Equal(readIndexes, expected) {
			t.Errorf("index %d: read segments %v, expected %v", index, readIndexes, expected)
		}
	}
}

func TestEveryChangeOfAnItemProofIsRejected(t *testing.T) {
	body, indexes := buildOpaqueBody(t, 300, func() int { return 40 }), []uint64{0, 17, 299, 300}
	proof, _ := body.proveItems(t, indexes...)
	var forgeries [][]byte
	for offset := range proof {
		flipped := bytes.Clone(proof)
		flipped[offset] ^= 1 << (offset % 8)
		forgeries = append(forgeries, flipped, proof[:offset])
	}
	var nodes []rlp.RawValue
	requireNoError(t, rlp.DecodeBytes(proof, &nodes))
	for index := range nodes { // An omitted node must not pass as an absent item.
		forgeries = append(forgeries, encodeValue(t, slices.Concat(nodes[:index], nodes[index+1:])))
	}
	for _, forged := range append(forgeries, encodeValue(t, slices.Repeat(nodes, 10))) {
		if _, err := ledger.Transactions.VerifyItems(body.header, indexes, forged); !isRejection(err) {
			t.Fatalf("proof %x: error is %v, expected a rejection", forged, err)
		}
	}
}

func FuzzItemProof(f *testing.F) {
	size := 0
	body := buildOpaqueBody(f, 260, func() int { size++; return 2 + size%40 })
	for _, index := range []uint64{0, 5, 130, 259, 260} {
		proof, _ := body.proveItems(f, index)
		f.Add(index, proof)
	}
	f.Fuzz(func(t *testing.T, index uint64, proof []byte) {
		indexes := []uint64{index}
		if values, err := ledger.Transactions.VerifyItems(body.header, indexes, proof); !isRejection(err) && !reflect.DeepEqual(values, body.selectItems(indexes)) {
			t.Fatalf("index %d: got error %v and values %x", index, err, values)
		}
	})
}
