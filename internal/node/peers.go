package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

const (
	peersMetadataName = "peers"
	// The table is stored once 1/peerChangeDivisor of it has changed, at most every peerSaveInterval.
	peerChangeDivisor = 8
	peerSaveInterval  = 15 * time.Second
)

// loadMetadata decodes the blob name into value.
func loadMetadata(opened *store.Store, name string, value any) error {
	encoded, err := opened.ReadMetadata(name)
	if err != nil {
		return err
	}
	return wire.Decode(encoded, value)
}

func (n *node) loadPeers() []routing.SavedPeer {
	var peers []routing.SavedPeer
	if err := loadMetadata(n.archive.Store, peersMetadataName, &peers); err != nil && !errors.Is(err, store.ErrNotFound) {
		n.logger.Warn("stored peers are unusable; joining through the bootnodes", "error", err)
		return nil
	}
	return peers
}

// savePeers stores the table, so that a restart costs few probes and needs no bootnode.
func (n *node) savePeers() error {
	peers := n.table.ExportPeers(time.Now())
	if len(peers) == 0 || n.repairer.GetSummary().IsCutOff {
		return nil // The stored list is the node's way back to the rest of the mesh.
	}
	return n.archive.WriteMetadata(peersMetadataName, wire.Encode(peers))
}

// persistPeers keeps the stored table close to the current one until the node stops.
func (n *node) persistPeers() {
	savedChangeCount := n.table.CountChanges()
	timing.RepeatAligned(n.ctx, peerSaveInterval, func() {
		changeCount := n.table.CountChanges()
		isOutdated := int(changeCount-savedChangeCount) > n.table.CountUsable(time.Now())/peerChangeDivisor
		// A failure starts a write fault, which monitorWrites reports.
		if isOutdated && n.archive.GetUsage().WriteFault == nil && n.savePeers() == nil {
			savedChangeCount = changeCount
		}
	})
}

// lookUpPeers returns up to count other nodes, closest to position first. For a whole
// neighborhood, wire.MaxNodeCount, they are followed by the members that a crowd has displaced.
func (n *node) lookUpPeers(ctx context.Context, position uint64, count int) []wire.Contact {
	const seedCount, answerCount = 8, 3
	seeds := n.table.FindClosest(position, seedCount, time.Now())
	peers := routing.LookUpNodes(ctx, n.endpoint, seeds, &wire.FindNodes{Target: position, Count: uint16(count)}, answerCount)
	isSelf := func(peer wire.Contact) bool { return peer.PublicKey == n.self.PublicKey }
	peers = slices.DeleteFunc(peers, isSelf)
	peers = peers[:min(len(peers), count)]
	if count == wire.MaxNodeCount {
		peers = append(peers, slices.DeleteFunc(routing.SurveyNeighborhood(ctx, n.endpoint, n.table, position, peers), isSelf)...)
	}
	return peers
}
