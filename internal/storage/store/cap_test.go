package store

import (
	"errors"
	"fmt"
	"math"
	"testing"
)

// checkCapAtEveryPeak measures the directory after each write and each rename.
func (f *fixture) checkCapAtEveryPeak(t failureReporter) {
	f.faults.injectError = func(operation, _ string) error {
		if operation == "sync" || operation == "syncdir" {
			f.checkCap(t)
		}
		return nil
	}
}

func TestFullStoreAcceptsMetadataRadiusAndReplacements(t *testing.T) {
	for capBytes, finalStateSize := range map[int64]int{MinCap: 390_000, 100_000_000: 3_000_000} {
		t.Run(fmt.Sprint(capBytes), func(t *testing.T) {
			f := openFixture(t, capBytes)
			if capBytes > MinCap { // A node stores its state before its first record.
				requireSuccess(t, f.WriteMetadata("state", make([]byte, finalStateSize-180_000)))
			}
			records := f.fillStore(t, int(capBytes/100), int(f.blockSize)-headerSize)
			f.checkCapAtEveryPeak(t)
			requireSuccess(t, f.SetRadius(0))
			records[0].Data = append(records[0].Data, make([]byte, f.blockSize)...)
			requireSuccess(t, f.putRecord(records[0]))
			for _, size := range []int{300_000, finalStateSize, finalStateSize} {
				requireSuccess(t, f.WriteMetadata("peers", make([]byte, 100_000)), f.WriteMetadata("state", make([]byte, size)))
			}
			requireSuccess(t, f.Put(records[:30])...)
			requireSuccess(t, f.SetRadius(math.MaxUint64), f.reopenStore())
			requireError(t, f.putRecord(makeRecord(0, 1)), ErrFull)
			requireError(t, f.WriteMetadata("state", make([]byte, 2*finalStateSize)), ErrFull)
			state, err := f.ReadMetadata("state")
			requireSuccess(t, err)
			requireEqual(t, "state size", len(state), finalStateSize)
			f.requireRecords(t, records...)
			f.requireExactUsage(t)
		})
	}
}

func TestStateThatOutgrowsFullStoreLowersRecordCapacityUntilItFits(t *testing.T) {
	const capBytes = 100_000_000
	f, state := openFixture(t, capBytes), make([]byte, 3_000_000)
	requireSuccess(t, f.WriteMetadata("state", make([]byte, 520_000)))
	requireEqual(t, "RecordCapacity > 98% of the cap", f.GetUsage().RecordCapacity > capBytes*98/100, true)
	records := f.fillStore(t, 1_000_000, 20_000)
	f.checkCapAtEveryPeak(t)
	requireError(t, f.WriteMetadata("state", state), ErrFull)
	requireSuccess(t, f.SetRadius(0))
	for ; f.GetUsage().RecordBytes > f.GetUsage().RecordCapacity; records = records[:len(records)-1] {
		requireSuccess(t, f.Evict(records[len(records)-1].ID))
	}
	requireSuccess(t, f.WriteMetadata("state", state), f.WriteMetadata("state", state))
}

func TestSetRadiusFitsAfterMetadataUsedAllFreeSpace(t *testing.T) {
	f := openFixture(t, MinCap)
	f.checkCapAtEveryPeak(t)
	for size := MinCap; ; size -= int(f.blockSize) {
		if err := f.WriteMetadata("state", make([]byte, size)); !errors.Is(err, ErrFull) {
			requireSuccess(t, err)
			break
		}
	}
	var err error
	for number := 0; err == nil; number++ {
		err = f.WriteMetadata(fmt.Sprint("blob-", number), nil)
	}
	requireError(t, err, ErrFull)
	requireSuccess(t, f.SetRadius(1), f.reopenStore())
}

func TestReplacementsCannotUseMetadataReservation(t *testing.T) {
	f := openFixture(t, MinCap)
	var lastError error
	for _, record := range f.fillStore(t, 20_000) {
		lastError = f.putRecord(Record{ID: record.ID, Data: make([]byte, 40_000)})
	}
	requireError(t, lastError, ErrFull)
	f.checkCapAtEveryPeak(t)
	for range 2 {
		requireSuccess(t, f.WriteMetadata("peers", make([]byte, 100_000)), f.WriteMetadata("state", make([]byte, 390_000)))
	}
}

func TestDirectoryGrowthIsCountedAndReclaimed(t *testing.T) {
	f := openFixture(t, 4*MinCap)
	initial := f.GetUsage()
	records := f.fillStore(t, unpackedSize, 1)
	f.requireExactUsage(t)
	for _, record := range records {
		requireSuccess(t, f.Discard(record.ID))
	}
	requireSuccess(t, f.reopenStore())
	requireEqual(t, "usage", f.GetUsage(), initial)
}

func TestEstimateAllocation(t *testing.T) {
	for _, test := range []struct{ blockSize, length, expectedBlockCount int64 }{
		{4096, 1, 1}, {4096, 4096, 1}, {4096, 4097, 2}, {4096, 4 * 4096, 4},
		{4096, 5 * 4096, 5 + 1}, {4096, 341 * 4096, 341 + 2}, {4096, 1361 * 4096, 1361 + 5 + 1},
		{1024, 85 * 1024, 85 + 2}, {65536, 600, 1},
	} {
		actual := blockSize(test.blockSize).estimateAllocation(test.length)
		requireEqual(t, fmt.Sprintf("allocation for %+v", test), actual, test.expectedBlockCount*test.blockSize)
	}
}

type largeBlockFS struct{ FS }

const largeBlockSize = 128 << 10

func (largeBlockFS) GetBlockSize(string) (int64, error) { return largeBlockSize, nil }

func TestBlockSizeComesFromFileSystem(t *testing.T) {
	f := newFixture(t.TempDir(), MinCap)
	defer f.closeStore()
	f.options.FS = largeBlockFS{f.faults}
	requireError(t, f.reopenStore(), ErrCapTooSmall)
	f.options.Cap = minCapBlocks * largeBlockSize
	requireSuccess(t, f.reopenStore(), f.putRecord(makeRecord(0, unpackedSize)))
	before := f.GetUsage()
	requireEqual(t, "RecordBytes", before.RecordBytes, largeBlockSize)
	requireSuccess(t, f.putRecord(makeRecord(1, 1)))
	requireEqual(t, "UsedBytes with a pack", f.GetUsage().UsedBytes, before.UsedBytes+largeBlockSize)
}
