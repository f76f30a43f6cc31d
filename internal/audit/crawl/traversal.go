package crawl

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// hedgeDelay is when an unanswered request stops holding up the crawl. It
	// covers the two intercontinental round trips of a first exchange.
	hedgeDelay = 700 * time.Millisecond
	// maxPendingCount keeps simultaneous replies of 14 kB within the socket buffer.
	maxPendingCount = 256
	// These bound what lying peers can make a crawl store and send.
	maxContactCount = 200_000
	maxQueryCount   = 50_000
)

type query struct {
	peer    *candidate
	request wire.FindNodes
}

type queryResult struct {
	query
	reply *wire.Nodes // nil after a failure
}

// traversal is the state of one crawl. It does no I/O.
type traversal struct {
	// suffix selects which nodes of each region are asked.
	suffix    uint64
	byContact map[wire.Contact]*candidate
	known     []*candidate
	referrals []*referral
	// candidates are the known contacts by position, without those that only
	// suspended replies list. isStale is true if they need to be recomputed.
	candidates []*candidate
	isStale    bool
	states     map[query]routing.QueryState
	// sendTimes has the pending queries.
	sendTimes map[query]time.Time

	// selectQueries accumulates its result here.
	selected  []query
	isWaiting bool
}

func newTraversal(suffix uint64) *traversal {
	return &traversal{
		suffix: suffix, byContact: map[wire.Contact]*candidate{},
		states: map[query]routing.QueryState{}, sendTimes: map[query]time.Time{},
	}
}

// addContact returns the entry of contact, or nil if there is no room for it.
func (t *traversal) addContact(contact wire.Contact) *candidate {
	entry := t.byContact[contact]
	if entry == nil && len(t.known) < maxContactCount {
		entry = &candidate{Node: Node{Contact: contact}}
		t.byContact[contact] = entry
		t.known = append(t.known, entry)
	}
	t.isStale = true
	return entry
}

// addSeed adds a contact that needs no referral.
func (t *traversal) addSeed(contact wire.Contact) {
	if entry := t.addContact(contact); entry != nil {
		entry.isSeed = true
	}
}

func (t *traversal) applyResult(result queryResult) {
	if result.reply == nil {
		t.recordSilence(result.query, routing.QueryFailed)
		return
	}
	delete(t.sendTimes, result.query)
	if result.peer.Status == nil {
		t.isStale = t.isStale || result.peer.getConfidence() == 0
		for _, listing := range result.peer.referrals {
			listing.score.AnsweredCount++
		}
	}
	t.states[result.query], result.peer.Status = routing.QueryAnswered, new(result.reply.Status)
	listing := &referral{source: result.query}
	for _, contact := range result.reply.Contacts {
		if entry := t.addContact(contact); entry != nil {
			listing.addContact(entry)
		}
	}
	if len(listing.contacts) > 0 {
		t.referrals = append(t.referrals, listing)
	}
}

// recordSilence sets the state of an overdue or failed query.
func (t *traversal) recordSilence(silent query, state routing.QueryState) {
	delete(t.sendTimes, silent)
	t.states[silent] = state
	if !silent.peer.hasOutcome() {
		silent.peer.isSilent = true
		for _, listing := range silent.peer.referrals {
			listing.score.SilentCount++
		}
	}
}

// reviewReferrals probes the samples of suspended replies. Such a reply does
// not count as an answer for its region.
func (t *traversal) reviewReferrals() {
	for _, listing := range t.referrals {
		if listing.updateSuspension() {
			t.isStale = true
			t.states[listing.source] = routing.QueryAnswered
		}
		if listing.isSuspended {
			t.states[listing.source] = routing.QueryFailed
			for _, entry := range listing.sample {
				t.awaitQuery(query{peer: entry})
			}
		}
	}
}

func (t *traversal) refreshCandidates() {
	if !t.isStale {
		return
	}
	slices.SortFunc(t.known, func(a, b *candidate) int { return cmp.Compare(a.Position, b.Position) })
	t.candidates, t.isStale = t.candidates[:0], false
	for _, entry := range t.known {
		if entry.isSeed || entry.getConfidence() > 0 {
			t.candidates = append(t.candidates, entry)
		}
	}
}

// selectQueries returns the requests to send now, and marks them as pending.
func (t *traversal) selectQueries(now time.Time) (queries []query, isDone bool) {
	for pending, sendTime := range t.sendTimes {
		if now.Sub(sendTime) >= hedgeDelay {
			t.recordSilence(pending, routing.QueryOverdue)
		}
	}
	t.selected, t.isWaiting = nil, false
	t.reviewReferrals()
	t.refreshCandidates()
	t.visitRegions(appendRegions(nil, region{t.candidates, 0, math.MaxUint64}))
	if !t.isWaiting {
		t.selectProbes()
	}
	for _, next := range t.selected {
		t.states[next], t.sendTimes[next] = routing.QueryPending, now
	}
	return t.selected, !t.isWaiting || len(t.states) > maxQueryCount
}

func (t *traversal) selectQuery(next query) {
	t.isWaiting = true
	if len(t.sendTimes)+len(t.selected) < maxPendingCount {
		t.selected = append(t.selected, next)
	}
}

// selectProbes checks the contacts that may be invented, gone or newly joined.
func (t *traversal) selectProbes() {
	for _, entry := range t.candidates {
		if entry.getConfidence() < minReferralCount && t.states[newRegionQuery(entry, entry.Position)] == routing.QueryUnsent {
			t.awaitQuery(query{peer: entry})
		}
	}
}

// awaitQuery makes the crawl wait until awaited is answered or overdue, and returns its state.
func (t *traversal) awaitQuery(awaited query) routing.QueryState {
	state := t.states[awaited]
	if state == routing.QueryUnsent {
		t.selectQuery(awaited)
	}
	t.isWaiting = t.isWaiting || state == routing.QueryPending
	return state
}

// listConfirmed returns the contacts that have answered, or that enough peers list.
// A node that strangers cannot reach may still answer a crawl from its own network.
func (t *traversal) listConfirmed() []*candidate {
	return slices.DeleteFunc(t.candidates, func(entry *candidate) bool {
		isUnreachable := entry.Status != nil && entry.Status.Reachability == wire.ReachabilityFailed
		return isUnreachable || entry.getConfidence() < minReferralCount
	})
}
