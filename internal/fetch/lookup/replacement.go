package lookup

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// maxReplacementCount waves of a lookup replace silent peers.
const maxReplacementCount = 2

// AnswersMissing reports how many more peers must answer: one for the piece, or more for a quorum. The lookup
// replaces silent near peers with other near ones, sooner than a hedge, which must allow for far peers.
// The event may follow the result of the fetch.
type AnswersMissing struct{ Count int }

func (AnswersMissing) isEvent() {}

// replaceSilentPeers asks one more near peer than missingCount when that is due, and
// returns when the next wave is, or zero.
func (l *Lookup) replaceSilentPeers(now time.Time, missingCount int) time.Time {
	if missingCount == 0 || l.round > 0 || l.isRefused() || len(l.queries) == 0 || l.replacementCount == maxReplacementCount {
		return time.Time{}
	}
	memory := l.config.Memory
	near := l.listReplacements()
	if len(near) == 0 || l.config.MinHedgeDelay > 0 && l.needsHolder() {
		return time.Time{}
	}
	timeout := memory.GetNearTimeout()
	if !l.needsHolder() {
		timeout = memory.GetHedgeDelay() // The transfer leaves time for far peers.
	}
	if dueTime := l.queries[len(l.queries)-1].sendTime.Add(timeout); now.Before(dueTime) {
		return dueTime
	}
	l.replacementCount++
	source := &path{class: classRoute}
	l.search.fillPath(source, near[:l.allowance.TakeTokens(1, min(missingCount+1, len(near)))])
	wave := l.search.takeSeveral(source, len(near))
	for _, asked := range wave {
		asked.source = l.search.paths[0]
	}
	l.askPeers(now, wave, transport.CauseHedge)
	return now.Add(timeout)
}

// listReplacements returns the near peers that have not been asked, best first.
func (l *Lookup) listReplacements() (near []wire.Contact) {
	memory := l.config.Memory
	for _, unasked := range l.search.paths[0].candidates {
		if unasked.wave == 0 && memory.hasNearPeer(unasked.contact) {
			near = append(near, unasked.contact)
		}
	}
	// The replies to this lookup may have named the first near peers. Those of a seed do not replace the other seeds.
	if !l.isConcluded || l.config.LateSeedCount > 0 {
		return near
	}
	for _, peer := range memory.ListNearPeers(l.config.ReadWallClock(), l.queries[0].Contact.Position) {
		known := l.search.candidates[peer.Contact]
		if (known == nil || known.wave == 0) && !slices.Contains(near, peer.Contact) {
			near = append(near, peer.Contact)
		}
	}
	return near
}

// findAnswerDueTime returns when the last unanswered query becomes late, or zero if all are.
func (l *Lookup) findAnswerDueTime(now time.Time) (dueTime time.Time) {
	timeout := l.config.Memory.GetHedgeDelay()
	if l.config.LateSeedCount > 0 {
		// The nearest seed that has answered may itself be far.
		nearTimeout := l.config.Memory.GetNearTimeout()
		if resolveDelay := l.config.Memory.getResolveDelay(); resolveDelay > 0 {
			nearTimeout = min(nearTimeout, computeReplyTimeout(max(resolveDelay, initialRoundTrip/2)))
		}
		timeout = max(timeout, nearTimeout+FarSeedDelay*3/4)
	}
	for _, query := range l.queries {
		if !query.isAnswered && now.Sub(query.sendTime) < timeout {
			dueTime = query.sendTime.Add(timeout)
		}
	}
	return dueTime
}
