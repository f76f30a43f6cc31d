// Package repair keeps every record that a node holds at the target number of
// copies, and keeps the node within its capacity. It needs no bridge.
//
// The node remembers which of its records each nearby peer holds. A pass plans
// every record with package placement, and then asks owners that were never
// asked, offers records to owners that lack them, and hands off the records
// that the node wants to evict. The receiver of an offer picks the records to
// transfer, so that many holders can offer one record and only one sends it.
// A mesh in which nothing changes sends no repair traffic.
package repair

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/replication"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/store"
	"github.com/nuvola-mesh/nuvola/internal/timing"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// passInterval is the pace of passes while there is work.
	passInterval = time.Second
	// idlePassInterval catches what changes by time alone, such as an expired ban.
	idlePassInterval = 2 * time.Minute
	// newRecordDelay leaves the bridge time to reach a new record's other owners.
	newRecordDelay = 10 * time.Second
)

// Node is the parts of a node that repair works with.
type Node struct {
	Self      wire.Contact
	Network   *network.Config
	Archive   *replication.Archive
	Table     *routing.Table
	Prober    *routing.Prober
	Endpoint  *transport.Endpoint
	Sender    *replication.Sender
	Logger    *slog.Logger
	GetStatus func() wire.Status
	Fetch     func(context.Context, fetch.Request) (*fetch.Result, error)
	// Reject counts and bans a peer that misbehaved.
	Reject func(wire.Contact, error)
}

// Counters describe a Repairer's work.
type Counters struct {
	ShrinkCount, GrowCount, EvictedCount atomic.Uint64
	// AuditedCount is the blocks that the coverage audit checked, and
	// MissingCount those of which it found no copy.
	AuditedCount, MissingCount atomic.Uint64
	// BelowTargetCount and BelowSavedCount are the records of this node that
	// had fewer live copies than that in the latest pass.
	BelowTargetCount, BelowSavedCount atomic.Uint64
}

// Repairer runs a node's repair, hand-off, scrub and coverage audit.
type Repairer struct {
	Node
	Counters Counters

	tasks      sync.WaitGroup
	partners   partnerSet
	offerCount atomic.Int32
	pacer      pacer

	// Only the goroutine that runs passes uses these.
	regions       []remoteRegion
	remoteHistory remoteHistory
	handOff       handOff
}

// New returns the repairer of a node.
func New(node Node) *Repairer {
	return &Repairer{
		Node: node, partners: partnerSet{byPosition: make(map[uint64]*partner), records: make(map[uint64]*recordState)},
		pacer:         pacer{phase: rand.N(maxRepairPhase)},
		remoteHistory: remoteHistory{}, handOff: handOff{desiredRadius: placement.MaxRadius},
	}
}

// inputs summarizes what a pass depends on, so that an idle node skips passes.
type inputs struct {
	generation    uint64
	recordCount   int
	recordBytes   int64
	nextBatchTime time.Time
}

// Run works until ctx ends.
func (r *Repairer) Run(ctx context.Context) {
	defer r.tasks.Wait()
	r.tasks.Go(func() { r.scrubRecords(ctx) })
	r.tasks.Go(func() { r.followTiles(ctx) })
	r.tasks.Go(func() { r.auditCoverage(ctx) })
	var settled inputs
	var nextPass time.Time
	timing.RepeatAligned(ctx, passInterval, func() {
		usage := r.Archive.GetUsage()
		current := inputs{r.Table.GetGeneration(), usage.RecordCount, usage.RecordBytes, r.pacer.getNextBatchTime()}
		if current == settled && time.Now().Before(nextPass) {
			return
		}
		nextPass = time.Time{}
		finished := r.runPass(ctx)
		if finished.isSettled {
			settled, nextPass = current, finished.nextPassTime
		}
	})
}

// pass is the outcome of planning every record once.
type pass struct {
	now        time.Time
	work       map[wire.Contact]*peerWork
	departures []departure
	// unexplored is a record outside every region that is due for planning, or nil.
	unexplored                        *store.Entry
	belowTargetCount, belowSavedCount uint64
	// repairRate is the bytes per second that complete the paced offers in time.
	repairRate float64
	// isSettled is true if nothing is left to do before nextPassTime.
	isSettled    bool
	nextPassTime time.Time
}

// scheduleNextPass notes that a record needs attention at dueTime.
func (p *pass) scheduleNextPass(dueTime time.Time) {
	if dueTime.Before(p.nextPassTime) {
		p.nextPassTime = dueTime
	}
}

func (r *Repairer) runPass(ctx context.Context) *pass {
	current := &pass{now: time.Now(), nextPassTime: time.Now().Add(idlePassInterval), work: make(map[wire.Contact]*peerWork)}
	regions := r.buildRegions(current.now)
	if regions[0].isMostlySuspected() {
		return current
	}
	entries := r.Archive.List()
	r.updateDesiredRadius(entries, current.now)
	r.planRecords(current, regions, entries)
	r.Counters.BelowTargetCount.Store(current.belowTargetCount)
	r.Counters.BelowSavedCount.Store(current.belowSavedCount)
	r.Table.SetPartners(func(peer wire.Contact) bool { return current.work[peer] != nil })
	r.dispatchWork(ctx, current)
	r.advanceHandOff(ctx, current)
	if current.unexplored != nil {
		r.exploreRegion(ctx, current.unexplored.ID.Position())
	}
	return current
}

