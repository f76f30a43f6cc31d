package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/datadir"
	"github.com/nuvola-mesh/nuvola/internal/storage/store/vfs"
)

var ownFileNames = []string{datadir.LockFileName, datadir.MetadataFileName, keyFileName, backupKeyFileName, radiusFileName}

// visitDirectory calls visit for each entry of directory, which may be absent. An entry with a
// damaged inode has an unknown size, so it is described as an irregular file of maxPackLength.
func (s *Store) visitDirectory(directory string, visit func(path string, info vfs.Info) error) error {
	return ignoreNotExist(s.fileSystem.ListDirectory(directory, func(name string) error {
		path := filepath.Join(directory, name)
		info, err := s.fileSystem.Stat(path)
		if isMediaError(err) {
			info, err = vfs.Info{Mode: fs.ModeIrregular, ApparentSize: maxPackLength}, nil
		}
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
	if errors.Is(err, fs.ErrPermission) || isMediaError(err) {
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
		case name == recordsDirectoryName || name == nearDirectoryName && info.Mode.IsDir():
		case info.Mode.IsRegular() && isTemporaryName(name):
			obsoletePaths = append(obsoletePaths, path)
		case info.Mode.IsRegular() && name == TilesBlobName+metadataSuffix:
			usage.tilesBytes = s.blockSize.computeCharge(info)
		case info.Mode.IsRegular() && strings.HasSuffix(name, metadataSuffix):
			size := s.blockSize.computeCharge(info)
			usage.blobBytes += size
			usage.largestBlobBytes = max(usage.largestBlobBytes, size)
		case slices.Contains(ownFileNames, name):
			return s.addTreeSize(&usage.otherBytes, path, info)
		default:
			return s.addTreeSize(&usage.foreignBytes, path, info)
		}
		return nil
	})
	usage.otherBytes += usage.foreignBytes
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

// recordScan is the work that scanRecords leaves to Open.
type recordScan struct {
	obsoletePaths []string // not counted in the budget
}

// scanRecords fills in the catalog of the records directory during Open.
func (s *Store) scanRecords() (*recordScan, error) {
	scan, hasUnindexedFiles := new(recordScan), false
	err := s.visitDirectory(s.recordsDirectory, func(path string, info vfs.Info) error {
		if info.Mode.IsRegular() && s.blockSize.computeCharge(info) <= math.MaxUint32 {
			name := filepath.Base(path)
			if isTemporaryName(name) {
				scan.obsoletePaths = append(scan.obsoletePaths, path)
				return nil
			}
			if id, isRecord := parseRecordName(name); isRecord {
				if err := s.scanRecordFile(scan, id, info); !isMediaError(err) { // One bad sector must not stop the node.
					return err
				}
				s.addUnindexedFile(fileKey{id: id}, s.blockSize.computeCharge(info))
				hasUnindexedFiles = true
				return nil
			} else if number, isPack := parsePackName(name); isPack {
				return s.scanPack(number, info)
			}
		}
		if info.Mode == fs.ModeIrregular {
			s.unreadableCount.Add(1)
		}
		hasUnindexedFiles = true
		return s.addTreeSize(&s.budget.unindexedBytes, path, info)
	})
	if err != nil {
		return nil, err
	}
	size, err := s.measureFile(s.recordsDirectory)
	if ignoreNotExist(err) != nil {
		return nil, err
	}
	s.budget.directoryBytes = max(size, int64(s.blockSize))
	if s.index.entryCount == 0 && !hasUnindexedFiles && !s.budget.hasPacks && size > int64(s.blockSize) {
		// An ext4 directory never shrinks, so an empty one is recreated.
		s.budget.directoryBytes = int64(s.blockSize)
		scan.obsoletePaths = append(scan.obsoletePaths, s.recordsDirectory)
	}
	return scan, nil
}

// scanRecordFile verifies the header and length of a record's own file, but not
// its payload. The file takes precedence over a packed version of the record.
func (s *Store) scanRecordFile(scan *recordScan, id content.ID, info vfs.Info) error {
	path := s.getRecordPath(id)
	decoded, err := s.readFileHeader(path, id, info)
	if errors.Is(err, ErrCorrupt) {
		s.corruptCount.Add(1)
		scan.obsoletePaths = append(scan.obsoletePaths, path)
		return nil
	}
	if err != nil {
		return err
	}
	if packed, found := s.index.getEntry(id); found {
		s.dirtyPacks = append(s.dirtyPacks, packed.pack)
	}
	s.setEntry(indexEntry{id: id, tag: decoded.tag, size: uint32(s.blockSize.computeCharge(info))}, info.ApparentSize)
	return nil
}

// readFileHeader returns ErrCorrupt unless the file at path has the header of record id and the length that it states.
func (s *Store) readFileHeader(path string, id content.ID, info vfs.Info) (header, error) {
	file, err := s.fileSystem.Open(path)
	if err != nil {
		return header{}, err
	}
	defer file.Close()
	decoded, err := readHeader(file, id)
	if length := headerSize + int64(decoded.payloadLength); err == nil && info.ApparentSize != length {
		err = fmt.Errorf("%w: file has %d bytes, expected %d", ErrCorrupt, info.ApparentSize, length)
	}
	return decoded, err
}

// scanPack indexes the intact records of a pack that the index lacks. It verifies
// payloads too, so that a corrupt dead record cannot hide its replacement.
func (s *Store) scanPack(number packNumber, info vfs.Info) error {
	salvaged, err := s.salvagePack(number, nil)
	if err != nil {
		return err
	}
	if len(salvaged.records)+len(salvaged.unverified) == 0 {
		salvaged.damagedCount = max(salvaged.damagedCount, 1)
	}
	s.getLossCounter(salvaged.mediaError).Add(uint64(salvaged.damagedCount))
	s.addPackedRecords(number, salvaged.records)
	s.setPackFile(number, s.blockSize.computeCharge(info))
	if s.packs.byNumber[number].recordCount < len(salvaged.records)+len(salvaged.unverified)+salvaged.damagedCount {
		s.dirtyPacks = append(s.dirtyPacks, number)
	}
	return nil
}
