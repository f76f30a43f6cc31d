package liveness

import (
	"iter"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh/property"
)

const fastRoundTrip = 80 * time.Millisecond

var startTime = time.Unix(1_800_000_000, 0)

func newContact(index int) wire.Contact {
	return wire.Contact{Position: uint64(index), Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(index >> 8), byte(index), 1}), 1)}
}

type pendingReply struct {
	contact               wire.Contact
	sendTime, arrivalTime time.Time
}

// simulation is a Table, and drives a Scheduler on a simulated clock.
type simulation struct {
	*Scheduler
	now   time.Time
	peers []Peer
	// getRoundTrip returns 0 for a contact that does not answer.
	getRoundTrip            func(index int) time.Duration
	replies                 []pendingReply
	pingCount, timeoutCount int
	answerCount             int
}

func newSimulation(peerCount int, getRoundTrip func(int) time.Duration) *simulation {
	s := &simulation{now: startTime, getRoundTrip: getRoundTrip}
	for index := range peerCount {
		s.peers = append(s.peers, Peer{Contact: newContact(index), IsLive: true, LastProbeTime: startTime.Add(-time.Minute)})
	}
	s.Scheduler = NewScheduler(s)
	return s
}

func answerRange(start, end int) func(int) time.Duration {
	return func(index int) time.Duration {
		if index < start || index >= end {
			return 0
		}
		return fastRoundTrip
	}
}

func (s *simulation) GetPeer(contact wire.Contact) (Peer, bool) {
	if contact.Position >= uint64(len(s.peers)) {
		return Peer{}, false
	}
	return s.peers[contact.Position], true
}

func (s *simulation) WalkPeers() iter.Seq[Peer]               { return slices.Values(s.peers) }
func (*simulation) NeedsContact(wire.Contact, time.Time) bool { return true }

func (s *simulation) RecordFailure(contact wire.Contact, _ time.Time) bool {
	return s.setLiveness(contact, false)
}

func (s *simulation) setLiveness(contact wire.Contact, isLive bool) (wasLive bool) {
	peer, isKnown := s.GetPeer(contact)
	if isKnown {
		s.peers[contact.Position].IsLive, s.peers[contact.Position].LastProbeTime = isLive, s.now
	}
	return peer.IsLive
}

func (s *simulation) enqueueRange(start, end int, class Class) {
	for index := start; index < end; index++ {
		s.EnqueueProbe(newContact(index), class)
	}
}

func (s *simulation) advanceClock(duration time.Duration) {
	for end := s.now.Add(duration); s.now.Before(end); {
		s.replies = slices.DeleteFunc(s.replies, func(reply pendingReply) bool {
			if reply.arrivalTime.After(s.now) {
				return false
			}
			s.RecordAnswer(reply.contact, s.now.Sub(reply.sendTime), s.now)
			s.setLiveness(reply.contact, true)
			s.answerCount++
			return true
		})
		actions := s.Step(s.now)
		s.pingCount += len(actions.Pings)
		s.timeoutCount += len(actions.Timeouts)
		for _, contact := range actions.Pings {
			if roundTrip := s.getRoundTrip(int(contact.Position)); roundTrip > 0 {
				s.replies = append(s.replies, pendingReply{contact, s.now, s.now.Add(roundTrip)})
			}
		}
		for _, reply := range s.replies {
			actions.addDeadline(reply.arrivalTime)
		}
		actions.addDeadline(end)
		s.now = actions.Deadline
	}
}

func TestNoWorkloadExceedsBudget(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		var roundTrips []time.Duration
		s := newSimulation(300, func(index int) time.Duration { return roundTrips[index%len(roundTrips)] })
		for index := range rapid.IntRange(0, len(s.peers)).Draw(t, "partnerCount") {
			s.peers[index].IsPartner = true
		}
		for range 6 {
			roundTrips = rapid.SliceOfN(rapid.SampledFrom([]time.Duration{0, fastRoundTrip, 4 * time.Second, 29 * time.Second}), 1, 4).Draw(t, "roundTrips")
			s.enqueueRange(0, rapid.IntRange(0, 600).Draw(t, "contactCount"), Class(rapid.IntRange(0, int(ClassDown)).Draw(t, "class")))
			for range rapid.IntRange(0, 500).Draw(t, "referralCount") {
				s.RecordReferral()
			}
			s.advanceClock(time.Duration(rapid.IntRange(1, 30).Draw(t, "seconds")) * time.Second)
			limit := BudgetBurst + BudgetRate*s.now.Sub(startTime).Seconds()
			if float64(s.timeoutCount) > limit || float64(s.pingCount)*answeredPingCost > limit {
				t.Fatalf("%d pings and %d timeouts exceed a budget of %g", s.pingCount, s.timeoutCount, limit)
			}
		}
	})
}

