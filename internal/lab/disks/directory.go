package disks

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/store/vfs"
)

// The storage format, restated from its documentation so that a defect in the
// store's reader cannot hide a defect in its files.
const (
	recordDirectoryName   = "records"
	idOffset              = 4
	payloadChecksumOffset = 48
	recordHeaderSize      = 56
)

// Listing describes one data directory.
type Listing struct {
	// AllocatedBytes is what du reports for the whole directory.
	AllocatedBytes int64
	// RecordBytes is the sum of the lengths of the record files.
	RecordBytes int64
	Records     []Record
}

// Record is one record file.
type Record struct {
	ID   content.ID
	Size int64
}

// ListDirectory inspects a data directory, which may be in use or absent. With
// verifiesChecksums, it leaves out records whose payload is corrupt.
//
// It lists all names before it reads any size. Every file that it counts thus
// existed when the listing ended, so a file and its successor are never both
// counted unless they coexisted.
func ListDirectory(directory string, verifiesChecksums bool) (Listing, error) {
	var paths []string
	err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err == nil {
			paths = append(paths, path)
		}
		return IgnoreNotExist(err)
	})
	var listing Listing
	for index := 0; index < len(paths) && err == nil; index++ {
		err = IgnoreNotExist(listing.addFile(paths[index], verifiesChecksums))
	}
	return listing, err
}

// IgnoreNotExist returns nil for the error of a file that a running node has
// removed, and any other error unchanged.
func IgnoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (l *Listing) addFile(path string, verifiesChecksums bool) error {
	info, err := vfs.OS{}.Stat(path)
	if err != nil {
		return err
	}
	l.AllocatedBytes += info.AllocatedSize
	id, isRecord := parseRecordPath(path)
	if !isRecord {
		return nil
	}
	if verifiesChecksums {
		if data, err := os.ReadFile(path); err != nil || !isIntactRecord(id, data) {
			return err
		}
	}
	l.RecordBytes += info.ApparentSize
	l.Records = append(l.Records, Record{ID: id, Size: info.ApparentSize})
	return nil
}

func parseRecordPath(path string) (id content.ID, isRecord bool) {
	decoded, err := hex.DecodeString(filepath.Base(path))
	if err != nil || len(decoded) != len(id) || filepath.Base(filepath.Dir(path)) != recordDirectoryName {
		return id, false
	}
	return content.ID(decoded), true
}

func isIntactRecord(id content.ID, data []byte) bool {
	return len(data) > recordHeaderSize && content.ID(data[idOffset:]) == id &&
		binary.BigEndian.Uint32(data[payloadChecksumOffset:]) == crc32.Checksum(data[recordHeaderSize:], crc32.MakeTable(crc32.Castagnoli))
}