func (r *Repairer) planRecords(current *pass, regions []*region, entries []store.Entry) {
	self := placement.Member{Contact: r.Self, Status: r.GetStatus()}
	self.Status.Radius = min(self.Status.Radius, r.handOff.desiredRadius)
	regions[0].addMember(self)

	r.partners.mutex.Lock()
	defer r.partners.mutex.Unlock()
	r.partners.attachRegions(regions, current.now)
	r.partners.trackRecords(entries, current.now)
	state := r.Archive.GetState()
	current.isSettled = true
	for index, entry := range entries {
		position := entry.ID.Position()
		tracked := r.partners.records[position]
		isDeparting := r.Archive.GetDistance(position) > self.Status.Radius
		if isDeparting {
			current.departures = append(current.departures, departure{entry: entry})
		}
		switch neighborhood := findRegion(regions, position); {
		case !isProvable(entry, state):
		case !isDeparting && current.now.Before(tracked.firstPlan):
			current.scheduleNextPass(tracked.firstPlan)
		case neighborhood != nil:
			r.planRecord(current, neighborhood, entry, tracked, isDeparting)
			if neighborhood != regions[0] && neighborhood.plan.IsSettled() {
				tracked.nextRemotePlan = current.now.Add(remotePlanInterval)
			}
		case isDeparting || !current.now.Before(tracked.nextRemotePlan):
			current.unexplored, current.isSettled = &entries[index], false
		}
	}
}

// isProvable reports whether peers can verify a record. They cannot verify a
// block that a reorganization replaced, or an old one that lacks its tile proof.
func isProvable(entry store.Entry, state *commitment.State) bool {
	number, isUnproven := replication.GetUnprovenNumber(entry)
	if !isUnproven {
		return true
	}
	hash, isRecent := state.GetHash(number)
	return isRecent && content.BlockID(hash) == entry.ID
}

func (r *Repairer) planRecord(current *pass, neighborhood *region, entry store.Entry, tracked *recordState, isDeparting bool) {
	position, goal, plan := entry.ID.Position(), neighborhood.GetRepairGoal(), &neighborhood.plan
	if isDeparting {
		goal = neighborhood.GetHandOffGoal()
	}
	neighborhood.PlanRecord(plan, position, goal, func(index int) placement.Holding {
		if neighborhood.Members[index].Position == r.Self.Position {
			return placement.HoldingHeld
		}
		neighborhood.getWork(current, index) // Any peer that a plan depends on is a partner.
		return neighborhood.partners[index].getHolding(tracked.slot)
	})
	for _, index := range slices.Concat(plan.Inquiries, plan.Lookahead) {
		work := neighborhood.getWork(current, index)
		work.inquiries = append(work.inquiries, entry)
	}
	r.planOffers(current, neighborhood, entry, tracked, isDeparting)
	copyCount := plan.CountCopies()
	if isDeparting {
		r.handOff.judgeDeparture(&current.departures[len(current.departures)-1], neighborhood, r.Archive.Covers(position))
		copyCount++
	}
	current.isSettled = current.isSettled && len(plan.Inquiries) == 0
	if copyCount < neighborhood.TargetCopies {
		current.belowTargetCount++
	}
	if copyCount < network.SavedCopies {
		current.belowSavedCount++
	}
}

// planOffers adds the offers of the region's latest plan to the pass, once they are due.
func (r *Repairer) planOffers(current *pass, neighborhood *region, entry store.Entry, tracked *recordState, isDeparting bool) {
	plan := &neighborhood.plan
	if len(plan.Offers) == 0 {
		tracked.belowTargetSince = time.Time{}
		return
	}
	if tracked.belowTargetSince.IsZero() {
		tracked.belowTargetSince = current.now
	}
	isPaced := plan.IsPaced() && !isDeparting
	offerTime := tracked.belowTargetSince.Add(neighborhood.ComputeOfferDelay(plan, r.Self.Position))
	if isPaced {
		current.repairRate += neighborhood.ComputeRepairRate(plan, entry.Size, current.now.Sub(tracked.belowTargetSince))
		if len(plan.Offers)+plan.SuspectedCount > 1 {
			offerTime = offerTime.Add(r.pacer.phase)
		}
	}
	if !isDeparting && current.now.Before(offerTime) {
		current.scheduleNextPass(offerTime)
		return
	}
	current.isSettled = current.isSettled && isPaced
	for _, index := range plan.Offers {
		work := neighborhood.getWork(current, index)
		work.offers = append(work.offers, offer{entry: entry, copyCount: plan.CountCopies(), isUrgent: plan.IsUrgent, isPaced: isPaced})
	}
}
