package simulator

import (
	"context"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// planRecord runs View.PlanRecord with every inquiry and refusal already answered, and ranks the holders.
func (m *mesh) planRecord(planned *record, goal placement.Goal) *placement.Plan {
	m.planCount++
	for _, holder := range planned.holders {
		holder.store.heldPlan, goal.RankedDistance = m.planCount, max(goal.RankedDistance, holder.distance)
	}
	// No honest core is twice as large as the view's.
	planned.planDistance = min(m.view.CoreRadius, placement.MaxRadius/2) * 2
	planned.isDeclined = false
	heldCount := 0
	m.view.PlanRecord(&m.plan, planned.position, goal, func(index int) placement.Holding {
		n := m.members[index]
		distance := n.Position ^ planned.position
		if heldCount <= m.view.TargetCopies {
			planned.planDistance = max(planned.planDistance, distance)
		}
		switch {
		case n.isHostile || n.store.heldPlan == m.planCount:
			heldCount++
			return placement.HoldingHeld
		case !m.hasRoom(n, planned, m.plan.CountCopies()+len(m.plan.Offers)):
			planned.isDeclined = planned.isDeclined || distance <= n.store.Status.CoreRadius || heldCount < network.SavedCopies
			return placement.HoldingDeclined
		default:
			return placement.HoldingMissing
		}
	})
	for _, holder := range planned.holders {
		if rank := m.view.ComputeRank(&m.plan, planned.position, holder.distance); rank != holder.rank {
			holder.rank = rank
			holder.store.isChanged = holder.store.isChanged || holder.distance > holder.store.Status.CoreRadius
		}
	}
	return &m.plan
}

func (m *mesh) queueRecord(queued *record) {
	if !queued.isQueued {
		queued.isQueued, m.queue = true, append(m.queue, queued)
	}
}

// queueDependents queues the records whose plan depends on n.
func (m *mesh) queueDependents(n *node) {
	for _, held := range n.store.replicas {
		m.queueRecord(held.record)
	}
	// The subtree of a record's MaxOwnerRank closest nodes is at most 4 times the expected size.
	suffixMask := uint64(placement.MaxRadius) >> m.computePrefixBits(4*placement.MaxOwnerRank)
	start := sort.Search(len(m.records), func(index int) bool { return m.records[index].position >= n.Position&^suffixMask })
	for _, nearby := range m.records[start:] {
		if nearby.position > n.Position|suffixMask {
			return
		}
		if nearby.position^n.Position <= min(nearby.planDistance, n.store.Status.Radius) {
			m.queueRecord(nearby)
		}
	}
}

// queueScarceRecords queues the records whose plan can change with any neighbor's fill or radius.
func (m *mesh) queueScarceRecords() {
	for _, sampled := range m.records {
		if sampled.copyCount < m.view.TargetCopies || sampled.isDeclined {
			m.queueRecord(sampled)
		}
	}
}

// advanceUntil runs steps up to and including that at endTime.
func (m *mesh) advanceUntil(ctx context.Context, endTime time.Duration) {
	for m.now < endTime && ctx.Err() == nil {
		m.now += stepInterval
		m.advanceStorage()
	}
}

// advanceStorage applies one step's joins, failures, deletions and repair. It
// returns the fewest live copies among the records that the step affected.
func (m *mesh) advanceStorage() (minCopies int) {
	if m.now%viewInterval == 0 {
		m.rebuildView()
	}
	for _, n := range m.changingMembers {
		m.updateLiveness(n)
	}
	if m.now%maintenanceInterval == 0 {
		m.maintainNodes()
	} else if m.now == m.Duration+stepInterval {
		m.observeNodeCount() // The sweep of partners shows a mass failure at once.
	}
	return m.repairRecords()
}

func (m *mesh) updateLiveness(n *node) {
	previous, liveness := n.store.Liveness, m.classifyNode(n)
	if liveness == previous && n.isLive(m.now) == n.isLive(m.now-stepInterval) {
		return
	}
	for _, held := range n.store.replicas {
		if liveness == placement.Dead {
			m.forgetHolder(held)
			held.rank = 0
		} else if previous == placement.Dead {
			held.record.holders = append(held.record.holders, held)
		}
	}
	if n.store.Liveness = liveness; n.store.Status.Radius > 0 {
		m.queueDependents(n)
	}
}

func (m *mesh) repairRecords() (minCopies int) {
	goal, minCopies := m.view.GetRepairGoal(), math.MaxInt
	goal.HasLastResort = true
	if m.isCutOff {
		goal = m.view.GetCutOffGoal()
	}
	var offers []*offer
	m.queue = slices.DeleteFunc(m.queue, func(queued *record) bool {
		queued.copyCount = queued.countCopies(m.now)
		minCopies = min(minCopies, queued.copyCount)
		if m.planRecord(queued, goal).IsSettled() || queued.copyCount == 0 {
			queued.isQueued, queued.shortSince = false, 0
			return true
		}
		offers = append(offers, m.planOffer(queued))
		return false
	})
	m.sendOffers(offers)
	for _, queued := range m.queue {
		for _, holder := range queued.holders {
			holder.store.repairRate = 0
		}
	}
	return minCopies
}
