package routing

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// Peers whose round trips differ by less than roundTripJitter take turns in referrals.
	roundTripJitter = NearMargin / 2
	// A slot's status is not announced, so a referrer renews it once it is slotStatusAgeFactor times as old as
	// the peer was at the time, within these bounds. A new node has yet to learn its uplink's rate.
	slotStatusAgeFactor = 4
	minSlotStatusAge    = time.Minute
	maxSlotStatusAge    = 40 * time.Minute
	// A syncing peer is ready within syncingStatusAge, unless a whole mesh starts.
	syncingStatusAge = 10 * time.Second
	// Only the peers of one referral are renewed, and those that gossip has reached take turns with them. Below
	// minSamplingDepth a seed has no samples to spread its wallets, so freshPeerFactor times as many are.
	freshPeerFactor = 2
)

// CountKnownNodes returns the size of the table, with the node itself and the peers that are down.
func (t *Table) CountKnownNodes() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.peers) + 1
}

func (t *Table) getSlotPeers(slot int) []*Peer {
	return t.getPrefixPeers(uint64(slot)<<(64-wire.SlotBits), wire.SlotBits)
}

// mayKeepSlot includes a peer that was still syncing at its latest answer.
func (p *Peer) mayKeepSlot() bool {
	return p.Status.SlotStart != 0 || p.Status.KeepsHeaders && p.Status.Flags.Has(wire.FlagSyncing)
}

// isSlotStatusStale ignores the peer's own pings, with which it could keep itself first in referrals.
func (p *Peer) isSlotStatusStale(now time.Time) bool {
	maxAge := min(max(slotStatusAgeFactor*time.Duration(p.answerUptime)*time.Second, minSlotStatusAge), maxSlotStatusAge)
	if p.Status.Flags.Has(wire.FlagSyncing) {
		maxAge = syncingStatusAge
	}
	return p.Status.KeepsHeaders && now.Sub(p.LastSeen) >= maxAge
}

// SampleSlotMembers returns up to count random peers that may keep the node's own
// slot, as SamplePeers draws them, and an estimate of all such nodes in the mesh.
func (t *Table) SampleSlotMembers(count int, now time.Time) (members []wire.Contact, memberCount int) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	sample := t.appendSample(nil, t.self, wire.SlotBits, count, SharedRandom, now)
	members = slices.DeleteFunc(sample, func(contact wire.Contact) bool {
		return !t.findPeer(contact).mayKeepSlot()
	})
	usableCount, keeperCount := 1, 1
	for _, peer := range t.getSlotPeers(wire.GetNodeSlot(t.self)) {
		if !peer.isCounted(now) {
			continue
		}
		if usableCount++; peer.mayKeepSlot() {
			keeperCount++
		}
	}
	if t.depth <= wire.SlotBits {
		return members, keeperCount // The neighborhood contains the slot.
	}
	nodeCount := t.combineCounts(t.measureDensity(now), t.listVoters(now))
	return members, nodeCount / wire.SlotCount * keeperCount / usableCount
}

// peerRanking has the peers with the lowest ranks, lowest first, up to the capacity of its slices.
type peerRanking struct {
	peers []*Peer
	ranks []time.Duration
}

func newPeerRanking(capacity int) peerRanking {
	return peerRanking{make([]*Peer, 0, capacity), make([]time.Duration, 0, capacity)}
}

// excludesRank reports whether the ranking is full of peers with ranks under rank.
func (r *peerRanking) excludesRank(rank time.Duration) bool {
	return len(r.ranks) == cap(r.ranks) && (len(r.ranks) == 0 || r.ranks[len(r.ranks)-1] < rank)
}

func (r *peerRanking) addPeer(peer *Peer, rank time.Duration) {
	if index, _ := slices.BinarySearch(r.ranks, rank); index < cap(r.ranks) {
		keptCount := min(len(r.ranks), cap(r.ranks)-1)
		r.peers = slices.Insert(r.peers[:keptCount], index, peer)
		r.ranks = slices.Insert(r.ranks[:keptCount], index, rank)
	}
}

// rankSlotPeers returns the best holderCount holders of slot from firstNumber on, and the best stale peer if it ranks
// among them. An outage makes each peer stale until it answers, or a report omits it. One answer can thus
// renew a whole bucket, which is why the other stale peers wait for a later call.
func (t *Table) rankSlotPeers(
	slot int, firstNumber uint64, holderCount int, now time.Time,
) (holders []*Peer, stale []wire.Contact) {
	holderRanking, staleRanking := newPeerRanking(holderCount), newPeerRanking(1)
	isOutageSettled := now.After(t.reports.outageTime)
	for _, peer := range t.getSlotPeers(slot) {
		rank := cmp.Or(peer.minRoundTrip.value, time.Hour)
		if !t.isNear(peer) {
			rank += NearMargin
		}
		if holderRanking.excludesRank(rank) || !peer.Status.KeepsHeaders || !peer.isCounted(now) {
			continue
		}
		// A stale peer follows the fresh ones of its region, so a small gain in round trip causes no probe.
		// Its jitter is fixed, so the referrals during a renewal add no others.
		if peer.isSlotStatusStale(now) || isOutageSettled && peer.getEvidenceTime().Before(t.reports.outageTime) {
			rank += NearMargin + time.Duration((peer.Position^t.secret)%uint64(roundTripJitter))
			staleRanking.addPeer(peer, rank)
		} else {
			rank += rand.N(roundTripJitter)
		}
		if peer.Status.SlotStart.Covers(firstNumber) {
			holderRanking.addPeer(peer, rank)
		}
	}
	if len(staleRanking.peers) > 0 && !holderRanking.excludesRank(staleRanking.ranks[0]) {
		stale = []wire.Contact{staleRanking.peers[0].Contact}
	}
	return holderRanking.peers, stale
}

// SelectSlotPeers returns up to count live peers that hold the blocks of slot from firstNumber on: near ones
// first, and among those the ones with a fresh status and a short round trip.
// Near samples replace most of them. It also returns the peers whose status should be renewed.
func (t *Table) SelectSlotPeers(
	slot int, firstNumber uint64, count int, now time.Time,
) (selected []wire.SlotPeer, stale []wire.Contact) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	freshCount := count
	if t.depth < minSamplingDepth {
		freshCount *= freshPeerFactor
	}
	holders, stale := t.rankSlotPeers(slot, firstNumber, freshCount, now)
	holders = holders[:min(len(holders), count)]
	for _, peer := range t.mixSlotSamples(holders, slot, firstNumber, count, now) {
		roundTrip := min(cmp.Or(peer.minRoundTrip.value, time.Hour)/wire.RoundTripUnit, math.MaxUint8)
		selected = append(selected, wire.SlotPeer{
			Contact: peer.Contact, RoundTrip: uint8(roundTrip), Start: peer.Status.SlotStart,
		})
	}
	return selected, stale
}
