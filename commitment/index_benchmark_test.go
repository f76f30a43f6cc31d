package commitment_test

import (
	"encoding/binary"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
)

// readCountedTile returns distinct hashes, which the index spreads by hashing them again.
func readCountedTile(tileIndex uint64) ([]commitment.Hash, error) {
	tile := make([]commitment.Hash, tileSize)
	for offset := range tile {
		binary.BigEndian.PutUint64(tile[offset][:], tileIndex*tileSize+uint64(offset))
	}
	return tile, nil
}

// BenchmarkProductionIndex measures a signer's index, and the one shard of a node in a mesh of 50,000.
func BenchmarkProductionIndex(b *testing.B) {
	heapSize, startTime, size := measureHeapSize(), time.Now(), commitment.ComputeBaseSize(productionSize)
	complete, _ := commitment.NewIndex().Extend(size, readCountedTile)
	buildTime, completeSize := time.Since(startTime), measureHeapSize()-heapSize

	delta := buildProductionDelta(0)
	state, _ := new(commitment.State).Apply(policy, delta)
	statement := commitment.NewIndexStatement(complete, delta.Hashes[size-state.FirstRecentNumber():])
	for index, key := range signers.Keys[:3] {
		statement.Signatures = append(statement.Signatures, statement.Sign(policy.ComputeSigningID(), state.Checkpoint(), uint8(index), key))
	}
	state, err := state.AttachStatement(statement, complete.ListShardRoots())
	if err != nil {
		b.Fatal(err)
	}
	encoded, root := complete.EncodeShard(0, size), state.ShardRoots()[0]
	heapSize = measureHeapSize()
	slice, _ := complete.RetainShards(nil).AddShard(0, encoded, root)
	sliceSize := measureHeapSize() - heapSize
	unknown := slices.DeleteFunc(slices.Clone(hashes), func(hash commitment.Hash) bool { return state.ProveAbsence(slice, hash) == nil })
	proof, proofBytes := state.ProveAbsence(slice, unknown[0]), 0
	for _, hash := range unknown {
		proofBytes += len(state.ProveAbsence(slice, hash))
	}
	b.Logf("complete index: %.0f MB, built in %v; one shard: %.2f MB in memory, %.2f MB encoded; mean proof: %d bytes",
		completeSize/1e6, buildTime, sliceSize/1e6, float64(len(encoded))/1e6, proofBytes/len(unknown))
	for name, run := range map[string]func(){
		"AddShard":       func() { _, _ = slice.AddShard(0, encoded, root) },
		"ExtendShard":    func() { _, _ = slice.Extend(size+tileSize, readCountedTile) },
		"ExtendComplete": func() { _, _ = complete.Extend(size+tileSize, readCountedTile) },
		"ProveAbsence":   func() { state.ProveAbsence(slice, unknown[0]) },
		"FindKnownHash":  func() { state.ProveAbsence(complete, commitment.Hash{}) },
		"CheckAbsence":   func() { _ = policy.CheckAbsence(state.Checkpoint(), unknown[0], proof) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
	runtime.KeepAlive(complete)
}
