package lookup

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// spareSeedCount more seeds are asked than must answer. It is 30% of 8, rounded up.
const spareSeedCount = 3

// FarSeedDelay is by how much the round trip to another continent exceeds a local one.
const FarSeedDelay = 220 * time.Millisecond

// resolveTimeout covers a DNS lookup on a weak link. Until then, a client that expects seeds asks no further contacts.
const resolveTimeout = 300 * time.Millisecond

// SeedsFound reports contacts from outside the directory, such as a seed whose name has resolved.
type SeedsFound struct{ Contacts []wire.Contact }

func (SeedsFound) isEvent() {}

// isResolvingSeeds reports whether the first wave is about to get enough seeds to include a live one.
func (l *Lookup) isResolvingSeeds() bool {
	return l.config.LateSeedCount > spareSeedCount && len(l.foundSeeds) == 0 &&
		l.search.isFirst && l.search.waveCount == 1
}

// suspectsOutage reports whether contacts that have recently answered the client are all silent. They do not all
// leave at once, so the seeds are probably silent too, and every waiting client would ask each of them.
func (l *Lookup) suspectsOutage() bool {
	return l.config.Memory.HasAnswer() && !l.hasAnswer && l.config.LateSeedCount == 0 && !l.config.IsEndless
}

// knowsLivePeers reports whether the client has peers that do not all leave at once: contacts that have answered, or
// enough seeds. Their silence shows an outage, whereas that of bootnodes may show an old network file.
func (l *Lookup) knowsLivePeers() bool {
	return l.config.Memory.HasAnswer() || len(l.foundSeeds) > spareSeedCount
}

// addFoundSeeds asks contacts at once if no peer has answered, so that a
// directory of departed nodes costs no timeout. Otherwise they join later waves.
func (l *Lookup) addFoundSeeds(now time.Time, contacts []wire.Contact) {
	l.foundSeeds = append(l.foundSeeds, contacts...)
	isNeeded := l.needsIndependentPeers() && len(l.foundSeeds) <= l.countFirstSeeds()
	if l.isRedirected() && len(contacts) == 1 && !isNeeded {
		// A further seed would only repeat the redirect. The token is for the case that the named nodes are silent.
		if len(l.foundSeeds) <= shortListLength {
			l.allowance.AddTokens(1)
		}
		return
	}
	added := l.addSeedPath(contacts)
	if l.isRefused() {
		l.search.followed = added
		return
	}
	// A single contact of a fill is a peer that has just offered the block to the node's slot.
	if l.config.Purpose != wire.PurposeInteractive && len(contacts) == 1 && l.search.waveCount > 0 {
		l.askPeers(now, l.search.takeSeveral(added, 1), l.getCause())
		return
	}
	if l.search.waveCount == 0 {
		l.search.followed, l.search.nextWaveTime = added, now
		return
	}
	if l.suspectsOutage() {
		askedCount := len(l.foundSeeds) - len(contacts)
		wave := l.search.takeSeveral(added, minRoundTokens-askedCount)
		l.askPeers(now, wave, l.getCause())
		if len(wave) > 0 && l.startedRound < l.round && !l.search.nextWaveTime.Equal(l.lastRoundTime) {
			// The request replaces a round.
			l.search.nextWaveTime = now.Add(l.allowance.StartBackoff(l.config.Memory.GetHedgeDelay()))
		}
		return
	}
	hedgeDelay, missingCount := l.config.Memory.GetHedgeDelay(), l.countFirstSeeds()
	if !l.config.Memory.HasAnswer() {
		// The name server's delay is the only measure of the link.
		resolveDelay := min(max(now.Sub(l.startTime), initialRoundTrip/4), 2*initialRoundTrip)
		hedgeDelay = computeReplyTimeout(max(resolveDelay, initialRoundTrip/2))
		l.config.Memory.observeResolveDelay(resolveDelay)
	}
	for _, query := range l.queries {
		if query.isAnswered && l.question != CheckpointKey && (!l.config.NeedsQuorum || l.verdict.hasWitnesses()) {
			return
		}
		if l.startsFromSeeds() && query.peer.wave > 1 && !slices.Contains(l.foundSeeds, query.Contact) {
			continue // A referred node does not replace a seed.
		}
		if query.isAnswered || now.Sub(query.sendTime) < hedgeDelay && slices.Contains(l.foundSeeds, query.Contact) {
			missingCount--
		}
	}
	wave := l.search.takeSeveral(added, missingCount)
	if l.askSeeds(now, wave); len(wave) > 0 {
		l.search.nextWaveTime = now.Add(hedgeDelay)
		if l.config.NeedsQuorum || l.config.LateSeedCount > spareSeedCount {
			// So many seeds include a live one, which may be far.
			l.search.nextWaveTime = now.Add(hedgeDelay + FarSeedDelay*3/4)
		}
	} else if len(l.foundSeeds) <= shortListLength {
		l.allowance.AddTokens(1) // Departed bootnodes may have used up the others.
	}
}

// addSeedPath returns the path that has contacts. The seeds of a new wallet share one, and so one share of its hedges.
func (l *Lookup) addSeedPath(contacts []wire.Contact) *path {
	if !l.startsFromSeeds() || !slices.Contains(l.search.paths, l.spareSeeds) {
		return l.search.addPath(contacts)
	}
	l.search.addCandidates(l.spareSeeds, contacts)
	return l.spareSeeds
}

// GetRoundTrip returns the smoothed round trip of all peers, or 0.
func (m *Memory) GetRoundTrip() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.roundTrip
}

// RestoreRoundTrip sets the round trip that is assumed until a peer has answered.
func (m *Memory) RestoreRoundTrip(roundTrip time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.roundTrip = min(roundTrip, maxRoundTrip)
}
