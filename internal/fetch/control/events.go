package control

import (
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
)

// Route is a kind of peer.
type Route uint8

// The routes of a fetch.
const (
	// RouteNodes is the nodes of the mesh, over UDP.
	RouteNodes Route = iota
	// RouteEntries is the entry nodes, over HTTPS.
	RouteEntries
)

// Goal is what a search asks its peers for.
type Goal uint8

// The goals of a search. Only one for GoalPiece has an outcome. The others collect answers until they are stopped.
const (
	GoalPiece Goal = iota
	// GoalCheckpoints collects checkpoints. The reply of a node also has its lease version.
	GoalCheckpoints
	// GoalLeases collects the leases of entry nodes.
	GoalLeases
)

// Search names one of the searches of a fetch. Package lookup selects its nodes, and gatewayclient its entry nodes.
type Search struct {
	Route Route
	Goal  Goal
}

// The searches that a Machine starts.
var (
	NodePiece        = Search{RouteNodes, GoalPiece}
	NodeCheckpoints  = Search{RouteNodes, GoalCheckpoints}
	EntryPiece       = Search{RouteEntries, GoalPiece}
	EntryCheckpoints = Search{RouteEntries, GoalCheckpoints}
	EntryLeases      = Search{RouteEntries, GoalLeases}
)

// Peer is the sender of a reply.
type Peer struct {
	// Name is the public key of a node, or the URL of an entry node.
	Name string
	// Host is the address of a node, and is zero for an entry node.
	Host netip.Addr
	// EntryCount is the number of entry nodes, or 0 if the peer is a node.
	EntryCount int
}

// Outcome is a verified piece with its evidence, or an error.
type Outcome struct {
	Piece    *content.Piece
	Evidence *content.Evidence
	// StartTime is that of the search that has found Piece.
	StartTime time.Time
	// Attachment belongs to the caller.
	Attachment any
	Err        error
}

// Event is an input of Machine.Step.
type Event interface{ isEvent() }

// Timeout starts the fetch, or reports that the deadline of Step has passed. An early one is harmless.
type Timeout struct{}

// Answered reports a reply that is no forgery.
type Answered struct {
	Peer      Peer
	AskTime   time.Time
	RoundTrip time.Duration
	// Evidence is empty, not nil, if the reply proves nothing.
	Evidence *content.Evidence
	// LeaseVersion is the sender's claim, or 0 if it makes none.
	LeaseVersion uint32
	// NeedsLease is true if a higher lease could make more of the reply.
	NeedsLease bool
	// MayBeCached is true if the reply may be older than AskTime.
	MayBeCached bool
	// Head is the sender's latest header, if it has sent that.
	Head *Outcome
}

// SearchEnded reports the outcome of the search for GoalPiece on Route.
type SearchEnded struct {
	Route   Route
	Outcome Outcome
}

// SeedResolved reports that ResolveSeeds has found an address.
type SeedResolved struct{}

// NodesFailed reports that the device cannot send or receive datagrams.
type NodesFailed struct{ Err error }

// Paused reports that the process has not run for Duration, because it was suspended or its host is short of CPU.
type Paused struct{ Duration time.Duration }

// Canceled reports that the caller has stopped waiting.
type Canceled struct{ Err error }

func (Timeout) isEvent()      {}
func (Answered) isEvent()     {}
func (SearchEnded) isEvent()  {}
func (SeedResolved) isEvent() {}
func (NodesFailed) isEvent()  {}
func (Paused) isEvent()       {}
func (Canceled) isEvent()     {}

// Action is an output of Machine.Step.
type Action interface{ isAction() }

// StartSearch starts a search that is not running.
type StartSearch struct {
	Search
	Key content.Key
	// NeedsQuorum is true if the outcome will wait for the answers of several peers.
	NeedsQuorum bool
	// ExpectsSeeds is true if ResolveSeeds follows.
	ExpectsSeeds bool
	// ReusesSeeds is true if the search starts from the seeds that the fetch has already found.
	ReusesSeeds bool
	// AsksForHead is true if nodes should add their latest header to their checkpoint.
	AsksForHead bool
}

// StopSearch ends a search and its requests.
type StopSearch struct{ Search }

// EndBackoff makes NodePiece start its next round now.
type EndBackoff struct{}

// ResolveSeeds passes the seeds of the network file to the searches on RouteNodes.
type ResolveSeeds struct {
	// RepeatsQueries asks the name servers even if the fetch has done so.
	RepeatsQueries bool
}

// AskEntriesForNodes passes them the nodes that an entry node lists. Report its end with Session.EndNodeQuery.
type AskEntriesForNodes struct{}

// Sweep passes them the first node of one list of the network file that answers a ping.
type Sweep struct {
	// IsStable selects the stable nodes in place of the bootnodes.
	IsStable bool
}

// RequestLease asks the sender of an Answered event for the lease that it claims. The request
// outlives the fetch. Report its end with Session.EndClaim.
type RequestLease struct {
	Claim *Claim
	// The first attempt is sent after Delay, and each waits for its element of Timeouts.
	Delay    time.Duration
	Timeouts []time.Duration
}

// Finish ends the fetch. No event may follow it.
type Finish struct{ Outcome }

func (StartSearch) isAction()        {}
func (StopSearch) isAction()         {}
func (EndBackoff) isAction()         {}
func (ResolveSeeds) isAction()       {}
func (AskEntriesForNodes) isAction() {}
func (Sweep) isAction()              {}
func (RequestLease) isAction()       {}
func (Finish) isAction()             {}
