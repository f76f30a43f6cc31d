package vfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
)

// ErrDetached reports that a path no longer names the directory that was pinned at it.
var ErrDetached = errors.New("the directory was unmounted, moved, removed or hidden by a mount")

// Pinned is the operating system's file system, accessed through the descriptors of
// pinned directories. A later mount, unmount or rename therefore cannot make a file
// appear missing, or redirect a write to the files of another directory.
//
// Pin, Unpin and Close must not run concurrently with other methods.
type Pinned struct {
	directories []pinnedDirectory // parents first
}

type pinnedDirectory struct {
	root *os.Root
	info os.FileInfo
}

// Pin opens the directory that path names now, unless path is pinned already.
func (p *Pinned) Pin(path string) error {
	if p.findIndex(path) >= 0 {
		return nil
	}
	root, err := os.OpenRoot(path)
	if err != nil {
		return err
	}
	info, err := root.Stat(".")
	if err != nil {
		return errors.Join(err, root.Close())
	}
	p.directories = append(p.directories, pinnedDirectory{root, info})
	return nil
}

// Unpin closes the descriptor of path, if it is pinned.
func (p *Pinned) Unpin(path string) {
	if index := p.findIndex(path); index >= 0 {
		_ = p.directories[index].root.Close() // It is read-only.
		p.directories = slices.Delete(p.directories, index, index+1)
	}
}

// CheckPaths returns ErrDetached if a path is absent or names another directory than the pinned one.
func (p *Pinned) CheckPaths() error {
	for _, directory := range p.directories {
		info, err := os.Stat(directory.root.Name() + string(filepath.Separator))
		if errors.Is(err, os.ErrNotExist) || err == nil && !os.SameFile(info, directory.info) {
			err = fmt.Errorf("%s: %w", directory.root.Name(), ErrDetached)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Close closes the descriptors. Later operations fail.
func (p *Pinned) Close() (err error) {
	for _, directory := range p.directories {
		err = errors.Join(err, directory.root.Close())
	}
	return err
}

func (p *Pinned) findIndex(path string) int {
	return slices.IndexFunc(p.directories, func(directory pinnedDirectory) bool { return directory.root.Name() == path })
}

// runOperation calls operation with the innermost pinned directory that contains path, and the name of path in it.
func (p *Pinned) runOperation(path string, operation func(root *os.Root, name string) error) error {
	for _, directory := range slices.Backward(p.directories) {
		if name, err := filepath.Rel(directory.root.Name(), path); err == nil && filepath.IsLocal(name) {
			if err := operation(directory.root, name); err != nil {
				return fmt.Errorf("%s: %w", directory.root.Name(), err)
			}
			return nil
		}
	}
	return fmt.Errorf("%s is outside the pinned directories", path)
}

func (p *Pinned) openFile(path string, flags int) (file *os.File, err error) {
	err = p.runOperation(path, func(root *os.Root, name string) error {
		file, err = root.OpenFile(name, flags|nonblockingFlag, fileMode)
		return err
	})
	return file, err
}

// Create implements FS.
func (p *Pinned) Create(path string) (File, error) {
	file, err := p.openFile(path, createFlags)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

// Overwrite durably replaces the content of an existing file in place, which is not atomic.
func (p *Pinned) Overwrite(path string, data []byte) error {
	file, err := p.openFile(path, os.O_WRONLY)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Truncate(int64(len(data))), file.Sync(), file.Close())
}

// Open implements FS. Unlike an os.Root, it follows a symbolic link out of the directory, such as one to a key.
func (p *Pinned) Open(path string) (file Reader, err error) {
	err = p.runOperation(path, func(root *os.Root, name string) error {
		if file, err = root.OpenFile(name, os.O_RDONLY|nonblockingFlag, 0); err != nil {
			if _, linkErr := root.Readlink(name); linkErr == nil {
				file, err = os.Open(path)
			}
		}
		return err
	})
	return file, err
}

// Rename implements FS for two paths in one directory.
func (p *Pinned) Rename(oldPath, newPath string) error {
	return p.runOperation(oldPath, func(root *os.Root, oldName string) error {
		newName, err := filepath.Rel(root.Name(), newPath)
		if err != nil {
			return err
		}
		return root.Rename(oldName, newName)
	})
}

// Remove implements FS for a path that is not pinned.
func (p *Pinned) Remove(path string) error { return p.runOperation(path, (*os.Root).Remove) }

// MakeDirectory implements FS.
func (p *Pinned) MakeDirectory(path string) error {
	return p.runOperation(path, func(root *os.Root, name string) error { return root.MkdirAll(name, directoryMode) })
}

// ListDirectory implements FS.
func (p *Pinned) ListDirectory(path string, visit func(name string) error) error {
	directory, err := p.openFile(path, os.O_RDONLY)
	if err != nil {
		return err
	}
	return visitNames(directory, visit)
}

// SyncDirectory implements FS. It does nothing on Windows, which cannot flush a read-only directory handle.
func (p *Pinned) SyncDirectory(path string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	directory, err := p.openFile(path, os.O_RDONLY)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// Stat implements FS.
func (p *Pinned) Stat(path string) (info Info, err error) {
	err = p.runOperation(path, func(root *os.Root, name string) error {
		info, err = convertInfo(root.Lstat(name))
		return err
	})
	return info, err
}

// GetBlockSize implements FS.
func (*Pinned) GetBlockSize(path string) (int64, error) { return OS{}.GetBlockSize(path) }
