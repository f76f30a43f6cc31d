package lookup_test

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

// The scripted nodes imitate the tables, the referrals and the admission of package serving. They move no bytes.
const (
	scriptedSeedCount = 8
	// A table has bucketSize peers in each cell, of which up to half were chosen for their nearness.
	cellCount, bucketSize   = 256, 4
	ownerCount, regionCount = 17, 4
	// nearCopyCount nodes of each region hold a block of the last day.
	nearCopyCount = 5
	// A referral names up to leadingCount slot holders, or near holders, first.
	leadingCount = 4
	// A node knows of noticedPercent of its peers' outages.
	noticedPercent = 30
	// A node with over samplingRate requests a second names random slot holders from outside its table.
	samplingRate = 16
	// An admitted read counts against others for sessionTime.
	sessionTime = 250 * time.Millisecond
)

type scriptedNode struct {
	wire.Contact
	region                    netsim.Region
	uplink                    float64
	isDown, keepsSlot, isSeed bool
	// uplinkFreeTime is when its queued replies will have been sent.
	uplinkFreeTime time.Duration
	sessions       []scriptedSession
	requestCount   int
	// hasSamples is true if the previous period had over samplingRate requests a second.
	hasSamples bool
}

type scriptedSession struct {
	number         uint64
	startTime      time.Duration
	isTransferring bool
}

type scriptedMesh struct {
	random *rand.Rand
	// nodes are in order of creation, and start with the seeds.
	nodes []*scriptedNode
	cells [cellCount][]*scriptedNode
	// regionCells is indexed by region, and then by cell.
	regionCells [regionCount][cellCount][]*scriptedNode
	byPosition  map[uint64]*scriptedNode
	// holders caches listHolders.
	holders map[uint64][]*scriptedNode
}

func getScriptedHost(group byte, index int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, group + byte(index>>8), byte(index), byte(20 + index%netsim.RegionCycleLength)})
}

func newScriptedMesh(nodeCount int, random *rand.Rand) *scriptedMesh {
	m := &scriptedMesh{random: random, byPosition: map[uint64]*scriptedNode{}, holders: map[uint64][]*scriptedNode{}}
	for index := range nodeCount {
		host := getScriptedHost(0, index)
		node := &scriptedNode{region: netsim.Field.GetRegion(host), isSeed: index < scriptedSeedCount}
		node.Contact = wire.Contact{Position: random.Uint64(), Address: netip.AddrPortFrom(host, 1)}
		binary.BigEndian.PutUint64(node.PublicKey[:], node.Position)
		node.uplink = float64(netsim.Field.DrawNodeLink(random).Uplink)
		node.keepsSlot = node.uplink > 5*netsim.Mbit && !node.isSeed
		// Only the two largest regions keep a seed.
		node.isDown = node.isSeed && (node.region == 'C' || index == 0) || !node.isSeed && random.Float64() < 0.3
		m.nodes = append(m.nodes, node)
		cell := node.Position >> 56
		m.cells[cell] = append(m.cells[cell], node)
		m.regionCells[node.region-'A'][cell] = append(m.regionCells[node.region-'A'][cell], node)
		m.byPosition[node.Position] = node
	}
	return m
}

// listBucket returns the peers of node in cell, without those that it knows to be down.
func (m *scriptedMesh) listBucket(node *scriptedNode, cell uint64) (peers []*scriptedNode) {
	random := rand.NewPCG(node.Position, cell)
	if peers = make([]*scriptedNode, 0, bucketSize); cell == node.Position>>56 {
		peers = append(peers, m.cells[cell]...)
	}
	for len(peers) < bucketSize {
		members := m.cells[cell]
		if near := m.regionCells[node.region-'A'][cell]; len(peers) < bucketSize/2 && len(near) > 0 {
			members = near
		}
		peers = append(peers, members[random.Uint64()%uint64(len(members))])
	}
	return slices.DeleteFunc(peers, func(peer *scriptedNode) bool {
		return peer == node || peer.isDown && random.Uint64()%100 < noticedPercent
	})
}

// listHolders returns the owners of position, and then the holders of its near copies if hasNearCopies.
func (m *scriptedMesh) listHolders(position uint64, hasNearCopies bool) []*scriptedNode {
	if m.holders[position] == nil {
		counts := map[netsim.Region]int{}
		for index, node := range slices.SortedFunc(slices.Values(m.cells[position>>56]), compareDistances(position)) {
			if counts[node.region]++; index < ownerCount || hasNearCopies && counts[node.region] <= nearCopyCount {
				m.holders[position] = append(m.holders[position], node)
			}
		}
	}
	return m.holders[position]
}

func compareDistances(target uint64) func(a, b *scriptedNode) int {
	return func(a, b *scriptedNode) int { return cmp.Compare(a.Position^target, b.Position^target) }
}

// sortNearFirst shuffles peers, and moves up to count of those in the region of node to the front.
func (m *scriptedMesh) sortNearFirst(node *scriptedNode, peers []*scriptedNode, count int) []*scriptedNode {
	m.random.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	nearCount := 0
	for index, peer := range peers {
		if peer.region == node.region && nearCount < count {
			peers[nearCount], peers[index] = peer, peers[nearCount]
			nearCount++
		}
	}
	return peers
}

