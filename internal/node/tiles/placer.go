package tiles

import (
	"context"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/network"
)

// ensureSaved reports whether network.SavedCopies of the closest other nodes prove that they hold item, if need be after an offer.
func (n *Node) ensureSaved(ctx context.Context, item replication.Item) bool {
	subnets, copyCount := placement.SubnetCounter{Limits: n.Network.SubnetLimits}, 0
	for _, peer := range n.LookUpPeers(ctx, item.Describe().ID.Position(), placement.MaxOwnerRank) {
		if subnets.HasRoom(peer.Address.Addr()) && n.ensureCopy(ctx, peer, []replication.Item{item}) {
			subnets.Add(peer.Address.Addr())
			if copyCount++; copyCount == network.SavedCopies {
				return true
			}
		}
	}
	return false
}

// ensureCopy reports whether peer proves that it holds the one item, if need be after an offer.
func (n *Node) ensureCopy(ctx context.Context, peer wire.Contact, items []replication.Item) bool {
	result, err := replication.Challenge(ctx, n.Endpoint, peer, items)
	isCovered := peer.Position^items[0].Describe().ID.Position() <= result.Status.Radius
	if err == nil && result.Outcomes[0] == replication.OutcomeDeclined && isCovered {
		result, err = n.Sender.Offer(ctx, peer, n.Archive.GetState(), items, true)
	}
	return err == nil && result.Outcomes[0] == replication.OutcomeConfirmed
}
