package disks

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/store/vfs"
)

// The storage format, restated from its documentation so that a defect in the
// store's reader cannot hide a defect in its files.
const (
	recordDirectoryName   = "records"
	nearDirectoryName     = "near-copies"
	packPrefix            = "pack-"
	idOffset              = 4
	lengthOffset          = 44
	payloadChecksumOffset = 48
	headerChecksumOffset  = 52
	recordHeaderSize      = 56
)

// Listing describes one data directory.
type Listing struct {
	// AllocatedBytes is what du reports for the whole directory.
	AllocatedBytes int64
	// RecordBytes is the sum of the lengths of the records, with their headers.
	RecordBytes int64
	Records     []Record
	// NearCopies are not verified, and count in neither Records nor RecordBytes.
	NearCopies []Record
}

// Record is one stored record: Size bytes, with its header, at Offset in the file Path.
type Record struct {
	ID           content.ID
	Path         string
	Offset, Size int64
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
	if id, isRecord := parseRecordPath(path); isRecord && filepath.Base(filepath.Dir(path)) == nearDirectoryName {
		l.NearCopies = append(l.NearCopies, Record{ID: id, Path: path, Size: info.ApparentSize})
	}
	if !info.Mode.IsRegular() || filepath.Base(filepath.Dir(path)) != recordDirectoryName {
		return nil
	}
	if id, isRecord := parseRecordPath(path); isRecord && !verifiesChecksums {
		l.addRecord(Record{ID: id, Path: path, Size: info.ApparentSize})
		return nil
	}
	if verifiesChecksums {
		return ReadRecords(path, func(record Record, data []byte) {
			if isIntactRecord(record.ID, data) {
				l.addRecord(record)
			}
		})
	}
	if !isPackPath(path) {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return visitPack(path, file, l.addRecord)
}

func (l *Listing) addRecord(record Record) {
	l.RecordBytes += record.Size
	l.Records = append(l.Records, record)
}

// ReadRecords calls visit with each record of a file in the records directory,
// and with those of its bytes, header included, that the file has.
func ReadRecords(path string, visit func(record Record, data []byte)) error {
	id, isRecord := parseRecordPath(path)
	if !isRecord && !isPackPath(path) {
		return nil
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if isRecord {
		visit(Record{ID: id, Path: path, Size: int64(len(data))}, data)
		return nil
	}
	return visitPack(path, bytes.NewReader(data), func(record Record) {
		visit(record, data[record.Offset:min(record.Offset+record.Size, int64(len(data)))])
	})
}

// visitPack visits the records of a pack up to its end or its first invalid header.
func visitPack(path string, file io.ReaderAt, visit func(Record)) error {
	header := make([]byte, recordHeaderSize)
	for record := (Record{Path: path}); ; record.Offset += record.Size {
		_, err := file.ReadAt(header, record.Offset)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil || !matchesChecksum(header[headerChecksumOffset:], header[:headerChecksumOffset]) {
			return err
		}
		record.ID, record.Size = content.ID(header[idOffset:]), recordHeaderSize+int64(binary.BigEndian.Uint32(header[lengthOffset:]))
		visit(record)
	}
}

func isPackPath(path string) bool { return strings.HasPrefix(filepath.Base(path), packPrefix) }

func parseRecordPath(path string) (id content.ID, isRecord bool) {
	decoded, err := hex.DecodeString(filepath.Base(path))
	if err != nil || len(decoded) != len(id) {
		return id, false
	}
	return content.ID(decoded), true
}

func matchesChecksum(checksum, data []byte) bool {
	return binary.BigEndian.Uint32(checksum) == crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
}

func isIntactRecord(id content.ID, data []byte) bool {
	return len(data) > recordHeaderSize && content.ID(data[idOffset:]) == id &&
		matchesChecksum(data[payloadChecksumOffset:], data[recordHeaderSize:])
}
