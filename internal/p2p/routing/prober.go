package routing

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/liveness"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// IntroductionReplyLimit is the transport.Request.ReplyLimit of a ping that pays for its Pong and for all pings of a
// probe of its source. Such a ping needs no validation, which would be a third exchange for each pair of nodes.
const IntroductionReplyLimit = (liveness.MaxPingsPerProbe + 1) * maxPingSize

// maxPingSize bounds the datagram of a ping without padding or a failure report, and that of such a Pong.
const maxPingSize = 280

// Identity tells a Prober about the local node.
type Identity interface {
	// GetContact returns the node's key, and its address if it knows one.
	GetContact() wire.Contact
	GetStatus() wire.Status
	// ObservePong receives every authenticated Pong. It must not block.
	ObservePong(peer wire.Contact, pong *wire.Pong)
}

// Prober sends the pings that a liveness.Scheduler asks for, and records the
// replies in a table. It is safe for concurrent use.
type Prober struct {
	ctx      context.Context
	endpoint *transport.Endpoint
	table    *Table
	identity Identity
	wakeup   chan struct{}
	// stepped is notified after each step.
	stepped timing.Signal

	mutex     sync.Mutex
	scheduler *liveness.Scheduler
	replies   []*pingReply
	waiters   map[wire.Contact][]chan<- bool
	verifier  verifier
	// referralCount is the number of calls of ObserveReferral.
	referralCount int
	samplingPace  samplingPace
	// samplingOffset is the latest round's target, relative to the node's position.
	samplingOffset uint64

	// Only the goroutine of runLoop uses the rest.
	calls map[wire.Contact][]*transport.Call
	// moves maps a peer's known contact to one at another address that has answered.
	moves    map[wire.Contact]wire.Contact
	suspects suspectList
}

type pingReply struct {
	contact               wire.Contact
	sentStatus            wire.Status
	sendTime, receiveTime time.Time
	pong                  wire.Pong
	// call is set before the next step applies the reply.
	call *transport.Call
}

// NewProber returns a prober that works until ctx ends.
func NewProber(ctx context.Context, endpoint *transport.Endpoint, table *Table, identity Identity) *Prober {
	prober := &Prober{
		ctx: ctx, endpoint: endpoint, table: table, identity: identity, wakeup: make(chan struct{}, 1),
		scheduler: liveness.NewScheduler(livenessView{table}), waiters: make(map[wire.Contact][]chan<- bool),
		calls: make(map[wire.Contact][]*transport.Call), moves: make(map[wire.Contact]wire.Contact),
	}
	go prober.runLoop()
	return prober
}

// Schedule probes, in the background, contacts that are expected to answer.
// Each probe also tells the peer the node's status.
func (p *Prober) Schedule(contacts ...wire.Contact) {
	p.enqueueProbes(contacts, liveness.ClassIntroduced)
}

// Announce tells live peers the node's status, in order and at the scheduler's pace.
func (p *Prober) Announce(contacts ...wire.Contact) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.scheduler.EnqueueAnnouncements(contacts)
	p.wakeLoop()
}

// Refresh asks live peers for their status, at the scheduler's pace.
func (p *Prober) Refresh(contacts ...wire.Contact) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, contact := range contacts {
		p.scheduler.EnqueueProbe(contact, liveness.ClassRefresh)
		p.wakeLoop()
	}
}

// ScheduleRoutine is like Schedule, for table entries that may have been down for long.
func (p *Prober) ScheduleRoutine(contacts ...wire.Contact) {
	p.enqueueProbes(contacts, liveness.ClassDown)
}

// PromoteProbe is as in liveness.Scheduler.
func (p *Prober) PromoteProbe(contact wire.Contact) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isPending := p.scheduler.PromoteProbe(contact)
	if isPending {
		p.wakeLoop()
	}
	return isPending
}

// scheduleCandidates probes, in order, those contacts that the table has room for.
func (p *Prober) scheduleCandidates(contacts []wire.Contact) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, contact := range contacts {
		if p.table.NeedsProbe(contact, nil, time.Now()) {
			p.scheduler.EnqueueProbe(contact, liveness.ClassReferred)
		}
	}
	p.wakeLoop()
}

// countCandidates returns the numbers of waiting and running probes of scheduleCandidates.
func (p *Prober) countCandidates() (waitingCount, runningCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.scheduler.CountProbes(liveness.ClassReferred)
}

