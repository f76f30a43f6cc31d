package store

import (
	"bytes"
	"errors"
	"io"
)

// sectorSize is the unit in which the page cache reads a disk, and so reports EIO.
const sectorSize = 4096

// packContent is what can be read of a pack.
type packContent struct {
	records []Record
	// damagedCount is the number of records that are known to be damaged.
	damagedCount int
	// mediaError is set if a sector is unreadable.
	mediaError error
}

// isUnreadable reports whether EIO hides every record. The whole disk may be failing for
// a while, so such a file is kept for the next Open.
func (c packContent) isUnreadable() bool {
	return c.mediaError != nil && len(c.records) == 0
}

// salvagePack returns the intact records of a pack that may be damaged. isAuthentic may be nil.
func (s *Store) salvagePack(number packNumber, isAuthentic func(Record) bool) (packContent, error) {
	records, corruptCount, err := s.readPack(number, nil)
	if corruptCount == 0 && !isMediaError(err) {
		return packContent{records: records}, err
	}
	data, err := s.readSectors(s.getPackPath(number))
	if err != nil && !isMediaError(err) {
		return packContent{}, err
	}
	records, corruptCount = searchRecords(data, isAuthentic)
	return packContent{records, corruptCount, err}, nil
}

// readSectors returns a pack's bytes with zeros for its unreadable sectors, and their error.
func (s *Store) readSectors(path string) (data []byte, mediaError error) {
	file, err := s.fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data = make([]byte, maxPackLength)
	for offset := 0; offset < len(data); offset += sectorSize {
		length, err := io.ReadFull(file, data[offset:offset+sectorSize])
		switch seeker, canSeek := file.(io.Seeker); {
		case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
			return data[:offset+length], mediaError
		case isMediaError(err) && canSeek:
			mediaError = err
			_, err = seeker.Seek(int64(offset+sectorSize), io.SeekStart)
		}
		if err != nil {
			return data[:offset+sectorSize], err
		}
	}
	return data, mediaError
}

// searchRecords is like decodePack, but searches for the next header after a corrupt one.
// That can find a forged record inside a payload, so isAuthentic must accept all later records.
func searchRecords(data []byte, isAuthentic func(Record) bool) (records []Record, corruptCount int) {
	for isAligned := true; len(data) > 0; {
		reader := bytes.NewReader(data)
		decoded, err := readAnyHeader(reader)
		length := headerSize + int(decoded.payloadLength)
		hasHeader := err == nil && length <= min(len(data), maxPackedLength)
		found := Record{ID: decoded.id, Tag: decoded.tag}
		if hasHeader {
			found.Data, err = readCheckedPayload(reader, decoded)
		}
		switch {
		case hasHeader && err == nil && (isAligned || isAuthentic != nil && isAuthentic(found)):
			records = append(records, found)
		case hasHeader && isAligned:
			corruptCount++
		default:
			if isAligned {
				isAligned, corruptCount = false, corruptCount+1
			}
			if length = 1 + bytes.Index(data[1:], []byte(fileMagic)); length == 0 {
				return records, corruptCount
			}
		}
		data = data[length:]
	}
	return records, corruptCount
}

// RepairPacks indexes the authentic records after the damage that Open found in packs, and
// rewrites those packs. With Options.IsAuthentic, call it once before any other write or read of a record.
func (s *Store) RepairPacks() {
	s.lockWriter()
	defer s.unlockWriter()
	for _, number := range s.dirtyPacks {
		salvaged, _ := s.salvagePack(number, s.isAuthentic) // After an error, purgePacks keeps the file.
		s.updateState(func() { s.addPackedRecords(number, salvaged.records) })
		s.purgePacks(number)
	}
	s.dirtyPacks = nil
}
