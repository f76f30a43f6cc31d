package store

import (
	"bytes"
	"io"
	"os"
	"reflect"
	"slices"
	"syscall"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/storage/store/vfs"
)

// badSectorFS fails the reads of one sector of one inode, so a rewritten file is readable again.
type badSectorFS struct {
	*faultFS
	damaged os.FileInfo
	offset  int64
}

type badSectorFile struct {
	*os.File
	offset int64
}

// damageSector reopens the store on a file system on which one sector of path is unreadable from then on.
func (f *fixture) damageSector(t *testing.T, path string, sector int) {
	fileSystem := &badSectorFS{faultFS: f.faults, offset: int64(sector) * sectorSize}
	f.options.FS = fileSystem
	requireSuccess(t, f.reopenStore())
	file, err := os.Open(path)
	requireSuccess(t, err)
	t.Cleanup(func() { file.Close() }) // The inode number of an open file is not reused.
	fileSystem.damaged, err = file.Stat()
	requireSuccess(t, err)
}

func (f *badSectorFS) Open(path string) (vfs.Reader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if info, _ := file.Stat(); os.SameFile(info, f.damaged) {
		return badSectorFile{file, f.offset}, nil
	}
	return file, nil
}

func (f badSectorFile) Read(buffer []byte) (int, error) {
	switch position, _ := f.Seek(0, io.SeekCurrent); {
	case position < f.offset:
		buffer = buffer[:min(len(buffer), int(f.offset-position))]
	case position < f.offset+sectorSize:
		return 0, syscall.EIO
	}
	return f.File.Read(buffer)
}

func newAuthenticator(records []Record) func(Record) bool {
	return func(found Record) bool {
		return slices.ContainsFunc(records, func(record Record) bool { return reflect.DeepEqual(record, found) })
	}
}

func TestBadSectorLosesOnlyItsRecords(t *testing.T) {
	records := makeRecords(20, 900)
	length := int(records[0].getLength())
	// Each function meets the damage first, and returns the records that must remain.
	for name, detect := range map[string]func(*testing.T, *fixture, []Record) []Record{
		"Get": func(_ *testing.T, f *fixture, intact []Record) []Record {
			_, _ = f.Get(records[len(records)-1].ID)
			return intact
		},
		"Open": func(t *testing.T, f *fixture, intact []Record) []Record {
			requireSuccess(t, f.reopenStore())
			f.RepairPacks()
			return intact
		},
		"Discard": func(t *testing.T, f *fixture, intact []Record) []Record {
			requireSuccess(t, f.Discard(intact[0].ID))
			return intact[1:]
		},
		"replacement": func(t *testing.T, f *fixture, intact []Record) []Record {
			intact[0].Data = []byte("replaced")
			requireSuccess(t, f.putRecord(intact[0]))
			return intact
		},
		"refill": func(t *testing.T, f *fixture, intact []Record) []Record {
			requireSuccess(t, f.putRecord(makeRecord(99, 900)))
			return append(intact, makeRecord(99, 900))
		},
	} {
		t.Run(name, func(t *testing.T) {
			for sector := 0; sector*sectorSize < len(records)*length; sector++ {
				f := openFixture(t, MinCap)
				f.options.IsAuthentic = newAuthenticator(records)
				requireSuccess(t, f.Put(records)...)
				f.damageSector(t, f.getPackPath(1), sector)
				first, end := sector*sectorSize/length, min(len(records), ((sector+1)*sectorSize-1)/length+1)
				expected := detect(t, f, slices.Concat(records[:first], records[end:]))
				f.requireRecords(t, expected...)
				f.requireExactUsage(t)
				requireEqual(t, "detection", f.GetUsage().UnreadableCount > 0, true)
				requireEqual(t, "WriteFault", f.GetUsage().WriteFault, nil)
				requireSuccess(t, f.reopenStore())
				f.requireRecords(t, expected...)
			}
		})
	}
}

func TestIntactRecordsOfDamagedPackAreServedFromReadOnlyDisk(t *testing.T) {
	f, records := openFixture(t, MinCap), makeRecords(3, sectorSize)
	f.options.IsAuthentic = newAuthenticator(records)
	requireSuccess(t, f.Put(records)...)
	f.damageSector(t, f.getPackPath(1), 0)
	f.faults.failOperation("create", syscall.EROFS)
	_, err := f.Get(records[0].ID)
	requireError(t, err, syscall.EIO)
	f.requireRecords(t, records[1:]...)
}

func TestBadSectorInKeyCopyOrRadiusDoesNotStopOpen(t *testing.T) {
	for _, name := range []string{keyFileName, backupKeyFileName, radiusFileName} {
		f := openFixture(t, MinCap)
		expected := f.NodeID()
		f.damageSector(t, f.getRootPath(name), 0)
		requireSuccess(t, f.reopenStore())
		requireEqual(t, "node ID", f.NodeID(), expected)
		_, err := f.readRootFile(name)
		requireSuccess(t, err)
	}
}

func TestSearchAfterCorruptHeaderSkipsForgedRecord(t *testing.T) {
	records := makeRecords(3, 20)
	records[0].Data = encodeRecords(Record{ID: records[2].ID, Data: []byte("forged")})
	for offset := range headerSize {
		data := encodeRecords(records...)
		data[offset] ^= 1
		found := searchRecords(data, newAuthenticator(records))
		requireEqual(t, "records", string(encodeRecords(found.records...)), string(encodeRecords(records[1:]...)))
		requireEqual(t, "corruptCount", found.damagedCount, 1)
	}
}

func FuzzSearchRecords(f *testing.F) {
	f.Add(encodeRecords(makeRecords(3, 40)...))
	f.Add(encodeRecords(makeRecords(3, 40)...)[1:])
	f.Add(append(encodeRecords(makeRecords(3, 40)...), encodeUnverified(makeRecords(2, 50))...))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		found := searchRecords(encoded, func(Record) bool { return true })
		hasMarker := bytes.HasPrefix(encoded, append(encodeRecords(found.records[:found.alignedCount]...), unverifiedMarker...))
		requireEqual(t, "absence of corruption", found.damagedCount == 0, hasMarker || bytes.Equal(encodeRecords(found.records...), encoded))
		for _, record := range found.records {
			requireEqual(t, "presence in the input", bytes.Contains(encoded, encodeRecords(record)), true)
		}
	})
}
