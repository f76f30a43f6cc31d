package store

import (
	"iter"
	"math"
)

// All yields every record, nearest first, with bounded memory and no lock held.
// It may miss a record that is stored meanwhile, or yield one that is removed.
func (s *Store) All() iter.Seq[Entry] {
	const batchSize = 256
	return func(yield func(Entry) bool) {
		for distance := uint64(0); ; distance++ {
			entries := s.ListFrom(distance, batchSize)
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
