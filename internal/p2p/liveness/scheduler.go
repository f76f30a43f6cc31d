// Package liveness decides when a node pings which peer, and when a silent peer
// counts as down. It does no I/O and reads no clock.
//
// A probe fails after PingsPerProbe pings, whose timeouts follow the measured round
// trips. Every probe, whatever its cause, is paid from one budget.
package liveness

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// MaxLateness is how late a node may run a timer or read a datagram before it stops blaming silence on others.
const MaxLateness = 100 * time.Millisecond

// maxReportGap exceeds the time between the answers that a node with partners gets.
// After it, no report may be arriving.
const maxReportGap = 30 * time.Second

// IsEndpointLate reports whether the node's own lack of CPU can explain a failed exchange of endpoint.
func IsEndpointLate(endpoint interface{ GetLateness() time.Duration }) bool {
	return endpoint.GetLateness() > MaxLateness
}

// Peer is what the scheduler needs to know about a table entry.
type Peer struct {
	wire.Contact
	IsLive bool
	// IsPartner marks a peer that shares records with this node.
	IsPartner bool
	// IsFar marks a peer that is neither a partner nor a neighbor.
	IsFar bool
	// IsReported is true if other peers would report the peer's failure, and IsSuspected once one has.
	IsReported, IsSuspected bool
	// LastProbeTime is when the latest probe was answered or failed, or a ping of the peer replaced one.
	LastProbeTime time.Time
	// DownSince is when a peer that is not live failed its first probe.
	DownSince time.Time
	// RoundTrip is the estimate of UpdateRoundTrip.
	RoundTrip time.Duration
}

// Table is the scheduler's view of a routing table.
type Table interface {
	// GetPeer returns the entry with contact's key and address.
	GetPeer(contact wire.Contact) (Peer, bool)
	// WalkPeers yields the entries, closest to the node first.
	WalkPeers() iter.Seq[Peer]
	// NeedsContact reports whether an answer from contact would add or move an entry.
	NeedsContact(contact wire.Contact, now time.Time) bool
	// RecordFailure marks contact as down, and reports whether it was live.
	RecordFailure(contact wire.Contact, now time.Time) bool
}

// Actions is what the caller of Step must do.
type Actions struct {
	// Pings are the contacts to send one ping to.
	Pings []wire.Contact
	// Timeouts are the contacts whose probe has failed. They precede Pings.
	Timeouts []wire.Contact
	// Deadline is when to call Step again. It is zero if there is nothing to wait for.
	Deadline time.Time
}

func (a *Actions) addDeadline(deadline time.Time) {
	if a.Deadline.IsZero() || deadline.Before(a.Deadline) {
		a.Deadline = deadline
	}
}

type probe struct {
	contact   wire.Contact
	class     Class
	roundTrip time.Duration
	// The probe fails after requiredCount conclusive pings.
	requiredCount int
	// inconclusiveCount of the pingCount pings are not held against the peer.
	pingCount, inconclusiveCount int
	// isPingOutdated means that the contact has introduced itself since the latest ping.
	isPingOutdated bool
	// waitStart is when the current timeout began.
	waitStart time.Time
}

// Scheduler holds a node's waiting and running probes. Step must follow each
// change. It is not safe for concurrent use.
type Scheduler struct {
	table          Table
	budget, pace   tokenBucket
	queues         [classCount]classQueue
	running        []*probe
	sweeper        sweeper
	roundTrips     recentRoundTrips
	lastAnswerTime time.Time
	lateness       time.Duration
	// partnerFailureTime is when a live partner last failed.
	partnerFailureTime time.Time
}

// NewScheduler returns a scheduler with a full budget.
func NewScheduler(table Table) *Scheduler {
	scheduler := &Scheduler{table: table, budget: tokenBucket{rate: BudgetRate, burst: BudgetBurst}, pace: tokenBucket{rate: paceRate, burst: paceBurst}}
	for class := range classCount {
		scheduler.queues[class].recentCost.HalfLife = costHalfLife
	}
	return scheduler
}

