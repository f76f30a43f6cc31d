package commitment_test

import (
	"runtime"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
)

const productionSize = 21_000_000

// buildProductionDelta uses arbitrary tile roots, which a state cannot tell from real ones.
func buildProductionDelta(addedCount int) *commitment.Delta {
	const pendingCount = 64
	roots := commitmenttest.GenerateHashes(3, int(commitment.ComputeFirstRecentTile(productionSize)))
	recentCount := productionSize - len(roots)*tileSize + addedCount
	tree := new(commitment.Tree).AppendTileRoots(roots).Append(hashes[:recentCount])
	checkpoint := signers.BuildCheckpoint(nil, hashes[recentCount:][:pendingCount])
	checkpoint.Size, checkpoint.Root = tree.Size(), tree.Root()
	signers.Sign(checkpoint)
	return &commitment.Delta{Checkpoint: checkpoint, TileRoots: roots, Hashes: hashes[:recentCount+pendingCount]}
}

func measureHeapSize() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func discardValue[Value any](_ Value, err error) error { return err }

func BenchmarkProductionState(b *testing.B) {
	full, tip := buildProductionDelta(0), buildProductionDelta(1)
	tip.TileRoots, tip.Hashes = nil, tip.Hashes[len(tip.Hashes)-4:]
	heapSize := measureHeapSize()
	state, err := new(commitment.State).Apply(policy, full)
	if err != nil {
		b.Fatal(err)
	}
	stateSize := measureHeapSize() - heapSize
	first, tileProof := state.FirstRecentNumber(), proveInTile(0)
	proof, _ := state.ProveBlock(first, nil)
	// This reader costs only an allocation, which gives a lower bound for tlog.ProveRecord.
	zeroReader := tlog.HashReaderFunc(func(indexes []int64) ([]tlog.Hash, error) { return make([]tlog.Hash, len(indexes)), nil })
	for _, operation := range []struct {
		name string
		run  func(random uint64) error
	}{
		{"ApplyFull", func(uint64) error { return discardValue(new(commitment.State).Apply(policy, full)) }},
		{"ApplyTip", func(uint64) error { return discardValue(state.Apply(policy, tip)) }},
		{"VerifySignatures", func(uint64) error { return policy.Verify(tip.Checkpoint) }},
		{"ProveRecentBlock", func(random uint64) error { return discardValue(state.ProveBlock(first+random%recentSize, nil)) }},
		{"ProveOldBlock", func(random uint64) error { return discardValue(state.ProveBlock(random%first, tileProof)) }},
		{"ProveWithTlog", func(random uint64) error {
			return discardValue(tlog.ProveRecord(productionSize, int64(random%first), zeroReader))
		}},
		{"HashTile", func(uint64) error { commitment.ComputeTileRoot(getTile(0)); return nil }},
		{"CheckInclusion", func(uint64) error { return full.Checkpoint.CheckInclusion(first, hashes[0], proof) }},
		{"GetHash", func(random uint64) error { state.GetHash(first + random%recentSize); return nil }},
		{"FindAbsentNumber", func(random uint64) error { state.FindNumber(otherHashes[random%1000]); return nil }},
	} {
		b.Run(operation.name, func(b *testing.B) {
			b.ReportAllocs()
			for random := uint64(0); b.Loop(); random += 1_000_003 {
				if err := operation.run(random); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(stateSize/1e6, "state-MB")
		})
	}
}
