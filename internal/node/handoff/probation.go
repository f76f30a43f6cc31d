package handoff

import (
	"time"

	"github.com/nuvola-mesh/nuvola/internal/placement"
)

// GetProbationEnd returns when an empty node expects to begin storing records, or nil if it stores them now.
func (c *Controller) GetProbationEnd() *time.Time {
	return c.probationEnd.Load()
}

// updateProbation gives a node that starts empty a radius of 0 until its uptime
// suffices. The radius then grows like that of any node with room.
func (c *Controller) updateProbation(view *placement.View, now time.Time) {
	isStarting := c.Archive.CoreRadius.Load() == 0
	if c.Archive.GetUsage().RecordCount > 0 || !isStarting && c.GetProbationEnd() == nil {
		c.probationEnd.Store(nil)
		return
	}
	end := c.StartTime.Add(view.ComputeProbation())
	if !now.Before(end) || isStarting && c.Archive.SetRadius(0) != nil {
		c.probationEnd.Store(nil)
	} else if c.probationEnd.Swap(&end) == nil {
		c.Logger.Info("the mesh has room, so the node stores records only after a probation", "expected_end", end)
	}
}
