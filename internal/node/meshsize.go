package node

import (
	"errors"

	"github.com/nuvola-mesh/nuvola/internal/population"
	"github.com/nuvola-mesh/nuvola/internal/store"
	"github.com/nuvola-mesh/nuvola/internal/timing"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	meshSizeMetadataName = "mesh-size"
	// The stored size is within 1/meshSizeToleranceDivisor of the known one, so that noise causes no writes.
	meshSizeToleranceDivisor = 32
)

// storedMeshSize keeps a node that restarts inside a partition from taking its side for the whole mesh.
type storedMeshSize struct {
	NodeCount uint32
}

// loadMeshSize returns the node count that the previous run knew.
func (n *node) loadMeshSize() int {
	var stored storedMeshSize
	err := loadMetadata(n.archive.Store, meshSizeMetadataName, &stored)
	// The stored peers stand in for a lost size. They include nodes on probation, so
	// they could cut off a node that is only upgraded from a release that stored none.
	if err != nil && (n.isDraining || !errors.Is(err, store.ErrNotFound)) {
		return len(n.loadPeers())
	}
	n.storedNodeCount = int(min(stored.NodeCount, population.MaxNodeCount))
	return n.storedNodeCount
}

// persistMeshSize keeps the stored size up to date until the node stops.
func (n *node) persistMeshSize() {
	timing.RepeatAligned(n.ctx, tickInterval, func() {
		known, stored := n.repairer.GetSummary().KnownNodeCount, n.storedNodeCount
		if max(known-stored, stored-known) <= stored/meshSizeToleranceDivisor || n.archive.GetUsage().WriteFault != nil {
			return
		}
		// A failure starts a write fault, which monitorWrites reports.
		if n.archive.WriteMetadata(meshSizeMetadataName, wire.Encode(&storedMeshSize{uint32(known)})) == nil {
			n.storedNodeCount = known
		}
	})
}
