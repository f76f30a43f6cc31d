package node

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// An announcement costs two exchanges with every neighbor, and the status of a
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
	status := n.GetStatus()
	if !routing.IsPlacementEqual(status, n.announcer.announced) && !status.Flags.Has(wire.FlagSyncing) && n.announcer.limiter.Allow() {
		n.announcer.announced = status
		n.prober.Schedule(n.table.ListNeighbors()...)
	}
}
