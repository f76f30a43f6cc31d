// Package vfs is the file system interface of the store and its implementation
// on the operating system. Tests wrap it to inject errors and power loss.
// An FS is safe for concurrent use; a File is not.
package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/nuvola-mesh/nuvola/internal/base/atomicfile"
)

// The data directory contains a private key, so only its owner has access.
const (
	fileMode      = 0o600
	directoryMode = 0o700
)

const createFlags = os.O_WRONLY | os.O_CREATE | os.O_EXCL

// listBatchLength record names take 80 kB.
const listBatchLength = 1024

// FS is the set of file system operations that the store performs.
type FS interface {
	// Create creates a file with mode 0600 and fails if path exists.
	Create(path string) (File, error)
	// Open opens path for reading. The store reads past a bad sector if the result is an io.Seeker.
	Open(path string) (Reader, error)
	// Rename atomically replaces newPath with oldPath.
	Rename(oldPath, newPath string) error
	// Remove deletes a file or an empty directory.
	Remove(path string) error
	// MakeDirectory creates a directory with mode 0700 unless it exists.
	MakeDirectory(path string) error
	// ListDirectory calls visit with each entry name of a directory, in any
	// order and in bounded memory, until visit returns an error.
	ListDirectory(path string, visit func(name string) error) error
	// SyncDirectory makes the creations, renames and removals in path durable.
	SyncDirectory(path string) error
	// Stat describes path without following a symbolic link.
	Stat(path string) (Info, error)
	// GetBlockSize returns the allocation unit of the file system of path.
	GetBlockSize(path string) (int64, error)
}

// Reader is a file that is open for reading.
type Reader interface {
	io.ReadCloser
	io.ReaderAt
}

// File is a new file that is open for writing.
type File interface {
	io.WriteCloser
	// Truncate sets the length of the file, and leaves the write offset unchanged.
	Truncate(length int64) error
	// StartWriteback asks the kernel to start writing the file's data, without
	// waiting. It is only a hint: Sync provides durability and reports errors.
	StartWriteback()
	// Sync makes the file's content durable.
	Sync() error
}

// Info describes a directory entry.
type Info struct {
	Mode          fs.FileMode
	ApparentSize  int64 // length in bytes
	AllocatedSize int64 // bytes that du reports
}

// OS is the operating system's file system.
type OS struct{}

type osFile struct{ *os.File }

// Create implements FS.
func (OS) Create(path string) (File, error) {
	file, err := os.OpenFile(path, createFlags, fileMode)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

// Open implements FS.
func (OS) Open(path string) (Reader, error) { return os.Open(path) }

// Rename implements FS.
func (OS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Remove implements FS.
func (OS) Remove(path string) error { return os.Remove(path) }

// MakeDirectory implements FS.
func (OS) MakeDirectory(path string) error { return os.MkdirAll(path, directoryMode) }

// ListDirectory implements FS.
func (OS) ListDirectory(path string, visit func(name string) error) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return visitNames(directory, visit)
}

// visitNames calls visit with each entry name of directory, and closes it.
func visitNames(directory *os.File, visit func(name string) error) error {
	defer directory.Close()
	for {
		names, err := directory.Readdirnames(listBatchLength)
		if errors.Is(err, io.EOF) {
			return nil
		}
		for index := 0; index < len(names) && err == nil; index++ {
			err = visit(names[index])
		}
		if err != nil {
			return err
		}
	}
}

// SyncDirectory implements FS.
func (OS) SyncDirectory(path string) error { return atomicfile.SyncDirectory(path) }

// Stat implements FS.
func (OS) Stat(path string) (Info, error) { return convertInfo(os.Lstat(path)) }

func convertInfo(info fs.FileInfo, err error) (Info, error) {
	if err != nil {
		return Info{}, err
	}
	return Info{Mode: info.Mode(), ApparentSize: info.Size(), AllocatedSize: getAllocatedSize(info)}, nil
}
