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
	// freshPeerFactor times the peers of one referral are kept fresh, and take turns.
	// Renewing all near peers would cost more probes than the rest of the table.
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

// SelectSlotPeers returns up to count live peers that hold the blocks of slot from firstNumber
// on, nearest first, and among equals those with a fresh status and a report from after an outage.
// Near samples replace most of them. It also returns the peers whose status should be renewed.
func (t *Table) SelectSlotPeers(
	slot int, firstNumber uint64, count int, now time.Time,
) (selected []wire.SlotPeer, stale []wire.Contact) {
	type rankedPeer struct {
		*Peer
		rank time.Duration
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	peers := t.getSlotPeers(slot)
	ranked := make([]rankedPeer, 0, len(peers))
	for _, peer := range peers {
		if peer.Status.KeepsHeaders && peer.isCounted(now) {
			added := rankedPeer{peer, cmp.Or(peer.minRoundTrip.value, time.Hour) + rand.N(roundTripJitter)}
			if peer.isSlotStatusStale(now) {
				added.rank += roundTripJitter
			}
			if peer.getEvidenceTime().Before(t.reports.outageTime) {
				added.rank += roundTripJitter / 2
			}
			ranked = append(ranked, added)
		}
	}
	slices.SortFunc(ranked, func(a, b rankedPeer) int { return cmp.Compare(a.rank, b.rank) })
	holderCount := 0
	holders := make([]*Peer, 0, count)
	for _, peer := range ranked {
		if holderCount == freshPeerFactor*count {
			break
		}
		if len(stale) < count && peer.isSlotStatusStale(now) {
			stale = append(stale, peer.Contact)
		}
		if !peer.Status.SlotStart.Covers(firstNumber) {
			continue
		}
		if holderCount++; holderCount <= count {
			holders = append(holders, peer.Peer)
		}
	}
	for _, peer := range t.mixSlotSamples(holders, slot, firstNumber, count, now) {
		roundTrip := min(cmp.Or(peer.minRoundTrip.value, time.Hour)/wire.RoundTripUnit, math.MaxUint8)
		selected = append(selected, wire.SlotPeer{
			Contact: peer.Contact, RoundTrip: uint8(roundTrip), Start: peer.Status.SlotStart,
		})
	}
	return selected, stale
}
