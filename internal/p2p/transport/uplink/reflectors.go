package uplink

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// reflectorCount peers are in use, so that two outvote one that lies or has a queue of its own.
	reflectorCount = 3
	// A reflector is replaced when it has agreed with no other for maxDissentCount
	// probes and for probeTimeout, which exceeds a round trip through a full queue.
	maxDissentCount = 4
	probeTimeout    = 2 * time.Second
	// maxAnswerDelay exceeds an intercontinental round trip.
	maxAnswerDelay = 400 * time.Millisecond
	// A baseline rises by 1 part in driftDivisor of the elapsed time: twice the
	// drift between two poor clocks. It also absorbs a longer route in the end.
	driftDivisor = 5000
)

// reflector is a peer that tells the time at which each probe reached it. The
// delay is thus one way, and a queue on this node's downlink is no part of it.
type reflector struct {
	contact wire.Contact
	// baseline is the least difference between the peer's clock and a probe's send time, as of baselineTime.
	baseline     time.Duration
	baselineTime time.Time
	// dissentCount probes were sent since dissentStart, and none had an answer that agreed with another.
	dissentCount int
	dissentStart time.Time
}

// measureDelay returns the queue delay of a probe whose arrival time, on the peer's clock, was offset after sentAt.
func (r *reflector) measureDelay(sentAt time.Time, offset time.Duration) time.Duration {
	if r.baselineTime.IsZero() {
		r.baseline, r.baselineTime = offset, sentAt
	}
	r.baseline, r.baselineTime = min(offset, r.baseline+sentAt.Sub(r.baselineTime)/driftDivisor), sentAt
	return offset - r.baseline
}

// reflectorSet is the reflectors in use. The zero value has none.
type reflectorSet struct {
	members []*reflector
	// clearCount votes have shown no queue since the last that did.
	clearCount int
	roundCount int
}

// startRound replaces useless reflectors from listCandidates, and returns the vote on one probe.
func (s *reflectorSet) startRound(now time.Time, listCandidates func() []wire.Contact) *round {
	s.members = slices.DeleteFunc(s.members, func(member *reflector) bool {
		return member.dissentCount >= maxDissentCount && now.Sub(member.dissentStart) >= probeTimeout
	})
	if len(s.members) < reflectorCount {
		s.addMembers(listCandidates())
	}
	voters := slices.Clone(s.members)
	s.roundCount++
	// The third vote only breaks a tie, so the members take turns to be omitted while all agree that there is no queue.
	isSilent := func(member *reflector) bool {
		return member.dissentCount > 0 && now.Sub(member.dissentStart) >= maxAnswerDelay
	}
	if s.clearCount >= 2*reflectorCount && len(voters) == reflectorCount && !slices.ContainsFunc(voters, isSilent) {
		omittedIndex := s.roundCount % reflectorCount
		voters = slices.Delete(voters, omittedIndex, omittedIndex+1)
	}
	for _, member := range voters {
		if member.dissentCount++; member.dissentCount == 1 {
			member.dissentStart = now
		}
	}
	return &round{voters: voters}
}

// observeDelay notes the delay of any vote.
func (s *reflectorSet) observeDelay(delay time.Duration) {
	s.clearCount++
	if delay > delayThreshold {
		s.clearCount = 0
	}
}

// addMembers takes public peers if there are any, because a local one is not
// beyond the uplink, and one per subnet, because a subnet may have one owner.
func (s *reflectorSet) addMembers(candidates []wire.Contact) {
	isPublic := func(contact wire.Contact) bool { return wire.IsPublic(contact.Address.Addr()) }
	hasPublic := slices.ContainsFunc(candidates, isPublic)
	for _, candidate := range candidates {
		isRelated := func(member *reflector) bool {
			return member.contact == candidate ||
				hasPublic && wire.GetSubnetPrefix(member.contact.Address.Addr()) == wire.GetSubnetPrefix(candidate.Address.Addr())
		}
		if len(s.members) < reflectorCount && isPublic(candidate) == hasPublic && !slices.ContainsFunc(s.members, isRelated) {
			s.members = append(s.members, &reflector{contact: candidate})
		}
	}
}

type vote struct {
	voter *reflector
	delay time.Duration
}

// round collects the delays that the reflectors measured for one probe.
type round struct {
	voters []*reflector
	votes  []vote
}

// addVote returns a sample once two voters agree on whether there is a queue.
// Congestion must be shown by the first two answers, because a queue on the
// uplink delays every probe. A sole voter can only show that there is none.
func (r *round) addVote(added vote) (delay time.Duration, isDecided bool) {
	isCongested := added.delay > delayThreshold
	index := slices.IndexFunc(r.votes, func(other vote) bool { return other.delay > delayThreshold == isCongested })
	r.votes = append(r.votes, added)
	if len(r.voters) == 1 {
		added.voter.dissentCount = 0
		return added.delay, !isCongested
	}
	if index < 0 {
		return 0, false
	}
	added.voter.dissentCount, r.votes[index].voter.dissentCount = 0, 0
	return min(added.delay, r.votes[index].delay), !isCongested || len(r.votes) == 2
}
