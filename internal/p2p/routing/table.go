// Package routing keeps track of peers.
//
// A node's Table is Kademlia with wide buckets. It holds the whole
// neighborhood, which is the smallest ID subtree around the node with at least
// 128 members at the mesh's usual density, and a few contacts for every other prefix of that length. Any
// contact in a target's neighborhood knows the target's holders, so a lookup
// takes one referral up to about 65,000 nodes, and two in larger networks.
package routing

import (
	"iter"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// MinNeighborhoodSize covers the furthest owner of any nearby record.
	MinNeighborhoodSize = placement.MaxOwnerRank
	// MaxTableSize bounds a table's memory and probe traffic.
	MaxTableSize = 2000
	// Outside the neighborhood, farContactBudget contacts are spread evenly over
	// the prefixes, and each prefix has at least minBucketCapacity.
	farContactBudget  = 256
	minBucketCapacity = 4
	// Buckets resolve firstLevelBits bits. Beyond 65,000 nodes, a second level
	// of secondLevelBits bits inside the node's own prefix keeps the table bounded.
	firstLevelBits  = 8
	secondLevelBits = 6
	// maxMeshDepth is the depth of a mesh of 4 million nodes.
	maxMeshDepth = 15
)

// Peer is a table entry.
type Peer struct {
	wire.Contact
	Status wire.Status
	// FirstSeen and LastSeen are the times of the first and the latest answer.
	FirstSeen, LastSeen time.Time
	// lastPingTime is that of the latest ping in the session with sessionKey, which the peer's latest Pong has named.
	lastPingTime time.Time
	sessionKey   [32]byte
	// answerUptime is the peer's uptime at LastSeen.
	answerUptime uint32
	// omissionTime is that of the latest answer in which a neighbor of the peer did not report it as failed.
	omissionTime time.Time
	// reporter has reported the peer as failed, and the resulting probe has not ended.
	reporter *Peer
	// The peer's own reports are ignored until penaltyEndTime.
	penaltyEndTime time.Time
	// DownSince and LastFailure are the first and the latest failed probe since
	// LastSeen. They are zero for a live peer.
	DownSince, LastFailure time.Time
	BannedUntil            time.Time
	// RoundTrip is a high estimate of the time that the peer takes to answer a ping.
	RoundTrip    time.Duration
	minRoundTrip minRoundTrip
	// IsPartner marks a peer that shares records with this node.
	IsPartner bool
	// IsUnconfirmed marks an entry of the previous run, until a probe of it ends.
	IsUnconfirmed bool
	// isReportable marks a peer that is down, and has failed a probe while the node's own link was up.
	isReportable bool
	// isSurplus marks a peer beyond the weight of its address or subnet. It can own records, but is neither counted nor sampled.
	isSurplus bool
	// isReplaced marks a surplus peer at whose address and port a newer key has answered.
	isReplaced bool
	// isOnLargeHost marks a peer beyond largeHostFactor times the subnet limits.
	isOnLargeHost bool
	banCount      uint8
	// hasAddressBan is true if the latest ban came from BanAtAddress.
	hasAddressBan bool
}

// IsUsable reports whether the peer is live and not banned.
func (p *Peer) IsUsable(now time.Time) bool {
	return p.DownSince.IsZero() && !now.Before(p.BannedUntil)
}

func (p *Peer) isCounted(now time.Time) bool { return p.IsUsable(now) && !p.isSurplus }

// isStoring includes a draining peer, which is part of the mesh until it stops.
func (p *Peer) isStoring() bool { return p.Status.Radius > 0 || p.Status.IsDraining() }

