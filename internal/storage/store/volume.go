package store

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/nuvola-mesh/nuvola/internal/base/datadir"
	"github.com/nuvola-mesh/nuvola/internal/storage/store/vfs"
)

// pinDirectory binds the store to the directory that it has locked, and to its records directory if that exists.
func (s *Store) pinDirectory(path string) (err error) {
	if s.directory, err = filepath.EvalSymlinks(path); err != nil {
		return err
	}
	s.recordsDirectory = s.getRootPath(recordsDirectoryName)
	return errors.Join(s.pinned.Pin(s.directory), ignoreNotExist(s.pinned.Pin(s.recordsDirectory)), s.directoryLock.CheckLock())
}

// createRecordsDirectory runs only during Open.
func (s *Store) createRecordsDirectory() error {
	if err := s.fileSystem.MakeDirectory(s.recordsDirectory); err != nil {
		return err
	}
	return s.pinned.Pin(s.recordsDirectory)
}

// IsReplaced reports whether the store's path now names another data directory, or one with another records
// directory, as after a late mount. The store never accesses those files, so the caller must open the path again.
// Until then, and while the path names no data directory, Put fails and starts a write fault.
func (s *Store) IsReplaced() bool {
	// The second check excludes the same directory's return after the first.
	return s.pinned.CheckPaths() != nil && s.canReopen() && s.pinned.CheckPaths() != nil
}

// canReopen reports whether the path has a data directory whose records are present, or were removed and cannot return.
func (s *Store) canReopen() bool {
	if _, err := os.Stat(s.getRootPath(datadir.MetadataFileName)); err != nil {
		return false
	}
	info, err := os.Stat(s.recordsDirectory)
	if errors.Is(err, os.ErrNotExist) {
		return errors.Is(s.pinned.ListDirectory(s.recordsDirectory, func(string) error { return os.ErrExist }), os.ErrNotExist)
	}
	return err == nil && info.IsDir()
}

// CountFilesAtPath returns the number of record files that the store's path now leads to, or 0 if they cannot be listed.
func (s *Store) CountFilesAtPath() (fileCount int) {
	_ = vfs.OS{}.ListDirectory(s.recordsDirectory, func(string) error {
		fileCount++
		return nil
	})
	return fileCount
}
