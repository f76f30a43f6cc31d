package store

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/nuvola-mesh/nuvola/internal/storage/store/vfs"
)

// openPinnedFixture opens a store on the file system that a node uses.
func openPinnedFixture(t *testing.T) *fixture {
	f := newFixture(t.TempDir(), MinCap)
	f.options.FS = nil
	t.Cleanup(f.closeStore)
	requireSuccess(t, f.reopenStore())
	return f
}

// A rename changes what a path names as a mount does, and needs no privilege.
func TestLateVolumeIsNotOverwritten(t *testing.T) {
	for _, name := range []string{".", recordsDirectoryName} {
		t.Run(name, func(t *testing.T) {
			volume, f, records := openPinnedFixture(t), openPinnedFixture(t), makeRecords(20, 900)
			requireSuccess(t, volume.Put(records)...)
			volume.closeStore()
			mountPoint := filepath.Join(f.directory, name)
			requireSuccess(t, os.Rename(mountPoint, filepath.Join(t.TempDir(), "hidden")), os.Rename(filepath.Join(volume.directory, name), mountPoint))
			expected := describeDirectory(mountPoint)

			result := f.putRecord(makeRecord(99, 900))
			_ = f.WriteMetadata("state", []byte("of the hidden directory"))
			requireEqual(t, "volume", describeDirectory(mountPoint), expected)
			requireError(t, result, vfs.ErrDetached)
			requireEqual(t, "IsReplaced", f.IsReplaced(), true)
			requireSuccess(t, f.reopenStore())
			f.requireRecords(t, records...)
		})
	}
}

func TestAbsentVolumeKeepsRecordsAndCharge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, records, awayPath := openPinnedFixture(t), append(makeRecords(20, 900), makeRecord(50, 100_000)), filepath.Join(t.TempDir(), "away")
		requireSuccess(t, f.Put(records)...)
		requireSuccess(t, f.reopenStore(), os.Rename(f.directory, awayPath), os.Mkdir(f.directory, 0o700))
		f.requireRecords(t, records...)
		requireError(t, f.putRecord(makeRecord(99, 900)), vfs.ErrDetached)
		f.probeAfterBackoff()
		f.requireFault(t, vfs.ErrDetached)
		requireEqual(t, "IsReplaced", f.IsReplaced(), false)

		requireSuccess(t, os.Remove(f.directory), os.Rename(awayPath, f.directory))
		f.probeAfterBackoff()
		f.requireFault(t, nil)
		requireSuccess(t, f.putRecord(makeRecord(99, 900)))
		f.requireExactUsage(t)
		requireSuccess(t, f.reopenStore())
		f.requireRecords(t, append(records, makeRecord(99, 900))...)
	})
}

func TestNewPackReplacesNoRestoredFile(t *testing.T) {
	backup, f, records := openPinnedFixture(t), openPinnedFixture(t), makeRecords(20, 900)
	requireSuccess(t, backup.Put(records)...)
	requireSuccess(t, os.Link(backup.getPackPath(1), f.getPackPath(1)), f.putRecord(makeRecord(99, 900)), f.reopenStore())
	f.requireRecords(t, append(records, makeRecord(99, 900))...)
}

func TestKeyMayBeSymbolicLink(t *testing.T) {
	f := openPinnedFixture(t)
	nodeID, link, target := f.nodeID, filepath.Join(f.directory, keyFileName), filepath.Join(t.TempDir(), "secret")
	requireSuccess(t, os.Rename(link, target), os.Symlink(target, link), os.Remove(filepath.Join(f.directory, backupKeyFileName)))
	requireSuccess(t, f.reopenStore())
	requireEqual(t, "node ID", f.nodeID, nodeID)
}
