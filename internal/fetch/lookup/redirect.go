package lookup

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// A busy seed names other nodes in place of an answer. That shows no overload of the mesh, and it ends the lookup's
// requests to the seeds after the first wave, until it has asked all named nodes. See journal/seed-load.md.

// redirectQueryCount requests of a lookup follow redirects without tokens. They replace its first wave.
const redirectQueryCount = QuorumSize + SparePeerCount

// Redirected reports that a peer has refused a query with a signed list of other nodes.
type Redirected struct {
	Query    *Query
	Contacts []wire.Contact
}

func (Redirected) isEvent() {}

// redirects is the state of a lookup that a seed has redirected.
type redirects struct {
	// seeds have redirected the lookup, and may be asked again once any peer has answered.
	seeds []*candidate
	// named has the contacts of all their lists. It is nil before the first.
	named *path
	// askedCount of redirectQueryCount requests have been sent.
	askedCount int
	// independentCount requests have gone to a node of a later list each, so that no seed selects all witnesses.
	independentCount int
}

// IsSeed reports whether a SeedsFound event has reported peer.
func (l *Lookup) IsSeed(peer wire.Contact) bool { return slices.Contains(l.foundSeeds, peer) }

func (l *Lookup) isRedirected() bool { return l.redirects.named != nil }

func (l *Lookup) handleRedirect(now time.Time, redirect Redirected) {
	seed := redirect.Query.peer
	l.closeRefusedQuery(redirect.Query)
	l.redirects.seeds = append(l.redirects.seeds, seed)
	if l.hasAnswer {
		l.releaseRedirectors()
	}
	if !l.IsSeed(seed.contact) {
		return // Any other peer could use up the free requests with a list of silent nodes.
	}
	isFirstList := !slices.Contains(l.search.paths, l.redirects.named)
	if isFirstList {
		l.redirects.named = l.search.addPath(nil)
		l.spareSeeds.candidates = nil
	}
	l.search.addCandidates(l.redirects.named, redirect.Contacts)
	l.refusals.peers = slices.DeleteFunc(l.refusals.peers, func(peer *candidate) bool {
		if l.IsSeed(peer.contact) {
			l.redirects.seeds = append(l.redirects.seeds, peer)
		}
		return l.IsSeed(peer.contact)
	})
	if l.isRefused() {
		l.search.followed = l.redirects.named
		return
	}
	wave := l.search.takeSeveral(l.redirects.named, l.countRedirectQueries())
	l.redirects.askedCount += len(wave)
	if !isFirstList && l.needsIndependentPeers() {
		independent := l.search.takeSeveral(l.search.addPath(redirect.Contacts), 1)
		l.redirects.independentCount += len(independent)
		wave = append(wave, independent...)
	}
	if l.askPeers(now, wave, transport.CauseReferral); len(wave) > 0 && !l.hasAnswer {
		// The nodes of a list are in any region.
		l.search.nextWaveTime = now.Add(l.config.Memory.GetHedgeDelay() + FarSeedDelay*3/4)
	}
}

// needsIndependentPeers reports whether the first answer or the quorum still rests on the first list alone.
func (l *Lookup) needsIndependentPeers() bool {
	lacksAnswers := !l.hasAnswer || l.config.NeedsQuorum && !l.verdict.hasWitnesses()
	return lacksAnswers && l.redirects.independentCount < SparePeerCount
}

// selectSeedPath returns the nodes that redirects have named, and the seeds once all of those have been asked.
func (l *Lookup) selectSeedPath() *path {
	if !l.isRedirected() {
		return l.spareSeeds
	}
	if l.redirects.named.findUnasked() != nil {
		return l.redirects.named
	}
	l.search.addCandidates(l.spareSeeds, l.foundSeeds)
	return l.spareSeeds
}

// countRedirectQueries returns how many named nodes to ask after a redirect.
func (l *Lookup) countRedirectQueries() int {
	remainingCount := redirectQueryCount - l.redirects.askedCount
	switch {
	case !l.seedFallback.isDone && l.needsHolder():
		return remainingCount
	case l.config.NeedsQuorum && !l.verdict.hasWitnesses():
		return min(remainingCount, 1) // It replaces the seed as a witness.
	default:
		return 0
	}
}

// releaseRedirectors follows an answer. A seed may be a holder, and refuses no further query of the fetch.
func (l *Lookup) releaseRedirectors() {
	for _, seed := range l.redirects.seeds {
		seed.wave = 0
		seed.isPending = false
	}
	l.redirects.seeds = nil
}
