package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/store"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	peersMetadataName = "peers"
	// maxRememberedPeers holds the neighborhood and some far contacts in 25 kB.
	maxRememberedPeers = 512
	// rememberedSampleSize leaves room for a whole neighborhood beside two samples.
	rememberedSampleSize = 64
)

// rememberedPeer is one element of the RLP list that a node stores, so that it
// can rejoin when every bootnode is gone.
type rememberedPeer struct {
	Contact wire.Contact
	// FirstSeen is in Unix seconds.
	FirstSeen uint64
}

// loadMetadata decodes the blob name into value.
func loadMetadata(opened *store.Store, name string, value any) error {
	encoded, err := opened.ReadMetadata(name)
	if err != nil {
		return err
	}
	return wire.Decode(encoded, value)
}

func (n *node) loadPeers() []rememberedPeer {
	var peers []rememberedPeer
	if err := loadMetadata(n.archive.Store, peersMetadataName, &peers); err != nil && !errors.Is(err, store.ErrNotFound) {
		n.logger.Warn("stored peers are unusable; joining through the bootnodes", "error", err)
		return nil
	}
	return peers
}

func (n *node) savePeers() error {
	var peers []rememberedPeer
	now := time.Now()
	// The closest peers may all be colluding, so samples of the neighborhood and the mesh come first.
	isListed := make(map[wire.Contact]bool)
	for _, contact := range slices.Concat(
		n.table.SamplePeers(n.self.Position, n.table.GetDepth(), rememberedSampleSize, now),
		n.table.SamplePeers(0, 0, rememberedSampleSize, now),
		n.table.FindClosest(n.self.Position, maxRememberedPeers, now),
	) {
		if peer, isKnown := n.table.GetPeer(contact); isKnown && !isListed[contact] && len(peers) < maxRememberedPeers {
			isListed[contact] = true
			peers = append(peers, rememberedPeer{peer.Contact, uint64(peer.FirstSeen.Unix())})
		}
	}
	if len(peers) == 0 || n.repairer.GetSummary().IsCutOff {
		return nil // The stored list is the node's way back to the rest of the mesh.
	}
	slices.SortFunc(peers, func(a, b rememberedPeer) int {
		return cmp.Compare(a.Contact.Position^n.self.Position, b.Contact.Position^n.self.Position)
	})
	return n.archive.WriteMetadata(peersMetadataName, wire.Encode(peers))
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
