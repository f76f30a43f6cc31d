package store

import (
	"bufio"
	"bytes"
	"os"
	"slices"
	"syscall"
	"testing"
)

// unpackedSize is a payload length that gets its own file.
const unpackedSize = maxPackedLength

func makeRecords(count, size int) (records []Record) {
	for number := range count {
		records = append(records, makeRecord(number, size))
	}
	return records
}

func encodeRecords(records ...Record) (encoded []byte) {
	for _, record := range records {
		encoded = slices.Concat(encoded, encodeHeader(record), record.Data)
	}
	return encoded
}

func TestSmallRecordsShareBlocksAndRemovalsFreeThem(t *testing.T) {
	const packCount = 8
	f, records := openFixture(t, MinCap), makeRecords(packCount*maxPackRecords, 900)
	initial := f.GetUsage()
	for _, record := range records {
		requireSuccess(t, f.putRecord(record))
	}
	expectedBytes := initial.UsedBytes + packCount*f.blockSize.roundUp(sumLengths(records)/packCount)
	requireEqual(t, "UsedBytes", f.GetUsage().UsedBytes, expectedBytes)
	var removed []Record
	for pair := range slices.Chunk(records, 2) {
		requireSuccess(t, f.Discard(pair[0].ID))
		removed = append(removed, pair[0])
	}
	requireSuccess(t, f.reopenStore())
	requireEqual(t, "RecordCount", f.GetUsage().RecordCount, len(records)/2)
	requireSuccess(t, f.Put(removed)...)
	requireEqual(t, "UsedBytes after the refill", f.GetUsage().UsedBytes, expectedBytes)

	withProofs := makeRecords(len(records), 900+256)
	requireSuccess(t, f.Put(withProofs)...)
	requireEqual(t, "RecordBytes after the replacements", f.GetUsage().RecordBytes, sumLengths(withProofs))
	f.requireRecords(t, withProofs...)
	f.requireExactUsage(t)
	for _, record := range records {
		requireSuccess(t, f.Discard(record.ID))
	}
	requireEqual(t, "usage", f.GetUsage(), initial)
}

func TestDamagedPackKeepsEveryRecordThatCanBeLocated(t *testing.T) {
	records := makeRecords(3, 20)
	length := int(records[0].getLength())
	detectors := map[string]func(*fixture) error{
		"Get":    func(*fixture) error { return nil },
		"Open":   (*fixture).reopenStore,
		"refill": func(f *fixture) error { return f.putRecord(makeRecord(9, 20)) },
	}
	for name, detect := range detectors {
		t.Run(name, func(t *testing.T) {
			f := openFixture(t, MinCap)
			checkDamage := func(survivors []Record, modify func([]byte) []byte) {
				requireSuccess(t, f.Put(records)...)
				entry, _ := f.getEntry(records[0].ID)
				modifyFile(t, f.getPackPath(entry.pack), modify)
				f.corruptCount.Store(0)
				requireSuccess(t, detect(f))
				_, err := f.Get(records[1].ID)
				requireEqual(t, "detection", err != nil && !f.Has(records[1].ID) && f.GetUsage().CorruptCount > 0, true)
				requireEqual(t, "presence of the last record", f.Has(records[2].ID), len(survivors) == 2)
				f.requireExactUsage(t)
				requireSuccess(t, f.reopenStore())
				requireEqual(t, "CorruptCount after a restart", f.GetUsage().CorruptCount, 0)
				f.requireRecords(t, survivors...)
				for _, entry := range f.List() {
					requireSuccess(t, f.Discard(entry.ID))
				}
			}
			for offset := length + 1; offset < 2*length; offset++ {
				survivors := records[:1]
				checkDamage(survivors, func(data []byte) []byte { return data[:offset] })
				if offset >= length+headerSize {
					survivors = []Record{records[0], records[2]}
				}
				checkDamage(survivors, func(data []byte) []byte { data[offset] ^= 0x80; return data })
			}
		})
	}
}

