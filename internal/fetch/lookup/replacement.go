package lookup

import (
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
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
	if missingCount == 0 || l.round > 0 || len(l.queries) == 0 || l.replacementCount == maxReplacementCount {
		return time.Time{}
	}
	memory := l.config.Memory
	near := &path{class: classRoute}
	for _, unasked := range l.search.paths[0].candidates {
		if unasked.wave == 0 && memory.hasNearPeer(unasked.contact) {
			near.candidates = append(near.candidates, unasked)
		}
	}
	if len(near.candidates) == 0 {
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
	wave := l.search.takeSeveral(near, l.allowance.TakeTokens(1, min(missingCount+1, len(near.candidates))))
	for _, asked := range wave {
		asked.source = l.search.paths[0]
	}
	l.askPeers(now, wave, transport.CauseHedge)
	return now.Add(timeout)
}

// findAnswerDueTime returns when the last unanswered query becomes late, or zero if all are.
func (l *Lookup) findAnswerDueTime(now time.Time) (dueTime time.Time) {
	timeout := l.config.Memory.GetHedgeDelay()
	if l.config.LateSeedCount > 0 {
		timeout = max(timeout, l.config.Memory.GetNearTimeout()+FarSeedDelay*3/4)
	}
	for _, query := range l.queries {
		if !query.isAnswered && now.Sub(query.sendTime) < timeout {
			dueTime = query.sendTime.Add(timeout)
		}
	}
	return dueTime
}
