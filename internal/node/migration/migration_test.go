package migration_test

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/internal/node/migration"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/internal/storage/store/vfs"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// fixture is a data directory with records of format 1, none of which has its in-tile proof.
type fixture struct {
	*replication.Archive
	t       *testing.T
	options store.Options
	history *testmesh.Ledger
	stored  []*record.Record
}

// newFixture stores as many of blockCount blocks as fit capBytes.
func newFixture(t *testing.T, mesh *testmesh.Mesh, capBytes int64, blockCount int) *fixture {
	source, err := synthetic.Open(synthetic.Config{Seed: 1, BlockCount: uint64(blockCount), BlockSize: 200_000, StartTime: time.Unix(1_800_000_000, 0)})
	testmesh.RequireNoError(t, err)
	defer source.Close()
	f := &fixture{t: t, options: store.Options{Directory: t.TempDir(), NetworkID: mesh.Config.ID, Cap: capBytes}}
	f.history = testmesh.BuildLedger(t, mesh.Signers, blockCount, blockCount, func(number int) ledger.Block {
		block, err := source.ReadBlock(t.Context(), uint64(number))
		testmesh.RequireNoError(t, err)
		return block
	})
	f.reopenStore(nil)
	for number, err := range f.Put(f.history.EncodeUnsegmentedRecords(t)) {
		if !errors.Is(err, store.ErrFull) {
			testmesh.RequireNoError(t, err)
			f.stored = append(f.stored, f.history.Records[number])
		}
	}
	return f
}

func (f *fixture) reopenStore(fileSystem store.FS) {
	if f.Archive != nil {
		_ = f.Close() // It fails after a crash.
	}
	f.options.FS = fileSystem
	opened, err := store.Open(f.options)
	testmesh.RequireNoError(f.t, err)
	f.t.Cleanup(func() { _ = opened.Close() })
	f.Archive = &replication.Archive{Store: opened, Keeper: statesync.NewKeeper(commitment.Policy{}, opened, nil)}
}

func (f *fixture) newMigrator() *migration.Migrator {
	return migration.New(f.Archive, slog.New(slog.DiscardHandler))
}

// checkRecords requires every record to read as the current format, and returns how many have format 1 on disk.
func (f *fixture) checkRecords() (unsegmentedCount int) {
	f.t.Helper()
	for _, expected := range f.stored {
		actual, err := f.ReadRecord(expected.ID())
		testmesh.RequireNoError(f.t, err)
		if !slices.Equal(actual.Encode(), expected.Encode()) {
			f.t.Fatalf("block %d differs from its current format", expected.Number)
		}
		encoded, _ := f.Get(expected.ID())
		entry, _ := f.Find(expected.ID().Position())
		number, isUnproven := replication.GetUnprovenNumber(entry)
		testmesh.RequireEqual(f.t, "tag of an unproven block", isUnproven && number == expected.Number, len(expected.TileProof) == 0)
		testmesh.RequireEqual(f.t, "tag of format 1", replication.NeedsMigration(entry), record.IsUnsegmented(encoded))
		if record.IsUnsegmented(encoded) {
			unsegmentedCount++
		}
	}
	return unsegmentedCount
}

// crashingFS fails every change after the first stepCount, as if the process had been killed.
type crashingFS struct {
	vfs.OS
	stepCount int
}

func (c *crashingFS) runStep(step func() error) error {
	if c.stepCount--; c.stepCount < 0 {
		return fs.ErrClosed
	}
	return step()
}

func (c *crashingFS) Create(path string) (file vfs.File, err error) {
	err = c.runStep(func() error { file, err = c.OS.Create(path); return err })
	return crashingFile{file, c}, err
}

func (c *crashingFS) Rename(oldPath, newPath string) error {
	return c.runStep(func() error { return c.OS.Rename(oldPath, newPath) })
}

func (c *crashingFS) Remove(path string) error {
	return c.runStep(func() error { return c.OS.Remove(path) })
}

func (c *crashingFS) SyncDirectory(string) error { return c.runStep(func() error { return nil }) }

