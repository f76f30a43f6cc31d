package liveness

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// Class is the reason for a probe. The classes share the budget evenly, so
// contacts that somebody invents delay only their own class.
type Class uint8

const (
	// ClassLive is for a peer that the table holds as live. Such a probe can fail only once per peer.
	ClassLive Class = iota
	// ClassIntroduced is for a new, moved or returned contact that has pinged this node.
	ClassIntroduced
	// ClassReferred is for a contact that another node has named.
	ClassReferred
	// ClassDown is for a peer that failed its last probe, or is remembered from an earlier run.
	ClassDown
	// ClassAnnouncement tells a live peer this node's status.
	ClassAnnouncement
	// ClassRefresh asks a live peer for its status.
	ClassRefresh
	// ClassSuspected is for a live peer that another has reported as failed, unless it is a partner.
	ClassSuspected
	classSweep
	classCount
)

// isPaced reports whether probes of the class wait for the pace, and for as long as the node is late.
func (c Class) isPaced() bool {
	return c == ClassAnnouncement || c == ClassRefresh
}

const (
	// maxRunningPerClass lets a node probe a neighborhood with 30% dead peers in
	// one timeout, and keeps one class from taking the whole burst at once.
	maxRunningPerClass = 64
	// maxQueuedPerClass covers a full routing table.
	maxQueuedPerClass = 2048
	// costHalfLife is how quickly a class's past use of the budget stops counting against its share.
	costHalfLife = 10 * time.Second
)

// classQueue holds the waiting probes of a class in FIFO order, without duplicates.
type classQueue struct {
	// contacts may also hold entries that are no longer in waiting.
	contacts     []wire.Contact
	waiting      map[wire.Contact]struct{}
	runningCount int
	recentCost   timing.DecayingSum
}

func (q *classQueue) pushContact(contact wire.Contact) bool {
	if _, isWaiting := q.waiting[contact]; isWaiting || len(q.contacts) >= maxQueuedPerClass {
		return isWaiting
	}
	if q.waiting == nil {
		q.waiting = make(map[wire.Contact]struct{})
	}
	q.contacts, q.waiting[contact] = append(q.contacts, contact), struct{}{}
	return true
}

// prependContacts puts contacts before those that are already waiting.
func (q *classQueue) prependContacts(contacts []wire.Contact) {
	contacts = slices.Clone(contacts)
	for len(q.waiting) > 0 {
		contacts = append(contacts, q.popContact())
	}
	for _, contact := range contacts {
		q.pushContact(contact)
	}
}

// popContact requires a waiting contact.
func (q *classQueue) popContact() wire.Contact {
	for {
		contact := q.contacts[0]
		q.contacts = q.contacts[1:]
		if _, isWaiting := q.waiting[contact]; isWaiting {
			q.removeContact(contact)
			return contact
		}
	}
}

func (q *classQueue) removeContact(contact wire.Contact) {
	delete(q.waiting, contact)
	if len(q.waiting) == 0 {
		q.contacts, q.waiting = nil, nil // A map never shrinks.
	}
}
