package repair

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/network"
)

// This file tells the records that were once saved from the others, also after a restart.
// It stores the others, because a mesh with enough space and nodes has none.

const (
	// The blob unsavedBlobName has the distances of the records that were never saved, in ascending order.
	unsavedBlobName = "unsaved-records"
	distanceSize    = 8
	// A list of maxUnsavedCount distances is taken as incomplete, and then no record is known to have been saved.
	maxUnsavedCount     = 1000
	unsavedListInterval = 20 * time.Second
)

// unsavedList is the state of the blob unsavedBlobName.
type unsavedList struct {
	// inherited is the list of the previous run. It is constant after New.
	inherited []uint64
	// Only persistUnsavedList uses storedBlob after New.
	storedBlob []byte
}

func (r *Repairer) loadUnsavedList() {
	blob, _ := r.Archive.ReadMetadata(unsavedBlobName) // With a missing or corrupt blob, any record may have been saved.
	for r.unsaved.storedBlob = blob; len(blob) >= distanceSize; blob = blob[distanceSize:] {
		r.unsaved.inherited = append(r.unsaved.inherited, binary.BigEndian.Uint64(blob))
	}
}

// getPeakHolderCount returns the most holders that a record may have had, up to network.SavedCopies.
func (r *Repairer) getPeakHolderCount(tracked *recordState) int {
	if !tracked.isInherited || tracked.peakHolderCount == network.SavedCopies {
		return int(tracked.peakHolderCount)
	}
	// A drain ends only once every record is saved without the node.
	if _, isListed := slices.BinarySearch(r.unsaved.inherited, tracked.distance); !r.IsDraining && (isListed || len(r.unsaved.inherited) == maxUnsavedCount) {
		return network.SavedCopies - 1
	}
	return network.SavedCopies
}

// encodeUnsavedList returns the blob unsavedBlobName as of the latest plans.
func (r *Repairer) encodeUnsavedList() (blob []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for tracked := range r.pages.listRecords() {
		// A record that has just arrived is left out while it has unasked owners, or no plan.
		isKnownShort := tracked.isInherited || tracked.peakHolderCount > 0 && tracked.copyCount < network.SavedCopies
		if isKnownShort && r.getPeakHolderCount(tracked) < network.SavedCopies && len(blob) < maxUnsavedCount*distanceSize {
			blob = binary.BigEndian.AppendUint64(blob, tracked.distance)
		}
	}
	return blob
}

// persistUnsavedList writes the blob if it has changed.
func (r *Repairer) persistUnsavedList() {
	if r.GetSummary().BelowSavedCount == 0 && len(r.unsaved.storedBlob) == 0 || r.IsDraining || r.Archive.GetUsage().WriteFault != nil {
		return
	}
	blob := r.encodeUnsavedList()
	if bytes.Equal(blob, r.unsaved.storedBlob) {
		return
	}
	if err := r.Archive.WriteMetadata(unsavedBlobName, blob); err != nil {
		r.Logger.Warn("storing the list of unsaved records failed", "error", err)
		return
	}
	r.unsaved.storedBlob = blob
}