// EnqueueProbe adds a probe of contact, unless one is running. It returns false if the queue of class is full.
func (s *Scheduler) EnqueueProbe(contact wire.Contact, class Class) bool {
	index := s.findRunning(contact)
	if index >= 0 && class == ClassIntroduced {
		s.running[index].isPingOutdated = true
		s.running[index].requiredCount = PingsPerProbe
	}
	return index >= 0 || s.queues[class].pushContact(contact)
}

// EnqueueAnnouncements adds probes of contacts, in order and before earlier announcements.
func (s *Scheduler) EnqueueAnnouncements(contacts []wire.Contact) {
	s.queues[ClassAnnouncement].prependContacts(contacts)
}

// CancelPacedProbes removes the waiting announcement and refresh of contact, after an exchange of statuses with it.
func (s *Scheduler) CancelPacedProbes(contact wire.Contact) {
	s.queues[ClassAnnouncement].removeContact(contact)
	s.queues[ClassRefresh].removeContact(contact)
}

// PromoteProbe reports whether a contact that is not live will get another ping unless it answers
// first. It moves a waiting probe to ClassIntroduced, and never adds a ping.
func (s *Scheduler) PromoteProbe(contact wire.Contact) bool {
	if index := s.findRunning(contact); index >= 0 {
		running := s.running[index]
		return running.class != ClassLive && running.pingCount < running.requiredCount
	}
	_, isWaiting := s.queues[ClassDown].waiting[contact]
	return isWaiting && s.queues[ClassIntroduced].pushContact(contact)
}

// IsIntroducing reports whether the latest ping of contact is the first of a probe of ClassReferred.
// The contact probably does not know this node yet.
func (s *Scheduler) IsIntroducing(contact wire.Contact) bool {
	index := s.findRunning(contact)
	return index >= 0 && s.running[index].class == ClassReferred && s.running[index].pingCount == 1
}

// CountProbes returns the numbers of waiting and running probes of class.
func (s *Scheduler) CountProbes(class Class) (waitingCount, runningCount int) {
	return len(s.queues[class].waiting), s.queues[class].runningCount
}

// RecordAnswer notes a reply that came roundTrip after its ping, in time or late.
// The caller updates the table afterwards.
func (s *Scheduler) RecordAnswer(contact wire.Contact, roundTrip time.Duration, now time.Time) {
	s.lastAnswerTime = now
	s.roundTrips.addSample(contact.Address.Addr(), roundTrip)
	index := s.findRunning(contact)
	if index < 0 {
		return // A late reply shows that the peer never left, so no other is expected to return.
	}
	answered := s.running[index]
	s.running = slices.Delete(s.running, index, index+1)
	s.queues[answered.class].runningCount--
	pingCost := answeredPingCost
	if s.isLate() {
		pingCost = latePingCost
	}
	s.chargeClass(answered.class, float64(answered.pingCount)*pingCost-1, now)
	if peer, isKnown := s.table.GetPeer(contact); isKnown && !peer.IsLive {
		s.startSweep(peer, now)
	}
}

// RecordReferral notes that the node referred a client to other peers, and reports whether Step is due.
func (s *Scheduler) RecordReferral() bool {
	return !s.isLate() && s.sweeper.recordReferral()
}

// SetLateness notes how long datagrams have recently waited inside the node.
func (s *Scheduler) SetLateness(lateness time.Duration) {
	s.lateness = lateness
}

func (s *Scheduler) isLate() bool {
	return s.lateness > MaxLateness
}

