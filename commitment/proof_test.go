package commitment_test

import (
	"errors"
	"math"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
)

const (
	tileSize   = commitment.TileSize
	recentSize = commitment.RecentTileCount * tileSize
)

var (
	signers     = commitmenttest.NewSigners(1)
	policy      = signers.Network.Policy()
	hashes      = commitmenttest.GenerateHashes(1, 80_000)
	otherHashes = commitmenttest.GenerateHashes(2, 1000)
)

func expectError(t *testing.T, operation string, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("%s: error is %v, expected %v", operation, actual, expected)
	}
}

// referenceTree stores every node, as tlog does.
type referenceTree []tlog.Hash

func (r referenceTree) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	nodes := make([]tlog.Hash, len(indexes))
	for position, index := range indexes {
		nodes[position] = r[index]
	}
	return nodes, nil
}

func buildReferenceTree(t testing.TB, leaves []commitment.Hash) (tree referenceTree) {
	for number, hash := range leaves {
		nodes, err := tlog.StoredHashes(int64(number), hash[:], tree)
		if err != nil {
			t.Fatal(err)
		}
		tree = append(tree, nodes...)
	}
	return tree
}

func getTile(index uint64) []commitment.Hash { return hashes[index*tileSize:][:tileSize] }

func proveInTile(number uint64) []commitment.Hash {
	return commitment.ProveInTile(getTile(number/tileSize), int(number%tileSize))
}

func proveBlock(t *testing.T, state *commitment.State, number uint64) []commitment.Hash {
	var tileProof []commitment.Hash
	if number < state.FirstRecentNumber() {
		tileProof = proveInTile(number)
	}
	proof, err := state.ProveBlock(number, tileProof)
	expectError(t, "ProveBlock", err, nil)
	return proof
}

// corruptEachHash returns the copies of list that differ from it in one hash.
func corruptEachHash(list []commitment.Hash) (variants [][]commitment.Hash) {
	for index := range list {
		variant := slices.Clone(list)
		variant[index][index%32] ^= 1
		variants = append(variants, variant)
	}
	return variants
}

// corruptList also adds and removes a hash.
func corruptList(list []commitment.Hash) [][]commitment.Hash {
	return append(corruptEachHash(list), list[1:], list[:len(list)-1], slices.Concat(list, list[:1]))
}

func TestProofsMatchReference(t *testing.T) {
	reference := buildReferenceTree(t, hashes)
	sizes := []uint64{255, 256, 257, 511, 512, 513, 1000, recentSize + tileSize + 1, 65535, 65536, 65537, 80_000}
	for size := range uint64(70) {
		sizes = append(sizes, size)
	}
	for _, size := range sizes {
		state := signers.BuildState(t, hashes[:size], nil)
		if root, _ := tlog.TreeHash(int64(size), reference); commitment.Hash(root) != state.Checkpoint().Root {
			t.Fatalf("size %d: root differs from tlog's", size)
		}
		for number := range size {
			if size > 2*recentSize && number%499 != 0 && number < size-2*tileSize {
				continue
			}
			proof := proveBlock(t, state, number)
			expected, _ := tlog.ProveRecord(int64(size), int64(number), reference)
			if !slices.EqualFunc(proof, expected, func(a commitment.Hash, b tlog.Hash) bool { return a == commitment.Hash(b) }) {
				t.Fatalf("size %d: proof of block %d differs from tlog's", size, number)
			}
			expectError(t, "CheckInclusion", state.Checkpoint().CheckInclusion(number, hashes[number], proof), nil)
		}
	}
}

func TestCheckInclusionRejectsCorruption(t *testing.T) {
	state := signers.BuildState(t, hashes[:9000], hashes[9000:9011])
	checkpoint := state.Checkpoint()
	for _, number := range []uint64{0, 767, 768, 8959, 8960, 8999, 9000, 9009} {
		proof := proveBlock(t, state, number)
		expectError(t, "valid proof", checkpoint.CheckInclusion(number, hashes[number], proof), nil)
		expectError(t, "other hash", checkpoint.CheckInclusion(number, hashes[number+1], proof), commitment.ErrMismatch)
		expectError(t, "other number", checkpoint.CheckInclusion(number+1, hashes[number], proof), commitment.ErrMismatch)
		for _, corrupt := range corruptList(proof) {
			expectError(t, "corrupt proof", checkpoint.CheckInclusion(number, hashes[number], corrupt), commitment.ErrMismatch)
		}
	}
	for _, number := range []uint64{9011, math.MaxUint64} {
		expectError(t, "uncommitted number", checkpoint.CheckInclusion(number, hashes[0], nil), commitment.ErrNotCommitted)
	}
	oversized := commitment.Checkpoint{Size: math.MaxInt64}
	expectError(t, "size above MaxSize", oversized.CheckInclusion(1, hashes[1], hashes[:1]), commitment.ErrMismatch)
}