// Table is a node's routing table. It does no I/O and is safe for concurrent use.
type Table struct {
	self   uint64
	limits network.SubnetLimits
	// secret selects the voters, so that nobody can choose an ID that becomes one.
	secret uint64

	mutex sync.RWMutex
	peers []*Peer // In ascending order of position.
	// positions are those of peers. A search in peers would take a cache miss at each step.
	positions []uint64
	// localDepth is the depth that the nearby IDs suggest, and depth is that within the voters' limit.
	localDepth, depth       int
	density                 densityState
	reports                 reportState
	link                    linkEvidence
	generation, changeCount uint64
	// dropped are the latest peers that were removed for their downtime, oldest first.
	dropped []wire.Contact
	// countLimits are the weights of the latest markSurplus.
	countLimits network.SubnetLimits
	// nearLimit is the result of computeNearLimit at the latest UpdateDensity that followed a new round trip.
	nearLimit       time.Duration
	hasNewRoundTrip bool
	isIPv4Required  bool
	// reportingPartnerCount partners can name a suspect in an authenticated ping. One of an earlier release cannot.
	reportingPartnerCount int
	// samples are those of each slot, oldest first.
	samples [wire.SlotCount][]*Peer
}

// NewTable returns the empty table of the node at position self.
func NewTable(self uint64, limits network.SubnetLimits) *Table {
	return &Table{self: self, limits: limits, countLimits: limits, secret: rand.Uint64(), density: densityState{maxDepth: maxMeshDepth, maxOwnerCount: MaxTableSize}}
}

// NewRemoteTable returns an empty table for another position, whose neighborhood is at least as wide as this one's.
func (t *Table) NewRemoteTable(position uint64) *Table {
	remote := NewTable(position, t.limits)
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	remote.density.maxDepth = t.depth
	remote.isIPv4Required = t.isIPv4Required
	return remote
}

// findPrefixRange returns the range of ascending positions that share their first bitCount bits with position.
func findPrefixRange(count int, getPosition func(int) uint64, position uint64, bitCount int) (start, end int) {
	suffixMask := uint64(placement.MaxRadius) >> bitCount
	start = sort.Search(count, func(index int) bool { return getPosition(index) >= position&^suffixMask })
	end = sort.Search(count, func(index int) bool { return getPosition(index) > position|suffixMask })
	return start, end
}

func (t *Table) getPosition(index int) uint64 {
	return t.positions[index]
}

func (t *Table) getPrefixPeers(position uint64, bitCount int) []*Peer {
	start, end := findPrefixRange(len(t.peers), t.getPosition, position, bitCount)
	return t.peers[start:end]
}

func (t *Table) findPeer(contact wire.Contact) *Peer {
	index, _ := slices.BinarySearch(t.positions, contact.Position)
	for ; index < len(t.positions) && t.positions[index] == contact.Position; index++ {
		if t.peers[index].PublicKey == contact.PublicKey {
			return t.peers[index]
		}
	}
	return nil
}

func (t *Table) isNeighbor(position uint64) bool {
	return placement.CountCommonBits(t.self, position) >= t.depth
}

// getBucketBits returns the length of the prefix that defines a position's bucket.
func (t *Table) getBucketBits(position uint64) int {
	commonBits := placement.CountCommonBits(t.self, position)
	if commonBits < firstLevelBits {
		return min(t.depth, firstLevelBits)
	}
	return min(t.depth, max(commonBits+1, firstLevelBits+secondLevelBits))
}

// getBucket returns the peers in a position's bucket and the bucket's capacity.
func (t *Table) getBucket(position uint64) ([]*Peer, int) {
	bitCount := t.getBucketBits(position)
	if t.isNeighbor(position) {
		return t.getPrefixPeers(position, bitCount), MaxTableSize
	}
	return t.getPrefixPeers(position, bitCount), max(minBucketCapacity, farContactBudget>>bitCount)
}