func (m *scriptedMesh) selectSlotPeers(node *scriptedNode, slot, count int) (peers []*scriptedNode) {
	const cellsPerSlot = cellCount / wire.SlotCount
	source := node
	if node.hasSamples {
		source = &scriptedNode{Contact: wire.Contact{Position: m.random.Uint64()}, region: node.region}
	}
	for _, offset := range m.random.Perm(cellsPerSlot)[:count+2] {
		peers = append(peers, m.listBucket(source, uint64(slot*cellsPerSlot+offset))...)
	}
	peers = slices.DeleteFunc(peers, func(peer *scriptedNode) bool {
		return !peer.keepsSlot || node.hasSamples && peer.isDown
	})
	return m.sortNearFirst(node, peers, count)[:min(count, len(peers))]
}

// selectReferral returns up to count peers for position. slot is -1 unless the slots keep that block.
func (m *scriptedMesh) selectReferral(
	node *scriptedNode, position uint64, holders []*scriptedNode, slot, count int,
) (peers []*scriptedNode, kind wire.ReferralKind) {
	source := node
	if node.hasSamples && position>>56 != node.Position>>56 {
		source = &scriptedNode{Contact: wire.Contact{Position: m.random.Uint64()}, region: node.region}
	}
	peers = m.listBucket(source, position>>56)
	if position>>56 == node.Position>>56 {
		kind = wire.ReferralOwners
		peers = slices.DeleteFunc(peers, func(peer *scriptedNode) bool { return !slices.Contains(holders, peer) })
	}
	peers = m.sortNearFirst(node, peers, leadingCount)
	for distance := uint64(1); len(peers) < count; distance++ {
		peers = append(peers, m.listBucket(node, position>>56^distance)...)
	}
	if slot >= 0 {
		peers = append(m.selectSlotPeers(node, slot, min(count/2, leadingCount)), peers...)
	}
	return peers[:count], kind
}

// appendFarRegions adds two peers of each region that node is not in, from the slot or else the cell of position.
func (m *scriptedMesh) appendFarRegions(node *scriptedNode, peers []*scriptedNode, position uint64, slot int) []*scriptedNode {
	counts := map[netsim.Region]int{node.region: 2}
	for distance := range uint64(16) {
		cell := position>>56 ^ distance
		if slot >= 0 {
			cell = uint64(slot)<<4 | m.random.Uint64N(16)
		}
		for _, peer := range m.listBucket(node, cell) {
			if counts[peer.region] < 2 && (slot < 0 || peer.keepsSlot) {
				counts[peer.region]++
				peers = append(peers, peer)
			}
		}
	}
	return peers
}

func (m *scriptedMesh) listSlotPeers(node *scriptedNode) (named []wire.SlotPeer) {
	for slot := range wire.SlotCount {
		for _, peer := range m.selectSlotPeers(node, slot, 2) {
			roundTrip := netsim.Field.GetRoundTrip(node.Address.Addr(), peer.Address.Addr()) / wire.RoundTripUnit
			named = append(named, wire.SlotPeer{Contact: peer.Contact, RoundTrip: uint8(roundTrip), Start: 1})
		}
	}
	return named
}

// sampleBootnodes returns the 2,048 of a network file. Those of an old one have all left.
func (m *scriptedMesh) sampleBootnodes(isOld bool) (bootnodes []wire.Contact) {
	for _, node := range m.nodes[scriptedSeedCount:][:2048] {
		if bootnodes = append(bootnodes, node.Contact); isOld {
			bootnodes[len(bootnodes)-1].Position++
		}
	}
	routing.SortByDistance(bootnodes, 0)
	return bootnodes
}

// admitRead reports whether the node offers size bytes of block number, and the backlog that the read meets.
func (n *scriptedNode) admitRead(now time.Duration, number uint64, size float64) (backlog time.Duration, isAdmitted bool) {
	n.sessions = slices.DeleteFunc(n.sessions, func(old scriptedSession) bool { return now-old.startTime > sessionTime })
	demand := min(n.computeSendTime(size)/2, 200*time.Millisecond)
	for _, other := range n.sessions {
		if other.number == number || other.isTransferring {
			backlog += demand
		} else {
			backlog += demand * 2 / 5
		}
	}
	if backlog = max(backlog, n.uplinkFreeTime-now); backlog > wire.BusyBacklog {
		return backlog, false
	}
	n.sessions = append(n.sessions, scriptedSession{number: number, startTime: now})
	return backlog, true
}

func (n *scriptedNode) computeSendTime(size float64) time.Duration {
	return time.Duration(size / n.uplink * float64(time.Second))
}

// queueReply returns how long a reply of size bytes waits for the uplink, or false if it is dropped.
func (n *scriptedNode) queueReply(now time.Duration, size float64) (delay time.Duration, isSent bool) {
	if n.isSeed {
		return 0, true // The load of the seeds is measured elsewhere.
	}
	if delay = max(n.uplinkFreeTime-now, 0); delay > wire.MaxBacklog {
		return 0, false
	}
	n.uplinkFreeTime = now + delay + n.computeSendTime(size)
	return delay, true
}
