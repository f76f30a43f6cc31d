package routing

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// maxConcurrentProbes lets a node probe a neighborhood with 30% dead peers in one timeout.
	maxConcurrentProbes = 64
	// maxQueuedProbes bounds the work that unauthenticated pings can cause.
	maxQueuedProbes = MaxTableSize
)

// Identity tells a Prober about the local node.
type Identity interface {
	// GetContact returns the node's key, and its address if it knows one.
	GetContact() wire.Contact
	GetStatus() wire.Status
	// ObservePong receives every authenticated Pong.
	ObservePong(peer wire.Contact, pong *wire.Pong)
}

// Prober pings peers and records the results in a table. It is safe for concurrent use.
type Prober struct {
	ctx      context.Context
	endpoint *transport.Endpoint
	table    *Table
	identity Identity

	mutex     sync.Mutex
	scheduled map[wire.Contact]struct{}
	// Candidates come from referrals and may be invented, so they cannot delay other probes.
	required, candidates probeQueue
	sweeps               []*sweep // Oldest first.
	referralCount        int
	lastAnswerTime       time.Time
	isSweepTimerSet      bool
}

type probeQueue struct {
	contacts    []wire.Contact
	workerCount int
}

// NewProber returns a prober that works until ctx ends.
func NewProber(ctx context.Context, endpoint *transport.Endpoint, table *Table, identity Identity) *Prober {
	return &Prober{
		ctx: ctx, endpoint: endpoint, table: table, identity: identity,
		scheduled: make(map[wire.Contact]struct{}),
	}
}

// Schedule probes contacts in the background. Each probe also tells the peer the node's status.
func (p *Prober) Schedule(contacts ...wire.Contact) {
	p.enqueueProbes(contacts, &p.required)
}

// scheduleCandidates probes, in order, those contacts that the table has room for.
func (p *Prober) scheduleCandidates(contacts []wire.Contact) {
	p.enqueueProbes(contacts, &p.candidates)
}

// countScheduled returns the number of probes that are waiting, and that are waiting or running.
func (p *Prober) countScheduled() (waitingCount, totalCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.required.contacts) + len(p.candidates.contacts), len(p.scheduled)
}

func (p *Prober) enqueueProbes(contacts []wire.Contact, queue *probeQueue) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, contact := range contacts {
		p.enqueueProbe(contact, queue)
	}
}

// enqueueProbe requires p.mutex.
func (p *Prober) enqueueProbe(contact wire.Contact, queue *probeQueue) {
	if _, isScheduled := p.scheduled[contact]; isScheduled || len(queue.contacts) >= maxQueuedProbes {
		return
	}
	p.scheduled[contact] = struct{}{}
	queue.contacts = append(queue.contacts, contact)
	if queue.workerCount < maxConcurrentProbes {
		queue.workerCount++
		go p.runWorker(queue)
	}
}

func (p *Prober) runWorker(queue *probeQueue) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(queue.contacts) > 0 && p.ctx.Err() == nil {
		contact := queue.contacts[0]
		queue.contacts = queue.contacts[1:]
		p.mutex.Unlock()
		p.runScheduledProbe(contact, queue == &p.required)
		p.mutex.Lock()
	}
	queue.workerCount--
}

func (p *Prober) runScheduledProbe(contact wire.Contact, isRequired bool) {
	sent := p.identity.GetStatus()
	hasAnswered := (isRequired || p.table.NeedsProbe(contact, nil, time.Now())) && p.Probe(contact)
	p.mutex.Lock()
	delete(p.scheduled, contact)
	p.mutex.Unlock()
	// Schedule ignores a contact during its probe, so the peer may have missed an announcement.
	if current := p.identity.GetStatus(); hasAnswered && (current.Version != sent.Version || !IsPlacementEqual(current, sent)) {
		p.Schedule(contact)
	}
}

// Probe pings contact, records the result and reports whether it answered.
func (p *Prober) Probe(contact wire.Contact) bool {
	// Anybody can relay pings to a peer, so it moves only if its known address has gone silent.
	if known, ok := p.table.GetPeer(contact); ok && known.Address != contact.Address && known.DownSince.IsZero() && p.Probe(known.Contact) {
		return false
	}
	self := p.identity.GetContact()
	var pong wire.Pong
	err := p.endpoint.Exchange(p.ctx, contact, &wire.Ping{Sender: &self, Status: p.identity.GetStatus()}, &pong)
	if p.ctx.Err() != nil {
		return false
	}
	now := time.Now()
	previous, _ := p.table.GetPeer(contact)
	if err != nil || !isOwnAddress(&pong, contact.Address) {
		if p.table.RecordFailure(contact, now) {
			p.extendSweep(previous, now)
		}
		return false
	}
	p.table.RecordAnswer(contact, pong.Status, now)
	p.mutex.Lock()
	p.lastAnswerTime = now
	p.mutex.Unlock()
	if !previous.DownSince.IsZero() {
		p.extendSweep(previous, now)
	}
	p.identity.ObservePong(contact, &pong)
	return true
}

// isOwnAddress rejects an answer that somebody relayed from another address
// than the one that the node advertises.
func isOwnAddress(pong *wire.Pong, address netip.AddrPort) bool {
	return !pong.Advertised.IsValid() || pong.Advertised.AddrPort == address
}