func TestMissingPackLosesOnlyItsRecords(t *testing.T) {
	f, records := openFixture(t, MinCap), makeRecords(maxPackRecords+1, 20)
	requireSuccess(t, f.Put(records)...)
	requireSuccess(t, os.Remove(f.getPackPath(1)))
	_, err := f.Get(records[0].ID)
	requireError(t, err, ErrCorrupt)
	requireEqual(t, "CorruptCount", f.GetUsage().CorruptCount, maxPackRecords)
	f.requireRecords(t, records[maxPackRecords])
	f.requireExactUsage(t)
}

func TestPayloadIsNeverParsedAsRecord(t *testing.T) {
	f, outer, embedded := openFixture(t, MinCap), makeRecord(0, 0), makeRecord(1, 20)
	outer.Data = encodeRecords(embedded)
	requireSuccess(t, f.putRecord(outer))
	modifyFile(t, f.getPackPath(1), func(data []byte) []byte { clear(data[lengthOffset:headerSize]); return data })
	requireSuccess(t, f.reopenStore())
	requireEqual(t, "RecordCount", f.GetUsage().RecordCount, 0)
}

func TestUnreadablePackIsKeptAndDoesNotBlockWrites(t *testing.T) {
	f, records := openFixture(t, MinCap), makeRecords(4, 600)
	requireSuccess(t, f.putRecord(records[0]))
	f.faults.injectError = func(operation, path string) error {
		if operation == "read" && path == f.getPackPath(1) {
			return syscall.EIO
		}
		return nil
	}
	requireSuccess(t, f.putRecord(records[1]), f.reopenStore(), f.putRecord(records[2]))
	f.requireExactUsage(t)
	f.faults.injectError = injectNoError
	requireSuccess(t, f.putRecord(records[3]), f.reopenStore())
	f.requireRecords(t, records...)
}

// The first release gave every record its own file.
func TestSmallRecordInOwnFileOverridesPackedVersion(t *testing.T) {
	f, packed, unpacked := openFixture(t, MinCap), makeRecords(20, 600), makeRecords(10, 700)
	requireSuccess(t, f.Put(packed[5:])...)
	for _, record := range unpacked {
		requireSuccess(t, os.WriteFile(f.getRecordPath(record.ID), encodeRecords(record), 0o600))
	}
	requireSuccess(t, f.reopenStore())
	f.requireRecords(t, slices.Concat(unpacked, packed[10:])...)
	for _, record := range unpacked {
		requireSuccess(t, f.putRecord(record), f.Discard(record.ID))
	}
	f.requireExactUsage(t)
	requireSuccess(t, f.reopenStore())
	requireEqual(t, "RecordCount", f.GetUsage().RecordCount, 10)
}

func TestPackedRecordIsRemovableAfterMetadataUsedAllFreeSpace(t *testing.T) {
	f := openFixture(t, MinCap)
	records := f.fillStore(t, 30_000)
	f.checkCapAtEveryPeak(t)
	size := MinCap
	for f.WriteMetadata("state", make([]byte, size)) != nil {
		size -= int(f.blockSize)
	}
	requireSuccess(t, f.reopenStore())
	for _, record := range records {
		requireSuccess(t, f.Discard(record.ID))
	}
}

func FuzzDecodePack(f *testing.F) {
	f.Add(encodeRecords(makeRecords(3, 40)...))
	f.Add([]byte(fileMagic))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		records, corruptCount, err := decodePack(bufio.NewReader(bytes.NewReader(encoded)), nil)
		requireSuccess(t, err)
		requireEqual(t, "absence of corruption", corruptCount == 0, bytes.Equal(encodeRecords(records...), encoded))
		for _, record := range records {
			matches, _, err := decodePack(bufio.NewReader(bytes.NewReader(encoded)), &record.ID)
			requireSuccess(t, err)
			requireEqual(t, "match count", len(matches), 1)
		}
	})
}