// Probe is like Schedule, but waits, and reports whether contact answered before the timeout.
func (p *Prober) Probe(contact wire.Contact) bool {
	result := make(chan bool, 1)
	p.mutex.Lock()
	if p.enqueueProbe(contact, liveness.ClassIntroduced) {
		p.waiters[contact] = append(p.waiters[contact], result)
	} else {
		result <- false
	}
	p.mutex.Unlock()
	select {
	case hasAnswered := <-result:
		return hasAnswered
	case <-p.ctx.Done():
		return false
	}
}

// ObserveReferral notes that the node referred a client to other peers.
func (p *Prober) ObserveReferral() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.scheduler.RecordReferral() {
		p.wakeLoop()
	}
	if p.samplingPace.recordReferral(time.Now()) {
		p.samplingOffset += samplingStride
		go p.sampleBucket(p.table.self + p.samplingOffset)
	}
	if p.referralCount++; p.referralCount%referralsPerBucketProbe == 0 && !liveness.IsEndpointLate(p.endpoint) {
		for _, contact := range p.table.sampleOutdatedBucket(time.Now()) {
			p.enqueueProbe(contact, liveness.ClassLive)
		}
	}
}

func (p *Prober) enqueueProbes(contacts []wire.Contact, class liveness.Class) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, contact := range contacts {
		p.enqueueProbe(contact, class)
	}
}

// enqueueProbe uses class unless contact is a live peer. It requires p.mutex.
func (p *Prober) enqueueProbe(contact wire.Contact, class liveness.Class) bool {
	if peer, _ := (livenessView{p.table}).GetPeer(contact); peer.IsLive {
		class = liveness.ClassLive
	}
	p.wakeLoop()
	return p.scheduler.EnqueueProbe(contact, class)
}

func (p *Prober) wakeLoop() {
	select {
	case p.wakeup <- struct{}{}:
	default:
	}
}

func (p *Prober) runLoop() {
	for p.ctx.Err() == nil {
		var timeout <-chan time.Time
		if deadline := p.runStep(); !deadline.IsZero() {
			timeout = time.After(time.Until(deadline))
		}
		p.stepped.Notify()
		select {
		case <-p.wakeup:
		case <-timeout:
		case <-p.ctx.Done():
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.verifier.closeEndpoint()
}

// runStep applies the replies before the timeouts, and returns the scheduler's next deadline.
func (p *Prober) runStep() time.Time {
	p.mutex.Lock()
	replies := p.replies
	p.replies = nil
	p.mutex.Unlock()
	for _, reply := range replies {
		p.applyReply(reply)
	}
	p.mutex.Lock()
	p.verifier.releaseExpired(time.Now())
	p.scheduler.SetLateness(p.endpoint.GetLateness())
	actions := p.scheduler.Step(time.Now())
	for _, contact := range actions.Timeouts {
		p.notifyWaiters(contact, false)
	}
	p.mutex.Unlock()
	for _, contact := range actions.Timeouts {
		p.applyTimeout(contact)
	}
	for _, contact := range actions.Pings {
		p.sendPing(contact)
	}
	return actions.Deadline
}

// buildPing returns the endpoint and the message of the next ping of contact.
func (p *Prober) buildPing(contact wire.Contact, status wire.Status, now time.Time) (*transport.Endpoint, *wire.Ping) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// The contact knows the node already, and would take the second socket for its address.
	if second := p.verifier.selectEndpoint(contact, len(p.calls[contact]), now); second != nil {
		if len(p.calls[contact]) > 0 && p.verifier.claimSelfTest(now) {
			p.testVerifier(second)
		}
		return second, new(wire.Ping)
	}
	// A node of an earlier release would admit an unreachable sender.
	peer, _ := p.table.GetPeer(contact)
	if status.Reachability == wire.ReachabilityFailed && peer.Status.Reachability == wire.ReachabilityUnreported {
		return p.endpoint, new(wire.Ping)
	}
	self := p.identity.GetContact()
	ping := &wire.Ping{Sender: &self, Status: status, Suspect: p.suspects.drawSuspect(now)}
	if peer.Contact == contact && peer.DownSince.IsZero() && peer.reporter == nil {
		ping.Failures = p.BuildFailureReport()
	}
	return p.endpoint, ping
}

// getReplyLimit returns the reply size for which the next ping of contact is padded. A ping back is never padded.
func (p *Prober) getReplyLimit(contact wire.Contact) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.scheduler.IsIntroducing(contact) {
		return IntroductionReplyLimit
	}
	return 0
}

