// Package repair keeps every record that a node holds on all of its owners. It
// needs no bridge, and deletes nothing.
//
// The node remembers which of its records each nearby peer holds. A pass plans
// the records with package placement, and then asks owners that were never
// asked, and offers records to owners that lack them. The receiver of an offer
// picks the records to transfer, so that many holders can offer one record and
// only one sends it. A mesh in which nothing changes sends no records.
package repair

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// passInterval is the pace of passes while there is work.
	passInterval = time.Second
	// Timers that fire late show that the host is short of CPU. Unless a partner has failed or a
	// record may be unsaved, passes are then latenessFactor times the mean lateness apart, so that
	// repair leaves the processor to reads. It takes 2 ms to have an effect.
	latenessFactor      = 500
	latenessSampleCount = 8
	maxPassInterval     = 20 * time.Second
	// idlePassInterval catches what changes by time alone, such as an expired ban.
	idlePassInterval = 2 * time.Minute
	// Where the inputs keep changing, as in a filling region, all records are planned
	// again every replanInterval, after a burst of replanBurst times.
	replanInterval = 8 * time.Second
	replanBurst    = 8
	// A node that starts with records has inquiries for all its partners at once. For inquiryPacingDuration,
	// they start inquiryInterval apart, after a burst of network.SavedCopies. Later that would delay the detection of lost copies.
	inquiryInterval       = 400 * time.Millisecond
	inquiryPacingDuration = time.Minute
	// An overloaded node starts one inquiry for overloadInquiryFactor fetches that it admits. Each takes several requests
	// of its partner, which would otherwise displace all fetches.
	overloadInquiryFactor = 8
	// maxPassCost bounds planning to about a tenth of a core. A plan costs 1, and the rest of the work for a page costs pageCost.
	maxPassCost = 60_000
	pageCost    = 5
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
	// LookUpPeers returns up to count other nodes, closest to position first.
	LookUpPeers func(ctx context.Context, position uint64, count int) []wire.Contact
	// Reject counts and bans a peer that has signed a false statement.
	Reject func(wire.Contact, error)
	// IsDraining lets hand-offs use all of the receivers' space.
	IsDraining bool
	// ExpectedNodeCount is the initial peak of the node count, or 0.
	ExpectedNodeCount int
}

// Summary is the outcome of the latest pass.
type Summary struct {
	// Neighborhood includes the node itself.
	Neighborhood *placement.View
	Connectivity
	// BelowTargetCount and BelowSavedCount are the records with fewer live copies than that.
	BelowTargetCount, BelowSavedCount int

	// BelowSavedCount takes unasked owners for holders. unconfirmedCount does not, and
	// endangeredCount is those of its records that most of the owners that have answered lack.
	unconfirmedCount, endangeredCount int
}

// Repairer runs a node's repair. It is safe for concurrent use.
type Repairer struct {
	Node

	summary    atomic.Pointer[Summary]
	tasks      sync.WaitGroup
	offerCount atomic.Int32
	pacer      pacer
	unsaved    unsavedList

	// mutex guards the fields below, and all pages, regions and partners. No I/O occurs under it.
	mutex         sync.Mutex
	pages         pageList
	partners      map[uint64]*partner // By position.
	regions       []*region           // The node's own neighborhood first.
	remoteTables  []remoteTable
	nodeCount     meshPeak
	handOffRadius uint64
	planned       inputs
	replans       *rate.Limiter
	inquiries     *rate.Limiter // It applies until pacingEndTime.
	pacingEndTime time.Time
	nextPassTime  time.Time
	// inquiryTime is when admitInquiry last admitted a paced inquiry.
	inquiryTime time.Time
	// pacedOfferTime is when admitPacedOffer last admitted a task.
	pacedOfferTime time.Time
	// offerLimit is the number of concurrent offers that the uplink sustains.
	offerLimit int32
	// slowFailureCount offers have failed slowly since the latest complete transfer.
	slowFailureCount int
	// These are the earliest times for a HolderCheck.
	nextCheckTime, nextOptionalCheckTime time.Time
	// plannedRadius is the node's own radius in regions; plans omit its copies beyond that.
	// Unlike handOffRadius, it changes only together with regions.
	plannedRadius uint64
	// isMajoritySilent is the latest result of areMostPartnersSilent.
	isMajoritySilent bool
}

