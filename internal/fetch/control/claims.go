package control

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// minLeaseTimeout covers a peer whose second answer is slower than its first.
	minLeaseTimeout = 100 * time.Millisecond
	// MaxLeaseTimeout covers a round trip on a weak link.
	MaxLeaseTimeout = 500 * time.Millisecond
	// With 2% loss each way, all of leaseAttemptCount requests fail in 1 of 16,000 cases.
	leaseAttemptCount = 3
)

// Claim is the lease version in one reply.
type Claim struct {
	Peer    Peer
	Version uint32

	// askTime is zero if the reply may be older than its request.
	askTime time.Time
	// needsHold is true if the reply cannot be used without the lease.
	needsHold bool
	// checkpoint is that of the reply, if it has verified under the client's signers.
	checkpoint *commitment.Checkpoint
	startTime  time.Time
	// dueTime is when the answer to the first request is late, and releaseTime when outcomes stop waiting for it.
	dueTime, releaseTime time.Time
}

func newClaim(answer Answered) *Claim {
	claim := &Claim{Peer: answer.Peer, Version: answer.LeaseVersion, needsHold: answer.NeedsLease}
	claim.checkpoint = answer.Evidence.Checkpoint
	if !answer.MayBeCached {
		claim.askTime = answer.AskTime
	}
	return claim
}

// ListLeaseTimeouts returns those of the attempts of a request for a lease. The last one covers a full queue.
func ListLeaseTimeouts(timeout time.Duration) []time.Duration {
	return append(slices.Repeat([]time.Duration{timeout}, leaseAttemptCount-1), MaxQuorumTimeout)
}

// addClaim requests the lease of answer, unless its sender has a request in progress. It requires the mutex.
func (s *Session) addClaim(now time.Time, answer Answered) (RequestLease, bool) {
	if s.findClaim(answer.Peer) != nil {
		return RequestLease{}, false
	}
	timeout := MaxLeaseTimeout
	if answer.Peer.EntryCount == 0 {
		timeout = min(max(answer.RoundTrip*5/4, minLeaseTimeout), MaxLeaseTimeout)
	}
	claim := newClaim(answer)
	claim.startTime = now
	claim.dueTime = now.Add(timeout)
	claim.releaseTime = now.Add(leaseAttemptCount * timeout)
	request := RequestLease{Claim: claim, Timeouts: ListLeaseTimeouts(timeout)}
	// The peers of one wave claim the same lease, and one answer suffices. So only the first gets the first attempt.
	if slices.ContainsFunc(s.claims, func(other *Claim) bool { return other.Version == claim.Version }) {
		request.Delay = timeout
		request.Timeouts = request.Timeouts[1:]
	}
	s.claims = append(s.claims, claim)
	return request, true
}

// findClaim requires the mutex.
func (s *Session) findClaim(peer Peer) *Claim {
	for _, claim := range s.claims {
		if claim.Peer.Name == peer.Name {
			return claim
		}
	}
	return nil
}

// countClaim is for a claim whose lease the client has. It requires the mutex.
func (s *Session) countClaim(claim *Claim) {
	if claim.Version > 0 && !claim.askTime.IsZero() {
		s.leaseQuorum.addVote(vote{claim.getVoter(), claim.askTime}, claim.Peer.EntryCount)
	}
}

// getVoter returns the subnet of a public node, because keys and ports cost a forger nothing.
func (c *Claim) getVoter() string {
	if wire.IsPublic(c.Peer.Host) {
		return wire.GetSubnetPrefix(c.Peer.Host).String()
	}
	return c.Peer.Name
}

// SettleClaims counts the claims that the client's lease of knownVersion has reached.
func (s *Session) SettleClaims(knownVersion uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.claims = slices.DeleteFunc(s.claims, func(claim *Claim) bool {
		if claim.Version <= knownVersion {
			s.countClaim(claim)
		}
		return claim.Version <= knownVersion
	})
}

// EndClaim reports that the RequestLease for claim has ended, and that the client's lease now has knownVersion.
func (s *Session) EndClaim(claim *Claim, knownVersion uint32) {
	s.SettleClaims(knownVersion)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.claims = slices.DeleteFunc(s.claims, func(other *Claim) bool { return other == claim })
}

// GetReleaseTime returns until when outcomes wait for the lease that peer has claimed, or zero if no request
// for it is in progress.
func (s *Session) GetReleaseTime(peer Peer) time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if claim := s.findClaim(peer); claim != nil {
		return claim.releaseTime
	}
	return time.Time{}
}

// findClaimReleaseTime returns the latest releaseTime, or zero, of the claims up to maxStartTime: of all of them, or
// of those with needsHold.
func (s *Session) findClaimReleaseTime(maxStartTime time.Time, includesAll bool) (releaseTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, claim := range s.claims {
		if !claim.startTime.After(maxStartTime) && (includesAll || claim.needsHold) {
			releaseTime = getLater(releaseTime, claim.releaseTime)
		}
	}
	return releaseTime
}

// findClaimDueTime returns when the next request for a lease becomes late, or zero.
func (s *Session) findClaimDueTime(now time.Time) (dueTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, claim := range s.claims {
		if claim.dueTime.After(now) {
			dueTime = timing.GetEarlier(dueTime, claim.dueTime)
		}
	}
	return dueTime
}

// countClaimingNodes counts the voters among the nodes whose lease is being requested, with a claim that isCounted.
func (s *Session) countClaimingNodes(isCounted func(*Claim) bool) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var voters []string
	count := 0
	for _, claim := range s.claims {
		if claim.Peer.EntryCount > 0 || slices.Contains(voters, claim.getVoter()) {
			continue
		}
		voters = append(voters, claim.getVoter())
		if isCounted(claim) {
			count++
		}
	}
	return count
}

func (s *Session) postponeClaims(now time.Time, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, claim := range s.claims {
		if claim.releaseTime.Add(duration).After(now) {
			holdTime := leaseAttemptCount * claim.dueTime.Sub(claim.startTime)
			claim.releaseTime = postponeTime(claim.releaseTime, now, duration, holdTime)
		}
	}
}
