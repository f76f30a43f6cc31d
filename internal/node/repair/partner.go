package repair

import (
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

const (
	// refusalLifetime is how long the node believes that a peer with room lacks or
	// declines a record. The peer may have received it from another holder since.
	refusalLifetime = 10 * time.Minute
	// A nearly full peer stores little without a change of its status, so its refusals last longer.
	fullRefusalLifetime = 6 * time.Hour
	// minRefusalLifetime bounds the inventories that a peer's changes of status cause.
	minRefusalLifetime = 30 * time.Second
	// offerTimeHalfLife is how long the time spent on offers to a peer lowers its precedence.
	offerTimeHalfLife = time.Hour
)

// answerVersions advance whenever all answers of a partner, or its refusals, may have become outdated.
type answerVersions struct{ log, declined uint16 }

// partner is the node's state for one peer of its regions.
type partner struct {
	placement.Member
	table    *routing.Table
	versions answerVersions
	feed     changeFeed
	// refusalTime is when versions.declined last advanced. hasNewStatus is true if the status has changed since.
	refusalTime  time.Time
	hasNewStatus bool
	// holdingsIndex is the peer's index in the page that was searched last.
	holdingsIndex int

	// hasTask is true while a task talks to the peer. The next one starts no earlier than retryTime.
	hasTask   bool
	retryTime time.Time
	// failureCounts are the consecutive failures of each kind, so that no other kind's success hides them.
	failureCounts [taskKindCount]int
	// isOfferNext is true if the latest task was an inquiry.
	isOfferNext bool
	// postponedSince is when the peer began to answer offers with "retry" and no confirmation, or zero.
	postponedSince time.Time
	// Until excludedUntil the peer owns nothing, because it answers pings but fails every task of one kind.
	excludedUntil time.Time
	// nextSpotCheck is when the peer's claims are challenged again.
	nextSpotCheck time.Time
	// offerSeconds counts every offer task, whatever its outcome.
	offerSeconds timing.DecayingSum
	// Only the task that talks to the peer uses path, and it needs no mutex.
	path pathDelay
}

// observeStatus advances the versions of the answers that status or their age makes doubtful.
func (p *partner) observeStatus(status wire.Status, now time.Time) {
	p.hasNewStatus = p.hasNewStatus || !routing.IsPlacementEqual(status, p.Status)
	p.Status = status
	lifetime := refusalLifetime
	if p.hasNewStatus {
		lifetime = minRefusalLifetime
	} else if status.Flags.Has(wire.FlagNearlyFull) {
		lifetime = fullRefusalLifetime
	}
	if now.Sub(p.refusalTime) >= lifetime {
		p.versions.declined++
		p.refusalTime = now
		p.hasNewStatus = false
	}
	if now.Sub(p.feed.readTime) >= lifetime {
		p.feed.mayHaveAdditions = true
	}
}

// isPostponementOverdue reports whether the peer's "retry" counts as declining.
func (p *partner) isPostponementOverdue(now time.Time) bool {
	return !p.postponedSince.IsZero() && now.Sub(p.postponedSince) > maxPostponement
}

// recordHoldings stores what a reply with the given status established about the records at distances.
func (r *Repairer) recordHoldings(peer recipient, status wire.Status, distances []uint64, getHolding func(index int) placement.Holding) {
	now := time.Now()
	peer.table.RecordAnswer(peer.Contact, status, now)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	peer.partner.observeStatus(status, now)
	// A challenge runs beside other tasks, so the feed may already have passed a later deletion.
	mayPrecedeCursor := peer.partner.feed.epoch != status.Epoch
	for index, distance := range distances {
		found, slot := r.pages.findRecord(distance)
		holding := getHolding(index)
		if slot < 0 || holding == placement.HoldingUnknown {
			continue
		}
		answers := found.ensureHoldings(peer.partner)
		isChanged := answers.setHolding(slot, holding)
		if mayPrecedeCursor {
			answers.stale |= 1 << slot
		}
		if isChanged || mayPrecedeCursor {
			r.invalidatePage(found)
		}
	}
}
