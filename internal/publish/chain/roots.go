package chain

import (
	"fmt"

	"github.com/nuvola-mesh/nuvola/commitment"
)

// Roots identify the final and the pending blocks of an Extent.
type Roots struct {
	Root commitment.Hash `json:"root"`
	// PendingRoot is zero without pending blocks.
	PendingRoot commitment.Hash `json:"pending_root"`
}

// GetCheckpointRoots returns the roots of GetCheckpointExtent(checkpoint).
func GetCheckpointRoots(checkpoint *commitment.Checkpoint) Roots {
	if checkpoint.PendingCount == 0 {
		return Roots{Root: checkpoint.Root}
	}
	return Roots{checkpoint.Root, checkpoint.PendingRoot}
}

// ComputeRoots returns the roots of extent on the followed chain, where its pending
// blocks may still be unconfirmed. The error matches ErrUnknownBlock if the chain is too short.
func (f *Follower) ComputeRoots(extent Extent) (Roots, error) {
	snapshot := f.GetSnapshot()
	if extent.CommittedCount > snapshot.Extent().BlockCount || extent.CommittedCount-extent.FinalCount > commitment.MaxPendingCount {
		return Roots{}, fmt.Errorf("extent %+v: %w", extent, ErrUnknownBlock)
	}
	root, err := f.ComputeRoot(extent.FinalCount)
	if err != nil || extent.CommittedCount == extent.FinalCount {
		return Roots{Root: root}, err
	}
	pending, err := f.readHashRange(snapshot, extent.FinalCount, extent.CommittedCount)
	return Roots{root, commitment.ComputeRoot(pending)}, err
}
