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
	info, err := d.lock.Stat()
	if err != nil || info.Sys().(*syscall.Stat_t).Uid == 0 {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		// A subdirectory may be a link to another disk.
		if entry.Type() != fs.ModeSymlink {
			continue
		}
		if target, statErr := os.Stat(d.JoinPath(entry.Name())); statErr == nil && target.IsDir() {
			err = errors.Join(err, changeOwner(d.JoinPath(entry.Name()), owner))
		}
	}
	return errors.Join(err, changeOwner(d.path, owner))
}

// changeOwner gives root's files below path to owner, but only if owner has that directory: it may have chosen path through a link.
func changeOwner(path string, owner *syscall.Stat_t) error {
	root, err := os.OpenRoot(path)
	if err != nil {
		return err
	}
	defer root.Close()
	if directory, err := getSystemInfo(root, "."); err != nil || directory.Uid != owner.Uid {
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
