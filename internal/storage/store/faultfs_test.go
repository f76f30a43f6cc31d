package store

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/nuvola-mesh/nuvola/internal/storage/store/vfs"
)

// inode holds the content of a file. Only syncedData survives a power loss.
type inode struct{ writtenData, syncedData []byte }

// faultFS wraps the operating system's file system, so allocated sizes are real.
// It injects errors, and tracks durability itself instead of calling fsync.
type faultFS struct {
	vfs.OS
	// injectError runs before each operation, and its error fails the operation.
	// Change it only while the store is idle.
	injectError func(operation, path string) error

	mutex               sync.Mutex
	current, durable    map[string]*inode // by path
	unsyncedDirectories []string
}

func injectNoError(string, string) error { return nil }

func newFaultFS() *faultFS {
	return &faultFS{injectError: injectNoError, current: map[string]*inode{}, durable: map[string]*inode{}}
}

// failOperation makes every operation of the given name return err.
func (f *faultFS) failOperation(name string, err error) {
	f.injectError = func(operation, _ string) error {
		if operation == name {
			return err
		}
		return nil
	}
}

func (f *faultFS) runOperation(operation, path string, action func() error) error {
	if err := f.injectError(operation, path); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return action()
}

func (f *faultFS) Create(path string) (vfs.File, error) {
	file := &faultFile{fileSystem: f, path: path, inode: new(inode)}
	return file, f.runOperation("create", path, func() (err error) {
		f.current[path] = file.inode
		file.File, err = f.OS.Create(path)
		return err
	})
}

func (f *faultFS) Rename(oldPath, newPath string) error {
	return f.runOperation("rename", newPath, func() error {
		f.current[newPath], f.current[oldPath] = f.current[oldPath], nil
		return f.OS.Rename(oldPath, newPath)
	})
}

func (f *faultFS) Remove(path string) error {
	return f.runOperation("remove", path, func() error {
		f.current[path] = nil
		return f.OS.Remove(path)
	})
}

func (f *faultFS) MakeDirectory(path string) error {
	return f.runOperation("mkdir", path, func() error {
		if _, err := os.Stat(path); err != nil {
			f.unsyncedDirectories = append(f.unsyncedDirectories, path)
		}
		return f.OS.MakeDirectory(path)
	})
}

func (f *faultFS) SyncDirectory(directory string) error {
	return f.runOperation("syncdir", directory, func() error {
		isChild := func(path string) bool { return filepath.Dir(path) == directory }
		for path, file := range f.current {
			if isChild(path) {
				f.durable[path] = file
			}
		}
		f.unsyncedDirectories = slices.DeleteFunc(f.unsyncedDirectories, isChild)
		return nil
	})
}

func (f *faultFS) Stat(path string) (vfs.Info, error) {
	if err := f.injectError("stat", path); err != nil {
		return vfs.Info{}, err
	}
	return f.OS.Stat(path)
}

func (f *faultFS) ListDirectory(path string, visit func(string) error) error {
	if err := f.injectError("list", path); err != nil {
		return err
	}
	return f.OS.ListDirectory(path, visit)
}

func (f *faultFS) Open(path string) (vfs.Reader, error) {
	if err := f.injectError("open", path); err != nil {
		return nil, err
	}
	file, err := f.OS.Open(path)
	return faultReader{file, f, path}, err
}

// simulatePowerLoss drops all unsynced file content. It reverts each unsynced
// change of a directory entry unless keepEntry returns true.
func (f *faultFS) simulatePowerLoss(keepEntry func() bool) (err error) {
	for _, path := range slices.Sorted(maps.Keys(f.current)) {
		file := f.current[path]
		if file != f.durable[path] && !keepEntry() {
			file = f.durable[path]
		}
		if slices.Contains(f.unsyncedDirectories, filepath.Dir(path)) {
			file = nil
		}
		if file == f.current[path] && (file == nil || len(file.syncedData) == len(file.writtenData)) {
			continue
		}
		f.current[path] = file
		err = errors.Join(err, os.RemoveAll(path))
		if file != nil {
			file.writtenData = file.syncedData
			err = errors.Join(err, os.WriteFile(path, file.syncedData, 0o600))
		}
	}
	f.durable = maps.Clone(f.current)
	return err
}

type faultReader struct {
	vfs.Reader
	fileSystem *faultFS
	path       string
}

func (r faultReader) Read(buffer []byte) (int, error) {
	if err := r.fileSystem.injectError("read", r.path); err != nil {
		return 0, err
	}
	return r.Reader.Read(buffer)
}

type faultFile struct {
	vfs.File
	fileSystem *faultFS
	path       string
	inode      *inode
}

// Write writes half of data before it returns an injected error.
func (f *faultFile) Write(data []byte) (int, error) {
	injectedError := f.fileSystem.injectError("write", f.path)
	if injectedError != nil {
		data = data[:len(data)/2]
	}
	f.inode.writtenData = append(f.inode.writtenData, data...)
	length, err := f.File.Write(data)
	return length, errors.Join(injectedError, err)
}

func (f *faultFile) StartWriteback() {}

func (f *faultFile) Sync() error {
	return f.fileSystem.runOperation("sync", f.path, func() error {
		f.inode.syncedData = f.inode.writtenData
		return nil
	})
}

func (f *faultFile) Close() error {
	return errors.Join(f.fileSystem.injectError("close", f.path), f.File.Close())
}
