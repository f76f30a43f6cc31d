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
	// An outage or a restart changes the status of every node at once, so each tells only this many neighbors per tick.
	pacedAnnouncementsPerTick = 3
	// Nodes that share a record lie within twice a core, and a core may exceed the target copies by half.
	partnersPerCopy = 3
)

// announcer is the state of announceStatus.
type announcer struct {
	announced wire.Status
	// hasAnnounced is false until the node has announced the end of syncing.
	hasAnnounced bool
	limiter      *rate.Limiter
	// pacedChangeTime is when the core radius last changed or syncing ended, or zero once all neighbors know it.
	pacedChangeTime time.Time
}

func newAnnouncer(initialRadius uint64) announcer {
	return announcer{announced: wire.Status{Radius: initialRadius}, limiter: rate.NewLimiter(rate.Every(announcementInterval), announcementBurst)}
}

// announceStatus tells the neighbors about a change of status that affects placement.
func (n *node) announceStatus() {
	status := n.GetStatus()
	if status.CoreRadius != n.announcer.announced.CoreRadius {
		n.announcer.announced.CoreRadius, n.announcer.pacedChangeTime = status.CoreRadius, time.Now()
	}
	if !routing.IsPlacementEqual(status, n.announcer.announced) && !status.Flags.Has(wire.FlagSyncing) && n.announcer.limiter.Allow() {
		recipients := n.table.ListNeighbors()
		// The probes of a restart have told every neighbor the radius and the epoch. Only repair waits for the end of syncing.
		if n.isResuming(status) {
			recipientCount := partnersPerCopy * n.config.Network.ComputeTargetCopies(status.Version.Size)
			recipients, n.announcer.pacedChangeTime = n.table.FindClosest(n.self.Position, recipientCount, time.Now()), time.Now()
		}
		n.announcer.announced, n.announcer.hasAnnounced = status, true
		n.prober.Schedule(recipients...)
	}
	if !n.announcer.pacedChangeTime.IsZero() {
		uninformed := n.table.ListNeighborsSeenBefore(n.announcer.pacedChangeTime)
		if len(uninformed) == 0 {
			n.announcer.pacedChangeTime = time.Time{}
		}
		n.prober.Schedule(uninformed[:min(len(uninformed), pacedAnnouncementsPerTick)]...)
	}
}

// isResuming reports whether status is the first to announce, of a node that restarted with records and keeps its radius.
func (n *node) isResuming(status wire.Status) bool {
	return !n.announcer.hasAnnounced && n.archive.GetUsage().RecordCount > 0 &&
		status.Radius == n.announcer.announced.Radius && !status.Flags.Has(wire.FlagLeaving)
}
