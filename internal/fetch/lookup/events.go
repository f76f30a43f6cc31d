package lookup

import (
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/transfer"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// Event is an input of Lookup.Step.
type Event interface{ isEvent() }

// Answered reports a reply that has verified.
type Answered struct {
	Query        *Query
	RoundTrip    time.Duration
	Availability wire.Availability
	Contacts     []wire.Contact
	ReferralKind wire.ReferralKind
	// RoundTrips is empty, or has the one that the peer reports for each of Contacts.
	RoundTrips []time.Duration
	// SlotStart is the peer's own, and SlotPeers are those that it names.
	SlotStart wire.SlotStart
	SlotPeers []wire.SlotPeer
	// Evidence is empty, not nil, if the reply proves nothing.
	Evidence *content.Evidence
	// IsComplete is true if Evidence suffices to verify a payload.
	IsComplete bool
	// RetryDelay is the time after which a busy peer expects to have capacity.
	RetryDelay time.Duration
	// Position is that of the record that Evidence proves.
	Position uint64
	// IsOutsideAnchor is true if the reply concerns a block that the anchor cannot check.
	IsOutsideAnchor bool

	// resolveDelay is that of the Memory.
	resolveDelay time.Duration
}

// Discarded reports a query that could not be sent, or whose reply failed verification.
type Discarded struct{ Query *Query }

// DemandChanged reports the transfer's need for holders.
type DemandChanged struct{ Demand transfer.Demand }

// Timeout reports that the deadline has passed. An early one is harmless.
type Timeout struct{}

// BackoffEnded starts the next round now. The backoff after it is longer by the time saved.
type BackoffEnded struct{}

// Concluded reports that the fetch has an outcome. No Timeout may follow, and replies count only toward a quorum.
type Concluded struct{}

// Closed ends the lookup.
type Closed struct{}

func (Answered) isEvent()      {}
func (Discarded) isEvent()     {}
func (DemandChanged) isEvent() {}
func (Timeout) isEvent()       {}
func (BackoffEnded) isEvent()  {}
func (Concluded) isEvent()     {}
func (Closed) isEvent()        {}

// Action is an output of Lookup.Step.
type Action interface{ isAction() }

// Ask sends a query.
type Ask struct {
	Query *Query
	// IsPreferred marks at most one query of a wave: that to the best near peer that has answered before.
	IsPreferred bool
	Cause       transport.Cause
}

// CloseQuery stops waiting for a reply.
type CloseQuery struct {
	Query *Query
	// IsSilent is true if the peer should have answered by now, and has not.
	IsSilent bool
}

// UseHolder passes the reply to a query to the transfer.
type UseHolder struct{ Query *Query }

// Fail ends the fetch.
type Fail struct {
	Err error
	// Proof is the query whose reply proves a block of an unknown fork, or nil.
	Proof *Query
}

func (Ask) isAction()        {}
func (CloseQuery) isAction() {}
func (UseHolder) isAction()  {}
func (Fail) isAction()       {}
