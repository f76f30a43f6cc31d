package node

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// An announcement costs an exchange with every neighbor, and the status of a
// filling node keeps changing. Every reply carries it too, so it can wait.
const (
	announcementInterval = 30 * time.Second
	announcementBurst    = 3
)

// announcer is the state of announceStatus.
type announcer struct {
	announced wire.Status
	limiter   *rate.Limiter
}

func newAnnouncer() announcer {
	return announcer{limiter: rate.NewLimiter(rate.Every(announcementInterval), announcementBurst)}
}

// announceStatus tells the neighbors about a change of status that affects placement.
func (n *node) announceStatus() {
	status, previous := n.GetStatus(), n.announcer.announced
	// A deletion needs no repair, so it can wait for the partners' routine probes.
	status.Epoch = n.getLossEpoch(n.archive.GetUsage())
	if status.Flags.Has(wire.FlagSyncing) || routing.IsPlacementEqual(status, previous) {
		return
	}
	// The core radius has its own hysteresis, and must not use up the limit of the other changes.
	if previous.CoreRadius = status.CoreRadius; routing.IsPlacementEqual(status, previous) || n.announcer.limiter.Allow() {
		n.announcer.announced = status
		n.prober.Announce(n.table.ListNeighbors()...)
	}
}
