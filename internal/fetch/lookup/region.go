package lookup

import (
	"cmp"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/transfer"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// This file finds the nodes of the client's own region from the referrals of far ones. Only contacts that are as far
// from the referrer as the client is can be near the client. See journal/far-regions.md.

const (
	// One of promotedCount contacts is live in 91% of the cases while 30% of the nodes are down, and one of
	// candidateWidth in 97%.
	promotedCount, candidateWidth = 2, 3
	// maxCandidateCount requests in a slotListLifetime look for a nearer region. A slow access network wastes them.
	maxCandidateCount = 4 * candidateWidth
	// maxRegionProbeCount bounds the requests of probeOwnRegion, which cost no tokens.
	maxRegionProbeCount = 3
	// typicalAccessDelay is what a wireless LAN adds to a round trip.
	typicalAccessDelay = 10 * time.Millisecond
)

// nearCandidate is a contact that may be far nearer than the near peers.
type nearCandidate struct {
	wire.Contact
	// mismatch is by how much its round trip to the referrer differs from the client's.
	mismatch time.Duration
}

// observeResolveDelay keeps the first time that the name server has taken.
func (m *Memory) observeResolveDelay(delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.resolveDelay = cmp.Or(m.resolveDelay, delay)
}

func (m *Memory) getResolveDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.resolveDelay
}

// isOutsideRegion reports whether even the nearest peers are much farther than the name server. It requires m.mutex.
func (m *Memory) isOutsideRegion() bool {
	return m.resolveDelay > 0 && !m.isSingleRegion && m.nearRoundTrip > computeReplyTimeout(m.resolveDelay)
}

// seeksRegion reports whether the client knows no node of its region, and may still spend requests on finding one.
func (m *Memory) seeksRegion() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	lacksNearPeers := m.isOutsideRegion() || len(m.nearPeers) == 0 && m.nearRoundTrip > 0 && !m.isSingleRegion
	return lacksNearPeers && m.candidateCount < maxCandidateCount
}

// listEquidistant returns the contacts of answer that are as far from the referrer as the client is, apart
// from its access network, and over minExcess farther than its nearest. The best match is first.
func listEquidistant(answer Answered, minExcess time.Duration) (listed []nearCandidate) {
	if len(answer.RoundTrips) == 0 {
		return nil
	}
	nearest := slices.Min(answer.RoundTrips)
	accessDelay := typicalAccessDelay
	if answer.resolveDelay > 0 {
		accessDelay = max(answer.resolveDelay-nearest, 0)
	}
	for index, roundTrip := range answer.RoundTrips {
		difference := answer.RoundTrip - roundTrip
		if difference > -routing.NearMargin/4 && difference < 2*routing.NearMargin && roundTrip > nearest+minExcess {
			// Contacts that differ only by jitter keep their order, in which holders come first.
			mismatch := (difference - accessDelay).Abs().Truncate(routing.NearMargin / 4)
			listed = append(listed, nearCandidate{answer.Contacts[index], mismatch})
		}
	}
	slices.SortStableFunc(listed, compareMismatches)
	return listed
}

func compareMismatches(a, b nearCandidate) int { return cmp.Compare(a.mismatch, b.mismatch) }

func listFirstContacts(candidates []nearCandidate, maxCount int) (contacts []wire.Contact) {
	for _, listed := range candidates[:min(len(candidates), maxCount)] {
		contacts = append(contacts, listed.Contact)
	}
	return contacts
}

// promoteEquidistant returns the contacts of answer with those of listEquidistant in the second and fourth position.
func promoteEquidistant(answer Answered) []wire.Contact {
	contacts := answer.Contacts
	for index, promoted := range listFirstContacts(listEquidistant(answer, routing.NearMargin), promotedCount) {
		contacts = slices.Insert(slices.Clone(contacts), min(1+2*index, len(contacts)), promoted)
	}
	return contacts
}

// probeOwnRegion asks the contacts of a far peer's answer that may be near the client, after a wave has followed the
// first referral. The near ones of that wave may be down, or in another region at the same distance.
func (l *Lookup) probeOwnRegion(now time.Time, answer Answered) {
	needsPayload := l.question.Kind != content.KindHeader && l.demand != transfer.DemandNone
	isLate := l.round == 0 && l.search.waveCount > 1 && answer.Query.peer.wave == 1
	if answer.resolveDelay == 0 || !needsPayload || !isLate || !l.config.Memory.seeksRegion() {
		return
	}
	source := newChildPath(answer.Query.peer.source, wire.ReferralRoute)
	l.search.fillPath(source, listFirstContacts(listEquidistant(answer, routing.NearMargin), promotedCount))
	wave := l.search.takeSeveral(source, maxRegionProbeCount-l.regionProbeCount)
	l.regionProbeCount += len(wave)
	l.askPeers(now, wave, transport.CauseReferral)
}

// addNearCandidates keeps the best matches for the next first waves. A client that starts from far seeds and reads
// only recent headers follows no referral, and would stay in their region. It requires m.mutex.
func (m *Memory) addNearCandidates(answer Answered) {
	minExcess := 2 * routing.NearMargin // A smaller excess looks like a cellular access network.
	if m.resolveDelay > 0 {
		if answer.RoundTrip <= computeReplyTimeout(m.resolveDelay) {
			return
		}
		minExcess = routing.NearMargin
	}
	for _, added := range slices.Backward(listEquidistant(answer, minExcess)) {
		m.removeNearCandidate(added.Contact)
		m.nearCandidates = slices.Insert(m.nearCandidates, 0, added)
	}
	slices.SortStableFunc(m.nearCandidates, compareMismatches)
	m.nearCandidates = m.nearCandidates[:min(len(m.nearCandidates), 2*candidateWidth)]
}

// removeNearCandidate requires m.mutex.
func (m *Memory) removeNearCandidate(peer wire.Contact) {
	m.nearCandidates = slices.DeleteFunc(m.nearCandidates, func(listed nearCandidate) bool { return listed.Contact == peer })
}

// takeNearCandidates returns the contacts to add to a first wave.
func (m *Memory) takeNearCandidates(now time.Time) []wire.Contact {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.Sub(m.candidateTime).Abs() > slotListLifetime {
		m.candidateTime = now
		m.candidateCount = 0
	}
	if m.resolveDelay > 0 && !m.isOutsideRegion() && len(m.nearPeers) > 0 {
		m.nearCandidates = nil
	}
	taken := listFirstContacts(m.nearCandidates, min(candidateWidth, maxCandidateCount-m.candidateCount))
	m.nearCandidates = m.nearCandidates[len(taken):]
	if m.candidateCount += len(taken); len(taken) == 0 && m.isOutsideRegion() {
		m.candidateCount = min(m.candidateCount+1, maxCandidateCount) // It bounds the longer replies too.
	}
	return taken
}
