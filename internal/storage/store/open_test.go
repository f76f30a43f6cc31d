package store

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/base/datadir"
)

func requireMessage(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected one that contains %q", err, expected)
	}
}

// requireRefusal checks that Open fails with expectedMessage and changes no file.
func requireRefusal(t *testing.T, f *fixture, expectedMessage string) {
	t.Helper()
	before := describeDirectory(f.options.Directory)
	requireMessage(t, f.reopenStore(), expectedMessage)
	requireEqual(t, "directory content", describeDirectory(f.options.Directory), before)
}

func TestOpenRefusesCapBelowMinimum(t *testing.T) {
	for _, capBytes := range []int64{math.MinInt64, 0, MinCap - 1} {
		requireRefusal(t, newFixture(t.TempDir(), capBytes), fmt.Sprint("the minimum is ", MinCap))
	}
}

func TestOpenRefusesUnusableDirectory(t *testing.T) {
	f := openFixture(t, MinCap)
	requireRefusal(t, &fixture{options: f.options}, f.options.Directory) // Locked by f.
	f.options.NetworkID[0]++
	requireRefusal(t, f, "network")
	f.options.Directory = t.TempDir()
	requireSuccess(t, os.WriteFile(filepath.Join(f.options.Directory, "notes.txt"), []byte("text"), 0o600))
	requireRefusal(t, f, f.options.Directory)
}

func TestOpenAcceptsMountPointAndInterruptedInitialization(t *testing.T) {
	directory := t.TempDir()
	requireSuccess(t, os.Mkdir(filepath.Join(directory, "lost+found"), 0o700))
	for _, name := range []string{datadir.LockFileName, ".directory.json.1.nuvola-tmp"} {
		requireSuccess(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	}
	opened, err := Open(Options{Directory: directory, Cap: MinCap})
	requireSuccess(t, err)
	requireSuccess(t, opened.Close())
}

func TestDrainToSmallerCap(t *testing.T) {
	f := openFixture(t, 2*MinCap)
	state := make([]byte, 300_000)
	records := f.fillStore(t, 100_000)
	requireSuccess(t, f.WriteMetadata("state", state))
	f.options.Cap = MinCap
	requireRefusal(t, f, "nuvola drain")

	f.options.AllowOverCap = true
	for _, f.options.Cap = range []int64{0, MinCap} {
		requireSuccess(t, f.reopenStore())
		requireSuccess(t, f.WriteMetadata("state", state), f.SetRadius(0), f.putRecord(records[0]))
		requireError(t, f.putRecord(f.moveToDistance(makeRecord(0, 1), 0)), ErrFull)
	}
	for ; f.GetUsage().RecordBytes > f.GetUsage().RecordCapacity; records = records[1:] {
		requireSuccess(t, f.Evict(records[0].ID))
	}
	f.options.AllowOverCap = false
	requireSuccess(t, f.Close(), f.faults.simulatePowerLoss(dropEveryEntry), f.reopenStore())
	requireSuccess(t, f.WriteMetadata("state", state))
	f.requireRecords(t, records...)
}

func TestKeyIsRecoveredFromEitherCopy(t *testing.T) {
	f := openFixture(t, MinCap)
	nodeID := f.NodeID()
	requireEqual(t, "node ID", nodeID, sha256.Sum256(f.PrivateKey().Public().(ed25519.PublicKey)))
	paths := []string{f.getRootPath(keyFileName), f.getRootPath(backupKeyFileName)}
	for _, path := range paths {
		modifyFile(t, path, flipLastBit)
		requireSuccess(t, f.reopenStore(), os.Remove(path), f.reopenStore())
		requireEqual(t, "node ID", f.NodeID(), nodeID)
		info, err := os.Stat(path)
		requireSuccess(t, err)
		if runtime.GOOS != "windows" {
			requireEqual(t, "key file mode", info.Mode().Perm(), 0o600)
		}
	}
	otherKey, err := os.ReadFile(openFixture(t, MinCap).getRootPath(keyFileName))
	requireSuccess(t, err, os.WriteFile(paths[0], otherKey, 0o600))
	requireRefusal(t, f, "different keys")
	for _, path := range paths {
		modifyFile(t, path, flipLastBit)
	}
	requireRefusal(t, f, "valid key")
}

func TestOpenToleratesCorruptFiles(t *testing.T) {
	f := openFixture(t, MinCap)
	intact, truncated, unreadable := makeRecord(0, 600), makeRecord(1, unpackedSize), makeRecord(2, unpackedSize)
	requireSuccess(t, f.Put([]Record{intact, truncated, unreadable})...)
	requireSuccess(t, f.SetRadius(5), f.WriteMetadata("state", []byte("first")))
	modifyFile(t, f.getRootPath(radiusFileName), flipLastBit)
	modifyFile(t, f.getRootPath("state"+metadataSuffix), flipLastBit)
	modifyFile(t, f.getRecordPath(truncated.ID), func(data []byte) []byte { return data[:100] })
	f.faults.injectError = func(operation, path string) error {
		if operation == "read" && path == f.getRecordPath(unreadable.ID) {
			return syscall.EIO
		}
		return nil
	}
	requireSuccess(t, f.reopenStore())

	requireEqual(t, "radius", f.Radius(), math.MaxUint64)
	_, err := f.ReadMetadata("state")
	requireError(t, err, ErrCorrupt)
	_, err = os.Stat(f.getRecordPath(truncated.ID))
	requireError(t, err, fs.ErrNotExist)
	requireEqual(t, "CorruptCount", f.GetUsage().CorruptCount, 3)
	requireEqual(t, "RecordCount", f.GetUsage().RecordCount, 1)
	f.requireExactUsage(t)

	f.faults.injectError = injectNoError
	requireSuccess(t, f.WriteMetadata("state", []byte("second")), f.reopenStore())
	f.requireRecords(t, intact, unreadable)
}

func TestForeignFilesAreCountedAndKept(t *testing.T) {
	f := openFixture(t, 2*MinCap)
	names := []string{"notes.tmp", ".nuvola-tmp-notes", "photos/1/a.jpg", "records/notes", "records/" + strings.Repeat("AB", 32)}
	for _, name := range names {
		path := f.getRootPath(name)
		requireSuccess(t, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600), os.Truncate(path, 400_000))
	}
	requireSuccess(t, f.reopenStore())
	f.fillStore(t, 50_000)
	requireSuccess(t, f.WriteMetadata("state", make([]byte, 300_000)))
	f.checkCap(t)
	f.requireExactUsage(t)
	for _, name := range names {
		_, err := os.Stat(f.getRootPath(name))
		requireSuccess(t, err)
	}
}
