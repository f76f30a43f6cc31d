package store

import (
	"fmt"
	"testing"
)

// provenTag differs from the tag of every result of makeRecord.
const provenTag = 0

func lacksTestProof(tag uint64) bool { return tag != provenTag }

func addTestProofs(records []Record) (proven []Record) {
	for _, record := range records {
		proven = append(proven, Record{ID: record.ID, Tag: provenTag, Data: make([]byte, len(record.Data)+ProofLength)})
	}
	return proven
}

func TestFullStoreHasRoomForEveryProofAndTile(t *testing.T) {
	const stateLength, tilesLength, peersLength = 280_000, 300_000, 30_000
	// With a proof, the second size leaves its pack, and the third needs another block of 4 KiB.
	for _, size := range []int{5000, maxPackedLength - headerSize, 40<<10 - headerSize} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			f := openFixture(t, 2*MinCap)
			f.options.LacksProof = lacksTestProof
			requireSuccess(t, f.reopenStore())
			var records []Record
			for number := range int(f.options.Cap) / size {
				records = append(records, makeRecord(number, size))
			}
			f.Put(records)
			records = records[:f.GetUsage().RecordCount]
			capacity := f.GetUsage().RecordCapacity
			requireSuccess(t, f.reopenStore())
			requireEqual(t, "RecordCapacity after Open", f.GetUsage().RecordCapacity, capacity)

			f.checkCapAtEveryPeak(t)
			proven := addTestProofs(records)
			for _, record := range proven { // A node adds one proof at a time.
				requireSuccess(t, f.putRecord(record))
			}
			requireEqual(t, "proofBytes", f.getBudget().proofBytes, 0)
			capacity = f.GetUsage().RecordCapacity
			for range 2 {
				requireSuccess(t, f.WriteMetadata(TilesBlobName, make([]byte, tilesLength)))
				requireSuccess(t, f.WriteMetadata("peers", make([]byte, peersLength)))
				requireSuccess(t, f.WriteMetadata("state", make([]byte, stateLength)))
			}
			requireEqual(t, "RecordCapacity with tiles", f.GetUsage().RecordCapacity, capacity)
			f.requireRecords(t, proven...)
			f.requireExactUsage(t)
		})
	}
}

func TestFullStoreWithLargeStateHasRoomForTiles(t *testing.T) {
	f, state := openFixture(t, 10_000_000), make([]byte, 3_000_000)
	requireSuccess(t, f.WriteMetadata("state", state))
	f.fillStore(t, 200_000, 3000)
	capacity := f.GetUsage().RecordCapacity
	f.checkCapAtEveryPeak(t)
	for range 2 {
		requireSuccess(t, f.WriteMetadata(TilesBlobName, make([]byte, maxTilesReservation+minBlobMargin)))
		requireSuccess(t, f.WriteMetadata("peers", make([]byte, 100_000)), f.WriteMetadata("state", state))
	}
	requireEqual(t, "RecordCapacity", f.GetUsage().RecordCapacity, capacity)
}

func TestStoreFilledWithoutReservationsOpensWholeAndKeepsItsCap(t *testing.T) {
	f := openFixture(t, MinCap)
	records := f.fillStore(t, 3000)
	f.options.LacksProof = lacksTestProof
	requireSuccess(t, f.reopenStore())
	f.requireRecords(t, records...)

	f.checkCapAtEveryPeak(t)
	requireError(t, f.putRecord(makeRecord(0, 1)), ErrFull)
	f.Put(addTestProofs(records))
	for range 2 {
		requireSuccess(t, f.WriteMetadata(TilesBlobName, make([]byte, 290_000)))
		requireSuccess(t, f.WriteMetadata("state", make([]byte, 290_000)))
	}
	requireSuccess(t, f.reopenStore())
	requireEqual(t, "RecordCount", f.GetUsage().RecordCount, len(records))
	f.requireExactUsage(t)
}
