package commitment_test

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
)

func TestStateLookups(t *testing.T) {
	const size, firstRecent, committedCount = 9000, 768, 9000 + commitment.MaxPendingCount
	state := signers.BuildState(t, hashes[:size], hashes[size:committedCount])
	for number := range uint64(committedCount + 2) {
		isRetained := number >= firstRecent && number < committedCount
		if hash, found := state.GetHash(number); found != isRetained || found && hash != hashes[number] {
			t.Fatalf("GetHash(%d) = %s, %t", number, hash, found)
		}
		if actual, found := state.FindNumber(hashes[number]); found != isRetained || found && actual != number {
			t.Fatalf("FindNumber of block %d = %d, %t", number, actual, found)
		}
	}
	for index, isRetained := range map[uint64]bool{2: false, 3: true, 34: true, 35: false, math.MaxUint64: false} {
		if tile, found := state.GetTile(index); found != isRetained || found && !slices.Equal(tile, getTile(index)) {
			t.Errorf("GetTile(%d) = %d hashes, %t", index, len(tile), found)
		}
		number := index*tileSize + 9
		if proof, found := state.GetTileProof(number); found != isRetained || found && !slices.Equal(proof, proveInTile(number)) {
			t.Errorf("GetTileProof(%d) = %v, %t", number, proof, found)
		}
	}
}

func TestEmptyState(t *testing.T) {
	state := new(commitment.State)
	_, hasHash := state.GetHash(0)
	_, hasNumber := state.FindNumber(commitment.Hash{})
	if hasHash || hasNumber || state.Checkpoint() != nil || state.BuildDelta(0).Encode() != nil || state.BuildTipDelta(1) != nil {
		t.Error("the empty state returned content")
	}
	expectError(t, "CheckBlock", state.CheckBlock(0, commitment.Hash{}, nil), commitment.ErrNotCommitted)
	expectError(t, "CheckTile", state.CheckTile(0, getTile(0)), commitment.ErrNotCommitted)
}

func TestCheckBlock(t *testing.T) {
	state := signers.BuildState(t, hashes[:9000], hashes[9000:9005])
	for _, number := range []uint64{0, 767, 768, 8999, 9004} {
		expectError(t, "valid block", state.CheckBlock(number, hashes[number], proveInTile(number)), nil)
		expectError(t, "other hash", state.CheckBlock(number, otherHashes[0], proveInTile(number)), commitment.ErrMismatch)
	}
	for _, number := range []uint64{767, 768} {
		for _, corrupt := range corruptList(proveInTile(number)) {
			expectError(t, "corrupt in-tile proof", state.CheckBlock(number, hashes[number], corrupt), commitment.ErrMismatch)
		}
	}
	expectError(t, "old block without proof", state.CheckBlock(767, hashes[767], nil), commitment.ErrProofRequired)
	expectError(t, "recent block without proof", state.CheckBlock(768, hashes[768], nil), nil)
	expectError(t, "uncommitted block", state.CheckBlock(9005, hashes[9005], nil), commitment.ErrNotCommitted)
}

func applyDelta(t *testing.T, state *commitment.State, delta *commitment.Delta, expected error) *commitment.State {
	t.Helper()
	decoded, err := commitment.DecodeDelta(delta.Encode())
	expectError(t, "DecodeDelta", err, nil)
	next, err := state.Apply(policy, decoded)
	expectError(t, "Apply", err, expected)
	return next
}

func areStatesEqual(a, b *commitment.State) bool {
	return bytes.Equal(a.BuildDelta(0).Encode(), b.BuildDelta(0).Encode())
}

func TestIncrementalApplyEqualsFullApply(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	steps := []int{0, 1, 31, tileSize - 1, tileSize, recentSize, recentSize + tileSize, 2 * recentSize}
	actual, expected := []*commitment.State{{}}, []*commitment.State{{}}
	for size := 0; size < len(hashes)-300; size += steps[random.IntN(len(steps))] {
		previous := actual[len(actual)-1]
		target := signers.BuildState(t, hashes[:size], hashes[size:size+random.IntN(300)])
		for _, fromSize := range []uint64{0, previous.Version().Size / 2, previous.Version().Size} {
			actual, expected = append(actual, applyDelta(t, previous, target.BuildDelta(fromSize), nil)), append(expected, target)
		}
	}
	// Comparing last also shows that Apply modified no earlier snapshot.
	if !slices.EqualFunc(actual, expected, areStatesEqual) {
		t.Error("an incrementally built state differs from the one built at once")
	}
}

