package handoff

import (
	"cmp"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

// probationStartWindow gives a new node time to learn its neighborhood. No probation starts later: the nodes
// of a mesh that is still empty would otherwise leave the count of storing nodes together, which costs the quorum.
const probationStartWindow = 5 * time.Minute

// GetProbationEnd returns when an empty node expects to begin storing records, or nil if it stores them now.
func (c *Controller) GetProbationEnd() *time.Time {
	return c.probationEnd.Load()
}

// updateProbation gives an empty node a radius of 0 until its uptime suffices.
// The radius then grows like that of any node with room.
func (c *Controller) updateProbation(neighborhood *placement.View, now time.Time) {
	c.firstUpdateTime = cmp.Or(c.firstUpdateTime, now)
	announcedEnd := c.probationEnd.Load()
	if c.Archive.GetUsage().RecordCount > 0 || announcedEnd == nil && now.Sub(c.firstUpdateTime) > probationStartWindow {
		c.probationEnd.Store(nil)
		return
	}
	end := c.StartTime.Add(c.computeProbation(neighborhood, now))
	if announcedEnd != nil && announcedEnd.Before(end) {
		end = *announcedEnd // The peers' uptimes grow as fast as the node's own.
	}
	if !now.Before(end) || c.Archive.Radius() > 0 && c.Archive.SetRadius(0) != nil {
		c.probationEnd.Store(nil)
	} else if c.probationEnd.Swap(&end) == nil {
		c.Logger.Info("the mesh has room, so the node stores records only after a probation", "expected_end", end)
	}
}

// computeProbation lets distant peers shorten the probation, so that a crowd in
// the neighborhood cannot keep new nodes from storing.
func (c *Controller) computeProbation(neighborhood *placement.View, now time.Time) time.Duration {
	distant, depth := placement.View{TargetCopies: neighborhood.TargetCopies}, c.Repairer.Table.GetDepth()
	for peer := range c.Repairer.Table.All() {
		if depth == 0 || placement.CountCommonBits(peer.Position, c.Repairer.Self.Position) < depth {
			distant.Members = append(distant.Members, placement.Member{Contact: peer.Contact, Status: peer.Status, Liveness: peer.GetLiveness(now)})
		}
	}
	return min(neighborhood.ComputeProbation(), distant.ComputeProbation())
}
