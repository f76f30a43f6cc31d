package store

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/storage/store/vfs"
)

func damageFirstHeader(data []byte) []byte {
	data[idOffset] ^= 1
	return data
}

func TestInitKeyChangesNoFile(t *testing.T) {
	f, records := openFixture(t, MinCap), append(makeRecords(20, 900), makeRecord(50, 100_000))
	requireSuccess(t, f.Put(records)...)
	f.closeStore()
	modifyFile(t, f.getPackPath(1), damageFirstHeader)
	modifyFile(t, f.getRecordPath(records[20].ID), damageFirstHeader)
	expected := describeDirectory(f.directory)
	key, err := InitKey(f.options)
	requireSuccess(t, err)
	requireEqual(t, "key equality", key.Equal(f.PrivateKey()), true)
	requireEqual(t, "directory", describeDirectory(f.directory), expected)

	f.options.IsAuthentic = newAuthenticator(records)
	requireSuccess(t, f.reopenStore())
	f.RepairPacks()
	f.requireRecords(t, records[1:20]...)
	requireEqual(t, "CorruptCount", f.GetUsage().CorruptCount, 2)
}

func TestUnverifiedRecordsStayUntilTheyVerify(t *testing.T) {
	records, forged := makeRecords(20, 900), makeRecord(77, 100)
	records[2].Data, records[5].Data = encodeRecords(forged), encodeRecords(forged)
	for name, change := range map[string]func(*fixture) error{
		"nothing":     func(*fixture) error { return nil },
		"restart":     (*fixture).reopenStore,
		"removal":     func(f *fixture) error { return errors.Join(f.Discard(records[0].ID), f.Discard(records[1].ID)) },
		"replacement": func(f *fixture) error { return f.putRecord(Record{ID: records[0].ID, Data: []byte("replaced")}) },
		"new record":  func(f *fixture) error { return f.putRecord(makeRecord(99, 900)) },
	} {
		for _, isChangeFirst := range []bool{true, false} {
			t.Run(name, func(t *testing.T) {
				f, hasState := openFixture(t, MinCap), false
				f.options.IsAuthentic = func(record Record) bool { return hasState && newAuthenticator(records)(record) }
				requireSuccess(t, f.Put(records)...)
				modifyFile(t, f.getPackPath(1), func(data []byte) []byte {
					damageFirstHeader(data[sumLengths(records[:2]):])
					return data
				})
				requireSuccess(t, f.reopenStore())
				f.RepairPacks()
				requireEqual(t, "RecordCount", f.GetUsage().RecordCount, 2)
				hasState = !isChangeFirst
				requireSuccess(t, change(f))
				f.requireExactUsage(t)

				hasState = true
				requireEqual(t, "recovered count", len(f.RepairPacks()), 17)
				requireSuccess(t, f.reopenStore())
				f.RepairPacks()
				f.requireRecords(t, records[3:]...)
				f.requireExactUsage(t)
				requireEqual(t, "presence of the forged record", f.Has(forged.ID), false)
				requireEqual(t, "CorruptCount after a restart", f.GetUsage().CorruptCount, 0)
			})
		}
	}
}

func TestDamagedInodeLosesOnlyItsFile(t *testing.T) {
	for _, injected := range []error{syscall.EIO, syscall.EBADMSG, vfs.ErrCorruptMetadata} {
		f, lost, intact := openFixture(t, MinCap), makeRecord(0, 100_000), makeRecord(1, 100_000)
		requireSuccess(t, f.Put([]Record{lost, intact, makeRecord(2, 100)})...)
		damagedPaths := []string{f.getRecordPath(lost.ID), f.getPackPath(1)}
		f.faults.injectError = func(_, path string) error {
			if slices.Contains(damagedPaths, path) {
				return injected
			}
			return nil
		}
		requireSuccess(t, f.reopenStore(), f.putRecord(makeRecord(2, 100)))
		f.requireRecords(t, intact, makeRecord(2, 100))
		requireEqual(t, "UnreadableCount", f.GetUsage().UnreadableCount, 2)
		requireError(t, f.putRecord(lost), injected)
		f.requireFault(t, nil)
	}
}

func TestReadOnlyDiskWithTemporaryFilesOpens(t *testing.T) {
	f, records := openFixture(t, MinCap), makeRecords(3, 900)
	requireSuccess(t, f.Put(records)...)
	for _, directory := range []string{f.directory, f.recordsDirectory} {
		requireSuccess(t, os.WriteFile(getTemporaryPath(directory, 1), make([]byte, 50_000), 0o600))
	}
	f.faults.injectError = func(operation, _ string) error {
		if slices.Contains([]string{"create", "remove", "rename", "syncdir"}, operation) {
			return syscall.EROFS
		}
		return nil
	}
	requireSuccess(t, f.reopenStore())
	f.requireRecords(t, records...)
	f.requireFault(t, syscall.EROFS)
	f.faults.injectError = injectNoError
	requireSuccess(t, f.putRecord(makeRecord(99, 900)), f.SetRadius(1))
	f.requireExactUsage(t)
}

