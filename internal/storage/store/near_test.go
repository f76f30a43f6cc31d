package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

const nearTestCap = 5_000_000

// putNearCopies returns count near copies of 100 kB, lowest tag first.
func (f *fixture) putNearCopies(t failureReporter, count int) (copies []Record) {
	t.Helper()
	for number := range count {
		copies = append(copies, makeRecord(number, 100_000))
		requireSuccess(t, f.PutNearCopy(copies[number]))
	}
	return copies
}

func TestNearCopiesAreNoRecordsAndSurviveRestart(t *testing.T) {
	f := openFixture(t, nearTestCap)
	expected := f.GetUsage()
	copies := f.putNearCopies(t, 3)
	copies[0] = makeRecord(0, 500)
	requireSuccess(t, f.PutNearCopy(copies[0]))
	nearUsage := f.GetNearUsage()
	for range 2 {
		for _, stored := range copies {
			data, err := f.GetNearCopy(stored.ID)
			requireSuccess(t, err)
			requireEqual(t, "data equality", bytes.Equal(data, stored.Data) && bytes.Equal(f.ReadUnverifiedRange(stored.ID, 2, 7), data[2:9]), true)
			_, err = f.Get(stored.ID)
			requireError(t, err, ErrNotFound)
		}
		expected.UsedBytes = f.GetUsage().UsedBytes
		requireEqual(t, "usage", f.GetUsage(), expected)
		requireEqual(t, "UsedBytes >= real size", expected.UsedBytes >= measureDirectory(f.directory, 1), true)
		requireEqual(t, "near usage", f.GetNearUsage(), nearUsage)
		requireSuccess(t, f.reopenStore())
	}
}

func TestNearCopiesWithLowestTagsAreDeletedFirst(t *testing.T) {
	f := openFixture(t, nearTestCap)
	f.checkCapAtEveryPeak(t)
	copies := f.putNearCopies(t, 60)
	keptCount := f.GetNearUsage().Count
	requireEqual(t, fmt.Sprintf("%d copies fill 75 to 90%% of 3.9 MB", keptCount), keptCount >= 28 && keptCount <= 33, true)
	for index, stored := range copies {
		requireEqual(t, fmt.Sprint("presence of copy ", index), f.HasNearCopy(stored.ID), index >= len(copies)-keptCount)
	}
}

func TestNearCopiesTakeNoSpaceFromRecordsOrMetadata(t *testing.T) {
	for _, sizes := range [][]int{{3_800_000, 600}, {50_000, 9000}} {
		control, f := openFixture(t, nearTestCap), openFixture(t, nearTestCap)
		f.checkCapAtEveryPeak(t)
		f.putNearCopies(t, 40)
		requireEqual(t, "record count", len(f.fillStore(t, sizes...)), len(control.fillStore(t, sizes...)))
		requireError(t, f.PutNearCopy(makeRecord(0, 1)), ErrFull)
		requireEqual(t, "usage", f.GetUsage().UsedBytes, control.GetUsage().UsedBytes)
		f.requireExactUsage(t)
	}
	f := openFixture(t, nearTestCap)
	f.checkCapAtEveryPeak(t)
	f.putNearCopies(t, 40)
	requireSuccess(t, f.WriteMetadata("state", make([]byte, 4_000_000)))
}

func TestUndeletableNearCopyFailsNoRecord(t *testing.T) {
	f := openFixture(t, nearTestCap)
	undeletable := f.getNearPath(f.putNearCopies(t, 28)[0].ID)
	f.faults.injectError = func(operation, path string) error {
		if operation == "remove" && path == undeletable {
			return syscall.EIO
		}
		return nil
	}
	requireSuccess(t, f.putRecord(makeRecord(100, 3_800_000)))
	f.checkCap(t)
}

func TestOpenDeletesNearCopiesForSmallerCapAndForDrain(t *testing.T) {
	f := openFixture(t, nearTestCap)
	owned := makeRecord(100, 300_000)
	requireSuccess(t, f.putRecord(owned))
	f.putNearCopies(t, 26)
	foreignPath := filepath.Join(f.directory, nearDirectoryName, "notes")
	requireSuccess(t, os.WriteFile(foreignPath, []byte{1}, 0o600))
	f.options.Cap = MinCap
	for _, isDrain := range []bool{false, true} {
		f.options.AllowOverCap = isDrain
		requireSuccess(t, f.reopenStore())
		f.checkCap(t)
		f.requireRecords(t, owned)
		requireEqual(t, "absence of near copies", f.GetNearUsage().Count == 0, isDrain)
	}
	requireSuccess(t, os.Remove(foreignPath))
}

func TestDamagedNearCopyIsDeletedAndIsNoLoss(t *testing.T) {
	f := openFixture(t, nearTestCap)
	copies := f.putNearCopies(t, 2)
	modifyFile(t, f.getNearPath(copies[0].ID), flipLastBit)
	modifyFile(t, f.getNearPath(copies[1].ID), func(data []byte) []byte { return data[:100] })
	requireSuccess(t, f.reopenStore())
	_, err := f.GetNearCopy(copies[0].ID)
	requireError(t, err, ErrCorrupt)
	requireEqual(t, "near bytes", f.GetNearUsage().Bytes, 0)
	requireEqual(t, "CorruptCount", f.GetUsage().CorruptCount, 0)
}

func TestFullFileSystemEndsNearCopies(t *testing.T) {
	for _, isNearWrite := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f := openFixture(t, nearTestCap)
			f.putNearCopies(t, 2)
			put := f.putRecord
			if isNearWrite {
				put = f.PutNearCopy
			}
			f.faults.failOperation("write", syscall.ENOSPC)
			requireError(t, put(makeRecord(100, 1)), syscall.ENOSPC)
			requireEqual(t, "absence of a write fault", f.GetUsage().WriteFault == nil, isNearWrite)
			f.faults.injectError = injectNoError
			time.Sleep(minProbeDelay)
			f.ProbeWrites()
			requireEqual(t, "near usage", f.GetNearUsage(), NearUsage{})
			requireSuccess(t, f.putRecord(makeRecord(100, 1)))
		})
	}
}

func TestCapHoldsAfterPowerLossAtEveryStepOfNearCopyDeletion(t *testing.T) {
	t.Parallel()
	for failingStep, isKilled := 1, true; isKilled; failingStep++ {
		f, owned, stepCount := openFixture(t, 3_000_000), makeRecord(100, 1_800_000), 0
		cached := makeRecord(0, 1_500_000)
		requireSuccess(t, f.PutNearCopy(cached), f.faults.SyncDirectory(f.getRootPath(nearDirectoryName)))
		file := f.faults.current[f.getNearPath(cached.ID)]
		file.syncedData = file.writtenData // The kernel's writeback.
		f.faults.injectError = func(operation, _ string) error {
			if operation != "stat" {
				stepCount++
			}
			if stepCount >= failingStep {
				return errKilled
			}
			return nil
		}
		isKilled = errors.Is(f.putRecord(owned), errKilled)
		f.killProcess()
		requireSuccess(t, f.faults.simulatePowerLoss(dropEveryEntry))
		f.checkCap(t)
		requireSuccess(t, f.reopenStore())
		if !isKilled {
			f.requireRecords(t, owned)
		}
	}
}
