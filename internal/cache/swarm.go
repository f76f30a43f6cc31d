package cache

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// Among targetPeerCount peers, some have a segment that a fill lacks from the first wave to the last segment.
	targetPeerCount = 12
	// maxContactCount bounds what lying peers can make a fill ask and remember.
	maxContactCount = 128
	// maxOpenCount segments in flight fill 30 Mbit/s at a round trip of 100 ms.
	maxOpenCount, maxOpenCountPerPeer = 12, 2
	// retryDelay is about the time in which a peer that refuses empties its queue.
	retryDelay = 50 * time.Millisecond
	// A peer is replaced after maxFailureCount refusals or unchanged announcements in a row.
	maxFailureCount = 2
)

// peer is a node that a fill exchanges messages with.
type peer struct {
	contact wire.Contact
	// status is its latest announcement, of heldCount segments, or nil.
	status               *wire.SwarmStatus
	heldCount            int
	isPolled, isRejected bool
	roundTrip            time.Duration

	openCount, failureCount int
	// pollTime and requestTime are the earliest for its next GetSwarm and GetSegment.
	pollTime, requestTime time.Time
}

// swarm decides which segment a fill requests from which peer. It does no I/O and reads no clock.
type swarm struct {
	peers []*peer
	// contacts are all that the fill has heard of. The first usedCount have been peers.
	contacts  []wire.Contact
	usedCount int

	// digest is that of the verified manifest, and isRequested has an element for each of its segments.
	// The first segment brings the manifest, and isRequested is nil until then.
	digest      wire.Digest
	isRequested []bool
	openCount   int
}

func (s *swarm) addContacts(contacts []wire.Contact) {
	for _, contact := range contacts {
		if len(s.contacts) < maxContactCount && !slices.Contains(s.contacts, contact) {
			s.contacts = append(s.contacts, contact)
		}
	}
}

func (s *swarm) needsContacts() bool { return s.usedCount == len(s.contacts) }

func (s *swarm) removePeer(removed *peer) {
	s.peers = slices.DeleteFunc(s.peers, func(other *peer) bool { return other == removed })
}

// selectPolls replaces failing peers, and returns those to send a GetSwarm now.
func (s *swarm) selectPolls(now time.Time) (due []*peer) {
	for ; !s.needsContacts(); s.usedCount++ {
		added := &peer{contact: s.contacts[s.usedCount]}
		if len(s.peers) < targetPeerCount {
			s.peers = append(s.peers, added)
		} else if index := slices.IndexFunc(s.peers, func(p *peer) bool { return p.failureCount >= maxFailureCount }); index >= 0 {
			s.peers[index] = added
		} else {
			break
		}
	}
	for _, p := range s.peers {
		isComplete := p.heldCount > 0 && p.heldCount == len(p.status.IsHeld)
		if !p.isPolled && !now.Before(p.pollTime) && (!isComplete || len(s.peers) < targetPeerCount) {
			p.isPolled, due = true, append(due, p)
		}
	}
	return due
}

// observeSilence takes the timeout of a poll. A peer that has answered before is
// polled again, because one lost datagram must not cost a fill one of its few sources.
func (s *swarm) observeSilence(silent *peer) (isKept bool) {
	if silent.failureCount++; silent.status == nil || silent.failureCount >= maxFailureCount {
		s.removePeer(silent)
		return false
	}
	silent.isPolled = false
	return true
}

// observeStatus also takes back a peer that was removed for answering late.
func (s *swarm) observeStatus(sender *peer, status *wire.SwarmStatus, sendTime, now time.Time) {
	if !sender.isRejected && len(s.peers) < targetPeerCount && !slices.Contains(s.peers, sender) {
		s.peers = append(s.peers, sender)
	}
	if sender.status == nil {
		sender.roundTrip = now.Sub(sendTime)
	}
	heldCount := 0
	for _, isHeld := range status.IsHeld {
		if isHeld {
			heldCount++
		}
	}
	// Before the block has reached the swarm, no peer is better than another.
	if s.isRequested != nil && (status.ManifestDigest != s.digest || heldCount <= sender.heldCount && heldCount < len(s.isRequested)) {
		sender.failureCount++
	}
	sender.status, sender.heldCount, sender.isPolled, sender.pollTime = status, heldCount, false, sendTime.Add(retryDelay)
}

func (s *swarm) isOffered(source *peer, index int) bool {
	return source.heldCount > 0 && index < len(source.status.IsHeld) && source.status.IsHeld[index] &&
		(s.isRequested == nil || source.status.ManifestDigest == s.digest && index < len(s.isRequested) && !s.isRequested[index])
}

// selectRequest returns the next segment to request and its source, or nil. Peers with
// few segments go first, which leaves the others' uplinks to what only they have.
func (s *swarm) selectRequest(now time.Time) (source *peer, index int) {
	if s.openCount == maxOpenCount || s.isRequested == nil && s.openCount > 0 {
		return nil, 0
	}
	slices.SortStableFunc(s.peers, func(a, b *peer) int { return a.heldCount - b.heldCount })
	for openCount := range maxOpenCountPerPeer {
		for _, p := range s.peers {
			if p.openCount != openCount || p.heldCount == 0 || now.Before(p.requestTime) {
				continue
			}
			if index := s.findRarest(p); index >= 0 {
				s.markRequested(index, true)
				p.openCount, s.openCount = p.openCount+1, s.openCount+1
				return p, index
			}
		}
	}
	return nil, 0
}

// findRarest returns a random one of the needed segments of source that the fewest peers offer, or -1.
func (s *swarm) findRarest(source *peer) int {
	rarest, minCount := -1, len(s.peers)+1
	for _, index := range rand.Perm(len(source.status.IsHeld)) {
		if !s.isOffered(source, index) {
			continue
		}
		count := 0
		for _, p := range s.peers {
			if s.isOffered(p, index) {
				count++
			}
		}
		if count < minCount {
			rarest, minCount = index, count
		}
	}
	return rarest
}

func (s *swarm) markRequested(index int, isRequested bool) {
	if s.isRequested != nil {
		s.isRequested[index] = isRequested
	}
}

// endRequest takes the outcome of a result of selectRequest.
func (s *swarm) endRequest(source *peer, index int, isVerified bool, now time.Time) {
	source.openCount, s.openCount = source.openCount-1, s.openCount-1
	if s.markRequested(index, isVerified); isVerified {
		source.failureCount = 0
		return
	}
	source.failureCount++
	source.requestTime = now.Add(time.Duration(source.failureCount) * retryDelay)
}