func TestTipDelta(t *testing.T) {
	state := signers.BuildState(t, hashes[:8440], hashes[8440:8500])
	advanced := signers.BuildState(t, hashes[:8472], hashes[8472:8503])
	applyDelta(t, state, advanced.BuildTipDelta(2), commitment.ErrIncomplete)
	applyDelta(t, new(commitment.State), advanced.BuildTipDelta(math.MaxInt), commitment.ErrIncomplete)
	for _, hashCount := range []int{3, 100, math.MaxInt} {
		if !areStatesEqual(applyDelta(t, state, advanced.BuildTipDelta(hashCount), nil), advanced) {
			t.Errorf("tip delta of %d hashes gives another state", hashCount)
		}
	}
	forked := slices.Concat(hashes[:8490], otherHashes[:13])
	for _, size := range []int{8440, 8495} {
		reorganized := signers.BuildState(t, forked[:size], forked[size:])
		applyDelta(t, state, reorganized.BuildTipDelta(12), commitment.ErrIncomplete)
		if _, found := applyDelta(t, state, reorganized.BuildTipDelta(13), nil).FindNumber(hashes[8490]); found {
			t.Error("a replaced pending hash is still found")
		}
	}
}

func TestApplyRejectsStaleAndConflictingCheckpoints(t *testing.T) {
	older := signers.BuildDelta(hashes[:300], nil)
	state := signers.BuildState(t, hashes[:300], nil)
	for _, delta := range []*commitment.Delta{older, state.BuildDelta(0), signers.BuildDelta(hashes[:299], hashes[299:400])} {
		applyDelta(t, state, delta, commitment.ErrStale)
	}
	for _, test := range []struct{ forkNumber, size int }{{0, 300}, {299, 300}, {299, 600}, {255, 20_000}} {
		forked := slices.Clone(hashes[:test.size])
		forked[test.forkNumber] = otherHashes[0]
		conflicting := signers.BuildState(t, forked, nil)
		applyDelta(t, state, conflicting.BuildDelta(0), commitment.ErrMismatch)
		applyDelta(t, state, conflicting.BuildDelta(300), commitment.ErrMismatch)
	}
}

func TestApplyVerifiesEverySuppliedHash(t *testing.T) {
	target := signers.BuildState(t, hashes[:9000], hashes[9000:9010])
	state := signers.BuildState(t, hashes[:8940], nil)
	full, tip := target.BuildDelta(0), target.BuildDelta(8900)
	for _, corrupt := range corruptEachHash(tip.Hashes) {
		applyDelta(t, state, &commitment.Delta{Checkpoint: tip.Checkpoint, Hashes: corrupt}, commitment.ErrMismatch)
	}
	for _, corrupt := range corruptEachHash(full.TileRoots) {
		for _, base := range []*commitment.State{{}, state} {
			applyDelta(t, base, &commitment.Delta{Checkpoint: full.Checkpoint, TileRoots: corrupt, Hashes: full.Hashes}, commitment.ErrMismatch)
		}
	}
	applyDelta(t, state, &commitment.Delta{Checkpoint: full.Checkpoint, TileRoots: hashes[:4]}, commitment.ErrMalformed)
	applyDelta(t, state, &commitment.Delta{Checkpoint: full.Checkpoint, Hashes: hashes[767:9010]}, commitment.ErrMalformed)
	unsigned := full.Checkpoint.Clone()
	unsigned.Signatures = nil
	applyDelta(t, state, &commitment.Delta{Checkpoint: unsigned}, commitment.ErrSignature)
}

func FuzzDecodeAndApplyDelta(f *testing.F) {
	state := signers.BuildState(f, hashes[:250], hashes[250:258])
	seed := signers.BuildState(f, hashes[:257], hashes[257:260]).BuildTipDelta(4)
	f.Add(seed.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		delta, err := commitment.DecodeDelta(data)
		if errors.Is(err, commitment.ErrMalformed) {
			return
		}
		if !bytes.Equal(delta.Encode(), data) {
			t.Fatalf("encoding is not canonical (error %v)", err)
		}
		if next, err := state.Apply(policy, delta); err == nil && !slices.Equal(next.BuildDelta(0).Hashes, hashes[:260]) {
			t.Fatal("Apply accepted unsigned hashes")
		}
	})
}