func TestPackedRecordsAreRemovableBesideForeignFile(t *testing.T) {
	f := openFixture(t, MinCap)
	records := f.fillStore(t, 9000)
	requireSuccess(t, os.WriteFile(f.getRootPath("core"), make([]byte, MinCap*3/4), 0o600), f.SetRadius(0))
	requireEqual(t, "excess", f.GetUsage().UsedBytes > MinCap, true)
	for _, record := range records {
		requireSuccess(t, f.Evict(record.ID))
	}
	f.checkCap(t)
	f.requireExactUsage(t)
}

// extensionFS counts the writes that extend a file, for which XFS allocates more than they need.
type extensionFS struct {
	vfs.OS
	writeCount, extensionCount int
}

type extensionFile struct {
	vfs.File
	fileSystem     *extensionFS
	length, offset int64
}

func (f *extensionFS) Create(path string) (vfs.File, error) {
	file, err := f.OS.Create(path)
	return &extensionFile{File: file, fileSystem: f}, err
}

func (f *extensionFile) Truncate(length int64) error {
	f.length = length
	return f.File.Truncate(length)
}

func (f *extensionFile) Write(data []byte) (int, error) {
	f.fileSystem.writeCount++
	if f.offset += int64(len(data)); f.offset > f.length {
		f.fileSystem.extensionCount++
	}
	return f.File.Write(data)
}

func TestNoWriteExtendsFile(t *testing.T) {
	f, fileSystem := newFixture(t.TempDir(), MinCap), new(extensionFS)
	f.options.FS = fileSystem
	t.Cleanup(f.closeStore)
	requireSuccess(t, f.reopenStore())
	records := append(makeRecords(40, 900), makeRecord(50, 100_000))
	requireSuccess(t, f.Put(records)...)
	requireSuccess(t, f.Discard(records[0].ID), f.PutNearCopy(makeRecord(60, 900)), f.WriteMetadata("state", make([]byte, 9000)))
	f.requireRecords(t, records[1:]...)
	requireEqual(t, "presence of writes", fileSystem.writeCount > len(records), true)
	requireEqual(t, "extensionCount", fileSystem.extensionCount, 0)
}

func TestPackedRecordIsRemovableFromFullFileSystem(t *testing.T) {
	f, records := openFixture(t, MinCap), makeRecords(20, 5000)
	requireSuccess(t, f.Put(records)...)
	f.faults.failOperation("write", syscall.ENOSPC)
	usedBytes := f.GetUsage().UsedBytes
	requireSuccess(t, f.Discard(records[0].ID))
	requireEqual(t, "UsedBytes with a dead record", f.GetUsage().UsedBytes, usedBytes)
	for _, removed := range records[1:] {
		requireSuccess(t, f.Discard(removed.ID))
	}
	requireEqual(t, "release of the pack", f.GetUsage().UsedBytes <= usedBytes-20*5000, true)
	f.faults.injectError = injectNoError
	requireSuccess(t, f.reopenStore())
	f.requireRecords(t)
}

func TestPackSurvivesReadOutage(t *testing.T) {
	f, records := openFixture(t, MinCap), makeRecords(20, 500)
	requireSuccess(t, f.Put(records)...)
	f.faults.failOperation("read", syscall.EIO)
	_, err := f.Get(records[0].ID)
	requireError(t, err, syscall.EIO)
	f.faults.injectError = injectNoError
	requireSuccess(t, f.putRecord(makeRecord(99, 500)), f.reopenStore())
	f.requireRecords(t, records...)
}

func TestRecordsReturnAfterReadOutage(t *testing.T) {
	f, records := openFixture(t, MinCap), append(makeRecords(20, 500), makeRecord(50, 100_000), makeRecord(51, 100_000))
	requireSuccess(t, f.Put(records)...)
	usedBytes := f.GetUsage().UsedBytes
	f.faults.failOperation("read", syscall.EIO)
	for _, unreadable := range records {
		_, _ = f.Get(unreadable.ID)
	}
	requireEqual(t, "recovered count during the outage", len(f.RereadFiles(time.Now().Add(minRereadDelay))), 0)
	requireEqual(t, "RecordCount", f.GetUsage().RecordCount, 0)
	f.faults.injectError = injectNoError
	requireSuccess(t, f.putRecord(records[21]))
	requireEqual(t, "UsedBytes after a replacement", f.GetUsage().UsedBytes, usedBytes)
	requireEqual(t, "recovered count", len(f.RereadFiles(time.Now().Add(maxRereadDelay))), 21)
	requireEqual(t, "UsedBytes", f.GetUsage().UsedBytes, usedBytes)
	f.requireRecords(t, records...)
}
