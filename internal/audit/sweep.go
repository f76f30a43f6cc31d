package audit

import (
	"maps"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

const (
	// hedgeDelay is when a member that has never answered stops holding up other challenges. It
	// covers the two intercontinental round trips of a first exchange.
	hedgeDelay = 700 * time.Millisecond
	// searchFactor widens the search for a record that is short of copies.
	searchFactor = 3
	// The replies to initialChallengeLimit challenges take a second on a link of 10 Mbit/s, and
	// maxChallengeLimit keeps 4 cores busy at a round trip of 200 ms.
	minChallengeLimit     = 128
	initialChallengeLimit = 1024
	maxChallengeLimit     = 4096
	// overdueWeight makes the limit settle where 1 in 9 replies is overdue, which is more than slow links cause.
	overdueWeight = 8
)

// search is the progress of one subject in a sweep.
type search struct {
	*subject
	// surplus is the number of members to ask next for each lacking copy.
	surplus int
	// pendingCount members owe an answer, of which timelyCount are not overdue.
	pendingCount, timelyCount int
	// isSettled is true while the search asks nobody, and ignores late answers.
	isSettled bool
	proofs    []signedProof
}

// memberQueue is the searches that wait for one member, which has at most one challenge in flight.
type memberQueue struct {
	waiting, sent []*search
	isOverdue     bool
}

// sweep decides which members to challenge for a set of subjects, and does no I/O. A challenge needs no block
// bytes, so no search waits for another, and none holds memory while a member is silent. Proofs are verified
// afterwards.
type sweep struct {
	*census
	// batchSize is the most records in one challenge.
	batchSize int
	queues    []memberQueue
	// readyIndexes are the members with waiting searches and no challenge in flight. They
	// are served in ascending order, so that the first searches settle early.
	readyIndexes []int
	// firstSendTimes has the challenges in flight to members that have never answered, until they are overdue.
	firstSendTimes map[int]time.Time
	// timelyCount challenges are in flight and not overdue.
	timelyCount int
	// limit bounds timelyCount. It doubles in each round trip, until the link or the CPU makes replies overdue.
	limit int
	// unverified are the settled searches whose proofs await applyVerification.
	unverified []*search
	// unfinishedCount searches are not settled, or have unverified proofs.
	unfinishedCount int
}

func newSweep(c *census, batchSize int) *sweep {
	return &sweep{
		census:         c,
		batchSize:      batchSize,
		queues:         make([]memberQueue, len(c.view.Members)),
		firstSendTimes: map[int]time.Time{},
		limit:          initialChallengeLimit,
	}
}

func (s *sweep) addSubject(added *subject) {
	if added.holdings == nil {
		added.holdings = make(map[int]holding, s.view.TargetCopies)
	}
	s.unfinishedCount++
	s.advanceSearch(&search{subject: added, surplus: 1})
}

// advanceSearch asks further members once all asked ones have answered or are overdue, or else settles the search.
func (s *sweep) advanceSearch(advanced *search) {
	for !advanced.isSettled && advanced.timelyCount == 0 {
		unasked := s.selectMembers(advanced.subject, advanced.surplus)
		if len(unasked) == 0 {
			needsEveryAnswer := advanced.copyCount < s.getCountLimit() || s.independence.excludesCrowds
			if advanced.pendingCount == 0 || !needsEveryAnswer {
				s.settleSearch(advanced)
			}
			return
		}
		for _, index := range unasked {
			s.enqueueSearch(advanced, index)
		}
		if advanced.timelyCount > 0 {
			advanced.surplus = min(advanced.surplus*searchFactor, placement.MaxOwnerRank)
		}
	}
}

func (s *sweep) enqueueSearch(asking *search, index int) {
	queue := &s.queues[index]
	if len(queue.waiting) == 0 && len(queue.sent) == 0 {
		s.markReady(index)
	}
	queue.waiting = append(queue.waiting, asking)
	asking.holdings[index] = holdingPending
	asking.pendingCount++
	if !queue.isOverdue {
		asking.timelyCount++
	}
}

func (s *sweep) markReady(index int) {
	offset, _ := slices.BinarySearch(s.readyIndexes, index)
	s.readyIndexes = slices.Insert(s.readyIndexes, offset, index)
}

func (s *sweep) settleSearch(settled *search) {
	settled.isSettled = true
	if settled.pendingCount > 0 {
		maps.DeleteFunc(settled.holdings, func(_ int, known holding) bool { return known == holdingPending })
	}
	if len(settled.proofs) > 0 && !settled.isUnverified {
		s.unverified = append(s.unverified, settled)
	} else {
		s.unfinishedCount--
	}
}

// selectChallenge returns the next member to challenge and its batch, which is empty if none is due.
func (s *sweep) selectChallenge(now time.Time) (index int, batch []*search) {
	for len(s.readyIndexes) > 0 && s.timelyCount < s.limit {
		index = s.readyIndexes[0]
		s.readyIndexes = s.readyIndexes[1:]
		queue := &s.queues[index]
		if s.failures[index] != failureNone {
			s.cancelQueue(index)
			continue
		}
		count := min(len(queue.waiting), s.batchSize)
		queue.sent = queue.waiting[:count:count]
		queue.waiting = queue.waiting[count:]
		s.timelyCount++
		if !s.hasAnswered[index] {
			s.firstSendTimes[index] = now
		}
		return index, queue.sent
	}
	return 0, nil
}

// markOverdue lets the searches that wait for a silent member ask others meanwhile.
func (s *sweep) markOverdue(now time.Time) {
	for index, sendTime := range s.firstSendTimes {
		if now.Sub(sendTime) < hedgeDelay {
			continue
		}
		delete(s.firstSendTimes, index)
		queue := &s.queues[index]
		queue.isOverdue = true
		s.timelyCount--
		for _, waiting := range slices.Concat(queue.sent, queue.waiting) {
			waiting.timelyCount--
			s.advanceSearch(waiting)
		}
	}
}

func (s *sweep) applyReply(reply challengeReply) {
	index := reply.memberIndex
	queue := &s.queues[index]
	delete(s.firstSendTimes, index)
	if !queue.isOverdue {
		s.timelyCount--
	}
	if reply.err != nil {
		s.recordFailure(index, classifyFailure(reply.err))
		s.cancelQueue(index)
		return
	}
	if queue.isOverdue {
		s.limit = max(s.limit-overdueWeight, minChallengeLimit)
	} else {
		s.limit = min(s.limit+1, maxChallengeLimit)
	}
	s.view.Members[index].Status = reply.confirmation.Status
	s.hasAnswered[index] = true
	answered := *queue
	*queue = memberQueue{waiting: answered.waiting}
	if answered.isOverdue {
		queue.waiting = slices.DeleteFunc(queue.waiting, func(waiting *search) bool { return waiting.isSettled })
		for _, waiting := range queue.waiting {
			waiting.timelyCount++
		}
	}
	if len(queue.waiting) > 0 {
		s.markReady(index)
	}
	for offset, asking := range answered.sent {
		answered.releaseSearch(asking)
		if asking.isSettled {
			continue
		}
		asking.holdings[index] = holdingMissing
		if proof, isHeld := reply.getProof(offset); isHeld {
			asking.holdings[index] = holdingHeld
			asking.proofs = append(asking.proofs, proof)
		}
		s.advanceSearch(asking)
	}
}

// releaseSearch removes the queue's member from the counts of a search.
func (q *memberQueue) releaseSearch(released *search) {
	released.pendingCount--
	if !q.isOverdue {
		released.timelyCount--
	}
}

// cancelQueue ends the wait for a member that has failed.
func (s *sweep) cancelQueue(index int) {
	canceled := s.queues[index]
	s.queues[index] = memberQueue{}
	for _, waiting := range slices.Concat(canceled.sent, canceled.waiting) {
		canceled.releaseSearch(waiting)
		if waiting.isSettled {
			continue
		}
		delete(waiting.holdings, index)
		// A search has already replaced an overdue member.
		if !canceled.isOverdue || waiting.pendingCount == 0 {
			s.advanceSearch(waiting)
		}
	}
}

// applyVerification excludes the members with wrong proofs. A new search replaces those, and any that have
// failed since.
func (s *sweep) applyVerification(result verification) {
	result.search.proofs = nil
	result.search.isUnverified = !result.isRead
	for _, index := range result.wrongIndexes {
		s.recordFailure(index, failureConclusive)
	}
	s.unfinishedCount--
	s.addSubject(result.search.subject)
}