// Step fails, repeats and starts the probes that are due at now.
func (s *Scheduler) Step(now time.Time) (actions Actions) {
	for _, failed := range s.advanceRunning(&actions, now) {
		s.failProbe(failed, now)
		actions.Timeouts = append(actions.Timeouts, failed.contact)
	}
	s.sweeper.advancePace(now)
	for class, ok := s.selectClass(now); ok; class, ok = s.selectClass(now) {
		if contact, isNeeded := s.takeContact(class, now); isNeeded {
			s.startProbe(contact, class, now)
			actions.Pings = append(actions.Pings, contact)
		}
	}
	for _, running := range s.running {
		actions.addDeadline(s.getDeadline(running))
	}
	for class := range classCount {
		if startTime, isReady := s.getStartTime(class); isReady {
			actions.addDeadline(startTime)
		}
	}
	if len(s.sweeper.sweeps) > 0 {
		actions.addDeadline(s.sweeper.nextCreditTime)
	}
	if s.isLate() {
		actions.addDeadline(now.Add(latenessCheckInterval))
	}
	return actions
}

func (s *Scheduler) findRunning(contact wire.Contact) int {
	return slices.IndexFunc(s.running, func(running *probe) bool { return running.contact == contact })
}

// getDeadline uses the current median, so late replies extend the probes that are already running.
func (s *Scheduler) getDeadline(running *probe) time.Time {
	timeout := computePingTimeout(running.pingCount, max(running.roundTrip, s.roundTrips.median)+s.lateness)
	if s.isLate() {
		timeout = max(timeout, latePingTimeout)
	}
	return running.waitStart.Add(timeout)
}

// advanceRunning repeats the pings that have timed out, and removes and returns the probes that have none left.
func (s *Scheduler) advanceRunning(actions *Actions, now time.Time) (failed []*probe) {
	s.running = slices.DeleteFunc(s.running, func(running *probe) bool {
		delay := now.Sub(s.getDeadline(running))
		if delay < 0 {
			return false
		}
		// A node that has stalled may not yet have read the reply. A ping from before a recovery proves nothing either.
		if delay > MaxLateness || running.isPingOutdated || running.waitStart.Before(s.sweeper.recoveryTime) {
			running.inconclusiveCount++
		}
		if running.pingCount == min(running.requiredCount+running.inconclusiveCount, MaxPingsPerProbe) {
			failed = append(failed, running)
			return true
		}
		running.pingCount, running.waitStart, running.isPingOutdated = running.pingCount+1, now, false
		actions.Pings = append(actions.Pings, running.contact)
		return false
	})
	return failed
}

func (s *Scheduler) failProbe(failed *probe, now time.Time) {
	s.queues[failed.class].runningCount--
	// A partner that failed earlier in this step has queued the contact again.
	s.queues[ClassLive].removeContact(failed.contact)
	peer, _ := s.table.GetPeer(failed.contact)
	if !s.table.RecordFailure(failed.contact, now) {
		return
	}
	s.reactToFailure(peer, now)
}

// reactToFailure looks for further failures after that of a peer whose previous state is failed.
// Where reports arrive, only a failure that none has predicted shows that the node has missed something.
func (s *Scheduler) reactToFailure(failed Peer, now time.Time) {
	silence := now.Sub(s.lastAnswerTime)
	isIsolated := now.Sub(s.partnerFailureTime) >= SweepMinAge
	if failed.IsPartner {
		s.partnerFailureTime = now
	}
	switch isExpected := failed.IsReported && (failed.IsSuspected || failed.IsFar) && silence < maxReportGap; {
	case isExpected && failed.IsPartner && isIsolated:
		s.probePartners(s.sweeper.createSweep(failed, now), failed, SweepFanout)
	case isExpected && failed.IsPartner:
		s.probePartners(s.sweeper.createSweep(failed, now), failed, math.MaxInt)
	case !isExpected:
		s.startSweep(failed, now)
		// The sweep's pace protects live peers. While none answers, only the budget applies.
		if silence > MinProbeTimeout && !s.isLate() {
			s.sweeper.addCredits(SweepFanout)
		}
	}
}

// startSweep reacts to a change of a peer whose previous state is trigger. Repair
// depends on the partners, so if trigger is one, the others do not wait for the sweep's pace.
func (s *Scheduler) startSweep(trigger Peer, now time.Time) {
	fresh := s.sweeper.createSweep(trigger, now)
	s.sweeper.extendSweep(fresh, trigger, now)
	if trigger.IsPartner {
		s.probePartners(fresh, trigger, math.MaxInt)
	}
}