// hasRoom reports whether a contact can enter its bucket. Live peers are never
// displaced, which favors long-lived ones.
func (t *Table) hasRoom(contact wire.Contact, now time.Time) bool {
	bucket, capacity := t.getBucket(contact.Position)
	subnets := placement.SubnetCounter{Limits: t.getBucketLimits(contact.Position)}
	for _, peer := range bucket {
		if peer.PublicKey == contact.PublicKey {
			continue
		}
		if peer.IsUsable(now) {
			capacity--
		}
		if peer.DownSince.IsZero() {
			subnets.Add(peer.Address.Addr())
		}
	}
	return contact.Position != t.self && capacity > 0 && subnets.HasRoom(contact.Address.Addr()) &&
		(len(t.peers) < MaxTableSize || t.findPeer(contact) != nil || t.findEviction(contact.Position) >= 0)
}

// findEviction returns the entry that a full table drops for a peer at
// position, or -1: one that is down, a neighbor beyond the subnet limits,
// or else the newest of the densest run of
// entries, if position lies in a run that is at least twice as wide. A crowd
// therefore displaces only its own members.
func (t *Table) findEviction(position uint64) int {
	const runLength = 8
	if index := slices.IndexFunc(t.peers, func(known *Peer) bool { return !known.DownSince.IsZero() }); index >= 0 {
		return index
	}
	subnets := placement.SubnetCounter{Limits: t.limits}
	for _, neighbor := range t.getPrefixPeers(t.self, t.depth) {
		if !subnets.Admit(neighbor.getHost()) {
			return slices.Index(t.peers, neighbor)
		}
	}
	getWidth := func(start int) uint64 { return t.peers[start+runLength-1].Position - t.peers[start].Position }
	densest, lastStart := 0, len(t.peers)-runLength
	for start := range lastStart + 1 {
		if getWidth(start) < getWidth(densest) {
			densest = start
		}
	}
	index, _ := findPrefixRange(len(t.peers), t.getPosition, position, 64)
	start := min(max(index-runLength/2, 0), lastStart)
	if width := max(t.peers[start+runLength-1].Position, position) - min(t.peers[start].Position, position); width/2 < getWidth(densest) {
		return -1
	}
	run := t.peers[densest : densest+runLength]
	return densest + slices.Index(run, slices.MaxFunc(run, func(a, b *Peer) int { return a.FirstSeen.Compare(b.FirstSeen) }))
}

func (t *Table) insertPeer(peer *Peer) {
	if len(t.peers) >= MaxTableSize {
		evictionIndex := t.findEviction(peer.Position)
		if evictionIndex < 0 {
			return
		}
		t.noteChange(t.peers[evictionIndex])
		t.removePeer(t.peers[evictionIndex])
	}
	index, _ := findPrefixRange(len(t.peers), t.getPosition, peer.Position, 64)
	t.peers = slices.Insert(t.peers, index, peer)
	t.positions = slices.Insert(t.positions, index, peer.Position)
	t.removeSample(peer.Contact)
	t.updateNeighborhood(peer)
	t.noteChange(peer)
}

// updateNeighborhood follows the insertion, removal, move, failure or return of changed.
func (t *Table) updateNeighborhood(changed *Peer) {
	if !t.isNeighbor(changed.Position) {
		return // The local depth is at least the depth, so it does not depend on this peer either.
	}
	isFilled := func(depth int) bool {
		return placement.FillsNeighborhood(t.limits, t.getPrefixPeers(t.self, depth), (*Peer).getHost)
	}
	for t.localDepth > 0 && !isFilled(t.localDepth) {
		t.localDepth--
	}
	for t.localDepth < 63 && isFilled(t.localDepth+1) {
		t.localDepth++
	}
	t.updateDepth()
	t.markSurplus()
	t.updateReportState()
}

func (t *Table) updateDepth() {
	if depth := min(t.localDepth, t.density.maxDepth); depth != t.depth {
		t.depth = depth
		t.generation++
		t.markSurplus()
		t.updateReportState()
	}
}

func (t *Table) affectsPlacement(peer *Peer) bool {
	return peer.IsPartner || t.isNeighbor(peer.Position)
}

// noteChange advances the generation if peer is near enough to affect placement.
func (t *Table) noteChange(peer *Peer) {
	t.changeCount++
	if t.affectsPlacement(peer) {
		t.generation++
	}
}

