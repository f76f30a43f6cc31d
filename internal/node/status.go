package node

import (
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/reachability"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

// GetContact implements routing.Identity.
func (n *node) GetContact() wire.Contact {
	return n.reachability.GetContact()
}

// GetStatus implements routing.Identity.
func (n *node) GetStatus() wire.Status {
	radius, usage := n.archive.Radius(), n.archive.GetUsage()
	return wire.Status{
		Radius:     radius,
		Reach:      max(radius, usage.Reach),
		Epoch:      n.getLossEpoch(usage) + n.archive.GetWithdrawalEpoch(),
		Flags:      n.getFlags(),
		Version:    wire.NewVersion(n.archive.Keeper.GetVersion()),
		CoreRadius: n.archive.CoreRadius.Load(),
		RankLimit:  uint8(n.archive.RankLimit.Load()),
		Uptime:     uint32(time.Since(n.startTime).Seconds()),
		NearRadius: n.nearCopies.GetRadius(),
		Density:    n.table.MeasureDensity(time.Now()),

		OldestNeededTile: n.archive.GetOldestNeededTile(),
		KnownNodeCount:   uint32(n.repairer.GetSummary().ReportedNodeCount),
		LossEpoch:        max(n.getLossEpoch(usage), 1),
		LeaseVersion:     n.archive.Keeper.GetLeaseVersion(),
		KeepsHeaders:     true,
		SlotStart:        n.recent.Slots.GetStart(),
		KeySign:          n.self.GetKeySign(),
		Reachability:     n.reachability.GetReachability(),
		CutOffUptime:     n.getCutOffUptime(),
		PageEpoch:        n.pages.GetEpoch(),
	}
}

func (n *node) getCutOffUptime() uint32 {
	endTime := n.repairer.GetSummary().CutOffEndTime
	if endTime.IsZero() {
		return 0
	}
	return uint32(endTime.Sub(n.startTime).Seconds()) + 1
}

// getLossEpoch returns the part of the epoch that advances when the node may lack a record that it did not delete.
func (n *node) getLossEpoch(usage store.Usage) uint32 {
	return n.bootEpoch + uint32(usage.CorruptCount+usage.UnreadableCount+n.controller.GrowCount.Load())
}

func (n *node) getFlags() wire.Flags {
	fill := n.archive.GetFill()
	flags := fill.GetFlags()
	if fill.IsReserved(uint8(n.archive.RankLimit.Load())) {
		flags |= wire.FlagReserved
	}
	if n.repairer.GetSummary().IsCutOff {
		flags |= wire.FlagCutOff
	}
	if !n.hasJoined.Load() {
		flags |= wire.FlagSyncing
	}
	if n.archive.GetUsage().WriteFault != nil {
		flags |= wire.FlagNearlyFull | wire.FlagFull
	}
	if n.isDraining && n.config.Cap == 0 || n.reachability.GetState() == reachability.Unreachable || n.meter.GetService() == uplink.ServiceWithdrawn {
		flags |= wire.FlagLeaving
	}
	return flags
}

// isReady reports whether the node has joined the mesh, still has a peer, and can store records.
func (n *node) isReady() bool {
	return n.hasJoined.Load() && n.archive.GetUsage().WriteFault == nil && n.table.CountUsable(time.Now()) > 0 && !n.getDuplicateAddress().IsValid()
}

// ObservePong implements routing.Identity.
func (n *node) ObservePong(peer wire.Contact, pong *wire.Pong) {
	n.syncer.ObserveStatus(peer, &pong.Status)
}
