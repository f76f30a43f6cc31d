package node

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/internal/p2p/liveness"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// An announcement costs an exchange with every neighbor, and the status of a
// filling node keeps changing. Every reply carries it too, so it can wait.
const (
	announcementInterval = 30 * time.Second
	announcementBurst    = 3
	// The core radius follows the node count, which changes every few seconds while many nodes join.
	// It is announced once it has been constant for coreSettleTime, or has been outdated for maxCoreDelay.
	coreSettleTime = 15 * time.Second
	maxCoreDelay   = time.Minute
)

// announcer decides when the neighbors must learn the node's status.
type announcer struct {
	announced wire.Status
	limiter   *rate.Limiter
	// coreRadius is the current one. firstCoreChangeTime is zero while no change of it is unannounced.
	coreRadius                              uint64
	firstCoreChangeTime, lastCoreChangeTime time.Time
}

func newAnnouncer() announcer {
	return announcer{limiter: rate.NewLimiter(rate.Every(announcementInterval), announcementBurst)}
}

// planAnnouncement reports whether status is due. Peers that have exchanged a ping since informedTime have it already.
func (a *announcer) planAnnouncement(status wire.Status, now time.Time) (informedTime time.Time, isDue bool) {
	if status.Flags.Has(wire.FlagSyncing) {
		return time.Time{}, false
	}
	if status.CoreRadius != a.coreRadius {
		a.coreRadius = status.CoreRadius
		a.lastCoreChangeTime = now
		if a.firstCoreChangeTime.IsZero() {
			a.firstCoreChangeTime = now
		}
	}
	isSettled := now.Sub(a.lastCoreChangeTime) >= coreSettleTime || now.Sub(a.firstCoreChangeTime) >= maxCoreDelay
	switch {
	case !routing.IsPlacementEqualExceptCore(status, a.announced) && a.limiter.AllowN(now, 1):
		a.announced = status
		informedTime = now.Add(liveness.MinProbeTimeout)
	case !a.firstCoreChangeTime.IsZero() && isSettled:
		// An answer may follow its ping by a probe's timeout.
		informedTime = a.lastCoreChangeTime.Add(liveness.MinProbeTimeout)
	default:
		return time.Time{}, false
	}
	a.firstCoreChangeTime = time.Time{}
	return informedTime, true
}

// announceStatus tells the neighbors about a change of status that affects placement.
func (n *node) announceStatus() {
	status := n.GetStatus()
	// A deletion needs no repair, so it can wait for the partners' routine probes.
	status.Epoch = n.getLossEpoch(n.archive.GetUsage())
	if informedTime, isDue := n.announcer.planAnnouncement(status, time.Now()); isDue {
		n.prober.Announce(n.table.ListUninformedNeighbors(informedTime)...)
	}
}
