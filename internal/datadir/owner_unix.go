//go:build unix

package datadir

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// restoreOwner gives the files that root has created in another user's directory to
// that user, who could not open them otherwise. No process replaces the lock file, so
// its owner is the user that created the data.
func (d *Directory) restoreOwner() error {
	if os.Geteuid() != 0 || !d.lock.Locked() || d.CheckLock() != nil {
		return nil //nolint:nilerr // The path does not name a directory that root has locked.
	}
	root, err := os.OpenRoot(d.path)
	if err != nil {
		return err
	}
	defer root.Close()
	directory, directoryErr := getSystemInfo(root, ".")
	owner, err := getSystemInfo(root, LockFileName)
	if err = errors.Join(directoryErr, err); err != nil || owner.Uid == 0 || owner.Uid != directory.Uid {
		return err
	}
	return fs.WalkDir(root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		if name == "lost+found" {
			return fs.SkipDir
		}
		if err != nil {
			return err
		}
		// A second link may name a file of root's outside the directory.
		if file, err := getSystemInfo(root, name); err != nil || file.Uid != 0 || !entry.IsDir() && file.Nlink > 1 {
			return err
		}
		return root.Lchown(name, int(owner.Uid), int(owner.Gid))
	})
}

func getSystemInfo(root *os.Root, name string) (*syscall.Stat_t, error) {
	info, err := root.Lstat(name)
	if err != nil {
		return nil, err
	}
	return info.Sys().(*syscall.Stat_t), nil
}
