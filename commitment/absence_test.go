package commitment_test

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
)

// computeReferenceRoot follows docs/commitment.md, with no stored nodes.
func computeReferenceRoot(entries [][]byte, depth, minDepth int) commitment.Hash {
	if len(entries) <= 8 && depth >= minDepth {
		slices.SortFunc(entries, bytes.Compare)
		return sha256.Sum256(append([]byte{2}, slices.Concat(entries...)...))
	}
	var halves [2][][]byte
	for _, entry := range entries {
		bit := entry[depth/8] << (depth % 8) >> 7
		halves[bit] = append(halves[bit], entry)
	}
	left, right := computeReferenceRoot(halves[0], depth+1, minDepth), computeReferenceRoot(halves[1], depth+1, minDepth)
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
}

func listReferenceEntries(first, end int) (entries [][]byte) {
	for number := first; number < end; number++ {
		digest := sha256.Sum256(hashes[number][:])
		entries = append(entries, append(digest[:11], 0, 0, byte(number>>16), byte(number>>8), byte(number)))
	}
	return entries
}

func readTile(index uint64) ([]commitment.Hash, error) { return getTile(index), nil }

func TestExactlyTheHashesOfNoBlockAreProvenAbsent(t *testing.T) {
	for _, size := range []int{0, 1, 255, 256, 257, 3000, 40_000} {
		state, base := signers.BuildState(t, hashes[:size], hashes[size:size+200], hashes[size+200:size+203]...), commitmenttest.BuildIndex(hashes[:size])
		if statement, baseSize := state.Statement(), size/tileSize*tileSize; statement.BaseRoot != computeReferenceRoot(listReferenceEntries(0, baseSize), 0, 8) ||
			statement.TipRoot != computeReferenceRoot(listReferenceEntries(baseSize, size+203), 0, 0) {
			t.Fatalf("size %d: the statement's roots differ from the reference", size)
		}
		for number, hash := range hashes[:size+203] {
			if state.ProveAbsence(base, hash) != nil {
				t.Fatalf("size %d: block %d has an absence proof", size, number)
			}
		}
		for index, hash := range otherHashes[:100] {
			proof := state.ProveAbsence(base, hash)
			expectError(t, "unknown hash", policy.CheckAbsence(state.Checkpoint(), hash, proof), nil)
			for number := index; number < size+203; number += 100 {
				expectError(t, "hash of a block", policy.CheckAbsence(state.Checkpoint(), hashes[number], proof), commitment.ErrMismatch)
			}
		}
	}
}

func TestIndexDoesNotDependOnItsHistory(t *testing.T) {
	stepwise, partial := commitment.NewIndex(), commitment.NewIndex().RetainShards([]uint8{7})
	for _, tileCount := range []uint64{0, 1, 2, 100, 125, 126, 130, 300} {
		previous := stepwise
		stepwise, _ = stepwise.Extend(tileCount*tileSize, readTile)
		partial, _ = partial.Extend(tileCount*tileSize, readTile)
		if !slices.Equal(stepwise.ListShardRoots(), commitmenttest.BuildIndex(hashes[:tileCount*tileSize]).ListShardRoots()) {
			t.Fatalf("%d tiles: the extended index differs from one that is built at once", tileCount)
		}
		for _, receiver := range []*commitment.Index{previous, stepwise} {
			_, err := receiver.AddShard(7, partial.EncodeShard(7, receiver.Size()), receiver.ListShardRoots()[7])
			expectError(t, "shard of a partial index", err, nil)
		}
	}
}

func TestModifiedShardIsRejected(t *testing.T) {
	base := commitmenttest.BuildIndex(hashes[:5000])
	encoded, size := base.EncodeShard(3, base.Size()), commitment.IndexEntrySize
	variants := [][]byte{
		nil, encoded[size:], slices.Concat(encoded, []byte{0}), slices.Concat(encoded[size:2*size], encoded[:size], encoded[2*size:]),
		base.EncodeShard(4, base.Size()), bytes.Repeat(encoded[:size], 1000),
	}
	for _, variant := range append(variants, corruptEachByte(encoded)...) {
		expectError(t, "modified shard", discardValue(base.AddShard(3, variant, base.ListShardRoots()[3])), commitment.ErrMismatch)
	}
}

func corruptEachByte(data []byte) (variants [][]byte) {
	for offset := range data {
		variants = append(variants, bytes.Clone(data))
		variants[offset][offset] ^= 1
	}
	return variants
}

func TestEveryByteOfAnAbsenceProofIsVerified(t *testing.T) {
	state := signers.BuildState(t, hashes[:5000], hashes[5000:5020])
	proof := state.ProveAbsence(commitmenttest.BuildIndex(hashes[:5000]), otherHashes[0])
	for offset, variant := range corruptEachByte(proof) {
		if policy.CheckAbsence(state.Checkpoint(), otherHashes[0], variant) == nil || policy.CheckAbsence(state.Checkpoint(), otherHashes[0], proof[:offset]) == nil {
			t.Errorf("the proof verifies although it is modified or truncated at offset %d", offset)
		}
	}
}

func TestOutdatedShardOrStatementProvesNothing(t *testing.T) {
	old, current := signers.BuildState(t, hashes[:300], nil), signers.BuildState(t, hashes[:600], nil)
	oldBase, base := commitmenttest.BuildIndex(hashes[:300]), commitmenttest.BuildIndex(hashes[:600])
	next := applyDelta(t, old, current.BuildDelta(300), nil)
	if next.ProveAbsence(oldBase, hashes[400]) != nil || current.ProveAbsence(oldBase, hashes[400]) != nil || current.ProveAbsence(base.RetainShards(nil), otherHashes[0]) != nil {
		t.Error("a state without its statement or the current shard has produced a proof")
	}
	expectError(t, "old statement", discardValue(next.AttachStatement(old.Statement(), nil)), commitment.ErrMismatch)
	expectError(
		t,
		"old shard roots",
		discardValue(next.AttachStatement(current.Statement(), old.ShardRoots())),
		commitment.ErrMismatch,
	)
	expectError(
		t,
		"current shard roots",
		discardValue(next.AttachStatement(current.Statement(), current.ShardRoots())),
		nil,
	)
}

func FuzzAbsenceProofAndShard(f *testing.F) {
	state, base := signers.BuildState(f, hashes[:300], nil), commitmenttest.BuildIndex(hashes[:300])
	f.Add(state.ProveAbsence(base, otherHashes[0]), uint16(0))
	f.Add(state.Statement().Encode(), uint16(299))
	f.Add(base.EncodeShard(1, base.Size()), uint16(1))
	f.Fuzz(func(t *testing.T, data []byte, selector uint16) {
		if policy.CheckAbsence(state.Checkpoint(), hashes[selector%300], data) == nil {
			t.Errorf("block %d is proven absent", selector%300)
		}
		if statement, err := commitment.DecodeIndexStatement(data); err == nil && !bytes.Equal(statement.Encode(), data) {
			t.Error("a decoded statement has another encoding")
		}
		if shard := uint8(selector); discardValue(base.AddShard(shard, data, base.ListShardRoots()[shard])) == nil && !bytes.Equal(data, base.EncodeShard(shard, base.Size())) {
			t.Errorf("shard %d is accepted with other entries", shard)
		}
	})
}
