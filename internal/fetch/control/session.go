package control

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/commitment"
)

const (
	// RetryInterval is how often a client that prefers HTTPS races UDP from the start of a fetch, and how often any
	// client asks an entry node for contacts or sweeps a list.
	RetryInterval = time.Minute
	// maxTrialCount keeps a client of an overloaded mesh from repeating all of its fetches at the entry nodes.
	maxTrialCount = 8
)

// Session is what the fetches of one client have learned of its routes and its signers. The zero value is ready to
// use, and it is safe for concurrent use.
type Session struct {
	mutex sync.Mutex

	firstFetchTime time.Time
	// udpBlock is nil unless UDP has appeared to be blocked.
	udpBlock *udpBlock
	// trialCount fetches try HTTPS before it is known that UDP is blocked.
	trialCount int
	// These are the wall-clock times of the latest such events.
	udpRetryTime, nodeQueryTime, earlyLeaseCheckTime, leaseTimeoutTime time.Time

	// checkpointQuorum counts the replies with a valid checkpoint, and leaseQuorum those with a lease version.
	checkpointQuorum, leaseQuorum quorum
	// claims are those whose lease is being requested.
	claims []*Claim

	finalValues *simplelru.LRU[finalSubject, commitment.Hash]
	// contradicted is the latest subject that was signed with two values, or zero.
	contradicted finalSubject
}

// udpBlock has the client's counters at the time when UDP appeared to be blocked.
type udpBlock struct {
	Receipts
	// isPartial is true if short datagrams did arrive.
	isPartial bool
}

// isWithin uses the wall clock, which, unlike the monotonic one, advances while a device sleeps.
func isWithin(now, instant time.Time, duration time.Duration) bool {
	return now.Sub(instant.Round(0)).Abs() <= duration
}

// claimTurn reports whether interval has passed since lastTime, which it then sets.
func (s *Session) claimTurn(now time.Time, lastTime *time.Time, interval time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isWithin(now, *lastTime, interval) {
		return false
	}
	*lastTime = now
	return true
}

func (s *Session) claimUDPRetry(now time.Time) bool {
	return s.claimTurn(now, &s.udpRetryTime, RetryInterval)
}

func (s *Session) claimNodeQuery(now time.Time) bool {
	return s.claimTurn(now, &s.nodeQueryTime, RetryInterval)
}

// claimEarlyLeaseCheck admits one of the concurrent fetches, whose quorum serves them all.
func (s *Session) claimEarlyLeaseCheck(now time.Time) bool {
	return s.claimTurn(now, &s.earlyLeaseCheckTime, leaseRetryInterval)
}

// EndNodeQuery lets the next fetch try the contacts of an AskEntriesForNodes, or else ask again.
func (s *Session) EndNodeQuery(hasContacts bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if hasContacts {
		s.udpRetryTime = time.Time{}
	} else {
		s.nodeQueryTime = time.Time{}
	}
}

// recordFirstFetch returns the now of its first call.
func (s *Session) recordFirstFetch(now time.Time) time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.firstFetchTime.IsZero() {
		s.firstFetchTime = now
	}
	return s.firstFetchTime
}

// IsUDPBlocked turns false with any datagram, even one that arrives after a near entry node has won the race.
// After a partial block, that takes a datagram of full size, or a fetch over UDP.
func (s *Session) IsUDPBlocked(receipts Receipts) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.udpBlock.isCurrent(receipts)
}

func (b *udpBlock) isCurrent(receipts Receipts) bool {
	return b != nil && b.ConclusiveCount == receipts.ConclusiveCount &&
		(b.isPartial || b.DatagramBytes == receipts.DatagramBytes)
}

// MarkUDPBlocked makes fetches start over HTTPS. isPartial is true if short datagrams do arrive.
func (s *Session) MarkUDPBlocked(receipts Receipts, isPartial bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.udpBlock.isCurrent(receipts) {
		s.udpBlock = &udpBlock{receipts, isPartial}
	}
}

func (s *Session) clearUDPBlock() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.udpBlock = nil
}

func (s *Session) claimTrial() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.trialCount == maxTrialCount {
		return false
	}
	s.trialCount++
	return true
}

func (s *Session) endTrial() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.trialCount--
}
