package simulator

import (
	"slices"
	"sort"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// record stands for mesh.recordSize bytes of blocks with adjacent IDs.
type record struct {
	position uint64
	// holders includes silent nodes until they are classified as dead, and no hostile ones.
	holders []*replica
	// planDistance bounds the distance of the members that the latest plan depends on.
	planDistance uint64
	isQueued     bool
	// isDeclined is true if a core or one of the closest nodes had no room in the latest plan.
	isDeclined bool
	// copyCount is the number of live copies in the latest step that had the record queued.
	copyCount int
	// shortSince is when an owner was first found to lack the record, or 0.
	shortSince time.Duration
}

func (r *record) countCopies(now time.Duration) (count int) {
	for _, holder := range r.holders {
		if holder.isLive(now) {
			count++
		}
	}
	return count
}

func (r *record) hasHolder(n *node) bool {
	return slices.ContainsFunc(r.holders, func(holder *replica) bool { return holder.node == n })
}

// replica is one node's copy of one record.
type replica struct {
	*node
	record    *record
	distance  uint64
	rank      int
	storeTime time.Duration
}

// store is the state of a node inside the slice. It outlasts the node's absences.
type store struct {
	*placement.Member
	placement.Fill
	replicas []*replica // Nearest first.
	// maxCoreRadius is outdated if isChanged, which means that a copy or its rank has changed since the latest maintenance.
	maxCoreRadius uint64
	isChanged     bool
	// trimmableBytes is as of the latest maintenance.
	trimmableBytes int64
	shrinkTime     time.Duration
	// heldPlan equals mesh.planCount if the node holds the record of the latest plan.
	heldPlan int
	// The repair transfers so far occupy the node's links until these times.
	uplinkIdleTime, downlinkIdleTime time.Duration
	// repairRate is the bytes per second that this step's paced offers need.
	repairRate float64
	// nextBatchTime is the end of the pause after the latest paced transfer.
	nextBatchTime time.Duration
}

// countWithin returns the number of copies within radius.
func (s *store) countWithin(radius uint64) int {
	return sort.Search(len(s.replicas), func(index int) bool { return s.replicas[index].distance > radius })
}

// hasRoom reports whether owner has room for a copy of the given rank.
func (m *mesh) hasRoom(owner *node, offered *record, rank int) bool {
	liveCount := 0
	for _, holder := range offered.holders {
		if holder.store.Liveness == placement.Live {
			liveCount++
		}
	}
	priority := placement.PrioritizeCopy(owner.store.Status, owner.Position^offered.position, rank, liveCount >= network.SavedCopies)
	isRestoring := !m.isPublishing && liveCount < network.SavedCopies // All publishing precedes the failures, so it finds no depleted reserve.
	return owner.store.HasRoom(m.recordSize, priority) && (isRestoring || !owner.store.HasOnlyRepairReserve(owner.store.trimmableBytes, false))
}

// storeCopy reports whether owner accepts a copy of the given rank.
func (m *mesh) storeCopy(offered *record, owner *node, rank uint8) bool {
	s, distance := owner.store, owner.Position^offered.position
	if !owner.isLive(m.now) || !m.hasRoom(owner, offered, int(rank)) {
		return false
	}
	s.Status.Radius, s.Status.Reach = max(s.Status.Radius, distance), max(s.Status.Reach, distance) // For a last resort.
	added := &replica{node: owner, record: offered, distance: distance, storeTime: m.now}
	offered.holders = append(offered.holders, added)
	m.setReplicas(s, slices.Insert(s.replicas, s.countWithin(distance), added))
	m.queueRecord(offered)
	return true
}

func (m *mesh) deleteCopy(deleted *replica) {
	m.forgetHolder(deleted)
	m.setReplicas(deleted.store, slices.DeleteFunc(deleted.store.replicas, func(held *replica) bool { return held == deleted }))
}

func (m *mesh) forgetHolder(forgotten *replica) {
	forgotten.record.holders = slices.DeleteFunc(forgotten.record.holders, func(held *replica) bool { return held == forgotten })
	m.queueRecord(forgotten.record)
}

func (m *mesh) setReplicas(s *store, replicas []*replica) {
	s.replicas, s.Used, s.isChanged = replicas, int64(len(replicas))*m.recordSize, true
	m.updateFlags(s)
}

func (m *mesh) updateFlags(s *store) {
	unsampled := placement.Fill{Used: int64(float64(m.unsampledBytes) * float64(m.view.CoreRadius) / placement.MaxRadius), Capacity: s.Capacity}
	s.Status.Flags = s.GetFlags() | unsampled.GetFlags()&wire.FlagNearlyFull
}

// listPartners returns the positions of the nodes that share a record with n.
func (n *node) listPartners() map[uint64]bool {
	if n.store == nil {
		return nil
	}
	partners := make(map[uint64]bool)
	for _, held := range n.store.replicas {
		for _, holder := range held.record.holders {
			if holder.distance <= held.record.planDistance {
				partners[holder.Position] = true
			}
		}
	}
	return partners
}
