package handoff

import (
	"context"
	"errors"
	"slices"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

// deleteRecords takes the steps of the package comment for the records at distances, and returns how many it deleted.
func (c *Controller) deleteRecords(ctx context.Context, distances []uint64, isOptional bool) (deletedCount int) {
	check := c.Repairer.PlanHolderCheck(distances, isOptional)
	isOutside := func(id content.ID) bool { return !c.Archive.Covers(id.Position()) }
	if covered := slices.DeleteFunc(slices.Clone(check.IDs), isOutside); len(covered) > 0 {
		defer c.Archive.WithdrawRecords(covered...)()
	}
	check.DeleteRecords(ctx, func(id content.ID) {
		remove, counter := c.Archive.Discard, &c.TrimmedCount
		if isOutside(id) {
			remove, counter = c.Archive.Evict, &c.EvictedCount
		}
		entry, _ := c.Archive.Find(id.Position())
		c.Archive.TrimmableBytes.Store(max(0, c.Archive.TrimmableBytes.Load()-entry.Size)) // Admission must not count the space twice.
		err := remove(id)
		if err == nil {
			counter.Add(1)
			deletedCount++
		}
		if !errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrInsideRadius) {
			c.handOff.removalError = err
		}
	})
	return deletedCount
}
