package node

import (
	"errors"
	"time"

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
