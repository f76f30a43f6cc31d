package store

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"

	"github.com/nuvola-mesh/nuvola/content"
)

var packReaders = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, maxPackedLength) }}

func (s *Store) getPackPath(number packNumber) string {
	return filepath.Join(s.recordsDirectory, number.getFileName())
}

func (s *Store) getPack(number packNumber) pack {
	s.stateMutex.RLock()
	defer s.stateMutex.RUnlock()
	return s.packs.byNumber[number]
}

// maxDamagedNameCount consecutive pack names with damaged inodes show that the whole disk fails. One sector holds up to 32 inodes.
const maxDamagedNameCount = 64

// findUnusedPackNumber also skips the files that the catalog lacks, so that a new pack replaces none. It requires writeLock.
func (s *Store) findUnusedPackNumber() (number packNumber, err error) {
	for damagedCount := 0; damagedCount < maxDamagedNameCount; {
		s.updateState(func() { number = s.packs.allocateNumber() })
		switch _, err = s.fileSystem.Stat(s.getPackPath(number)); {
		case isMediaError(err):
			damagedCount++
		case err != nil:
			return number, ignoreNotExist(err)
		}
	}
	return noPack, err
}

// decodePack returns the intact records of a pack, or if onlyID is not nil just
// that record. It skips a record whose payload is corrupt, but stops at a corrupt
// header: a search for the next one could find a forged header inside a payload.
func decodePack(reader *bufio.Reader, onlyID *content.ID) (records []Record, corruptCount int, err error) {
	for onlyID == nil || len(records) == 0 {
		if _, err = reader.Peek(1); errors.Is(err, io.EOF) {
			break
		}
		var decoded header
		if err == nil {
			decoded, err = readAnyHeader(reader)
		}
		if errors.Is(err, ErrCorrupt) || headerSize+decoded.payloadLength > maxPackedLength {
			return records, corruptCount + 1, nil
		}
		var payload []byte
		switch {
		case err != nil:
		case onlyID != nil && decoded.id != *onlyID:
			_, err = reader.Discard(int(decoded.payloadLength))
		default:
			if payload, err = readCheckedPayload(reader, decoded); err == nil {
				records = append(records, Record{ID: decoded.id, Tag: decoded.tag, Data: payload})
			}
		}
		if errors.Is(err, ErrCorrupt) || errors.Is(err, io.EOF) {
			corruptCount++
		} else if err != nil {
			return nil, 0, err
		}
	}
	return records, corruptCount, nil
}

// readPack is decodePack for a file.
func (s *Store) readPack(number packNumber, onlyID *content.ID) (records []Record, corruptCount int, err error) {
	if s.closed.Load() {
		return nil, 0, ErrClosed
	}
	file, err := s.fileSystem.Open(s.getPackPath(number))
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	reader := packReaders.Get().(*bufio.Reader)
	defer packReaders.Put(reader)
	reader.Reset(file)
	return decodePack(reader, onlyID)
}

func (s *Store) readPackedRecord(number packNumber, id content.ID) ([]byte, error) {
	records, _, err := s.readPack(number, &id)
	if err != nil {
		return nil, err
	}
	if len(records) == 0 {
		return nil, fmt.Errorf("%s: %w: it has no intact record %v", s.getPackPath(number), ErrCorrupt, id)
	}
	return records[0].Data, nil
}

// loadLiveRecords returns the live records of a pack other than omittedID, and
// removes from the index those that the file has lost. It gives EIO only if no
// record is readable, and the index then has none of them. It requires writeLock.
func (s *Store) loadLiveRecords(number packNumber, omittedID *content.ID) (packContent, error) {
	live, err := s.salvagePack(number, s.isAuthentic)
	if err = ignoreNotExist(err); err != nil {
		return live, err
	}
	if live.isUnreadable() {
		err = live.mediaError
	}
	// Only RepairPacks indexes the records that have verified since the last rewrite, so they stay unverified here.
	for _, record := range live.records[live.alignedCount:] {
		if !s.Has(record.ID) {
			live.unverified = append(live.unverified, record)
		}
	}
	if s.unverifiedCounts[number] = len(live.unverified); len(live.unverified) == 0 {
		delete(s.unverifiedCounts, number)
	}
	s.namespaceMutex.Lock()
	defer s.namespaceMutex.Unlock()
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	isIntact := make(map[content.ID]bool, len(live.records))
	live.records = slices.DeleteFunc(live.records, func(record Record) bool {
		if entry, _ := s.index.getEntry(record.ID); entry.pack != number || isIntact[record.ID] {
			return true
		}
		isIntact[record.ID] = true
		return omittedID != nil && record.ID == *omittedID
	})
	if len(isIntact) < s.packs.byNumber[number].recordCount {
		for _, id := range s.index.listPackMembers(number) {
			if !isIntact[id] {
				s.getLossCounter(live.mediaError).Add(1)
				s.dropEntry(id)
			}
		}
	}
	if live.isUnreadable() {
		s.addUnindexedFile(fileKey{pack: number}, 0)
		// A refill would drop the records that have left the index, although they may be readable again by then.
		s.packs.refillable = slices.DeleteFunc(s.packs.refillable, func(other packNumber) bool { return other == number })
	}
	return live, err
}

// purgePacks durably drops the dead records of packs, so that an old version
// cannot return once its successor is removed. After a failure, the next rewrite
// or Open drops them. It requires writeLock.
func (s *Store) purgePacks(numbers ...packNumber) {
	for _, number := range numbers {
		_ = s.rewritePack(number, nil)
		s.syncRewrites()
	}
}

// syncRewrites makes rewritten packs durable. After a failure, the next commit does.
func (s *Store) syncRewrites() {
	s.namespaceMutex.Lock()
	defer s.namespaceMutex.Unlock()
	_ = s.syncRecordsDirectory()
}

// rewritePack atomically drops a pack's dead records, and removedID unless it is
// nil. It removes a pack that would be empty. It requires writeLock.
func (s *Store) rewritePack(number packNumber, removedID *content.ID) error {
	live, err := s.loadLiveRecords(number, removedID)
	switch {
	case isMediaError(err):
		return nil // The pack has no live record left.
	case err != nil:
		return err
	}
	return s.replacePack(number, live, removedID)
}

// replacePack makes kept the content of a pack, and drops removedID unless it is nil. It requires writeLock.
func (s *Store) replacePack(number packNumber, kept packContent, removedID *content.ID) (err error) {
	staged, isEmpty := &stagedFile{number: number}, len(kept.records)+len(kept.unverified) == 0
	if !isEmpty {
		if staged, err = s.stageShrunkPack(number, kept); err != nil {
			return err
		}
		s.syncStagedFile(staged)
	}
	s.namespaceMutex.Lock()
	defer s.namespaceMutex.Unlock()
	if isEmpty {
		staged.err = s.removeFile(s.getPackPath(number))
	} else if s.renameStagedFile(staged); staged.err != nil {
		s.abortStagedFile(staged)
	}
	if staged.err != nil {
		return staged.err
	}
	s.recordsDirty = true
	s.updateState(func() {
		if removedID != nil {
			s.dropEntry(*removedID)
		}
		s.publishStagedFile(staged)
	})
	return nil
}
