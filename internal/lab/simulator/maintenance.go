package simulator

import (
	"iter"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// maintenanceInterval is how often a node reviews its probation, core and space.
const maintenanceInterval = time.Minute

// countStoringNodes extrapolates the honest nodes of the slice that are live and past their probation.
func (m *mesh) countStoringNodes() (count int) {
	for _, n := range m.honestMembers {
		if n.store.Liveness == placement.Live && n.store.Status.Radius > 0 {
			count++
		}
	}
	return count << m.sliceBits
}

func (m *mesh) observeNodeCount() {
	nodeCount := m.countStoringNodes() + m.forgedNodeCount
	peakCount := m.peakCount.ObserveCount(nodeCount, convertTime(m.now))
	m.view.CoreRadius, m.isCutOff = placement.ComputeCoreRadius(m.view.TargetCopies, peakCount), !placement.HasQuorum(nodeCount, peakCount)
}

// splitNeighborhoods yields the view and the members of each neighborhood.
func (m *mesh) splitNeighborhoods() iter.Seq2[*placement.View, population] {
	return func(yield func(*placement.View, population) bool) {
		depth := m.computePrefixBits(routing.MinNeighborhoodSize)
		for start, end := 0, 0; start < len(m.members); start = end {
			for end < len(m.members) && placement.CountCommonBits(m.view.Members[start].Position, m.view.Members[end].Position) >= depth {
				end++
			}
			view := m.view
			view.Members = view.Members[start:end]
			if !yield(&view, m.members[start:end]) {
				return
			}
		}
	}
}

// computeProbation takes the honest members for the distant nodes that each node consults.
func (m *mesh) computeProbation() time.Duration {
	view := placement.View{TargetCopies: m.view.TargetCopies, Members: make([]placement.Member, len(m.honestMembers))}
	for index, n := range m.honestMembers {
		n.store.Status.Uptime = uint32(n.getUptime(m.now) / time.Second)
		view.Members[index] = *n.store.Member
	}
	return view.ComputeProbation()
}

// maintainNodes runs the decisions that each honest node makes about its own store.
func (m *mesh) maintainNodes() {
	if m.now%viewInterval == 0 {
		m.probation = m.computeProbation()
	}
	m.observeNodeCount()
	for view, members := range m.splitNeighborhoods() {
		isScarce := view.IsSpaceScarce()
		for _, n := range members {
			switch {
			case n.isHostile || !n.isLive(m.now):
			case n.store.Status.Radius > 0:
				m.maintainStore(n, isScarce)
			case n.getUptime(m.now) >= m.probation:
				m.maximizeRadius(n)
				m.maintainStore(n, isScarce)
			}
		}
	}
	m.queueScarceRecords()
}

func (m *mesh) maximizeRadius(n *node) {
	n.store.Status.Radius, n.store.Status.Reach, n.store.isChanged = placement.MaxRadius, placement.MaxRadius, true
	m.queueDependents(n)
}

// listCopies yields the copies of s, nearest first.
func (m *mesh) listCopies(s *store) iter.Seq[placement.Copy] {
	return func(yield func(placement.Copy) bool) {
		for _, held := range s.replicas {
			if !yield(placement.Copy{Distance: held.distance, Size: m.recordSize, Rank: held.rank, Age: m.now - held.storeTime}) {
				return
			}
		}
	}
}

// listUnsampledCopies yields the unsampled bytes in portions of 1% of the capacity of s, nearest first.
func (m *mesh) listUnsampledCopies(s *store) iter.Seq[placement.Copy] {
	return func(yield func(placement.Copy) bool) {
		size := max(s.Capacity/100, 1)
		count := uint64(m.unsampledBytes / size)
		for index := range count {
			if !yield(placement.Copy{Distance: placement.MaxRadius / count * index, Size: size}) {
				return
			}
		}
	}
}

func (m *mesh) maintainStore(n *node, isScarce bool) {
	s := n.store
	if s.isChanged {
		s.maxCoreRadius = min(s.ComputeMaxCoreRadius(m.listCopies(s)), s.ComputeMaxCoreRadius(m.listUnsampledCopies(s)))
	}
	m.updateFlags(s)
	if coreRadius := placement.AdjustCoreRadius(s.Status.CoreRadius, min(m.view.CoreRadius, s.maxCoreRadius)); coreRadius != s.Status.CoreRadius {
		if coreRadius > s.Status.CoreRadius {
			m.queueDependents(n)
		}
		s.Status.CoreRadius, s.isChanged = coreRadius, true
	}
	if s.Status.Radius < placement.MaxRadius && s.CanGrow() && m.now-s.shrinkTime >= placement.GrowDelay {
		m.radiusReversalCount++
		m.maximizeRadius(n)
	}
	if m.isCutOff || !s.isChanged && !s.NeedsSpace() {
		return
	}
	getTrimmer := func() placement.Trimmer {
		return placement.Trimmer{View: &m.view, Fill: s.Fill, CoreRadius: s.Status.CoreRadius, Copies: m.listCopies(s)}
	}
	m.trimCopies(s, getTrimmer().SelectSurplus())
	if s.NeedsSpace() {
		m.trimCopies(s, getTrimmer().SelectForSpace(isScarce))
	}
	if s.NeedsSpace() {
		m.shrinkRadius(s)
	}
	if s.NeedsSpace() { // The hand-off is blocked.
		m.trimCopies(s, getTrimmer().SelectForSpace(true))
	}
	s.Status.RankLimit, s.isChanged = getTrimmer().ComputeRankLimit(), false
	s.trimmableBytes = 0
	for held := range getTrimmer().SelectTrimmable() {
		s.trimmableBytes += held.Size
	}
}

// countConfirmations returns the number of nodes besides the holder that would confirm its record.
func (m *mesh) countConfirmations(held *replica) (count int) {
	for _, index := range m.planRecord(held.record, m.view.GetPublishGoal()).Holders {
		if n := m.members[index]; n != held.node && n.isLive(m.now) {
			count++
		}
	}
	return count
}

func (m *mesh) trimCopies(s *store, selected iter.Seq[placement.Copy]) {
	for _, trimmed := range slices.Collect(selected) {
		if held := s.replicas[s.countWithin(trimmed.Distance)-1]; m.countConfirmations(held) >= network.SavedCopies {
			m.deleteCopy(held)
		}
	}
}

// shrinkRadius runs as much of a hand-off as the uplink allows until the next maintenance. Its transfers delay repair.
func (m *mesh) shrinkRadius(s *store) {
	current, desired := s.Status.Radius, s.ComputeShrunkRadius(m.listCopies(s))
	s.Status.Radius = min(current, desired)
	// Farthest first, because no record can be evicted past one that is not ready.
	var departures []placement.Departure
	for _, held := range slices.Backward(s.replicas[s.countWithin(s.Status.Radius):]) {
		readiness := m.handOffCopy(held)
		departures = slices.Insert(departures, 0, placement.Departure{Distance: held.distance, Readiness: readiness})
		if readiness != placement.HandOffReady {
			break
		}
	}
	s.Status.Radius = placement.DecideRadius(current, desired, departures, true)
	s.Status.Reach, s.shrinkTime = s.Status.Radius, m.now
	for _, held := range slices.Backward(s.replicas[s.countWithin(s.Status.Radius):]) {
		m.deleteCopy(held)
	}
}

func (m *mesh) handOffCopy(held *replica) placement.Readiness {
	m.planRecord(held.record, m.view.GetPublishGoal())
	sent := &offer{record: held.record, senders: []*node{held.node}, owners: m.listOfferedNodes(), ranks: m.plan.OfferRanks}
	for index := range sent.owners {
		if !m.transferRecord(sent, index, m.now+maintenanceInterval) {
			return placement.HandOffPending
		}
	}
	if m.countConfirmations(held) < network.SavedCopies {
		return placement.HandOffBlocked
	}
	return placement.HandOffReady
}
