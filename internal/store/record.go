package store

import (
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"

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
// other I/O error is returned unchanged and removes no file. After two EIO in a
// row the record leaves the index until the next Open, so that repair replaces it.
func (s *Store) Get(id content.ID) ([]byte, error) {
	data, err := s.readRecord(id)
	if !isDataLoss(err) && !isMediaError(err) {
		return data, err
	}
	data, damagedPack, err := s.rereadRecord(id)
	if damagedPack != noPack {
		s.lockWriter()
		defer s.unlockWriter()
		s.purgePacks(damagedPack)
	}
	return data, err
}

// rereadRecord repeats, under namespaceMutex, a read that may have raced with a
// removal or replacement. If it fails again, the record leaves the index.
func (s *Store) rereadRecord(id content.ID) (data []byte, damagedPack packNumber, err error) {
	s.namespaceMutex.Lock()
	defer s.namespaceMutex.Unlock()
	entry, _ := s.getEntry(id)
	data, err = s.readRecord(id)
	if isMediaError(err) {
		s.removeFromIndex(entry, entry.pack == noPack, &s.unreadableCount)
	}
	if !isDataLoss(err) {
		return data, noPack, err
	}
	s.removeFromIndex(entry, entry.pack == noPack && s.removeFile(s.getRecordPath(id)) != nil, &s.corruptCount)
	if !errors.Is(err, ErrCorrupt) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil, entry.pack, err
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
// record waits for the write in progress, and rewrites the pack.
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
	return s.observeWrite(s.rewritePack(number, &id))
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
// file counts against the cap until the next Open.
// lossCount, unless nil, advances in the same step, because it is part of the node's epoch.
func (s *Store) removeFromIndex(entry indexEntry, ownFileRemains bool, lossCount *atomic.Uint64) {
	s.recordsDirty = true
	s.updateState(func() {
		s.dropEntry(entry.id)
		if lossCount != nil {
			lossCount.Add(1)
		}
		if ownFileRemains {
			s.budget.unindexedBytes += int64(entry.size)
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
