package repair

import (
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

// listEntries returns the records at distance. A block producer can give two blocks one
// position. Repair then treats them as one record, which a peer holds only once it has
// confirmed both, because an inventory names positions and cannot tell them apart.
func (r *Repairer) listEntries(distance uint64) []store.Entry {
	return slices.DeleteFunc(r.Archive.ListFrom(distance, 1), func(entry store.Entry) bool {
		return r.Archive.GetDistance(entry.ID.Position()) != distance
	})
}

func (r *Repairer) isPositionShared(position uint64) bool {
	return len(r.listEntries(r.Archive.GetDistance(position))) > 1
}
