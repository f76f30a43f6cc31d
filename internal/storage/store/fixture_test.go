package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/storage/store/vfs"
)

// failureReporter is the common part of testing.T and rapid.T.
type failureReporter interface {
	Helper()
	Errorf(format string, arguments ...any)
	Fatalf(format string, arguments ...any)
}

// requireError fails unless actual matches expected, which may be nil.
func requireError(t failureReporter, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

func requireSuccess(t failureReporter, results ...error) {
	t.Helper()
	requireError(t, errors.Join(results...), nil)
}

func requireEqual[T comparable](t failureReporter, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

// fixture is a store on a faultFS.
type fixture struct {
	*Store
	faults  *faultFS
	options Options
}

func newFixture(directory string, capBytes int64) *fixture {
	faults := newFaultFS()
	return &fixture{faults: faults, options: Options{
		Directory: filepath.Join(directory, "node"), NetworkID: [32]byte{1}, Cap: capBytes, FS: faults,
	}}
}

func openFixture(t testing.TB, capBytes int64) *fixture {
	f := newFixture(t.TempDir(), capBytes)
	t.Cleanup(f.closeStore)
	requireSuccess(t, f.reopenStore())
	return f
}

func (f *fixture) closeStore() {
	if f.Store != nil {
		_ = f.Close()
	}
}

// reopenStore keeps the closed store in f if Open fails.
func (f *fixture) reopenStore() error {
	f.closeStore()
	opened, err := Open(f.options)
	if err == nil {
		f.Store = opened
	}
	return err
}

var errKilled = errors.New("process was killed")

// killProcess closes the store without any effect on the file system, and
// disables error injection.
func (f *fixture) killProcess() {
	f.faults.injectError = func(string, string) error { return errKilled }
	f.closeStore()
	f.faults.injectError = injectNoError
}

func (f *fixture) List() []Entry { return slices.Collect(f.All()) }

func (f *fixture) putRecord(record Record) error { return f.Put([]Record{record})[0] }

// fillStore adds records of each size until ErrFull, and returns them.
func (f *fixture) fillStore(t failureReporter, sizes ...int) (records []Record) {
	t.Helper()
	for _, size := range sizes {
		for {
			record := makeRecord(1000+len(records), size)
			if err := f.putRecord(record); err != nil {
				requireError(t, err, ErrFull)
				break
			}
			records = append(records, record)
		}
	}
	return records
}

func (f *fixture) requireRecords(t failureReporter, records ...Record) {
	t.Helper()
	for _, record := range records {
		data, err := f.Get(record.ID)
		requireSuccess(t, err)
		requireEqual(t, "data equality", bytes.Equal(data, record.Data), true)
	}
}

// requireExactUsage compares an idle store's counters with the real directory.
func (f *fixture) requireExactUsage(t failureReporter) {
	t.Helper()
	usage := f.GetUsage()
	requireEqual(t, "UsedBytes", usage.UsedBytes, measureDirectory(f.directory, int64(f.blockSize)))
	var recordBytes int64
	for _, entry := range f.List() {
		recordBytes += entry.Size
	}
	requireEqual(t, "RecordBytes", usage.RecordBytes, recordBytes)
	requireEqual(t, "RecordCount", usage.RecordCount, len(f.List()))
}

// checkCap does not stop the test, because it also runs under store locks.
func (f *fixture) checkCap(t failureReporter) {
	t.Helper()
	if size := measureDirectory(f.options.Directory, 1); size > f.options.Cap {
		t.Errorf("directory has %d bytes, cap is %d", size, f.options.Cap)
	}
}

// measureDirectory sums, independently of the store, the larger of each entry's
// allocated size and its apparent size rounded up to unit.
func measureDirectory(directory string, unit int64) (total int64) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		info, _ := vfs.OS{}.Stat(path) // A concurrently removed file counts as 0.
		total += max(info.AllocatedSize, (info.ApparentSize+unit-1)/unit*unit)
		return nil
	})
	return total
}

// describeDirectory returns the path and content hash of every entry.
func describeDirectory(directory string) (description string) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		data, _ := os.ReadFile(path)
		description += fmt.Sprintf("%s %x %v\n", path, sha256.Sum256(data), err)
		return nil
	})
	return description
}

// makeRecord derives the ID from number, and the tag and data from both arguments.
func makeRecord(number, size int) Record {
	tag := uint64(number)<<32 | uint64(size)
	pattern := sha256.Sum256(fmt.Append(nil, tag))
	data := bytes.Repeat(pattern[:], size/len(pattern)+1)[:size]
	return Record{ID: sha256.Sum256(fmt.Append(nil, number)), Tag: tag, Data: data}
}

func (f *fixture) moveToDistance(record Record, distance uint64) Record {
	binary.BigEndian.PutUint64(record.ID[:], f.NodeID().Position()^distance)
	return record
}

func modifyFile(t failureReporter, path string, modify func([]byte) []byte) {
	t.Helper()
	data, err := os.ReadFile(path)
	requireSuccess(t, err, os.Remove(path), os.WriteFile(path, modify(data), 0o600))
}

func flipLastBit(data []byte) []byte {
	data[len(data)-1] ^= 1
	return data
}
