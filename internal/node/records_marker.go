package node

import (
	"bytes"
	"fmt"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
)

// recordsMarkerName is a blob that is 1 once the node has held a record, and 0 after a drain of all records.
// It tells an unmounted records directory from an empty one.
const recordsMarkerName = "has-records"

func (n *node) hasRecordsMarker() bool {
	data, _ := n.archive.ReadMetadata(recordsMarkerName) // A missing or corrupt marker shows nothing.
	return bytes.Equal(data, []byte{1})
}

// persistRecordsMarker returns once the marker is set, or the node stops.
func (n *node) persistRecordsMarker() {
	// The last attempt follows the stop, for a record that arrived after the last tick.
	for isRunning := true; !n.setRecordsMarker() && isRunning; {
		isRunning = timing.SleepAligned(n.ctx, tickInterval)
	}
}

// setRecordsMarker reports whether the node has a record and the marker. A failure starts a write fault, which monitorWrites reports.
func (n *node) setRecordsMarker() bool {
	usage := n.archive.GetUsage()
	return usage.RecordCount > 0 && (n.hasRecordsMarker() || usage.WriteFault == nil && n.archive.WriteMetadata(recordsMarkerName, []byte{1}) == nil)
}

// checkRecordsMarker fails if all the records that the node has held are absent.
func (n *node) checkRecordsMarker() error {
	if n.archive.GetUsage().RecordCount > 0 || !n.hasRecordsMarker() {
		return nil
	}
	return fmt.Errorf("nothing was handed off: the node in %s has held records, but its records directory has none; "+
		"mount their volume, or delete %s.metadata if they are lost", n.config.DataDirectory, recordsMarkerName)
}

// clearRecordsMarker notes that a drain has removed the last record, if it has.
func (n *node) clearRecordsMarker() {
	if n.archive.GetUsage().RecordCount == 0 && n.hasRecordsMarker() {
		if err := n.archive.OverwriteMetadata(recordsMarkerName, []byte{0}); err != nil {
			n.logger.Warn("clearing the marker of held records failed", "error", err)
		}
	}
}
