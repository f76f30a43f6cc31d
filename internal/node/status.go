package node

import (
	"time"

	"github.com/nuvola-mesh/nuvola/internal/reachability"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// reconcileQuietTime exceeds the time that neighbors take to notice what a node
// lacks. A node that has been offered nothing for that long is reconciled.
const reconcileQuietTime = 4 * time.Second

// GetContact implements routing.Identity.
func (n *node) GetContact() wire.Contact {
	return n.reachability.GetContact()
}

// GetStatus implements routing.Identity.
func (n *node) GetStatus() wire.Status {
	radius, usage := n.archive.Radius(), n.archive.GetUsage()
	status := wire.Status{
		Radius:  radius,
		Reach:   max(radius, usage.Reach),
		Epoch:   n.bootEpoch + uint32(usage.CorruptCount+usage.UnreadableCount+n.repairer.Counters.GrowCount.Load()),
		Flags:   n.archive.GetFill().GetFlags(),
		Version: wire.NewVersion(n.archive.GetState().Version()),
	}
	if n.readyTime.Load() == nil {
		status.Flags |= wire.FlagSyncing
	}
	if n.isDraining && n.config.Cap == 0 || n.reachability.GetState() == reachability.Unreachable {
		status.Flags |= wire.FlagLeaving
	}
	return status
}

// ObservePong implements routing.Identity.
func (n *node) ObservePong(peer wire.Contact, pong *wire.Pong) {
	n.syncer.ObserveVersion(peer, pong.Status.Version)
}

func (n *node) isReconciled() bool {
	readyTime := n.readyTime.Load()
	return readyTime != nil && min(time.Since(*readyTime), time.Since(n.receiver.GetLastRepairTime())) >= reconcileQuietTime &&
		!n.GetStatus().Flags.Has(wire.FlagFull|wire.FlagLeaving)
}
