package simulator

import (
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// viewInterval balances the cost of rebuilding the view against that of walking its dead members.
const viewInterval = 10 * time.Minute

// mesh is the state of one run. Routing covers every node. Content is limited
// to the slice: one ID subtree in each half of the ID space, so that a lookup
// can take its tile and its block from unrelated nodes.
type mesh struct {
	Config
	random     *rand.Rand
	now        time.Duration
	nodes      population
	detections detections

	// sliceBits is the base-2 logarithm of the ratio of the ID space to the slice.
	sliceBits  int
	sliceMask  uint64
	sliceNodes population
	// view is shared by all planners. members is parallel to view.Members.
	view    placement.View
	members population
	// honestMembers run the product's decisions. The liveness of changingMembers can change before the next view.
	honestMembers, changingMembers []*node
	// probation, peakCount and isCutOff are shared by all nodes too.
	probation time.Duration
	peakCount placement.PeakCount
	isCutOff  bool
	// crowds has the hostile nodes around each target's position.
	crowds map[uint64]population
	// forgedNodeCount is what an adversary adds to the estimated node count.
	forgedNodeCount int

	records    []*record // In ascending order of position.
	recordSize int64
	// unsampledBytes of the ledger lie evenly in the ID space, besides the records. A node holds the target
	// copies' share of them, or is short of space if that does not fit. They never move.
	unsampledBytes int64
	plan           placement.Plan // The latest plan.
	planCount      int
	// queue holds the records that need a plan.
	queue []*record
	// isPublishing is true before simulated time starts, when transfers take no time.
	isPublishing     bool
	transferredBytes int64
	// radiusReversalCount counts the radii that grew, which they only do after a shrink.
	radiusReversalCount int
}

// newMesh returns a mesh with the nodes of the slice, and no records.
func newMesh(config Config, unsampledBytes int64) *mesh {
	m := &mesh{
		Config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), detections: measureDetections(),
		recordSize: 1, unsampledBytes: unsampledBytes, peakCount: placement.PeakCount{Window: placement.PartitionWindow},
	}
	m.view.TargetCopies, m.view.SubnetLimits = new(network.Config).ComputeTargetCopies(m.BlockCount), network.GetDefaultSubnetLimits()
	m.sliceBits = m.computePrefixBits(config.SliceNodeCount)
	m.sliceMask = 1<<63 | uint64(placement.MaxRadius)>>(m.sliceBits+1)
	m.addSliceNodes(m.generateNodes(m.NodeCount>>m.sliceBits, 0, m.drawSlicePosition))
	m.admitInitialNodes()
	return m
}

func (m *mesh) drawSlicePosition() uint64 {
	return m.random.Uint64() & m.sliceMask
}

func (m *mesh) addSliceNodes(nodes population) {
	for _, n := range nodes {
		member := &placement.Member{Contact: n.Contact, Liveness: m.classifyNode(n)}
		n.store = &store{Member: member, Fill: placement.Fill{Capacity: n.capacity}}
	}
	m.sliceNodes, m.nodes = append(m.sliceNodes, nodes...), append(m.nodes, nodes...)
	m.sliceNodes.sortByPosition()
	m.nodes.sortByPosition()
	m.rebuildView()
}

// addRoutingNodes adds the nodes outside the slice, from contactAge before startTime on.
func (m *mesh) addRoutingNodes(startTime time.Duration) {
	m.nodes = append(m.nodes, m.generateNodes(m.NodeCount-m.NodeCount>>m.sliceBits, max(startTime-contactAge, 0), func() uint64 {
		for {
			if position := m.random.Uint64(); position&^m.sliceMask != 0 {
				return position
			}
		}
	})...)
	m.nodes.sortByPosition()
}

// sampleRecords returns the unpublished records that stand for the slice's part of the ledger.
func (m *mesh) sampleRecords() (records []*record) {
	recordCount := m.NodeCount * m.RecordsPerNode >> m.sliceBits
	m.recordSize = max(m.LedgerSize>>m.sliceBits/int64(recordCount), 1)
	for range recordCount {
		records = append(records, &record{position: m.drawSlicePosition()})
	}
	return records
}

// classifyNode returns the liveness that the partners of n assign to it.
func (m *mesh) classifyNode(n *node) placement.Liveness {
	if latest, _ := n.sessions.FindLatest(m.now); latest.End == m.Duration {
		return m.detections.swept.classifyNode(n, m.now)
	}
	return m.detections.partner.classifyNode(n, m.now)
}

// rebuildView omits the nodes that stay dead for the next viewInterval, which
// would only slow down planning.
func (m *mesh) rebuildView() {
	for _, n := range m.changingMembers {
		n.store.Member = new(*n.store.Member) // An omitted node must not keep the previous view allocated.
	}
	m.members, m.honestMembers, m.changingMembers = nil, nil, nil
	for _, n := range m.sliceNodes {
		if n.hasTransition(m.now-m.detections.partner.dead-stepInterval, m.now+viewInterval) {
			m.changingMembers = append(m.changingMembers, n)
		} else if n.store.Liveness == placement.Dead {
			continue
		}
		if m.members = append(m.members, n); !n.isHostile {
			m.honestMembers = append(m.honestMembers, n)
		}
	}
	m.view.Members = make([]placement.Member, len(m.members))
	for index, n := range m.members {
		m.view.Members[index], n.store.Member = *n.store.Member, &m.view.Members[index]
	}
}

// computePrefixBits returns the length of the longest prefix that is expected to have nodeCount nodes.
func (c Config) computePrefixBits(nodeCount int) int {
	return max(bits.Len(uint(c.NodeCount/nodeCount))-1, 0)
}
