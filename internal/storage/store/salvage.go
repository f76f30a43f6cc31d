package store

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/nuvola-mesh/nuvola/content"
)

// sectorSize is the unit in which the page cache reads a disk, and so reports EIO.
const sectorSize = 4096

// unverifiedMarker precedes the unverified records of a pack. It is no valid header, so no reader trusts what follows.
const unverifiedMarker = "unverified"

// packContent is what can be read of a pack.
type packContent struct {
	records []Record
	// alignedCount is the number of records that precede the first damaged header or unverifiedMarker.
	alignedCount int
	// unverified has the later records whose checksums match, but that are not known to be authentic.
	unverified []Record
	// damagedCount is the number of records that are known to be damaged.
	damagedCount int
	// mediaError is set if a sector is unreadable.
	mediaError error
}

// isUnreadable reports whether EIO hides every record. The whole disk may be failing for
// a while, so such a file is kept for RereadFiles.
func (c packContent) isUnreadable() bool {
	return c.mediaError != nil && len(c.records) == 0
}

// salvagePack returns the intact records of a pack that may be damaged. isAuthentic may be nil.
func (s *Store) salvagePack(number packNumber, isAuthentic func(Record) bool) (packContent, error) {
	records, corruptCount, err := s.readPack(number, nil)
	if corruptCount == 0 && !isMediaError(err) {
		return packContent{records: records, alignedCount: len(records)}, err
	}
	data, err := s.readSectors(s.getPackPath(number))
	if err != nil && !isMediaError(err) {
		return packContent{}, err
	}
	salvaged := searchRecords(data, isAuthentic)
	salvaged.mediaError = err
	return salvaged, nil
}

// readSectors returns a pack's bytes with zeros for its unreadable sectors, and their error.
func (s *Store) readSectors(path string) (data []byte, mediaError error) {
	file, err := s.fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data = make([]byte, 2*maxPackLength+sectorSize) // Live and unverified records have maxPackLength each.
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

// searchRecords is like decodePack, but searches for the next header after a corrupt one. That
// can find a forged record inside a payload, so a later record is unverified unless isAuthentic accepts it.
func searchRecords(data []byte, isAuthentic func(Record) bool) (result packContent) {
	// A record inside an unverified one, where more than outerRemainder bytes remain, is kept as a part of it.
	outerRemainder := len(data)
	for isAligned := true; len(data) > 0; {
		reader := bytes.NewReader(data)
		decoded, err := readAnyHeader(reader)
		length := headerSize + int(decoded.payloadLength)
		hasHeader := err == nil && length <= min(len(data), maxPackedLength)
		found := Record{ID: decoded.id, Tag: decoded.tag}
		if hasHeader {
			found.Data, err = readCheckedPayload(reader, decoded)
		}
		switch isIntact := hasHeader && err == nil; {
		case isIntact && isAligned:
			result.records, result.alignedCount = append(result.records, found), result.alignedCount+1
		case isIntact && isAuthentic != nil && isAuthentic(found):
			result.records = append(result.records, found)
		case hasHeader && isAligned:
			result.damagedCount++
		default:
			if isIntact && len(data) <= outerRemainder {
				result.unverified, outerRemainder = append(result.unverified, found), len(data)-length
			}
			if isAligned && !bytes.HasPrefix(data, []byte(unverifiedMarker)) {
				result.damagedCount++
			}
			isAligned = false
			if length = 1 + bytes.Index(data[1:], []byte(fileMagic)); length == 0 {
				return result
			}
		}
		data = data[length:]
	}
	return result
}

// encodeUnverified returns the bytes that keep records at the end of a pack without making them trusted.
func encodeUnverified(records []Record) []byte {
	if len(records) == 0 {
		return nil
	}
	buffer := bytes.NewBufferString(unverifiedMarker)
	for _, record := range records {
		_ = writeRecord(buffer, record) // A bytes.Buffer returns no error.
	}
	return buffer.Bytes()
}

// RepairPacks indexes the authentic records after the damage in packs, rewrites those packs, and
// returns the IDs that it has added. With Options.IsAuthentic, call it before any other write or
// read of a record, and again whenever that function may accept more records.
func (s *Store) RepairPacks() (recoveredIDs []content.ID) {
	s.lockWriter()
	defer s.unlockWriter()
	for _, number := range slices.Concat(s.dirtyPacks, slices.Sorted(maps.Keys(s.unverifiedCounts))) {
		salvaged, err := s.salvagePack(number, s.isAuthentic) // After an error, purgePacks keeps the file.
		if count, isRetry := s.unverifiedCounts[number]; isRetry && (err != nil || salvaged.isUnreadable() || count == len(salvaged.unverified)) {
			continue
		}
		recoveredIDs = append(recoveredIDs, s.reindexPack(number, salvaged)...)
	}
	s.dirtyPacks = nil
	return recoveredIDs
}

// reindexPack indexes the records of salvaged that the index lacks, and rewrites their pack. It requires writeLock.
func (s *Store) reindexPack(number packNumber, salvaged packContent) (recoveredIDs []content.ID) {
	for _, record := range salvaged.records {
		if !s.Has(record.ID) {
			recoveredIDs = append(recoveredIDs, record.ID)
		}
	}
	s.updateState(func() { s.addPackedRecords(number, salvaged.records) })
	s.purgePacks(number)
	return recoveredIDs
}
