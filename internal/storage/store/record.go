package store

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/nuvola-mesh/nuvola/content"
)

const recordsDirectoryName = "records"

func (s *Store) getRecordPath(id content.ID) string {
	return filepath.Join(s.recordsDirectory, id.String())
}

// parseRecordName accepts exactly the names that getRecordPath produces.
func parseRecordName(name string) (content.ID, bool) {
	decoded, err := hex.DecodeString(name)
	if err != nil || len(decoded) != len(content.ID{}) || hex.EncodeToString(decoded) != name {
		return content.ID{}, false
	}
	return content.ID(decoded), true
}

// Get returns the verified data of record id, or ErrNotFound. A corrupt,
// truncated or missing record is removed, counted and reported as ErrCorrupt. Any
// other I/O error is returned unchanged. After two EIO in a row the record leaves
// the index, so that repair replaces it. The intact records of a damaged pack move to a new file.
func (s *Store) Get(id content.ID) ([]byte, error) {
	data, err := s.readRecord(id)
	if !isDamage(err) {
		return data, err
	}
	if entry, _ := s.getEntry(id); entry.pack != noPack {
		return s.rereadPackedRecord(id)
	}
	return s.rereadRecord(id)
}

// rereadRecord repeats, under namespaceMutex, a read that may have raced with a removal
// or replacement. If the record's own file fails again, the record leaves the index.
func (s *Store) rereadRecord(id content.ID) ([]byte, error) {
	s.namespaceMutex.Lock()
	defer s.namespaceMutex.Unlock()
	entry, _ := s.getEntry(id)
	data, err := s.readRecord(id)
	if !isDamage(err) || entry.pack != noPack {
		return data, err
	}
	s.removeFromIndex(entry, isMediaError(err) || s.removeFile(s.getRecordPath(id)) != nil, s.getLossCounter(err))
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil, err
}

// rereadPackedRecord is rereadRecord for a packed record. It rewrites the pack without its damaged records.
func (s *Store) rereadPackedRecord(id content.ID) ([]byte, error) {
	s.lockWriter()
	defer s.unlockWriter()
	entry, _ := s.getEntry(id)
	if entry.pack == noPack {
		return s.rereadRecord(id)
	}
	live, err := s.loadLiveRecords(entry.pack, nil)
	if err != nil {
		return nil, err
	}
	_ = s.replacePack(entry.pack, live, nil) // A disk that refuses writes must still serve.
	s.syncRewrites()
	if index := slices.IndexFunc(live.records, func(record Record) bool { return record.ID == id }); index >= 0 {
		return live.records[index].Data, nil
	}
	return nil, fmt.Errorf("record %v in %s: %w", id, s.getPackPath(entry.pack), cmp.Or(live.mediaError, ErrCorrupt))
}

// getLossCounter returns the counter of the records that are lost to cause.
func (s *Store) getLossCounter(cause error) *atomic.Uint64 {
	if isMediaError(cause) {
		return &s.unreadableCount
	}
	return &s.corruptCount
}

func (s *Store) readRecord(id content.ID) ([]byte, error) {
	switch entry, found := s.getEntry(id); {
	case !found:
		return nil, ErrNotFound
	case entry.pack != noPack:
		return s.readPackedRecord(entry.pack, id)
	default:
		return s.readFile(s.getRecordPath(id), id)
	}
}

// Evict removes a record that is outside the radius. It returns ErrInsideRadius
// or ErrNotFound otherwise, and is atomic with respect to SetRadius. A removal
// becomes durable with the next stored record or with Close. Removing a packed
// record waits for the write in progress, and rewrites the pack. On a full file
// system the record only leaves the index, and returns at the next Open unless its pack has been rewritten.
func (s *Store) Evict(id content.ID) error { return s.removeRecord(id, true) }

// Discard is like Evict, but removes a record at any distance.
func (s *Store) Discard(id content.ID) error { return s.removeRecord(id, false) }

func (s *Store) removeRecord(id content.ID, checksRadius bool) error {
	if number, err := s.removeUnlessPacked(id, checksRadius); number == noPack {
		return err
	}
	s.lockWriter()
	defer s.unlockWriter()
	// The record and the radius may have changed before writeLock, but cannot under it.
	number, err := s.removeUnlessPacked(id, checksRadius)
	if number == noPack {
		return err
	}
	err = s.observeWrite(s.rewritePack(number, &id))
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		// The record stays in the file, charged and dead. The removal of the pack's last live record needs no space.
		s.namespaceMutex.Lock()
		defer s.namespaceMutex.Unlock()
		s.updateState(func() { s.dropEntry(id) })
		return nil
	}
	return err
}

// removeUnlessPacked returns the pack of a removable packed record and changes
// nothing. In every other case it returns noPack and the result of the removal.
func (s *Store) removeUnlessPacked(id content.ID, checksRadius bool) (packNumber, error) {
	s.namespaceMutex.Lock()
	defer s.namespaceMutex.Unlock()
	entry, found := s.getEntry(id)
	switch {
	case s.closed.Load():
		return noPack, ErrClosed
	case !found:
		return noPack, ErrNotFound
	case checksRadius && s.isInRadius(id):
		return noPack, ErrInsideRadius
	case entry.pack != noPack:
		return entry.pack, nil
	}
	if err := s.removeFile(s.getRecordPath(id)); err != nil {
		return noPack, s.observeWrite(err)
	}
	s.removeFromIndex(entry, false, nil)
	return noPack, nil
}

// removeFromIndex requires namespaceMutex. If ownFileRemains is true, the record's
// file counts against the cap until it is replaced or readable again.
// lossCount, unless nil, advances in the same step, because it is part of the node's epoch.
func (s *Store) removeFromIndex(entry indexEntry, ownFileRemains bool, lossCount *atomic.Uint64) {
	s.recordsDirty = true
	s.updateState(func() {
		s.dropEntry(entry.id)
		if lossCount != nil {
			lossCount.Add(1)
		}
		if ownFileRemains {
			s.addUnindexedFile(fileKey{id: entry.id}, int64(entry.size))
		}
	})
}

// syncRecordsDirectory makes renames and removals durable. It requires namespaceMutex.
func (s *Store) syncRecordsDirectory() error {
	if !s.recordsDirty {
		return nil
	}
	if err := s.fileSystem.SyncDirectory(s.recordsDirectory); err != nil {
		return err
	}
	s.recordsDirty = false
	s.updateState(func() { s.budget.removedBytes = 0 })
	return nil
}
