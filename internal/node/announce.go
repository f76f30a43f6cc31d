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
	// An outage changes the core radius of every node at once, so each tells only this many neighbors per tick.
	coreAnnouncementsPerTick = 3
)

// announcer is the state of announceStatus.
type announcer struct {
	announced wire.Status
	limiter   *rate.Limiter
	// coreChangeTime is when the core radius last changed, or zero once all neighbors know it.
	coreChangeTime time.Time
}

func newAnnouncer() announcer {
	return announcer{limiter: rate.NewLimiter(rate.Every(announcementInterval), announcementBurst)}
}

// announceStatus tells the neighbors about a change of status that affects placement.
func (n *node) announceStatus() {
	status := n.GetStatus()
	if status.CoreRadius != n.announcer.announced.CoreRadius {
		n.announcer.announced.CoreRadius, n.announcer.coreChangeTime = status.CoreRadius, time.Now()
	}
	if !routing.IsPlacementEqual(status, n.announcer.announced) && !status.Flags.Has(wire.FlagSyncing) && n.announcer.limiter.Allow() {
		n.announcer.announced = status
		n.prober.Schedule(n.table.ListNeighbors()...)
	}
	if !n.announcer.coreChangeTime.IsZero() {
		uninformed := n.table.ListNeighborsSeenBefore(n.announcer.coreChangeTime)
		if len(uninformed) == 0 {
			n.announcer.coreChangeTime = time.Time{}
		}
		n.prober.Schedule(uninformed[:min(len(uninformed), coreAnnouncementsPerTick)]...)
	}
}
