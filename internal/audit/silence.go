package audit

import (
	"context"
	"maps"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/audit/population"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// maxRecountCount bounds how often one window is counted again after timeouts.
const maxRecountCount = 3

// countCopies sets the counts of each subject. A timeout may come from the auditor's own
// link, so a shortfall rests on a silent member only once that is known to be down.
func (c *census) countCopies(ctx context.Context, job countJob) error {
	subjects := job.subjects
	isDecided := func(counted *subject) bool {
		return counted.unansweredCount == 0 || counted.copyCount >= c.getCountLimit()
	}
	isShort := func(counted *subject) bool { return counted.copyCount < c.requiredCopies }
	for recountCount := 0; ; recountCount++ {
		if err := c.runSweep(ctx, job); err != nil {
			return err
		}
		job.subjects = slices.DeleteFunc(slices.Clone(job.subjects), isDecided)
		job.onProgress = nil
		if !slices.ContainsFunc(job.subjects, isShort) || recountCount == maxRecountCount || !c.reviewTimeouts(ctx) {
			c.markReduced(subjects)
			return ctx.Err()
		}
	}
}

// reviewTimeouts pings the members that have timed out, and reports whether any has proved live or down.
// One is down if it stays silent while most of the mesh answers both before and afterwards.
func (c *census) reviewTimeouts(ctx context.Context) (isChanged bool) {
	silentIndexes := map[wire.Contact]int{}
	for index, failure := range c.failures {
		if failure == failureTimeout {
			silentIndexes[c.view.Members[index].Contact] = index
		}
	}
	if len(silentIndexes) == 0 || !c.isMostlyReachable(ctx) {
		return false
	}
	// Timeouts of too few addresses to save a record do not come from the auditor's link.
	subnets, independentCount := placement.SubnetCounter{Limits: c.view.SubnetLimits}, 0
	for contact, index := range silentIndexes {
		if c.restoreCounts[index] > 0 && subnets.Admit(contact.Address.Addr()) {
			independentCount++
		}
	}
	isIsolated := independentCount < network.SavedCopies
	for contact := range population.PingNodes(ctx, c.mesh, slices.Collect(maps.Keys(silentIndexes))) {
		index := silentIndexes[contact]
		if c.restoreCounts[index]++; c.restoreCounts[index] > 1 && isIsolated {
			continue // It answers pings but no challenge.
		}
		c.failures[index] = failureNone
		c.view.Members[index].Liveness = placement.Live
		isChanged = true
		delete(silentIndexes, contact)
	}
	if len(silentIndexes) > 0 && c.isMostlyReachable(ctx) {
		for _, index := range silentIndexes {
			c.failures[index], isChanged = failureConclusive, true
		}
	}
	return isChanged
}

// isMostlyReachable reports whether a quorum of the listed nodes answers now.
func (c *census) isMostlyReachable(ctx context.Context) bool {
	hasQuorum := func(poll population.Poll) bool { return placement.HasQuorum(poll.CountReached(), poll.ListedCount) }
	return hasQuorum(c.poll.PollUntil(ctx, c.mesh, hasQuorum))
}