// GetGeneration returns a counter that advances whenever a neighbor joins,
// leaves, fails or changes its radius, epoch or flags.
func (t *Table) GetGeneration() uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.generation
}

// GetPosition returns the position of the table's own node.
func (t *Table) GetPosition() uint64 {
	return t.self
}

// GetDepth returns the length of the neighborhood's prefix.
func (t *Table) GetDepth() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.depth
}

// IsNeighbor reports whether position lies in the neighborhood.
func (t *Table) IsNeighbor(position uint64) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.isNeighbor(position)
}

// CopyNeighborhood returns the neighborhood's entries in ascending order of position.
func (t *Table) CopyNeighborhood() []Peer {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	neighbors := t.getPrefixPeers(t.self, t.depth)
	peers := make([]Peer, len(neighbors))
	for index, peer := range neighbors {
		peers[index] = *peer
	}
	return peers
}

// GetPeer returns a copy of the entry with contact's key.
func (t *Table) GetPeer(contact wire.Contact) (Peer, bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if peer := t.findPeer(contact); peer != nil {
		return *peer, true
	}
	return Peer{}, false
}

// All yields the entries in ascending order of position, under the table's
// read lock. The loop body must not modify or retain them, or call the table.
func (t *Table) All() iter.Seq[*Peer] {
	return func(yield func(*Peer) bool) {
		t.mutex.RLock()
		defer t.mutex.RUnlock()
		slices.Values(t.peers)(yield)
	}
}

// WalkClosest is like All, in order of distance to target.
func (t *Table) WalkClosest(target uint64) iter.Seq[*Peer] {
	return func(yield func(*Peer) bool) {
		t.mutex.RLock()
		defer t.mutex.RUnlock()
		t.walkPrefix(target, 0)(yield)
	}
}

// walkPrefix yields the peers that share their first bitCount bits with target, in order of distance to it.
func (t *Table) walkPrefix(target uint64, bitCount int) iter.Seq[*Peer] {
	return func(yield func(*Peer) bool) {
		start, end := findPrefixRange(len(t.positions), t.getPosition, target, bitCount)
		positions := t.positions[start:end]
		getPosition := func(index int) uint64 { return positions[index] }
		for index := range placement.WalkClosest(len(positions), getPosition, target) {
			if !yield(t.peers[start+index]) {
				return
			}
		}
	}
}

// ListSparseBuckets returns a request for each bucket that lacks usable
// contacts. Its target has the node's own suffix, so that every node picks
// different contacts and referral load spreads evenly.
func (t *Table) ListSparseBuckets(now time.Time) []wire.FindNodes {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	var requests []wire.FindNodes
	for prefix := uint64(0); ; {
		suffixMask := uint64(placement.MaxRadius) >> t.getBucketBits(prefix)
		bucket, capacity := t.getBucket(prefix)
		// A wide bucket is refilled only after it has lost an eighth of its contacts.
		if !t.isNeighbor(prefix) && countUsable(bucket, now) < capacity-capacity/8 {
			requests = append(requests, wire.FindNodes{Target: prefix | t.self&suffixMask, Count: uint16(capacity + minBucketCapacity)})
		}
		prefix += suffixMask + 1
		if prefix == 0 {
			return requests
		}
	}
}

func countUsable(peers []*Peer, now time.Time) (count int) {
	for _, peer := range peers {
		if peer.IsUsable(now) {
			count++
		}
	}
	return count
}

// CountUsable returns the number of live peers that are not banned.
func (t *Table) CountUsable(now time.Time) int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return countUsable(t.peers, now)
}

// EstimateNetworkSize extrapolates the number of live nodes from the neighborhood.
func (t *Table) EstimateNetworkSize(now time.Time) int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return (countUsable(t.getPrefixPeers(t.self, t.depth), now) + 1) << min(t.depth, 32)
}
