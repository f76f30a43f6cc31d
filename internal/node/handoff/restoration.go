package handoff

import (
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node/repair"
	"github.com/nuvola-mesh/nuvola/internal/placement"
)

// The blob restorationBlobName has one byte while a replication.Restoration is incomplete, and none after it.
const restorationBlobName = "restoration"

// restoration resumes a replication.Restoration after a restart or a partition, during which no repair can arrive.
type restoration struct {
	isIncomplete, wasCutOff bool
}

// startRestoration reserves the space of an empty node in a mesh that lacks space, or resumes the previous run's reservation.
func (c *Controller) startRestoration(view *placement.View, now time.Time) {
	marker, _ := c.Archive.ReadMetadata(restorationBlobName) // A missing or corrupt blob resumes nothing.
	if len(marker) > 0 || c.Archive.GetUsage().RecordCount == 0 && view.IsSpaceScarce() {
		c.restoration.isIncomplete = true
		c.Archive.Restoration.Start(view.ComputeMaxOwnedShare(), now)
		c.writeRestorationMarker([]byte{1})
	}
}

// advanceRestoration completes a reservation only if it expires while the node is not cut off.
func (c *Controller) advanceRestoration(summary repair.Summary, now time.Time) {
	state := &c.restoration
	switch {
	case !state.isIncomplete || summary.IsCutOff:
	case state.wasCutOff:
		c.Archive.Restoration.Start(summary.Neighborhood.ComputeMaxOwnedShare(), now)
	case !c.Archive.Restoration.IsRunning(now):
		state.isIncomplete = false
		c.writeRestorationMarker(nil)
	}
	state.wasCutOff = summary.IsCutOff
}

func (c *Controller) writeRestorationMarker(marker []byte) {
	if err := c.Archive.WriteMetadata(restorationBlobName, marker); err != nil {
		c.Logger.Warn("storing the state of the reservation for repair failed", "error", err)
	}
}
