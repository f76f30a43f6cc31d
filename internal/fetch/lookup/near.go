package lookup

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// This file finds near peers from round trips: the client's own, and those that referrers report.
// A report is a claim, so it only chooses some requests of a wave, and the first measurement replaces it.

const (
	// maxOutlierCount contacts of a referral may seem far because the referrer has not measured them well.
	maxOutlierCount = 1
)

// NearPeer is a node that is about as near as the nearest one. Unless it has answered, only a near referrer says so.
type NearPeer struct {
	routing.LearnedContact
	SlotStart wire.SlotStart
}

// HasSlotBlock reports whether the peer keeps block number in its slot, if that is recent enough.
func (p NearPeer) HasSlotBlock(number uint64) bool {
	return wire.GetNodeSlot(p.Position) == wire.GetBlockSlot(number) && p.SlotStart.Covers(number)
}

func newNearPeer(now time.Time, peer wire.Contact, hasAnswered bool, start wire.SlotStart) NearPeer {
	return NearPeer{routing.LearnedContact{Contact: peer, SeenTime: uint32(now.Unix()), HasAnswered: hasAnswered}, start}
}

// getCell returns the key of peer among the near peers. At 50,000 nodes, each cell is one neighborhood.
func getCell(peer wire.Contact) uint8 { return uint8(peer.Position >> 56) }

// observeAnswer measures peer. If that is near, so are the contacts in answer that are near it.
func (m *Memory) observeAnswer(now time.Time, answer Answered, isSeed bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	peer, sample := answer.Query.Contact, min(answer.RoundTrip, maxRoundTrip)
	if m.removeNearCandidate(peer); m.nearRoundTrip == 0 {
		m.roundTrip, m.nearRoundTrip = sample, sample
	}
	if sample+routing.NearMargin < m.nearRoundTrip {
		clear(m.nearPeers)
		if m.resolveDelay == 0 {
			m.nearCandidates = nil
		}
	}
	m.roundTrip += (sample - m.roundTrip) / 8
	if len(answer.RoundTrips) >= shortListLength {
		m.isSingleRegion = countFarContacts(answer) <= maxOutlierCount
	}
	wasNear := m.isNearPeer(peer)
	if wasNear || len(m.nearPeers) == 0 {
		m.nearRoundTrip += routing.NearMargin / 8 // The client's own link may have become slower.
	}
	if m.nearRoundTrip = max(min(sample, m.nearRoundTrip), 1); sample > m.nearRoundTrip+routing.NearMargin {
		if wasNear {
			delete(m.nearPeers, getCell(peer))
		}
		if len(m.nearPeers) == 0 { // The nearest peer may be a seed that has named no contacts.
			m.addNearCandidates(answer)
		}
		return
	}
	m.addNearCandidates(answer)
	if !isSeed { // Seeds are few, and serve the clients that know no other node.
		m.addNearPeer(newNearPeer(now, peer, true, answer.SlotStart))
	}
	maxRoundTrip := min(sample, routing.NearMargin) + routing.NearMargin/2
	for index, roundTrip := range answer.RoundTrips[:min(len(answer.RoundTrips), shortListLength/2)] {
		if roundTrip <= maxRoundTrip && !m.isNearPeer(answer.Contacts[index]) {
			m.addNearPeer(newNearPeer(now, answer.Contacts[index], false, 0))
		}
	}
	if answer.Query.Request.ReferralCount != wire.SlotPeersReferralCount || answer.Availability == wire.AvailabilityBusy {
		return
	}
	m.slotListTime = now.Round(0)
	for _, named := range answer.SlotPeers[:min(len(answer.SlotPeers), wire.SlotCount*wire.MaxPeersPerSlot)] {
		if time.Duration(named.RoundTrip)*wire.RoundTripUnit <= maxRoundTrip {
			m.addNearPeer(newNearPeer(now, named.Contact, false, named.Start))
		}
	}
}

// countFarContacts counts the contacts of answer that are in another region than its nearest one.
func countFarContacts(answer Answered) (count int) {
	nearLimit := slices.Min(answer.RoundTrips) + routing.NearMargin
	for _, roundTrip := range answer.RoundTrips {
		if roundTrip > nearLimit {
			count++
		}
	}
	return count
}

// hasRegions reports whether some holders may be much nearer than others.
func (m *Memory) hasRegions() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return !m.isSingleRegion
}

// isNearPeer requires m.mutex.
func (m *Memory) isNearPeer(peer wire.Contact) bool {
	return m.nearPeers[getCell(peer)].Contact == peer
}

// addNearPeer requires m.mutex.
func (m *Memory) addNearPeer(added NearPeer) {
	if m.nearPeers == nil {
		m.nearPeers = make(map[uint8]NearPeer)
	}
	known := m.nearPeers[getCell(added.Contact)]
	if added.HasAnswered || !known.HasAnswered && (added.SlotStart != 0 || known.SlotStart == 0) {
		m.nearPeers[getCell(added.Contact)] = added
	}
}

// RestoreNearPeer adds an element of an earlier run's ListNearPeers.
func (m *Memory) RestoreNearPeer(peer NearPeer) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.addNearPeer(peer)
}

// ListNearPeers returns the recent near peers, closest to target first.
func (m *Memory) ListNearPeers(now time.Time, target uint64) []NearPeer {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.nearPeers, func(_ uint8, peer NearPeer) bool { return !peer.IsRecent(now) })
	return slices.SortedFunc(maps.Values(m.nearPeers), func(a, b NearPeer) int { return cmp.Compare(a.Position^target, b.Position^target) })
}

// selectNearPeers returns up to count near peers, closest to target first. One of the first two has answered, if any has.
func (m *Memory) selectNearPeers(now time.Time, target uint64, count int) (selected []wire.Contact) {
	peers := m.ListNearPeers(now, target)
	if index := slices.IndexFunc(peers, func(peer NearPeer) bool { return peer.HasAnswered }); index > 1 {
		peers = slices.Insert(peers, 1, peers[index])
	}
	for _, peer := range peers[:min(count, len(peers))] {
		selected = append(selected, peer.Contact)
	}
	return selected
}

func (m *Memory) hasNearPeer(peer wire.Contact) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isNearPeer(peer)
}

// hasAnsweredNearby reports whether peer was measured to be near.
func (m *Memory) hasAnsweredNearby(peer wire.Contact) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isNearPeer(peer) && m.nearPeers[getCell(peer)].HasAnswered
}

// checkSilence reports whether peer should have answered a query of the given age, and then forgets that it is near.
func (m *Memory) checkSilence(peer wire.Contact, age time.Duration) (isSilent bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.removeNearCandidate(peer)
	if m.isNearPeer(peer) && m.nearRoundTrip > 0 && age > computeReplyTimeout(m.nearRoundTrip) {
		delete(m.nearPeers, getCell(peer))
		return true
	}
	return age > computeReplyTimeout(cmp.Or(2*m.roundTrip-m.nearRoundTrip, initialRoundTrip)) // The mean includes near peers.
}
