// Package control is the state machine of one fetch. It owns the deadline and the budget, starts and stops every
// search, and decides when an outcome may be returned. It does no I/O and verifies nothing.
//
// A fetch is a sequence of attempts, usually one. An attempt searches for one key on either route (routes.go) until it
// has an outcome or times out (deadline.go). It then holds the outcome until enough peers have had the time to
// contradict it (hold.go). What follows is the end of the fetch, or another attempt (sequence.go).
package control

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
	"github.com/nuvola-mesh/nuvola/internal/fetch/retry"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// Config describes one fetch.
type Config struct {
	Key     content.Key
	Purpose wire.Purpose
	// Timeout, unless 0, ends the fetch after the first period of that length without progress.
	Timeout time.Duration
	// Confirmations, if set, makes the result a block of the newest checkpoint with that checkpoint's labels. An
	// unconfirmed block needs that many descendants to be returned by number. The latest block requires it.
	Confirmations *uint64
	// Earlier, if set, is an outcome for Key that is returned without a request if it is still current.
	Earlier *Outcome

	HasNodes   bool
	HasEntries bool
	// HasBootstrap is true for a client, which can resolve seeds and sweep the lists of its network file.
	HasBootstrap   bool
	HasStableNodes bool

	Session *Session
	Memory  *lookup.Memory
	Link    Link
	// GetLease returns the highest lease of the client. It is nil if the fetch does not rely on leases.
	GetLease func() Lease
	// ReadWallClock returns the time that checkpoint timestamps are compared with.
	ReadWallClock func() time.Time
}

// Lease is the state of a client's highest signer lease.
type Lease struct {
	Version uint32
	// Generation is the content.Evidence.SignerGeneration of its signers.
	Generation int
	// Size is the number of blocks under its root.
	Size uint64
	// ExpiryErr is nil until it has expired.
	ExpiryErr error
}

func (l Lease) isExpired() bool { return l.ExpiryErr != nil }

// Link reads measurements that change with each datagram, and are too frequent to be events. No method blocks.
type Link interface {
	// GetReceipts covers all fetches of the client, so a lack of answers to one does not discredit a route.
	GetReceipts() Receipts
	// CountPayloadBytes counts what nodes have sent to this fetch.
	CountPayloadBytes() uint64
	// WasQueuedSince reports whether the fetch has waited behind the client's other transfers after start.
	WasQueuedSince(start time.Time) bool
	// WasFullSince reports whether the client's other fetches have filled the link, and so may have caused the loss
	// of the replies since answerTime.
	WasFullSince(answerTime time.Time) bool
	// AwaitsAnswers reports whether requests of NodePiece may still complete a quorum in time.
	AwaitsAnswers() bool
	// IsMeshOverloaded reports whether the nodes that NodePiece asks say that they lack capacity.
	IsMeshOverloaded() bool
	// NeedsSeeds reports whether the client lacks evidence that its contacts are live.
	NeedsSeeds() bool
	// HasEntryConnection reports whether an entry node has completed a handshake for EntryPiece.
	HasEntryConnection() bool
	// GetEntryDeadline returns until when a running search on RouteEntries can expect progress, or zero.
	GetEntryDeadline(Search) time.Time
	// AreEntriesUnreachable reports whether the latest request to each entry node has failed after start.
	AreEntriesUnreachable(start time.Time) bool
	// ExplainFailure returns the lookup.ErrUnavailable of the searches for GoalPiece, which cause has ended.
	ExplainFailure(cause error) error
}

// Machine is one fetch in progress. It is not safe for concurrent use.
type Machine struct {
	config  Config
	account retry.Account
	// lease is that of the current step, or zero.
	lease    Lease
	deadline deadline
	sequence sequence
	attempt  attempt
	running  []Search
	// nodesErr is set once RouteNodes has failed locally.
	nodesErr error
	// wasSuspended is true from a pause of suspensionDelay until the next failure of RouteNodes, which it excuses.
	wasSuspended bool
	// maxPause is the longest Paused.Duration.
	maxPause time.Duration

	actions    []Action
	isStarted  bool
	isFinished bool
}

// attempt is the search for one key, and the hold of its outcome.
type attempt struct {
	key       content.Key
	startTime time.Time
	// lease is that at startTime. The attempt's evidence has verified under this one or a higher one.
	lease Lease
	// generation is that of the signers of the first evidence, or 0.
	generation       int
	needsLeaseQuorum bool
	reusesSeeds      bool
	routes           routeState
	// hold is nil until there is an outcome.
	hold *hold
}

// New returns a machine, which its first Timeout starts.
func New(config Config) *Machine {
	return &Machine{config: config}
}

// Step applies event, and returns what to do and when to send Timeout, which is zero for never. An outcome is
// judged only at a Timeout, so a caller can first report all replies that have arrived.
func (m *Machine) Step(now time.Time, event Event) (actions []Action, deadline time.Time) {
	m.actions = nil
	if m.followsLeases() {
		m.lease = m.config.GetLease()
		m.config.Session.SettleClaims(m.lease.Version)
	}
	deadline = now
	switch event := event.(type) {
	case Timeout:
		deadline = m.advance(now)
	case Answered:
		m.handleAnswer(now, event)
	case SearchEnded:
		if m.attempt.hold == nil {
			m.recordWinner(now, event.Route)
			m.startHold(now, event.Route, event.Outcome)
		}
	case SeedResolved:
		m.attempt.routes.recordSeed(now)
	case NodesFailed:
		m.handleNodeFailure(now, event.Err)
	case Paused:
		m.handlePause(now, event.Duration)
	case Canceled:
		m.finish(Outcome{Err: m.explainAbort(event.Err)})
	}
	return m.actions, deadline
}

