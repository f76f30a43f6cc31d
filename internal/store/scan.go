package store

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/store/vfs"
)

// visitDirectory calls visit for each entry of directory, which may be absent.
func (s *Store) visitDirectory(directory string, visit func(path string, info vfs.Info) error) error {
	return ignoreNotExist(s.fileSystem.ListDirectory(directory, func(name string) error {
		path := filepath.Join(directory, name)
		info, err := s.fileSystem.Stat(path)
		if err == nil {
			err = visit(path, info)
		}
		return ignoreNotExist(err)
	}))
}

func (s *Store) measureFile(path string) (int64, error) {
	info, err := s.fileSystem.Stat(path)
	return s.blockSize.computeCharge(info), err
}

// addTreeSize adds the size of path and its descendants to total. A directory
// without read permission, such as lost+found, counts without its content.
func (s *Store) addTreeSize(total *int64, path string, info vfs.Info) error {
	*total += s.blockSize.computeCharge(info)
	if !info.Mode.IsDir() {
		return nil
	}
	err := s.visitDirectory(path, func(path string, info vfs.Info) error { return s.addTreeSize(total, path, info) })
	if errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}

// measureRecordsDirectory updates directoryBytes. It requires writeLock.
func (s *Store) measureRecordsDirectory() error {
	size, err := s.measureFile(s.recordsDirectory)
	if err == nil {
		s.updateState(func() { s.budget.directoryBytes = size })
	}
	return err
}

// scanRoot measures everything outside the records directory, except for the
// temporary files, whose paths it returns.
func (s *Store) scanRoot() (usage rootUsage, obsoletePaths []string, err error) {
	if usage.otherBytes, err = s.measureFile(s.directory); err != nil {
		return usage, nil, err
	}
	err = s.visitDirectory(s.directory, func(path string, info vfs.Info) error {
		switch name := filepath.Base(path); {
		case name == recordsDirectoryName:
		case info.Mode.IsRegular() && isTemporaryName(name):
			obsoletePaths = append(obsoletePaths, path)
		case info.Mode.IsRegular() && strings.HasSuffix(name, metadataSuffix):
			size := s.blockSize.computeCharge(info)
			usage.blobBytes += size
			usage.largestBlobBytes = max(usage.largestBlobBytes, size)
		default:
			return s.addTreeSize(&usage.otherBytes, path, info)
		}
		return nil
	})
	return usage, obsoletePaths, err
}

// measureRoot removes temporary files outside the records directory and updates
// the budget with the remaining files. It requires writeLock.
func (s *Store) measureRoot() error {
	usage, obsoletePaths, err := s.scanRoot()
	if err := errors.Join(err, s.removeFiles(obsoletePaths)); err != nil {
		return err
	}
	s.updateState(func() { s.budget.root, s.budget.rootWriteBytes = usage, 0 })
	return nil
}

func (s *Store) removeFiles(paths []string) error {
	for _, path := range paths {
		if err := s.removeFile(path); err != nil {
			return err
		}
	}
	return nil
}

// scanRecords fills in the index and the budget of the records directory during
// Open. It returns, uncounted, the paths that Open must remove.
func (s *Store) scanRecords() (obsoletePaths []string, err error) {
	hasUnindexedFiles := false
	err = s.visitDirectory(s.recordsDirectory, func(path string, info vfs.Info) error {
		name := filepath.Base(path)
		if info.Mode.IsRegular() && isTemporaryName(name) {
			obsoletePaths = append(obsoletePaths, path)
			return nil
		}
		if id, isRecord := parseRecordName(name); isRecord && info.Mode.IsRegular() {
			switch entry, err := s.readEntry(id, info); {
			case err == nil:
				s.index.setEntry(entry)
				s.budget.recordBytes += entry.Size
				return nil
			case errors.Is(err, ErrCorrupt):
				s.corruptCount.Add(1)
				obsoletePaths = append(obsoletePaths, path)
				return nil
			case !isMediaError(err): // One bad sector must not stop the node.
				return err
			}
		}
		hasUnindexedFiles = true
		return s.addTreeSize(&s.budget.unindexedBytes, path, info)
	})
	if err != nil {
		return nil, err
	}
	info, err := s.fileSystem.Stat(s.recordsDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	s.budget.directoryBytes = max(s.blockSize.computeCharge(info), int64(s.blockSize))
	if s.index.entryCount == 0 && !hasUnindexedFiles && s.budget.directoryBytes > int64(s.blockSize) {
		// An ext4 directory never shrinks, so an empty one is recreated.
		s.budget.directoryBytes = int64(s.blockSize)
		obsoletePaths = append(obsoletePaths, s.recordsDirectory)
	}
	return obsoletePaths, nil
}

// readEntry verifies the header and length of a record file, but not its payload.
func (s *Store) readEntry(id content.ID, info vfs.Info) (Entry, error) {
	file, err := s.fileSystem.Open(s.getRecordPath(id))
	if err != nil {
		return Entry{}, err
	}
	defer file.Close()
	decoded, err := readHeader(file, id)
	if err != nil {
		return Entry{}, err
	}
	if info.ApparentSize != headerSize+int64(decoded.payloadLength) {
		return Entry{}, ErrCorrupt
	}
	return Entry{ID: id, Size: s.blockSize.computeCharge(info), Tag: decoded.tag}, nil
}