// probePartners probes up to maxCount partners in scope besides trigger, oldest probe first.
func (s *Scheduler) probePartners(scope *sweep, trigger Peer, maxCount int) {
	class := ClassDown
	if scope.isOfLivePeers {
		class = ClassLive
	}
	var partners []Peer
	for peer := range s.table.WalkPeers() {
		if peer.IsPartner && peer.Contact != trigger.Contact && scope.includes(peer) {
			partners = append(partners, peer)
		}
	}
	slices.SortStableFunc(partners, func(a, b Peer) int { return a.LastProbeTime.Compare(b.LastProbeTime) })
	for _, partner := range partners[:min(len(partners), maxCount)] {
		s.EnqueueProbe(partner.Contact, class)
	}
}

// getStartTime returns when the budget allows a probe of class, and whether one waits only for that.
func (s *Scheduler) getStartTime(class Class) (startTime time.Time, isReady bool) {
	queue, tokenCount := &s.queues[class], 1.0
	if class != ClassLive {
		tokenCount += budgetReserve
	}
	isWaiting := len(queue.waiting) > 0 || class == classSweep && s.sweeper.creditCount > 0
	startTime, isReady = s.budget.getAvailableTime(tokenCount), isWaiting && queue.runningCount < maxRunningPerClass
	if !class.isPaced() {
		return startTime, isReady
	}
	if pacedTime := s.pace.getAvailableTime(1); pacedTime.After(startTime) {
		startTime = pacedTime
	}
	return startTime, isReady && !s.isLate()
}

// selectClass returns the class with the lowest recent cost among those that can start a probe.
func (s *Scheduler) selectClass(now time.Time) (selected Class, isFound bool) {
	for class := range classCount {
		if startTime, isReady := s.getStartTime(class); !isReady || startTime.After(now) {
			continue
		}
		if !isFound || s.queues[class].recentCost.GetValue(now) < s.queues[selected].recentCost.GetValue(now) {
			selected, isFound = class, true
		}
	}
	return selected, isFound
}

func (s *Scheduler) takeContact(class Class, now time.Time) (contact wire.Contact, isNeeded bool) {
	if class == classSweep {
		return s.sweeper.takeContact(s.table, func(contact wire.Contact) bool { return s.findRunning(contact) >= 0 })
	}
	contact = s.queues[class].popContact()
	if class.isPaced() {
		peer, _ := s.table.GetPeer(contact)
		return contact, peer.IsLive && s.findRunning(contact) < 0
	}
	return contact, class != ClassReferred || s.table.NeedsContact(contact, now)
}

// countRequiredPings returns 1 for the routine retry of a peer whose failure changes nothing.
// That of a partner starts repair.
func countRequiredPings(peer Peer, class Class, now time.Time) int {
	isLongDown := !peer.DownSince.IsZero() && now.Sub(peer.DownSince) >= singlePingDowntime
	if class == ClassDown && !peer.IsPartner && isLongDown {
		return 1
	}
	return PingsPerProbe
}

func (s *Scheduler) startProbe(contact wire.Contact, class Class, now time.Time) {
	for other := range classCount {
		s.queues[other].removeContact(contact)
	}
	peer, _ := s.table.GetPeer(contact)
	started := &probe{contact: contact, class: class, roundTrip: peer.RoundTrip, pingCount: 1, waitStart: now}
	started.requiredCount = countRequiredPings(peer, class, now)
	s.running = append(s.running, started)
	s.queues[class].runningCount++
	s.chargeClass(class, 1, now)
	if class.isPaced() {
		s.pace.chargeTokens(1, now)
	}
}

func (s *Scheduler) chargeClass(class Class, tokenCount float64, now time.Time) {
	s.budget.chargeTokens(tokenCount, now)
	s.queues[class].recentCost.AddValue(tokenCount, now)
}