// GetAccount returns the account that limits the extra requests of a search for goal, beside the client's budget. One
// for a quorum has none, because a forger could otherwise use up its tokens with false referrals beforehand.
func (m *Machine) GetAccount(goal Goal) *retry.Account {
	if goal != GoalPiece {
		return nil
	}
	return &m.account
}

func (m *Machine) followsLeases() bool { return m.config.GetLease != nil }

// advance makes transitions until the fetch has to wait, and returns until when.
func (m *Machine) advance(now time.Time) time.Time {
	if !m.isStarted {
		m.isStarted = true
		m.deadline = newDeadline(now, m.config.Timeout)
		m.startSequence(now)
	}
	for !m.isFinished {
		switch current := &m.attempt; {
		case m.sequence.isSelected && m.sequence.generation < m.lease.Generation:
			m.restartSequence(now)
		case current.generation > 0 && current.generation < m.lease.Generation:
			m.repeatAttempt(now)
		case current.hold != nil:
			if dueTime := m.advanceHold(now); !dueTime.IsZero() {
				return dueTime
			}
		default:
			timeoutTime := m.checkDeadline(now)
			if current.hold != nil {
				continue
			}
			return timing.GetEarlier(timeoutTime, m.advanceRoutes(now))
		}
	}
	return time.Time{}
}

// startAttempt replaces the current attempt with one for key.
func (m *Machine) startAttempt(now time.Time, key content.Key, reusesSeeds bool) {
	m.stopSearches(func(Search) bool { return true })
	m.attempt = attempt{key: key, startTime: now, lease: m.lease, reusesSeeds: reusesSeeds}
	if m.followsLeases() {
		m.attempt.needsLeaseQuorum = m.config.Session.isLeaseCheckDue(now) && !m.isUnderRoot(nil)
	}
	m.startRoutes(now)
}

// repeatAttempt discards what has rested on signers that are no longer current.
func (m *Machine) repeatAttempt(now time.Time) {
	m.deadline.allowRecovery(now)
	m.startAttempt(now, m.attempt.key, true)
}

func (m *Machine) handleAnswer(now time.Time, answer Answered) {
	if answer.Peer.EntryCount == 0 {
		m.deadline.recordAnswer(now)
	}
	m.sequence.recordHead(answer.Head)
	if !m.followsLeases() {
		return
	}
	if answer.Evidence.Checkpoint != nil {
		m.config.Memory.ObserveCheckpoint(now, answer.Evidence) // A concurrent fetch must see it before its vote.
	}
	if m.attempt.generation == 0 {
		m.attempt.generation = answer.Evidence.SignerGeneration
	}
	if request, isNeeded := m.config.Session.observeAnswer(now, answer, m.lease.Version); isNeeded {
		m.addAction(request)
	}
}

// handlePause stops all clocks of the fetch for duration. A paused process has read no reply, so that time shows
// no silence.
func (m *Machine) handlePause(now time.Time, duration time.Duration) {
	m.maxPause = max(m.maxPause, duration)
	m.deadline.postpone(now, duration)
	m.attempt.routes.isHostLate = m.attempt.routes.isHostLate || duration > maxLateness
	if m.followsLeases() {
		m.config.Session.postponeClaims(now, duration)
	}
	if duration >= suspensionDelay {
		m.handleSuspension()
	}
	if held := m.attempt.hold; held != nil {
		held.postpone(now, duration)
	} else if duration >= stallDelay && m.isRunning(NodePiece) {
		m.addAction(EndBackoff{})
	}
}

// postponeTime returns dueTime after a pause of duration, but at most maxRemaining from now. The monotonic
// clock does not advance while a device sleeps.
func postponeTime(dueTime, now time.Time, duration, maxRemaining time.Duration) time.Time {
	return timing.GetEarlier(dueTime.Add(duration), getLater(dueTime, now.Add(maxRemaining)))
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (m *Machine) addAction(action Action) { m.actions = append(m.actions, action) }

func (m *Machine) isRunning(search Search) bool { return slices.Contains(m.running, search) }

// startSearch does nothing if the search is running, or if its route has failed or does not apply.
func (m *Machine) startSearch(start StartSearch) (isStarted bool) {
	if m.isRunning(start.Search) || !m.hasRoute(start.Route) {
		return false
	}
	m.running = append(m.running, start.Search)
	m.addAction(start)
	return true
}

func (m *Machine) hasRoute(route Route) bool {
	if route == RouteNodes {
		return m.config.HasNodes && m.nodesErr == nil
	}
	return m.config.HasEntries && m.config.Key.Kind != content.KindTile // Entry nodes serve no tiles.
}

func (m *Machine) stopSearches(shouldStop func(Search) bool) {
	m.running = slices.DeleteFunc(m.running, func(search Search) bool {
		if shouldStop(search) {
			m.addAction(StopSearch{search})
		}
		return shouldStop(search)
	})
	if !slices.ContainsFunc(m.running, isOnEntries) {
		m.endTrial()
	}
}

func isOnEntries(search Search) bool { return search.Route == RouteEntries }

func (m *Machine) finish(outcome Outcome) {
	m.stopSearches(func(Search) bool { return true })
	m.isFinished = true
	m.addAction(Finish{outcome})
}
