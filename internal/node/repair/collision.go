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

// excludeSharedPositions moves the distances that several records have from claimed to missing.
func (r *Repairer) excludeSharedPositions(claimed, missing []uint64) (unshared, unproven []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	unshared = slices.DeleteFunc(claimed, func(distance uint64) bool {
		found := r.pages.findPage(distance)
		if found.shared == 0 {
			return false
		}
		slot := found.findSlot(distance)
		isShared := slot >= 0 && found.shared.hasSlot(slot)
		if isShared {
			missing = append(missing, distance)
		}
		return isShared
	})
	return unshared, missing
}
