package control

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
)

const (
	// maxAnswerAge is how long before an attempt a peer may have been asked for its checkpoint. Gossip takes about as
	// long.
	maxAnswerAge = time.Second
	// leaseCheckInterval is the same for its lease version. A client that fetches every minute waits in 2% of its
	// fetches.
	leaseCheckInterval = time.Hour
	// leaseRetryInterval replaces it after a wait without a quorum, so that the fetches of one screen wait once.
	leaseRetryInterval = 10 * time.Second
)

// vote is one peer's reply to a request of askTime.
type vote struct {
	voter   string
	askTime time.Time
}

// quorum finds when enough distinct peers have answered. The mutex of its Session guards it.
type quorum struct {
	// The latest votes, newest first. One host can be a node and an entry node, so the two do not add up.
	nodeVotes, entryVotes []vote
	// askTime is the latest wall-clock time since which a quorum was asked and has answered.
	askTime time.Time
}

// addVote takes the Peer.EntryCount of the voter.
func (q *quorum) addVote(added vote, entryCount int) {
	votes := &q.nodeVotes
	size := lookup.QuorumSize
	if entryCount > 0 {
		votes = &q.entryVotes
		size = lookup.ComputeQuorum(entryCount)
	}
	added.askTime = added.askTime.Round(0)
	others := slices.DeleteFunc(*votes, func(known vote) bool { return known.voter == added.voter })
	*votes = slices.Insert(others[:min(len(others), size-1)], 0, added)
	if len(*votes) == size {
		q.askTime = slices.MinFunc(*votes, func(a, b vote) int { return a.askTime.Compare(b.askTime) }).askTime
	}
}

// countMissing returns 0 if a quorum was asked at a time that isRecent, and otherwise how many nodes it lacks.
func (q *quorum) countMissing(isRecent func(askTime time.Time) bool) int {
	if isRecent(q.askTime) {
		return 0
	}
	count := lookup.QuorumSize
	for _, known := range q.nodeVotes {
		if isRecent(known.askTime) {
			count--
		}
	}
	return max(count, 1)
}

// observeAnswer counts the checkpoint and the lease version of answer. A version above knownVersion counts only
// once its lease has verified, so it may need a request.
func (s *Session) observeAnswer(now time.Time, answer Answered, knownVersion uint32) (RequestLease, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	evidence := answer.Evidence
	s.compareFinalValues(evidence)
	// A cache keeps a final piece, with its checkpoint, for a day.
	isCacheable := answer.Peer.EntryCount > 0 && evidence.IsProven && evidence.IsFinalized()
	if evidence.Checkpoint != nil && !isCacheable {
		s.checkpointQuorum.addVote(vote{answer.Peer.Name, answer.AskTime}, answer.Peer.EntryCount)
	}
	if answer.LeaseVersion > knownVersion {
		return s.addClaim(now, answer)
	}
	s.countClaim(newClaim(answer))
	return RequestLease{}, false
}

// HasLeaseQuorum reports whether a quorum has recently shown no higher lease. Only then may one peer's word suffice.
func (s *Session) HasLeaseQuorum(now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return isWithin(now, s.leaseQuorum.askTime, leaseCheckInterval)
}

func (s *Session) isLeaseCheckDue(now time.Time) bool { return s.countMissingLeases(now) > 0 }

// countMissingLeases returns 0 also for leaseRetryInterval after a timeout.
func (s *Session) countMissingLeases(now time.Time) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isWithin(now, s.leaseTimeoutTime, leaseRetryInterval) {
		return 0
	}
	return s.leaseQuorum.countMissing(func(askTime time.Time) bool {
		return isWithin(now, askTime, leaseCheckInterval)
	})
}

func (s *Session) recordLeaseTimeout(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leaseTimeoutTime = now
}

// countMissingCheckpoints is for an attempt of startTime.
func (s *Session) countMissingCheckpoints(now, startTime time.Time) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.checkpointQuorum.countMissing(func(askTime time.Time) bool {
		// An askTime after now shows that the wall clock was set back.
		return startTime.Sub(askTime) <= maxAnswerAge && !askTime.After(now)
	})
}
