package store

import (
	"iter"
	"math"
)

// ListFrom returns the limit nearest records at firstDistance or beyond, nearest
// first. It exceeds limit only to include every record at the last distance, so
// that a caller can continue from that distance plus 1.
func (s *Store) ListFrom(firstDistance uint64, limit int) []Entry {
	return s.listEntries(nil, firstDistance, limit)
}

func (s *Store) listEntries(buffer []Entry, firstDistance uint64, limit int) []Entry {
	s.stateMutex.RLock()
	defer s.stateMutex.RUnlock()
	return s.index.listEntries(buffer, firstDistance, limit)
}

// All yields every record, nearest first, with bounded memory and no lock held.
// It may miss a record that is stored meanwhile, or yield one that is removed.
func (s *Store) All() iter.Seq[Entry] {
	const batchSize = 256
	return func(yield func(Entry) bool) {
		var entries []Entry
		for distance := uint64(0); ; distance++ {
			entries = s.listEntries(entries, distance, batchSize)
			for _, entry := range entries {
				if !yield(entry) {
					return
				}
				distance = entry.ID.Position() ^ s.NodeID().Position()
			}
			if len(entries) < batchSize || distance == math.MaxUint64 {
				return
			}
		}
	}
}
