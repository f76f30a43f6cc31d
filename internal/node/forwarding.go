package node

import (
	"context"
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
)

// ownerRankMargin allows for owners that a bridge has replaced, and that the node still takes for live.
const ownerRankMargin = 4

func (n *node) buildForwarder(sender replication.Sender) *replication.Forwarder {
	sender.Throttle = n.limitToFullService(n.uplink.NewBurstThrottle(uplink.PriorityBackground))
	sender.UrgentThrottle = n.limitToFullService(sender.UrgentThrottle)
	return replication.NewForwarder(replication.ForwarderNode{
		Archive: n.archive, Sender: &sender, IsOwner: n.isOwner, CanForward: n.hasFullService,
	})
}

func (n *node) hasFullService() bool { return n.meter.GetService() == uplink.ServiceFull }

// limitToFullService ends the transfers in progress too. Concurrent requests
// could otherwise spend the monthly upload, and make the node withdraw as a holder.
func (n *node) limitToFullService(throttle transport.Throttle) transport.Throttle {
	return func(ctx context.Context, to netip.AddrPort, byteCount int) (int, error) {
		if !n.hasFullService() {
			return 0, uplink.ErrBudgetSpent
		}
		return throttle(ctx, to, byteCount)
	}
}

// isOwner reports whether recipient is a usable peer that has position in its core, or is among the closest to it.
func (n *node) isOwner(recipient wire.Contact, position uint64) bool {
	now := time.Now()
	maxRank := n.config.Network.ComputeTargetCopies(n.archive.GetState().Version().Size) + ownerRankMargin
	coreRadius, rank := n.archive.CoreRadius.Load(), 0
	for peer := range n.table.WalkClosest(position) {
		if rank >= maxRank && peer.Position^position > coreRadius {
			return false
		}
		if peer.Contact == recipient {
			return peer.IsUsable(now)
		}
		if peer.IsUsable(now) && peer.Position^position <= peer.Status.Radius && !peer.Status.Flags.Has(wire.FlagFull) {
			rank++
		}
	}
	return false
}
