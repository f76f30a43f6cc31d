//go:build unix

package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/ethereum/go-ethereum/common"
)

func TestRootLeavesFilesToOwnerOfDirectory(t *testing.T) {
	const ownerID = 61234
	path, outsidePath := t.TempDir(), filepath.Join(t.TempDir(), "outside")
	lockPath, recordPath := filepath.Join(path, LockFileName), filepath.Join(path, "records", "pack-1")
	if err := errors.Join(os.WriteFile(lockPath, nil, 0o600), os.Chown(lockPath, ownerID, ownerID), os.Chown(path, ownerID, ownerID)); err != nil {
		t.Skipf("changing an owner needs root: %v", err)
	}
	linkedPath := filepath.Join(t.TempDir(), "pack-2")
	directory, err := Open(path, "node", common.Hash{})
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(
		os.Mkdir(filepath.Dir(recordPath), 0o700), os.WriteFile(recordPath, nil, 0o600), os.WriteFile(outsidePath, nil, 0o600),
		os.WriteFile(linkedPath, nil, 0o600), os.Chown(filepath.Dir(linkedPath), ownerID, ownerID),
		os.Symlink(filepath.Dir(linkedPath), directory.JoinPath("own-directory")), os.Symlink(filepath.Dir(outsidePath), directory.JoinPath("foreign-directory")),
		os.Symlink(outsidePath, directory.JoinPath("symbolic-link")), os.Link(outsidePath, directory.JoinPath("hard-link")), directory.Close(),
	); err != nil {
		t.Fatal(err)
	}
	for path, expected := range map[string]uint32{linkedPath: ownerID, recordPath: ownerID, filepath.Dir(recordPath): ownerID, directory.JoinPath(MetadataFileName): ownerID, outsidePath: 0} {
		var info syscall.Stat_t
		if err := syscall.Stat(path, &info); err != nil || info.Uid != expected {
			t.Errorf("%s has owner %d and error %v, expected owner %d", path, info.Uid, err, expected)
		}
	}
}
