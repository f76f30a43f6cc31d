package handoff

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
)

const (
	// pollLifetime is how long the deletions of a slow disk continue after a poll of the quorum.
	pollLifetime = time.Second
	// confirmationLifetime ends a batch after a pause of the process, during which holders may have left.
	confirmationLifetime = time.Minute
)

// deleteRecords takes the steps of the package comment for the records at distances, and returns how many it deleted.
func (c *Controller) deleteRecords(ctx context.Context, distances []uint64) (deletedCount int) {
	check := c.Repairer.PlanHolderCheck(distances)
	isOutside := func(id content.ID) bool { return !c.Archive.Covers(id.Position()) }
	if covered := slices.DeleteFunc(slices.Clone(check.IDs), isOutside); len(covered) > 0 {
		defer c.Archive.WithdrawRecords(covered...)()
	}
	confirmed := check.CollectConfirmations(ctx)
	// The wall clock also counts the time for which the host was suspended.
	expiry := time.Now().Round(0).Add(confirmationLifetime)
	var pollTime time.Time
	for _, id := range confirmed {
		if time.Since(pollTime) > pollLifetime {
			if !c.Repairer.PollQuorum(ctx) {
				break
			}
			pollTime = time.Now()
		}
		if c.Repairer.GetSummary().IsCutOff || time.Now().After(expiry) {
			break
		}
		remove, counter := c.Archive.Discard, &c.TrimmedCount
		if isOutside(id) {
			remove, counter = c.Archive.Evict, &c.EvictedCount
		}
		if remove(id) == nil {
			counter.Add(1)
			deletedCount++
		}
	}
	return deletedCount
}
