package audit

import (
	"context"
	"maps"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/population"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// maxRecountCount bounds how often one chunk is counted again after timeouts.
const maxRecountCount = 3

// countCopies sets copyCount, unansweredCount and isReduced of each subject. A timeout may come from
// the auditor's own link, so a shortfall rests on a silent member only once that is known to be down.
func (c *census) countCopies(ctx context.Context, subjects []*subject) error {
	isShort := func(counted *subject) bool { return counted.isIdentified() && counted.copyCount < c.view.TargetCopies }
	for recountCount := 0; ; recountCount++ {
		if err := c.challengeMembers(ctx, subjects); err != nil || !slices.ContainsFunc(subjects, isShort) {
			return err
		}
		if recountCount == maxRecountCount || !c.reviewTimeouts(ctx) {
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
	for batch := range slices.Chunk(slices.Collect(maps.Keys(silentIndexes)), maxConcurrentNodes) {
		for contact := range population.PingNodes(ctx, c.mesh, batch) {
			index := silentIndexes[contact]
			c.failures[index], c.view.Members[index].Liveness, isChanged = failureNone, placement.Live, true
			delete(silentIndexes, contact)
		}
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