func TestTileProofs(t *testing.T) {
	for _, size := range []uint64{256, 257, 768, 1025, 9000} {
		state := signers.BuildState(t, hashes[:size], hashes[size:size+tileSize])
		for index := range size / tileSize {
			expectError(t, "valid tile", state.CheckTile(index, getTile(index)), nil)
			expectError(t, "other tile", state.CheckTile(index, getTile(index+1)), commitment.ErrMismatch)
			proof, _ := state.ProveTile(index)
			for _, corrupt := range corruptEachHash(proof) {
				expectError(t, "corrupt proof", state.Checkpoint().CheckTile(index, getTile(index), corrupt), commitment.ErrMismatch)
			}
		}
		expectError(t, "partial tile", state.CheckTile(size/tileSize, getTile(size/tileSize)), commitment.ErrNotCommitted)
	}
	state := signers.BuildState(t, hashes[:300], nil)
	for _, corrupt := range corruptList(getTile(0)) {
		expectError(t, "corrupt tile", state.CheckTile(0, corrupt), commitment.ErrMismatch)
	}
}

func TestComputePrefixRoot(t *testing.T) {
	tree := new(commitment.Tree).Append(hashes)
	for _, size := range []uint64{0, 1, 7, 255, 256, 257, 1000, 65536, 65791, 80_000} {
		root, ok := tree.ComputePrefixRoot(size/tileSize, hashes[size-size%tileSize:size])
		if expected := commitment.ComputeRoot(hashes[:size]); !ok || root != expected {
			t.Errorf("size %d: root is %s, expected %s", size, root, expected)
		}
	}
}

func TestPinnedTreeAtEverySize(t *testing.T) {
	for _, proofTreeSize := range []uint64{1, 2, 3, 5, 8, 13, 21, 32, 37} {
		state := signers.BuildState(t, hashes[:proofTreeSize], nil)
		for size := uint64(1); size <= proofTreeSize; size++ {
			root, lastProof := commitment.ComputeRoot(hashes[:size]), proveBlock(t, state, size-1)
			pinned, err := commitment.NewPinnedTree(size, root, hashes[size-1], lastProof, proofTreeSize)
			expectError(t, "NewPinnedTree", err, nil)
			for number := range size {
				proof := proveBlock(t, state, number)
				expectError(t, "valid proof", pinned.CheckInclusion(number, hashes[number], proof), nil)
				expectError(t, "other hash", pinned.CheckInclusion(number, otherHashes[0], proof), commitment.ErrMismatch)
			}
			expectError(t, "unpinned block", pinned.CheckInclusion(size, hashes[size], nil), commitment.ErrNotCommitted)
		}
	}
}

func TestPinnedTreeRejectsSignedForgery(t *testing.T) {
	const size, proofTreeSize = 44, 50
	root := commitment.ComputeRoot(hashes[:size])
	lastProof := proveBlock(t, signers.BuildState(t, hashes[:proofTreeSize], nil), size-1)
	pinned, err := commitment.NewPinnedTree(size, root, hashes[size-1], lastProof, proofTreeSize)
	expectError(t, "NewPinnedTree", err, nil)
	_, err = commitment.NewPinnedTree(size, root, hashes[size-1], lastProof[:2], proofTreeSize)
	expectError(t, "truncated proof", err, commitment.ErrMismatch)
	_, err = commitment.NewPinnedTree(size, root, hashes[size-1], lastProof, size-1)
	expectError(t, "smaller tree", err, commitment.ErrNotCommitted)
	for number := range uint64(size) {
		forged := slices.Clone(hashes[:proofTreeSize])
		forged[number] = otherHashes[0]
		state := signers.BuildState(t, forged, nil)
		_, err := commitment.NewPinnedTree(size, root, forged[size-1], proveBlock(t, state, size-1), proofTreeSize)
		expectError(t, "forged peaks", err, commitment.ErrMismatch)
		expectError(t, "forged block", pinned.CheckInclusion(number, forged[number], proveBlock(t, state, number)), commitment.ErrMismatch)
	}
}
