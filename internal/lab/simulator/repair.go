package simulator

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// publishRecords places every record, in random order, before simulated time starts.
func (m *mesh) publishRecords(ctx context.Context) {
	for _, index := range m.random.Perm(len(m.records)) {
		if ctx.Err() != nil {
			return
		}
		published := m.records[index]
		for _, ownerIndex := range m.planRecord(published, m.view.GetPublishGoal()).Offers {
			m.addCopy(published, m.members[ownerIndex])
		}
		for _, owner := range slices.Clone(published.holders) {
			m.adjustRadius(owner)
		}
	}
	for _, n := range m.members {
		n.store.uplinkIdleTime, n.store.downlinkIdleTime = 0, 0
	}
}

// planRecord runs View.PlanRecord with every inquiry and refusal already answered.
func (m *mesh) planRecord(planned *record, goal placement.Goal) *placement.Plan {
	m.view.PlanRecord(&m.plan, planned.position, goal, func(index int) placement.Holding {
		n := m.members[index]
		planned.planDistance = n.Position ^ planned.position
		switch {
		case slices.Contains(planned.holders, n):
			return placement.HoldingHeld
		case !n.store.HasRoom(m.recordSize, placement.PriorityEssential):
			return placement.HoldingDeclined
		default:
			return placement.HoldingMissing
		}
	})
	if len(m.plan.Holders)+len(m.plan.Offers)+m.plan.SuspectedCount < m.view.TargetCopies {
		// Any of the MaxOwnerRank closest nodes matters. Their subtree is at most 4 times the expected size.
		planned.planDistance = placement.MaxRadius >> m.computePrefixBits(4*placement.MaxOwnerRank)
	}
	return &m.plan
}

func (m *mesh) addCopy(added *record, owner *node) {
	added.holders = append(added.holders, owner)
	m.setRecords(owner.store, append(owner.store.records, added))
}

func (m *mesh) setRecords(s *store, records []*record) {
	s.records, s.Used = records, int64(len(records))*m.recordSize
	s.Status.Flags = s.GetFlags()
}

// dropRecords removes the records of n from index keptCount on.
func (m *mesh) dropRecords(n *node, keptCount int) {
	for _, dropped := range n.store.records[keptCount:] {
		dropped.holders = slices.DeleteFunc(dropped.holders, func(holder *node) bool { return holder == n })
		m.queueRecord(dropped)
	}
	m.setRecords(n.store, n.store.records[:keptCount])
}

func (m *mesh) queueRecord(queued *record) {
	if !queued.isQueued {
		queued.isQueued, m.queue = true, append(m.queue, queued)
	}
}

// queueDependents queues the records whose plan depends on n.
func (m *mesh) queueDependents(n *node) {
	suffixMask := uint64(placement.MaxRadius) >> m.computePrefixBits(4*placement.MaxOwnerRank)
	start := sort.Search(len(m.records), func(index int) bool { return m.records[index].position >= n.Position&^suffixMask })
	for _, nearby := range m.records[start:] {
		if nearby.position > n.Position|suffixMask {
			return
		}
		if nearby.position^n.Position <= nearby.planDistance {
			m.queueRecord(nearby)
		}
	}
}

// advanceStorage applies one step's joins, failures, hand-offs and repair. It
// returns the fewest live copies among the records that the step affected.
func (m *mesh) advanceStorage() (minCopies int) {
	if m.now%viewInterval == 0 {
		m.rebuildView()
	}
	for _, n := range m.members {
		n.store.repairRate = 0
		liveness := m.classifyNode(n)
		if liveness != n.store.Liveness || n.isLive(m.now) != n.isLive(m.now-stepInterval) {
			if n.store.Liveness = liveness; liveness == placement.Dead {
				m.dropRecords(n, 0)
			}
			m.queueDependents(n)
		}
		if m.now%time.Minute == 0 && n.isLive(m.now) {
			m.adjustRadius(n)
		}
	}
	minCopies = m.view.TargetCopies
	for _, queued := range m.queue {
		queued.copyCount = queued.countCopies(m.now)
		minCopies = min(minCopies, queued.copyCount)
	}
	var offers []*offer
	m.queue = slices.DeleteFunc(m.queue, func(queued *record) bool {
		if m.planRecord(queued, m.view.GetRepairGoal()).IsSettled() || queued.copyCount == 0 {
			queued.isQueued, queued.shortSince = false, 0
			return true
		}
		offers = append(offers, m.planOffer(queued))
		return false
	})
	m.sendOffers(offers)
	return minCopies
}

// adjustRadius runs a whole hand-off within one step, if n needs one. Its
// transfers delay later repair.
func (m *mesh) adjustRadius(n *node) {
	s := n.store
	if !s.NeedsSpace() {
		return
	}
	sortByDistance(s.records, n.Position)
	countWithin := func(radius uint64) int {
		return sort.Search(len(s.records), func(index int) bool { return s.records[index].position^n.Position > radius })
	}
	current, desired := s.Status.Radius, s.ComputeShrunkRadius(func(yield func(placement.Copy) bool) {
		for _, held := range s.records {
			if !yield(placement.Copy{Distance: held.position ^ n.Position, Size: m.recordSize}) {
				return
			}
		}
	})
	s.Status.Radius = min(current, desired)
	// Farthest first, because no record can be evicted past a blocked one.
	var departures []placement.Departure
	for _, departing := range slices.Backward(s.records[countWithin(s.Status.Radius):]) {
		readiness := m.handOffRecord(departing)
		departures = slices.Insert(departures, 0, placement.Departure{Distance: departing.position ^ n.Position, Readiness: readiness})
		if readiness == placement.HandOffBlocked {
			break
		}
	}
	s.Status.Radius = placement.DecideRadius(current, desired, departures, false)
	s.Status.Reach = s.Status.Radius
	m.dropRecords(n, countWithin(s.Status.Radius))
}

func (m *mesh) handOffRecord(departing *record) placement.Readiness {
	plan := m.planRecord(departing, m.view.GetRepairGoal())
	for _, index := range plan.Offers {
		m.transferRecord(&offer{record: departing, senders: departing.holders}, m.members[index], maxTime)
	}
	if otherCount := departing.countCopies(m.now) - 1; otherCount < network.SavedCopies {
		return placement.HandOffBlocked
	}
	return placement.HandOffReady
}
