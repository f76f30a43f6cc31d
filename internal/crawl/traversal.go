package crawl

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// answersPerRegion nodes must all omit a contact to hide it.
	answersPerRegion = 3
	// minReferralCount peers must list a contact for it to be accepted unprobed.
	minReferralCount = 2
	// hedgeDelay is when an unanswered request stops holding up the crawl. It
	// covers the two intercontinental round trips of a first exchange.
	hedgeDelay = 700 * time.Millisecond
	// maxPendingCount keeps simultaneous replies of 14 kB within the socket buffer.
	maxPendingCount = 256
	// These bound what lying peers can make a crawl store and send.
	maxContactCount     = 200_000
	maxQueryCount       = 50_000
	maxQueriesPerRegion = 2 * routing.MinNeighborhoodSize
)

type candidate struct {
	Node
	referralCount int
	lastReferrer  *candidate
}

type query struct {
	peer    *candidate
	request wire.FindNodes
}

type queryResult struct {
	query
	reply *wire.Nodes // nil after a failure
}

type queryState uint8

const (
	queryUnsent queryState = iota
	queryPending
	queryOverdue
	queryFailed
	queryAnswered
)

// traversal is the state of one crawl. It does no I/O.
type traversal struct {
	// suffix selects which nodes of each region are asked.
	suffix     uint64
	byContact  map[wire.Contact]*candidate
	candidates []*candidate
	isSorted   bool
	states     map[query]queryState
	// sendTimes has the pending queries.
	sendTimes map[query]time.Time

	// selectQueries accumulates its result here.
	selected  []query
	isWaiting bool
}

func newTraversal(suffix uint64) *traversal {
	return &traversal{
		suffix: suffix, byContact: map[wire.Contact]*candidate{},
		states: map[query]queryState{}, sendTimes: map[query]time.Time{},
	}
}

// addContact returns the entry of contact, or nil if there is no room for it.
func (t *traversal) addContact(contact wire.Contact) *candidate {
	entry := t.byContact[contact]
	if entry == nil && len(t.candidates) < maxContactCount {
		entry = &candidate{Node: Node{Contact: contact}}
		t.byContact[contact], t.candidates, t.isSorted = entry, append(t.candidates, entry), false
	}
	return entry
}

func (t *traversal) applyResult(result queryResult) {
	delete(t.sendTimes, result.query)
	if result.reply == nil {
		t.states[result.query] = queryFailed
		return
	}
	t.states[result.query], result.peer.Status = queryAnswered, new(result.reply.Status)
	for _, contact := range result.reply.Contacts {
		if entry := t.addContact(contact); entry != nil && entry.lastReferrer != result.peer {
			entry.lastReferrer = result.peer
			entry.referralCount++
		}
	}
}

// selectQueries returns the requests to send now, and marks them as pending.
func (t *traversal) selectQueries(now time.Time) (queries []query, isDone bool) {
	for pending, sendTime := range t.sendTimes {
		if now.Sub(sendTime) >= hedgeDelay {
			t.states[pending] = queryOverdue
			delete(t.sendTimes, pending)
		}
	}
	if !t.isSorted {
		slices.SortFunc(t.candidates, func(a, b *candidate) int { return cmp.Compare(a.Position, b.Position) })
		t.isSorted = true
	}
	t.selected, t.isWaiting = nil, false
	t.visitSubtree(t.candidates, 0, math.MaxUint64)
	if !t.isWaiting {
		t.selectProbes()
	}
	for _, next := range t.selected {
		t.states[next], t.sendTimes[next] = queryPending, now
	}
	return t.selected, !t.isWaiting || len(t.states) > maxQueryCount
}

func (t *traversal) selectQuery(next query) {
	t.isWaiting = true
	if len(t.sendTimes)+len(t.selected) < maxPendingCount {
		t.selected = append(t.selected, next)
	}
}

// visitSubtree visits each region of the subtree prefix to prefix|suffixMask.
func (t *traversal) visitSubtree(members []*candidate, prefix, suffixMask uint64) {
	if len(members) < routing.MinNeighborhoodSize || suffixMask == 0 {
		t.visitRegion(members, prefix, suffixMask)
		return
	}
	upperPrefix := prefix + suffixMask>>1 + 1
	middle := sort.Search(len(members), func(index int) bool { return members[index].Position >= upperPrefix })
	t.visitSubtree(members[:middle], prefix, suffixMask>>1)
	t.visitSubtree(members[middle:], upperPrefix, suffixMask>>1)
}

func newRegionQuery(peer *candidate, target uint64) query {
	return query{peer, wire.FindNodes{Target: target, Count: wire.MaxNodeCount}}
}

// visitRegion asks members for their own neighborhoods and, if too few of them
// answer, the closest other nodes for the region. Each unanswered request is
// replaced by two, so a run of dead contacts takes logarithmic time.
func (t *traversal) visitRegion(members []*candidate, prefix, suffixMask uint64) {
	var counts [queryAnswered + 1]int
	for _, member := range members {
		if member.Status != nil && t.states[newRegionQuery(member, member.Position)] == queryAnswered {
			counts[queryAnswered]++
		}
	}
	target, visitedCount := prefix|t.suffix&suffixMask, 0
	getPosition := func(index int) uint64 { return t.candidates[index].Position }
	for index := range placement.WalkClosest(len(t.candidates), getPosition, target) {
		missingCount := answersPerRegion - counts[queryAnswered]
		width := missingCount + counts[queryOverdue] + counts[queryFailed]
		if visitedCount++; missingCount <= 0 || counts[queryUnsent]+counts[queryPending] >= width || visitedCount > maxQueriesPerRegion {
			break
		}
		next := newRegionQuery(t.candidates[index], target)
		isMember := visitedCount <= len(members)
		if isMember {
			next.request.Target = next.peer.Position
		}
		state := t.states[next]
		if state == queryUnsent {
			t.selectQuery(next)
		}
		if state != queryAnswered || !isMember {
			counts[state]++
		}
	}
	// Overdue requests are awaited only while nobody has answered.
	if counts[queryAnswered] < answersPerRegion && counts[queryPending] > 0 || counts[queryAnswered] == 0 && counts[queryOverdue] > 0 {
		t.isWaiting = true
	}
}

// selectProbes checks the contacts that may be invented, gone or newly joined.
func (t *traversal) selectProbes() {
	for _, entry := range t.candidates {
		if entry.getConfidence() >= minReferralCount || t.states[newRegionQuery(entry, entry.Position)] != queryUnsent {
			continue
		}
		if probe := (query{peer: entry}); t.states[probe] == queryUnsent {
			t.selectQuery(probe)
		} else if t.states[probe] == queryPending {
			t.isWaiting = true
		}
	}
}

// getConfidence ranks the node's own answer above any number of referrals.
func (c *candidate) getConfidence() int {
	if c.Status != nil {
		return math.MaxInt
	}
	return c.referralCount
}

// listNodes keeps the most credible address of each key.
func (t *traversal) listNodes() []Node {
	slices.SortFunc(t.candidates, func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(a.Position, b.Position), cmp.Compare(b.getConfidence(), a.getConfidence()))
	})
	var nodes []Node
	for _, entry := range t.candidates {
		if entry.getConfidence() >= minReferralCount {
			nodes = append(nodes, entry.Node)
		}
	}
	return slices.CompactFunc(nodes, func(a, b Node) bool { return a.Position == b.Position })
}
