package statesync

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/internal/storage/store/vfs"
)

// mainnetPendingCount is the mean distance from the head to the finalized block.
const mainnetPendingCount = 80

// countingFS sums the allocated sizes of the files that a store completes.
type countingFS struct {
	vfs.OS
	writtenBytes int64
}

func (f *countingFS) Rename(oldPath, newPath string) error {
	info, _ := f.Stat(oldPath)
	f.writtenBytes += info.AllocatedSize
	return f.OS.Rename(oldPath, newPath)
}

// persistedLedger is a keeper that follows a growing ledger.
type persistedLedger struct {
	*Keeper
	countingFS
	t         testing.TB
	directory string
	policy    commitment.Policy
	signers   *commitmenttest.Signers
	final     *commitment.Tree
	time      int64
}

func openPersistedLedger(t testing.TB) *persistedLedger {
	l := &persistedLedger{t: t, directory: t.TempDir(), signers: commitmenttest.NewSigners(1), final: new(commitment.Tree)}
	opened, err := store.Open(store.Options{Directory: l.directory, Cap: 100_000_000, FS: &l.countingFS})
	l.requireNoError(err)
	t.Cleanup(func() { _ = opened.Close() })
	l.policy = l.signers.Network.Policy()
	l.Keeper = NewKeeper(l.policy, opened, func(*commitment.State) {})
	return l
}

func (l *persistedLedger) requireNoError(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

// appendBlocks persists a state with blockCount more final blocks, and other pending ones.
func (l *persistedLedger) appendBlocks(blockCount uint64) {
	l.time++
	size, seed, delta := l.final.Size()+blockCount, uint64(l.time), &commitment.Delta{Rotations: l.signers.Network.Policy().Rotations}
	if l.final.Size() == 0 {
		delta.TileRoots = commitmenttest.GenerateHashes(seed, int(commitment.ComputeFirstRecentTile(size)))
		l.final = l.final.AppendTileRoots(delta.TileRoots)
	}
	finalCount := int(size - l.final.Size())
	delta.Hashes = commitmenttest.GenerateHashes(seed, finalCount+mainnetPendingCount)
	l.final = l.final.Append(delta.Hashes[:finalCount])
	delta.Checkpoint = &commitment.Checkpoint{
		Size: size, Root: l.final.Root(), Time: l.time, PendingCount: mainnetPendingCount, PendingRoot: commitment.ComputeRoot(delta.Hashes[finalCount:]),
	}
	l.signers.Sign(delta.Checkpoint)
	l.requireNoError(l.Apply(&wire.State{Delta: delta.Encode()}))
	l.requireNoError(l.Persist())
}

// reloadKeeper requires that a restart restores the current state.
func (l *persistedLedger) reloadKeeper() {
	l.t.Helper()
	expected := l.GetState().Version()
	l.Keeper = NewKeeper(l.policy, l.store, l.onChange)
	if err := l.Load(); err != nil || l.GetState().Version() != expected {
		l.t.Fatalf("the loaded version is %+v with error %v, expected %+v", l.GetState().Version(), err, expected)
	}
}

func TestRestartRestoresStateFromEveryLayer(t *testing.T) {
	l := openPersistedLedger(t)
	l.appendBlocks(100_000)
	for _, step := range []struct {
		blockCount      uint64
		maxWrittenBytes int64
	}{{0, 8192}, {32, 8192}, {1, 8192}, {1, 8192}, {990, 45_000}, {5, 8192}, {40, 300_000}, {1, 8192}, {40, 8192}} {
		l.writtenBytes = 0
		if l.appendBlocks(step.blockCount); l.writtenBytes > step.maxWrittenBytes {
			t.Errorf("step %+v wrote %d bytes", step, l.writtenBytes)
		}
		l.reloadKeeper()
	}
}

func TestLayersOfRetiredSignersAreIgnored(t *testing.T) {
	l := openPersistedLedger(t)
	for _, blockCount := range []uint64{1000, 100, 1} {
		l.appendBlocks(blockCount)
	}
	l.signers, l.final = l.signers.Rotate(2), new(commitment.Tree)
	for _, blockCount := range []uint64{500, 1, 100} {
		l.appendBlocks(blockCount)
		l.reloadKeeper()
	}
}

func TestNextPersistReplacesDamagedLayer(t *testing.T) {
	for _, layer := range stateLayers {
		t.Run(layer.name, func(t *testing.T) {
			l := openPersistedLedger(t)
			for _, blockCount := range []uint64{1000, 100, 1, 1000, 1} { // The second layer is stale.
				l.appendBlocks(blockCount)
			}
			latest := l.GetState()
			l.requireNoError(os.Truncate(filepath.Join(l.directory, layer.name+".metadata"), 100))
			l.Keeper = NewKeeper(l.policy, l.store, l.onChange)
			if err := l.Load(); (err != nil) != (layer == stateLayers[0]) || l.store.GetUsage().CorruptCount != 1 {
				t.Errorf("Load gave %v and counted %d corrupt files", err, l.store.GetUsage().CorruptCount)
			}
			l.requireNoError(l.Apply(&wire.State{Delta: latest.BuildDelta(0).Encode()}))
			l.appendBlocks(1)
			l.reloadKeeper()
		})
	}
}

// BenchmarkPersistBlock persists every block of a ledger of 21 million, over 4 rewrites of the first layer.
func BenchmarkPersistBlock(b *testing.B) {
	const blockCount = 4400
	l := openPersistedLedger(b)
	l.appendBlocks(21_000_000)
	l.writtenBytes = 0
	for b.Loop() {
		for range blockCount {
			l.appendBlocks(1)
		}
	}
	b.ReportMetric(float64(l.writtenBytes)/float64(b.N*blockCount), "B/block")
	l.reloadKeeper()
}
