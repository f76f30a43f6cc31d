package store

import (
	"bytes"
	"io/fs"
	"math"
	"os"
	"strings"
	"syscall"
	"testing"
)

func TestPutReportsOneResultPerRecord(t *testing.T) {
	f := openFixture(t, MinCap)
	requireSuccess(t, f.SetRadius(100))
	records := []Record{
		f.moveToDistance(makeRecord(0, 600), 100),
		f.moveToDistance(makeRecord(1, 600), 101),
		f.moveToDistance(makeRecord(2, MinCap), 1),
		{Data: make([]byte, MaxDataSize+1)},
		f.moveToDistance(makeRecord(0, 700), 100),
		f.moveToDistance(makeRecord(3, 0), 0),
	}
	expected := []error{nil, ErrOutsideRadius, ErrFull, ErrTooLarge, nil, nil}
	for i, err := range f.Put(records) {
		requireError(t, err, expected[i])
	}
	f.requireRecords(t, records[4:]...)
	f.requireExactUsage(t)
	requireEqual(t, "result count of an empty batch", len(f.Put(nil)), 0)
}

func TestGetRemovesCorruptRecord(t *testing.T) {
	f := openFixture(t, MinCap)
	record, other := makeRecord(0, unpackedSize), makeRecord(1, unpackedSize)
	path := f.getRecordPath(record.ID)
	modifications := []func([]byte) []byte{
		nil, // The file is deleted.
		flipLastBit,
		func(data []byte) []byte { return data[:len(data)-1] },
		func(data []byte) []byte { return append(data, 0) },
		func([]byte) []byte { return append(encodeHeader(other), other.Data...) },
	}
	for offset := range headerSize + 20 {
		modifications = append(modifications,
			func(data []byte) []byte { return data[:offset] },
			func(data []byte) []byte { data[offset] ^= 0x80; return data })
	}
	for i, modify := range modifications {
		requireSuccess(t, f.putRecord(record))
		if modify == nil {
			requireSuccess(t, os.Remove(path))
		} else {
			modifyFile(t, path, modify)
		}
		for _, expected := range []error{ErrCorrupt, ErrNotFound} {
			_, err := f.Get(record.ID)
			requireError(t, err, expected)
		}
		_, err := os.Stat(path)
		requireError(t, err, fs.ErrNotExist)
		requireEqual(t, "CorruptCount", f.GetUsage().CorruptCount, uint64(i+1))
		f.requireExactUsage(t)
	}
}

func TestTransientReadErrorRemovesNothing(t *testing.T) {
	f := openFixture(t, MinCap)
	record := makeRecord(0, 600)
	requireSuccess(t, f.putRecord(record))
	for operation, injected := range map[string]error{"open": syscall.EMFILE, "read": syscall.EIO} {
		f.faults.failOperation(operation, injected)
		_, err := f.Get(record.ID)
		requireError(t, err, injected)
		requireEqual(t, "CorruptCount", f.GetUsage().CorruptCount, 0)
		requireError(t, f.reopenStore(), injected)
		f.faults.injectError = injectNoError
		requireSuccess(t, f.reopenStore())
		f.requireRecords(t, record)
	}
}

func TestRecordWithBadSectorIsNoLongerClaimed(t *testing.T) {
	f := openFixture(t, MinCap)
	record := makeRecord(0, 600)
	requireSuccess(t, f.putRecord(record))
	f.faults.failOperation("read", syscall.EIO)
	_, err := f.Get(record.ID)
	requireError(t, err, syscall.EIO)
	requireEqual(t, "presence in the index", f.Has(record.ID), false)
	requireEqual(t, "UnreadableCount", f.GetUsage().UnreadableCount, 1)
	f.requireExactUsage(t)

	f.faults.injectError = injectNoError
	requireSuccess(t, f.putRecord(record))
	f.requireRecords(t, record)
}

func TestReplacementCanGrowDuringDrain(t *testing.T) {
	f := openFixture(t, MinCap)
	requireSuccess(t, f.putRecord(makeRecord(0, 600)))
	f.options.AllowOverCap, f.options.Cap = true, 0
	requireSuccess(t, f.reopenStore())
	grown := makeRecord(0, 600+int(f.blockSize))
	requireSuccess(t, f.putRecord(grown))
	f.requireRecords(t, grown)
	requireError(t, f.putRecord(makeRecord(1, 600)), ErrFull)
}

func TestMetadataNamesAreValidated(t *testing.T) {
	f := openFixture(t, MinCap)
	for _, name := range []string{"", "../state", "a/b", "State", "node.key", strings.Repeat("a", 65)} {
		_, readError := f.ReadMetadata(name)
		requireMessage(t, readError, "metadata name")
		requireMessage(t, f.WriteMetadata(name, nil), "metadata name")
	}
	_, err := f.ReadMetadata("radius")
	requireError(t, err, ErrNotFound)
	requireSuccess(t, f.WriteMetadata("radius", make([]byte, radiusSize)), f.reopenStore())
	requireEqual(t, "radius", f.Radius(), math.MaxUint64)
}

func TestClosedStoreRefusesAccess(t *testing.T) {
	f := openFixture(t, MinCap)
	record := makeRecord(0, 600)
	requireSuccess(t, f.putRecord(record), f.SetRadius(0), f.Close(), f.Close())
	_, getError := f.Get(record.ID)
	for _, err := range []error{
		getError, f.putRecord(record), f.Evict(record.ID), f.Discard(record.ID), f.SetRadius(1), f.WriteMetadata("state", nil),
	} {
		requireError(t, err, ErrClosed)
	}
}

func FuzzReadPayload(f *testing.F) {
	record := makeRecord(0, 40)
	f.Add(append(encodeHeader(record), record.Data...))
	f.Add([]byte(fileMagic))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		payload, err := readPayload(bytes.NewReader(encoded), record.ID)
		if err != nil {
			requireError(t, err, ErrCorrupt)
			return
		}
		decoded, err := readHeader(bytes.NewReader(encoded), record.ID)
		var canonical bytes.Buffer
		requireSuccess(t, err, writeRecord(&canonical, Record{ID: record.ID, Tag: decoded.tag, Data: payload}))
		requireEqual(t, "encoding", canonical.String(), string(encoded))
	})
}
