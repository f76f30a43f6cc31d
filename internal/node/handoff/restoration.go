package handoff

import (
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node/repair"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

// The blob restorationBlobName is empty, or has one of the markers.
const (
	restorationBlobName = "restoration"
	// incompleteMarker means that a replication.Restoration is incomplete.
	incompleteMarker = "\x01"
	// filledMarker means that the store has been nearly full since the latest one. Its record capacity at that time follows, in decimal.
	filledMarker = "\x02"
)

// restoration resumes a replication.Restoration after a restart or a partition, during which no repair can arrive.
type restoration struct {
	isIncomplete, wasCutOff, wasFilled bool
}

// startRestoration reserves the space of a node that is empty or has lost much of a nearly full store,
// in a mesh that lacks space. It also resumes the previous run's reservation.
func (c *Controller) startRestoration(view *placement.View, now time.Time) {
	marker, _ := c.Archive.ReadMetadata(restorationBlobName) // A missing or corrupt blob resumes nothing.
	needsRepair := c.Archive.GetUsage().RecordCount == 0 || hasLostRecords(string(marker), c.Archive.GetFill())
	if string(marker) == incompleteMarker || needsRepair && view.IsSpaceScarce() {
		c.restoration = restoration{isIncomplete: true}
		c.Archive.Restoration.Start(view.ComputeMaxOwnedShare(), now)
		c.writeRestorationMarker(incompleteMarker)
	}
}

// hasLostRecords reports whether a store that marker shows as nearly full has much room without a larger cap.
func hasLostRecords(marker string, fill placement.Fill) bool {
	previousCapacity, err := strconv.ParseInt(strings.TrimPrefix(marker, filledMarker), 10, 64)
	fill.Capacity = min(fill.Capacity, previousCapacity)
	return err == nil && fill.CanGrow()
}

// advanceRestoration completes a reservation only if it expires while the node is not cut off.
func (c *Controller) advanceRestoration(summary repair.Summary, now time.Time) {
	state := &c.restoration
	switch {
	case !state.isIncomplete && !state.wasFilled && c.Archive.GetFill().GetFlags() != 0 && !c.Repairer.IsDraining:
		state.wasFilled = true
		c.writeRestorationMarker(filledMarker + strconv.FormatInt(c.Archive.GetFill().Capacity, 10))
	case !state.isIncomplete || summary.IsCutOff:
	case state.wasCutOff:
		c.Archive.Restoration.Start(summary.Neighborhood.ComputeMaxOwnedShare(), now)
	case !c.Archive.Restoration.IsRunning(now):
		state.isIncomplete = false
		c.writeRestorationMarker("")
	}
	state.wasCutOff = summary.IsCutOff
}

func (c *Controller) writeRestorationMarker(marker string) {
	if err := c.Archive.WriteMetadata(restorationBlobName, []byte(marker)); err != nil {
		c.Logger.Warn("storing the state of the reservation for repair failed", "error", err)
	}
}
