package store

import (
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"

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
// truncated or missing file is removed, counted and reported as ErrCorrupt. Any
// other I/O error is returned unchanged and removes no file. After two EIO in a
// row the record leaves the index until the next Open, so that repair replaces it.
func (s *Store) Get(id content.ID) ([]byte, error) {
	data, err := s.readRecord(id)
	if !isDataLoss(err) && !isMediaError(err) {
		return data, err
	}
	// The read can race with a removal or replacement; repeat it under the lock.
	s.namespaceMutex.Lock()
	defer s.namespaceMutex.Unlock()
	data, err = s.readRecord(id)
	if isMediaError(err) {
		s.unreadableCount.Add(1)
		s.removeFromIndex(id, true)
	}
	if !isDataLoss(err) {
		return data, err
	}
	s.corruptCount.Add(1)
	s.removeFromIndex(id, s.removeFile(s.getRecordPath(id)) != nil)
	if !errors.Is(err, ErrCorrupt) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil, err
}

func (s *Store) readRecord(id content.ID) ([]byte, error) {
	if !s.Has(id) {
		return nil, ErrNotFound
	}
	return s.readFile(s.getRecordPath(id), id)
}

// Evict removes a record that is outside the radius. It returns ErrInsideRadius
// or ErrNotFound otherwise, and is atomic with respect to SetRadius. A removal
// becomes durable with the next stored record or with Close.
func (s *Store) Evict(id content.ID) error {
	s.namespaceMutex.Lock()
	defer s.namespaceMutex.Unlock()
	if s.Has(id) && s.isInRadius(id) {
		return ErrInsideRadius
	}
	return s.removeRecord(id)
}

// Discard is like Evict, but removes a record at any distance.
func (s *Store) Discard(id content.ID) error {
	s.namespaceMutex.Lock()
	defer s.namespaceMutex.Unlock()
	return s.removeRecord(id)
}

// removeRecord requires namespaceMutex.
func (s *Store) removeRecord(id content.ID) error {
	if s.closed.Load() {
		return ErrClosed
	}
	if !s.Has(id) {
		return ErrNotFound
	}
	if err := s.removeFile(s.getRecordPath(id)); err != nil {
		return s.observeWrite(err)
	}
	s.removeFromIndex(id, false)
	return nil
}

// removeFromIndex requires namespaceMutex. If fileRemains is true, the file
// counts against the cap until the next Open.
func (s *Store) removeFromIndex(id content.ID, fileRemains bool) {
	s.recordsDirty = true
	s.updateState(func() {
		entry, _ := s.index.getEntry(id)
		s.index.removeEntry(id)
		s.budget.recordBytes -= entry.Size
		s.budget.removedBytes += entry.Size
		if fileRemains {
			s.budget.unindexedBytes += entry.Size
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