func TestGroupOutageIsDetectedAtAnyIndexOfLivePeer(t *testing.T) {
	const deadCount = 100
	for liveIndex := range deadCount {
		s := newSimulation(deadCount+1, answerRange(liveIndex, liveIndex+1))
		s.EnqueueProbe(newContact(deadCount), ClassLive)
		s.advanceClock(20 * time.Second)
		if s.timeoutCount != deadCount {
			t.Errorf("liveIndex=%d: %d probes failed, expected %d", liveIndex, s.timeoutCount, deadCount)
		}
	}
}

func TestLossOfOwnLinkStaysWithinBudgetAndEnds(t *testing.T) {
	s := newSimulation(1000, answerRange(0, 0))
	s.EnqueueProbe(newContact(0), ClassLive)
	s.advanceClock(time.Minute)
	if limit := PingsPerProbe * (BudgetBurst + 60*BudgetRate); s.pingCount > limit {
		t.Errorf("%d pings in a minute, expected at most %d", s.pingCount, limit)
	}
	s.advanceClock(2 * time.Minute)
	if deadline := s.Step(s.now).Deadline; s.timeoutCount != len(s.peers) || !deadline.IsZero() {
		t.Errorf("%d probes failed and the deadline is %v, expected %d and none", s.timeoutCount, deadline, len(s.peers))
	}
}

func TestSilentContactsDoNotStarveOtherClasses(t *testing.T) {
	for class, timeout := range map[Class]time.Duration{ClassLive: time.Second / 2, ClassIntroduced: 4 * time.Second, ClassReferred: 4 * time.Second} {
		const liveCount = 100
		s := newSimulation(0, answerRange(0, liveCount))
		for _, other := range []Class{ClassIntroduced, ClassReferred, ClassDown} {
			if other != class {
				s.enqueueRange(5000*int(other), 5000*int(other+1), other)
			}
		}
		s.advanceClock(time.Minute)
		s.enqueueRange(0, liveCount, class)
		s.advanceClock(timeout)
		if waitingCount, _ := s.CountProbes(ClassDown); s.answerCount != liveCount || waitingCount > maxQueuedPerClass {
			t.Errorf("class %d: %d of %d answers after %v, and %d waiting probes", class, s.answerCount, liveCount, timeout, waitingCount)
		}
	}
}

func TestStalledNodeWaitsForBufferedReply(t *testing.T) {
	s := newSimulation(1, answerRange(0, 0))
	s.EnqueueProbe(newContact(0), ClassLive)
	s.advanceClock(2 * time.Second)
	for stallIndex := range 2 {
		s.now = s.now.Add(time.Minute)
		if actions := s.Step(s.now); len(actions.Timeouts) != 0 || len(actions.Pings) != 1 {
			t.Errorf("actions after stall %d are %+v, expected only a ping", stallIndex+1, actions)
		}
	}
	if s.advanceClock(MinProbeTimeout); s.timeoutCount != 1 {
		t.Errorf("%d timeouts after the stalls, expected 1", s.timeoutCount)
	}
}

func TestLateNodeKeepsLivePeersAndStillDetectsDeadOnes(t *testing.T) {
	for _, test := range []struct {
		silenceDuration      time.Duration
		expectedTimeoutCount int
	}{{10 * time.Second, 0}, {time.Minute, 1}} {
		var s *simulation
		s = newSimulation(100, func(int) time.Duration {
			if s.now.Sub(startTime) < test.silenceDuration {
				return 0
			}
			return fastRoundTrip
		})
		s.SetLateness(2 * MaxLateness)
		s.EnqueueProbe(newContact(0), ClassLive)
		if s.advanceClock(18500 * time.Millisecond); s.timeoutCount != test.expectedTimeoutCount || s.pingCount > MaxPingsPerProbe {
			t.Errorf("%+v: %d timeouts and %d pings", test, s.timeoutCount, s.pingCount)
		}
	}
}

func TestOneHostCannotRaiseCommonRoundTrip(t *testing.T) {
	var recent recentRoundTrips
	for index := range recentHostCount {
		recent.addSample(newContact(index).Address.Addr(), fastRoundTrip)
	}
	for range 100 {
		recent.addSample(newContact(0).Address.Addr(), time.Minute)
	}
	if recent.median != fastRoundTrip {
		t.Errorf("the median is %v, expected %v", recent.median, fastRoundTrip)
	}
}