// sendPing treats an invalid key or reply as silence, so that it costs the same budget.
func (p *Prober) sendPing(contact wire.Contact) {
	reply := &pingReply{contact: contact, sentStatus: p.identity.GetStatus(), sendTime: time.Now()}
	endpoint, ping := p.buildPing(contact, reply.sentStatus, reply.sendTime)
	queueReply := func(data []byte, arrivalTime time.Time) {
		reply.receiveTime = arrivalTime
		if wire.Decode(data, &reply.pong) != nil || !isOwnAddress(&reply.pong, contact.Address) {
			return
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if endpoint != p.endpoint {
			p.verifier.answerTime = arrivalTime
		}
		p.replies = append(p.replies, reply)
		p.wakeLoop()
	}
	requester := endpoint.WithCause(transport.CauseProbe)
	call, err := requester.StartTimedMessage(contact, ping, p.getReplyLimit(contact), queueReply)
	if err == nil {
		reply.call = call
		p.calls[contact] = append(p.calls[contact], call)
	}
}

func (p *Prober) applyReply(reply *pingReply) {
	contact, now, roundTrip := reply.contact, time.Now(), reply.receiveTime.Sub(reply.sendTime)
	lastRoundTrip := max(reply.receiveTime.Sub(reply.call.GetSendTime()), time.Nanosecond)
	closeCalls(p.calls[contact])
	delete(p.calls, contact)
	delete(p.moves, contact)
	known, isKnown := p.table.GetPeer(contact)
	// Anybody can relay pings to a peer, so it moves only if its known address has gone silent.
	mayBeRelayed := isKnown && known.Address != contact.Address && known.DownSince.IsZero()
	if known.LastSeen.After(reply.sendTime) {
		reply.pong.Status = known.Status // This reply may have been overtaken by a newer one.
	}
	// A ping may have overtaken it too. Only another probe tells which status is newer.
	isBesidePing := known.lastPingTime.After(reply.sendTime) &&
		!IsPlacementEqualExceptCore(known.Status, reply.pong.Status)
	isNegated := reply.pong.Status.ContradictsKey(contact)
	p.mutex.Lock()
	p.scheduler.RecordAnswer(contact, roundTrip, now)
	p.verifier.forgetIntroducer(contact)
	if !mayBeRelayed && !isNegated {
		p.table.RecordAnswer(contact, reply.pong.Status, now)
		p.table.recordPong(contact, reply.pong.SessionKey, roundTrip, lastRoundTrip)
		p.followFailureReport(contact, reply.pong.Failures, true, now)
	}
	p.notifyWaiters(contact, !mayBeRelayed && !isNegated)
	p.mutex.Unlock()
	if isNegated {
		p.table.removeContact(contact)
		p.scheduleCandidates([]wire.Contact{contact.NegateKey()})
		return
	}
	if mayBeRelayed {
		p.moves[known.Contact] = contact
		p.Schedule(known.Contact)
		return
	}
	p.identity.ObservePong(contact, &reply.pong)
	if isBesidePing {
		p.Refresh(contact)
	}
	// A contact gets no other probe during one, so the peer may have missed an announcement.
	if current := p.identity.GetStatus(); current.Version != reply.sentStatus.Version && current.Version != reply.pong.Status.Version ||
		!IsPlacementEqualExceptCore(current, reply.sentStatus) &&
			(known.IsPartner || p.table.IsNeighbor(contact.Position)) {
		p.Refresh(contact)
	}
}

func (p *Prober) applyTimeout(contact wire.Contact) {
	calls := p.calls[contact]
	delete(p.calls, contact)
	time.AfterFunc(liveness.LateReplyWindow, func() { closeCalls(calls) })
	peer, _ := p.table.GetPeer(contact)
	isFirstFailure := peer.Contact == contact && peer.LastFailure.Equal(peer.DownSince)
	if peer.IsPartner && isFirstFailure && !liveness.IsEndpointLate(p.endpoint) {
		p.suspects.addSuspect(contact.Position, time.Now())
	}
	if isFirstFailure && !liveness.IsEndpointLate(p.endpoint) {
		p.Schedule(p.table.selectReporters(contact.Position, time.Now())...)
	}
	if moved, hasMoved := p.moves[contact]; hasMoved {
		delete(p.moves, contact)
		p.Schedule(moved)
	}
}

// notifyWaiters requires p.mutex.
func (p *Prober) notifyWaiters(contact wire.Contact, hasAnswered bool) {
	for _, result := range p.waiters[contact] {
		result <- hasAnswered
	}
	delete(p.waiters, contact)
}

func closeCalls(calls []*transport.Call) {
	for _, call := range calls {
		call.Close()
	}
}

// isOwnAddress rejects an answer that somebody relayed from another address
// than the one that the node advertises.
func isOwnAddress(pong *wire.Pong, address netip.AddrPort) bool {
	return !pong.Advertised.IsValid() || pong.Advertised.AddrPort == address
}
