package node

import (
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
)

// rememberedPeer is one element of the RLP list that a node stores, so that it
// can rejoin when every bootnode is gone.
type rememberedPeer struct {
	Contact wire.Contact
	// FirstSeen is in Unix seconds.
	FirstSeen uint64
}

func (n *node) loadPeers() []rememberedPeer {
	var peers []rememberedPeer
	encoded, err := n.archive.ReadMetadata(peersMetadataName)
	if err == nil {
		err = wire.Decode(encoded, &peers)
	}
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		n.logger.Warn("stored peers are unusable; joining through the bootnodes", "error", err)
		return nil
	}
	return peers
}

func (n *node) savePeers() error {
	var peers []rememberedPeer
	now := time.Now()
	for peer := range n.table.WalkClosest(n.self.Position) {
		if peer.IsUsable(now) && len(peers) < maxRememberedPeers {
			peers = append(peers, rememberedPeer{peer.Contact, uint64(peer.FirstSeen.Unix())})
		}
	}
	if len(peers) == 0 {
		return nil // The node's own link is down, and the stored list is its way back.
	}
	return n.archive.WriteMetadata(peersMetadataName, wire.Encode(peers))
}

// lookUpPeers returns up to count other nodes, closest to position first.
func (n *node) lookUpPeers(ctx context.Context, position uint64, count int) []wire.Contact {
	const seedCount, answerCount = 8, 3
	seeds := n.table.FindClosest(position, seedCount, time.Now())
	peers := routing.LookUpNodes(ctx, n.endpoint, seeds, &wire.FindNodes{Target: position, Count: uint16(count)}, answerCount)
	peers = slices.DeleteFunc(peers, func(peer wire.Contact) bool { return peer.PublicKey == n.self.PublicKey })
	return peers[:min(len(peers), count)]
}