// New returns the repairer of a node.
func New(node Node) *Repairer {
	r := &Repairer{
		Node: node, pacer: pacer{phase: rand.N(maxRepairPhase)}, pages: newPageList(node.Archive, time.Now()),
		nodeCount: meshPeak{PeakCount: placement.PeakCount{Window: placement.PartitionWindow}}, handOffRadius: placement.MaxRadius, offerLimit: maxConcurrentOffers,
		replans: rate.NewLimiter(rate.Every(replanInterval), replanBurst), inquiries: rate.NewLimiter(rate.Every(inquiryInterval), network.SavedCopies),
	}
	if node.Archive.GetUsage().RecordCount > 0 {
		r.pacingEndTime = time.Now().Add(inquiryPacingDuration)
	}
	r.loadUnsavedList()
	r.summary.Store(new(Summary))
	return r
}

// inputs summarizes what every plan depends on, so that an idle node skips passes.
type inputs struct {
	generation, handOffRadius, radius, coreRadius uint64
	recordCount                                   int
	recordBytes                                   int64
}

// GetSummary returns the outcome of the latest pass.
func (r *Repairer) GetSummary() Summary {
	return *r.summary.Load()
}

// IsSending reports whether an offer is in progress.
func (r *Repairer) IsSending() bool {
	return r.offerCount.Load() > 0
}

// Run works until ctx ends.
func (r *Repairer) Run(ctx context.Context) {
	defer r.tasks.Wait()
	r.tasks.Go(func() { timing.RepeatAligned(ctx, unsavedListInterval, r.persistUnsavedList) })
	r.tasks.Go(func() { r.probeDroppedPeers(ctx) })
	var schedule passSchedule
	timing.RepeatAligned(ctx, passInterval, func() { r.runDuePass(ctx, &schedule, timing.GetLateness(passInterval)) })
}

// passSchedule is the state of runDuePass.
type passSchedule struct {
	meanLateness time.Duration
	passTime     time.Time
}

// runDuePass runs a pass unless lateness, that of the caller's timer, postpones it.
func (r *Repairer) runDuePass(ctx context.Context, schedule *passSchedule, lateness time.Duration) {
	schedule.meanLateness += (lateness - schedule.meanLateness) / latenessSampleCount
	if time.Since(schedule.passTime) >= min(schedule.meanLateness*latenessFactor, maxPassInterval) ||
		r.GetSummary().unconfirmedCount > 0 || r.hasPartnerFailed() {
		schedule.passTime = time.Now()
		r.RunPass(ctx)
	}
}

// hasPartnerFailed reports whether a partner that the latest plans take for live has gone silent.
func (r *Repairer) hasPartnerFailed() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	for peer := range r.Table.All() {
		if known := r.partners[peer.Position]; peer.IsPartner && known != nil && known.Liveness == placement.Live && peer.GetLiveness(now) != placement.Live {
			return true
		}
	}
	return false
}

// RunPass plans the pages that are due, and starts the exchanges that they need.
func (r *Repairer) RunPass(ctx context.Context) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.runPass(ctx, time.Now())
}

func (r *Repairer) runPass(ctx context.Context, now time.Time) {
	usage, status := r.Archive.GetUsage(), r.GetStatus()
	latest := inputs{r.Table.GetGeneration(), r.handOffRadius, status.Radius, status.CoreRadius, usage.RecordCount, usage.RecordBytes}
	if latest != r.planned && r.replans.AllowN(now, 1) {
		r.planned = latest
		r.invalidatePlans()
	}
	if now.Before(r.nextPassTime) {
		return
	}
	current := &pass{now: now, state: r.Archive.GetState(), nextTime: now.Add(idlePassInterval)}
	current.Connectivity = r.updateConnectivity(now)
	r.buildRegions(current, status)
	r.planPages(current)
	r.dispatchTasks(ctx, current)
	if current.unexplored != nil {
		r.exploreRegion(ctx, *current.unexplored)
	}
	r.nextPassTime = current.nextTime
	r.summary.Store(&current.Summary)
}

// invalidatePlans makes every page due. The caller holds the mutex.
func (r *Repairer) invalidatePlans() {
	r.nextPassTime = time.Time{}
	for _, listed := range r.pages.pages {
		listed.dueTime = time.Time{}
	}
}

// invalidatePage makes one page due. The caller holds the mutex.
func (r *Repairer) invalidatePage(listed *page) {
	r.nextPassTime = time.Time{}
	listed.dueTime = time.Time{}
}
