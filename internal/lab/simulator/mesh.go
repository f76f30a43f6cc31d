package simulator

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// viewInterval balances the cost of rebuilding the view against that of walking its dead members.
const viewInterval = 10 * time.Minute

// record stands for mesh.recordSize bytes of blocks with adjacent IDs.
type record struct {
	position uint64
	// holders includes silent nodes until they are classified as dead.
	holders []*node
	// planDistance bounds the distance of the members that the latest plan depends on.
	planDistance uint64
	isQueued     bool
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

// store is the state of a node inside the slice.
type store struct {
	*placement.Member
	placement.Fill
	records []*record
	// The repair transfers so far occupy the node's links until these times.
	uplinkIdleTime, downlinkIdleTime time.Duration
	// repairRate is the bytes per second that this step's paced offers need.
	repairRate float64
	// nextBatchTime is the end of the pause after the latest paced transfer.
	nextBatchTime time.Duration
}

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
	sliceNodes []*node
	// view is shared by all planners. members is parallel to view.Members.
	view       placement.View
	members    []*node
	records    []*record // In ascending order of position.
	recordSize int64
	plan       placement.Plan // The latest plan.
	// queue holds the records that need a plan.
	queue            []*record
	transferredBytes int64
}

func newMesh(config Config, ledgerSize int64, blockCount uint64) *mesh {
	m := &mesh{Config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), detections: measureDetections()}
	m.nodes = generatePopulation(config, m.random)
	m.view.TargetCopies = new(network.Config).ComputeTargetCopies(blockCount)
	m.sliceBits = m.computePrefixBits(config.SliceNodeCount)
	sliceMask := 1<<63 | uint64(placement.MaxRadius)>>(m.sliceBits+1)
	for _, n := range m.nodes {
		if n.Position&^sliceMask == 0 {
			member := &placement.Member{Contact: n.Contact, Status: n.getStatus(), Liveness: m.classifyNode(n)}
			n.store, m.sliceNodes = &store{Member: member, Fill: placement.Fill{Capacity: n.capacity}}, append(m.sliceNodes, n)
		}
	}
	m.rebuildView()
	recordCount := config.NodeCount * config.RecordsPerNode >> m.sliceBits
	m.recordSize = max(ledgerSize>>m.sliceBits/int64(recordCount), 1)
	for range recordCount {
		m.records = append(m.records, &record{position: m.random.Uint64() & sliceMask})
	}
	sortByDistance(m.records, 0)
	return m
}

// classifyNode returns the liveness that the partners of n assign to it.
func (m *mesh) classifyNode(n *node) placement.Liveness {
	if n.leaveTime == m.Duration {
		return m.detections.swept.classifyNode(n, m.now)
	}
	return m.detections.partner.classifyNode(n, m.now)
}

// rebuildView omits the nodes that stay dead for the next viewInterval, which
// would only slow down planning.
func (m *mesh) rebuildView() {
	m.members = slices.DeleteFunc(slices.Clone(m.sliceNodes), func(n *node) bool {
		return n.store.Liveness == placement.Dead && (n.joinTime > m.now+viewInterval || n.leaveTime < m.now)
	})
	m.view.Members = make([]placement.Member, len(m.members))
	for index, n := range m.members {
		m.view.Members[index], n.store.Member = *n.store.Member, &m.view.Members[index]
	}
}

// computePrefixBits returns the length of the longest prefix that is expected to have nodeCount nodes.
func (m *mesh) computePrefixBits(nodeCount int) int {
	return max(bits.Len(uint(m.NodeCount/nodeCount))-1, 0)
}

func sortByDistance(records []*record, target uint64) {
	slices.SortFunc(records, func(a, b *record) int { return cmp.Compare(a.position^target, b.position^target) })
}

// listPartners returns the positions of the nodes that share a record with n.
func (n *node) listPartners() map[uint64]bool {
	if n.store == nil {
		return nil
	}
	partners := make(map[uint64]bool)
	for _, held := range n.store.records {
		for _, holder := range held.holders {
			if holder.Position^held.position <= held.planDistance {
				partners[holder.Position] = true
			}
		}
	}
	return partners
}