type crashingFile struct {
	vfs.File
	fileSystem *crashingFS
}

func (c crashingFile) Write(data []byte) (count int, err error) {
	err = c.fileSystem.runStep(func() error { count, err = c.File.Write(data); return err })
	return count, err
}

func (c crashingFile) Sync() error { return c.fileSystem.runStep(func() error { return nil }) }

func TestMigrationSurvivesACrashAtEveryStep(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const blockCount = 4
		remainingCounts := map[int]bool{}
		for stepCount, hasCrashed := 0, true; hasCrashed; stepCount++ {
			f, fileSystem := newFixture(t, mesh, testmesh.DefaultCap, blockCount), &crashingFS{stepCount: 1000}
			f.reopenStore(fileSystem)
			var ids []content.ID
			for _, stored := range f.stored {
				ids = append(ids, stored.ID())
			}
			fileSystem.stepCount = stepCount
			f.MigrateRecords(ids)
			hasCrashed = fileSystem.stepCount < 0

			f.reopenStore(nil)
			migrator := f.newMigrator()
			testmesh.RequireEqual(t, "remaining count", migrator.CountRemaining(), f.checkRecords())
			remainingCounts[migrator.CountRemaining()] = true
			migrator.Run(t.Context())
			testmesh.RequireEqual(t, "records of format 1", f.checkRecords(), 0)
		}
		if !remainingCounts[0] || !remainingCounts[blockCount] || len(remainingCounts) < 3 {
			t.Errorf("crashes left %v records, expected all, some and none", remainingCounts)
		}
	})
}

func TestFullStoreKeepsServingAndMigratesWhenItHasRoom(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, 8_000_000, 100)
		usage := f.GetUsage()
		f.options.Cap -= usage.RecordCapacity - usage.RecordBytes
		f.reopenStore(nil)
		migrator := f.newMigrator()
		go migrator.Run(t.Context())
		time.Sleep(10 * time.Minute)
		synctest.Wait()
		remainingCount := f.checkRecords()
		testmesh.RequireEqual(t, "remaining count", migrator.CountRemaining(), remainingCount)
		if usage = f.GetUsage(); remainingCount == 0 || remainingCount == len(f.stored) || usage.RecordBytes > usage.RecordCapacity || usage.WriteFault != nil {
			t.Fatalf("%d of %d records remain with usage %+v, expected only those that grow", remainingCount, len(f.stored), usage)
		}

		var items []replication.Item
		for entry := range f.All() {
			items = append(items, f.NewOfferItem(entry))
		}
		result, err := mesh.Requester.Offer(t.Context(), mesh.StartNodes(2, nil)[0].Contact, f.history.State, items[:12], true)
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "outcomes", result.Outcomes, slices.Repeat([]replication.Outcome{replication.OutcomeConfirmed}, 12))

		for _, stored := range f.stored {
			stored.TileProof = make([]ledger.Hash, commitment.TileHeight)
			testmesh.RequireNoError(t, f.AddTileProof(stored.ID(), stored.TileProof))
		}
		f.checkRecords()

		for range len(f.stored) / 8 {
			testmesh.RequireNoError(t, f.Discard(f.stored[0].ID()))
			f.stored = f.stored[1:]
		}
		testmesh.WaitUntil(t, 2*time.Minute, "every record is migrated", func() bool { return migrator.CountRemaining() == 0 })
		testmesh.RequireEqual(t, "records of format 1", f.checkRecords(), 0)
		testmesh.RequireEqual(t, "record count", f.GetUsage().RecordCount, len(f.stored))
	})
}

func TestFormat1IsNotAcceptedFromPeersAndReleasesOfItRefuseTheDirectory(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, testmesh.DefaultCap, 1)
		if _, err := record.Decode(f.history.EncodeUnsegmentedRecords(t)[0].Data); err == nil {
			t.Error("Decode accepted format 1")
		}
		if metadata, err := os.ReadFile(filepath.Join(f.options.Directory, "directory.json")); !strings.Contains(string(metadata), `"version":2`) {
			t.Errorf("got metadata %s and error %v, expected version 2", metadata, err)
		}
	})
}