func TestLateNodePacesAnsweredProbes(t *testing.T) {
	s := newSimulation(0, answerRange(0, 2000))
	s.SetLateness(2 * MaxLateness)
	s.enqueueRange(0, 2000, ClassIntroduced)
	if s.advanceClock(10 * time.Second); s.pingCount < 400 || s.pingCount > 500 {
		t.Errorf("%d pings in 10 s, expected 400 to 500", s.pingCount)
	}
}

func TestPromotionAdvancesAProbeAndAddsNoPing(t *testing.T) {
	const queuedCount = 2 * maxRunningPerClass
	s := newSimulation(0, answerRange(0, 0))
	s.enqueueRange(0, queuedCount, ClassDown)
	s.advanceClock(time.Millisecond)
	running, waiting, unknown := newContact(0), newContact(queuedCount-1), newContact(queuedCount)
	if !s.PromoteProbe(running) || !s.PromoteProbe(waiting) || s.PromoteProbe(unknown) {
		t.Fatal("expected a pending ping for the running and the waiting probe only")
	}
	if s.advanceClock(time.Millisecond); s.findRunning(waiting) < 0 {
		t.Error("the promoted probe has not started")
	}
	if s.advanceClock(MinProbeTimeout - time.Second); s.PromoteProbe(running) {
		t.Error("expected no pending ping after the last one of a probe")
	}
	if s.advanceClock(time.Minute); s.pingCount != queuedCount*PingsPerProbe {
		t.Errorf("sent %d pings, expected %d", s.pingCount, queuedCount*PingsPerProbe)
	}
}

func TestStatusProbesArePacedAndWaitWhileNodeIsLate(t *testing.T) {
	const peerCount = 200
	s := newSimulation(peerCount, answerRange(0, peerCount))
	s.SetLateness(2 * MaxLateness)
	s.enqueueRange(0, peerCount/2, ClassRefresh)
	s.enqueueRange(peerCount/2, peerCount, ClassAnnouncement)
	s.EnqueueAnnouncements([]wire.Contact{newContact(peerCount - 1)})
	if s.advanceClock(time.Minute); s.pingCount != 0 || s.Step(s.now).Deadline.IsZero() {
		t.Fatalf("a late node sent %d pings, expected none and a deadline", s.pingCount)
	}
	s.SetLateness(0)
	if s.advanceClock(10100 * time.Millisecond); s.pingCount != paceBurst+10*paceRate {
		t.Errorf("%d pings in 10 s, expected %d", s.pingCount, paceBurst+10*paceRate)
	}
	if s.peers[peerCount-1].LastProbeTime.Before(startTime) {
		t.Error("the latest announcement waits behind earlier ones")
	}
	if s.advanceClock(2 * time.Minute); s.pingCount != peerCount {
		t.Errorf("%d pings in all, expected %d", s.pingCount, peerCount)
	}
}

func TestLateNodeRepeatsNoPingToSlowPeers(t *testing.T) {
	const peerCount = 50
	s := newSimulation(peerCount, func(int) time.Duration { return 5 * time.Second })
	s.SetLateness(2 * MaxLateness)
	s.enqueueRange(0, peerCount, ClassLive)
	if s.advanceClock(time.Minute); s.pingCount != peerCount || s.timeoutCount != 0 {
		t.Errorf("%d pings and %d timeouts, expected %d and 0", s.pingCount, s.timeoutCount, peerCount)
	}
}

func TestRoutineRetryOfLongSilentPeerIsOnePing(t *testing.T) {
	for name, testCase := range map[string]struct {
		downtime      time.Duration
		isPartner     bool
		class         Class
		expectedCount int
	}{
		"long silent":     {singlePingDowntime, false, ClassDown, 1},
		"recently failed": {singlePingDowntime - time.Second, false, ClassDown, PingsPerProbe},
		"partner":         {singlePingDowntime, true, ClassDown, PingsPerProbe},
		"introduced":      {singlePingDowntime, false, ClassIntroduced, PingsPerProbe},
	} {
		s := newSimulation(1, answerRange(0, 0))
		s.peers[0] = Peer{Contact: newContact(0), IsPartner: testCase.isPartner}
		s.peers[0].DownSince = s.now.Add(-testCase.downtime)
		s.enqueueRange(0, 1, testCase.class)
		if s.advanceClock(time.Minute); s.pingCount != testCase.expectedCount || s.timeoutCount != 1 {
			t.Errorf("%s: %d pings and %d timeouts, expected %d and 1",
				name, s.pingCount, s.timeoutCount, testCase.expectedCount)
		}
	}
}
