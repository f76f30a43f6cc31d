package control

import (
	"cmp"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
	"github.com/nuvola-mesh/nuvola/internal/fetch/retry"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// An attempt starts on the route that worked last. While that is silent, it adds the seeds and the other route.
const (
	// MinFallbackDelay is the least such silence. It covers two waves of requests, and is near the 250 ms of RFC 8305.
	MinFallbackDelay = 300 * time.Millisecond
	// seedCheckCount such delays exceed the longest ordinary lookup.
	seedCheckCount = 3
	// stallDelay replaces MinFallbackDelay once the route has worked. It exceeds the longest backoff of a lookup.
	stallDelay = lookup.QueryTimeout + 500*time.Millisecond
	// After a pause above maxLateness, the host's own lack of CPU explains a silence, and no sweep starts.
	maxLateness = 100 * time.Millisecond
	// A pause of suspensionDelay can make DNS queries time out, and lets the system break the socket.
	suspensionDelay = 2 * time.Second
	// silentSeedDelay after its first fetch, a client without any answer sweeps beside seeds and entry nodes too.
	// It exceeds the default timeout.
	silentSeedDelay = 5 * stallDelay
	// fallbackTokens is the first wave of the lookup that an entry node makes.
	fallbackTokens = 4
	// minTransferSize exceeds the replies without a payload of one fetch over HTTPS.
	minTransferSize = 16 << 10
)

// Receipts are a client's cumulative counters.
type Receipts struct {
	DatagramBytes uint64
	// ConclusiveCount replies of nodes have shown that a payload can arrive.
	ConclusiveCount uint64
	// BurstHeaderCount headers have arrived while headers filled the link. None of them may have had the full size.
	BurstHeaderCount uint64
	EntryBytes       uint64
}

// activity follows one counter of Receipts during an attempt.
type activity struct {
	// startTime is when the search on the route last started, with the counter at initialCount.
	startTime    time.Time
	initialCount uint64
	count        uint64
	// receiptTime is zero until the counter has grown.
	receiptTime time.Time
}

func (a *activity) observeCount(now time.Time, count uint64) {
	if count != a.count {
		a.count = count
		a.receiptTime = now
	}
}

func (a *activity) isLive(now time.Time) bool { return now.Sub(a.receiptTime) < stallDelay }

func (a *activity) hasTransfer() bool { return a.count >= a.initialCount+minTransferSize }

// routeState is what an attempt has seen of its routes, and has done about it.
type routeState struct {
	// datagrams counts all received bytes, and nodes only the conclusive replies.
	datagrams, nodes, entries activity
	initialPayloadSize        uint64
	// The routes are checked at checkTime, and then every checkInterval.
	checkTime     time.Time
	checkInterval time.Duration
	// wakeTime is that of the next check, which the fallback may bring forward.
	wakeTime time.Time
	// isHostLate is true if the process was paused since the previous check.
	isHostLate bool

	// resolveTime is zero until ResolveSeeds. resolveDuration is 0 until a seed has an address.
	resolveTime     time.Time
	resolveDuration time.Duration
	hasSeedAddress  bool
	// fallbackBackoff is the delay that has replaced the tokens of the fallback.
	fallbackBackoff time.Duration
	isFallbackPaid  bool
	isTrial         bool

	hasEndedBackoff  bool
	hasAskedForNodes bool
	hasSweptStable   bool
	hasSweptAll      bool
}

func (r *routeState) recordSeed(now time.Time) {
	if !r.hasSeedAddress && !r.resolveTime.IsZero() {
		r.hasSeedAddress = true
		r.resolveDuration = now.Sub(r.resolveTime)
	}
}

func (m *Machine) observeReceipts(now time.Time) {
	r := &m.attempt.routes
	receipts := m.config.Link.GetReceipts()
	if m.attempt.key.Kind == content.KindHeader {
		receipts.ConclusiveCount += receipts.BurstHeaderCount
	}
	r.datagrams.observeCount(now, receipts.DatagramBytes)
	r.nodes.observeCount(now, receipts.ConclusiveCount)
	r.entries.observeCount(now, receipts.EntryBytes)
}

func (m *Machine) isUDPBlocked() bool {
	return m.config.Session.IsUDPBlocked(m.config.Link.GetReceipts())
}

// isUDPLive trusts short datagrams only at the start of an attempt, because a path may drop the others.
func (m *Machine) isUDPLive(now time.Time) bool {
	r := &m.attempt.routes
	isEarly := now.Sub(m.attempt.startTime) < stallDelay
	if m.config.Link.IsMeshOverloaded() {
		return true
	}
	return m.nodesErr == nil && (r.nodes.isLive(now) || r.datagrams.isLive(now) && isEarly && !m.isUDPBlocked())
}

func (m *Machine) startRoutes(now time.Time) {
	r := &m.attempt.routes
	r.checkInterval = max(MinFallbackDelay, 2*m.config.Memory.GetHedgeDelay())
	if !m.config.HasBootstrap {
		m.startPieceSearch(now, RouteNodes)
		m.startPieceSearch(now, RouteEntries)
		return
	}
	m.config.Session.recordFirstFetch(now)
	m.observeReceipts(time.Time{})
	r.initialPayloadSize = m.config.Link.CountPayloadBytes()
	r.checkTime = now.Add(r.checkInterval)
	r.wakeTime = r.checkTime
	if m.nodesErr != nil || m.isUDPBlocked() {
		m.startPieceSearch(now, RouteEntries)
	}
	if m.isRunning(EntryPiece) && !m.config.Session.claimUDPRetry(now) {
		r.entries.receiptTime = now // UDP has failed recently, so it waits for stallDelay.
		return
	}
	m.startPieceSearch(now, RouteNodes)
	if m.expectsSeeds() {
		m.resolveSeeds(now)
	}
}

// mayUseBootstrap excludes the pieces of a range, which follow a fetch of the checkpoint and are thousands.
func (m *Machine) mayUseBootstrap() bool {
	return m.config.HasBootstrap && m.config.Purpose != wire.PurposeBulk
}

func (m *Machine) expectsSeeds() bool { return m.mayUseBootstrap() && m.config.Link.NeedsSeeds() }

func (m *Machine) startPieceSearch(now time.Time, route Route) {
	current := &m.attempt
	start := StartSearch{Search: Search{route, GoalPiece}, Key: current.key}
	started := &current.routes.entries
	if route == RouteNodes && !m.isRunning(NodePiece) {
		started = &current.routes.nodes
		start.NeedsQuorum = current.needsLeaseQuorum || m.lacksEarlyCheckpoints(now)
		start.ExpectsSeeds = m.expectsSeeds()
		start.ReusesSeeds = current.reusesSeeds
		start.AsksForHead = m.sequence.stage == stageCheckpoint && m.config.Key.Kind == content.KindHeader
	}
	if m.startSearch(start) {
		started.startTime = now
		started.initialCount = started.count
	}
}

// advanceRoutes returns when to call it again, or zero.
func (m *Machine) advanceRoutes(now time.Time) time.Time {
	r := &m.attempt.routes
	// The handshakes for a lease quorum then run beside the piece. An earlier start would add connections to an
	// outage.
	if m.attempt.needsLeaseQuorum && m.isRunning(EntryPiece) && !m.isRunning(EntryLeases) &&
		m.config.Link.HasEntryConnection() && m.config.Session.claimEarlyLeaseCheck(now) {
		m.startSearch(StartSearch{Search: EntryLeases, Key: lookup.CheckpointKey})
	}
	if !m.config.HasBootstrap {
		return time.Time{}
	}
	if now.Before(r.wakeTime) {
		return r.wakeTime
	}
	if m.isOffline() {
		m.finish(Outcome{Err: m.explainOffline()})
		return time.Time{}
	}
	m.observeReceipts(now)
	m.adjustRoutes(now)
	r.isHostLate = false
	if !now.Before(r.checkTime) {
		r.checkTime = now.Add(r.checkInterval)
	}
	r.wakeTime = r.checkTime
	if fallbackTime := m.getFallbackTime(); r.resolveDuration > 0 && !r.hasEndedBackoff && fallbackTime.After(now) {
		r.wakeTime = timing.GetEarlier(r.wakeTime, fallbackTime)
	}
	return r.wakeTime
}

func (m *Machine) adjustRoutes(now time.Time) {
	r := &m.attempt.routes
	if r.entries.hasTransfer() {
		m.endTrial() // The waiting fetches would time out before a slow transfer ends.
	}
	seedTime := m.attempt.startTime.Add(seedCheckCount * r.checkInterval)
	hasPayload := m.config.Link.CountPayloadBytes() > r.initialPayloadSize
	switch isUDPLive := m.isUDPLive(now); {
	case isUDPLive && !hasPayload && m.lease.isExpired() && !now.Before(seedTime.Add(r.fallbackBackoff)):
		// The nodes that answer may all hide the renewal.
		m.resolveSeeds(now)
		if m.hasRoute(RouteEntries) && m.payForFallback(GoalLeases) && m.claimTrial() {
			m.startPieceSearch(now, RouteEntries)
		}
	case isUDPLive:
		m.startPieceSearch(now, RouteNodes)
		// Entry nodes are few, so a slow first answer over UDP must not cost them a transfer.
		if !r.entries.isLive(now) || m.config.Link.IsMeshOverloaded() && !r.entries.hasTransfer() {
			m.stopSearches(isOnEntries)
		}
		// Contacts that answer may all be colluding, so a lack of payload also needs the seeds.
		if m.expectsSeeds() || !hasPayload && !now.Before(seedTime) {
			m.resolveSeeds(now)
		}
	case !m.isRunning(EntryPiece) || !r.entries.isLive(now):
		m.startPieceSearch(now, RouteNodes)
		m.resolveSeeds(now)
		if m.isFallbackDue(now) {
			m.startPieceSearch(now, RouteEntries)
			if !m.hasRoute(RouteEntries) {
				m.askEntriesForNodes(now)
			}
		}
		m.startSweeps(now)
	}
}

// isFallbackDue tells blocked UDP from slow UDP. In an overload, the few entry nodes would only repeat each fetch.
func (m *Machine) isFallbackDue(now time.Time) bool {
	r := &m.attempt.routes
	if m.nodesErr != nil || m.isUDPBlocked() {
		return true
	}
	// Silence during a backoff shows nothing, so a path that has worked first gets a request, and time for the reply.
	isSoon := !now.Before(m.getFallbackTime().Add(-MinFallbackDelay))
	if isSoon && !r.hasEndedBackoff && m.hasRoute(RouteEntries) && r.datagrams.count > 0 {
		r.hasEndedBackoff = true
		m.addAction(EndBackoff{})
		return false
	}
	if now.Before(m.getFallbackTime().Add(r.fallbackBackoff)) {
		return false
	}
	return m.payForFallback(GoalPiece) && (!m.hasRoute(RouteEntries) || m.claimTrial())
}

func (m *Machine) getFallbackTime() time.Time {
	r := &m.attempt.routes
	if r.datagrams.count > 0 {
		return cmp.Or(r.nodes.receiptTime, m.attempt.startTime).Add(stallDelay)
	}
	// A DNS lookup is a new client's only measure of its link.
	delay := max(2*r.resolveDuration+lookup.FarSeedDelay, MinFallbackDelay) + timing.WakeupCount*m.maxPause
	return m.attempt.startTime.Add(min(delay, stallDelay))
}

// payForFallback takes the tokens of an entry node's lookup. Without tokens, it returns false once, and sets a
// backoff.
func (m *Machine) payForFallback(goal Goal) bool {
	r := &m.attempt.routes
	if r.isFallbackPaid {
		return true
	}
	r.isFallbackPaid = true
	allowance := retry.Allowance{Budget: &m.config.Memory.Budget, Account: m.GetAccount(goal)}
	if allowance.TakeTokens(fallbackTokens, fallbackTokens) == 0 {
		r.fallbackBackoff = allowance.StartBackoff(stallDelay)
	}
	return r.fallbackBackoff == 0
}

func (m *Machine) claimTrial() bool {
	r := &m.attempt.routes
	r.isTrial = r.isTrial || m.config.Session.claimTrial()
	return r.isTrial
}

func (m *Machine) endTrial() {
	if r := &m.attempt.routes; r.isTrial {
		r.isTrial = false
		m.config.Session.endTrial()
	}
}

// recordWinner remembers the route that has delivered an outcome, for the client's next fetches.
func (m *Machine) recordWinner(now time.Time, route Route) {
	if !m.config.HasBootstrap {
		return
	}
	if route == RouteNodes {
		m.config.Session.clearUDPBlock()
		return
	}
	if m.observeReceipts(now); !m.isUDPLive(now) {
		m.config.Session.MarkUDPBlocked(m.config.Link.GetReceipts(), m.attempt.routes.datagrams.isLive(now))
		m.askEntriesForNodes(now) // The silence may also mean that every known node has left.
	}
}

// handleSuspension gives the socket and the name servers another attempt.
func (m *Machine) handleSuspension() {
	m.wasSuspended = true
	m.nodesErr = nil
	if r := &m.attempt.routes; !r.resolveTime.IsZero() && !r.hasSeedAddress {
		m.addAction(ResolveSeeds{RepeatsQueries: true})
	}
}

func (m *Machine) handleNodeFailure(now time.Time, err error) {
	if m.wasSuspended {
		m.wasSuspended = false
		m.startAttempt(now, m.attempt.key, true)
		return
	}
	m.nodesErr = err
	m.stopSearches(func(search Search) bool { return search.Route == RouteNodes })
	m.attempt.routes.wakeTime = now
}

// isOffline reports whether both routes have failed locally.
func (m *Machine) isOffline() bool {
	if m.nodesErr == nil || !m.hasRoute(RouteEntries) {
		return m.nodesErr != nil
	}
	startTime := m.attempt.routes.entries.startTime
	return !startTime.IsZero() && m.config.Link.AreEntriesUnreachable(startTime)
}

func (m *Machine) explainOffline() error {
	if m.hasRoute(RouteEntries) {
		return fmt.Errorf("%w; over HTTPS: no entry node has delivered it", m.nodesErr)
	}
	return m.nodesErr
}

// resolveSeeds also serves a stalled bulk read if the client has few contacts: only seeds may have answered it.
func (m *Machine) resolveSeeds(now time.Time) {
	isAllowed := m.mayUseBootstrap() || m.config.HasBootstrap && m.config.Link.NeedsSeeds()
	if r := &m.attempt.routes; r.resolveTime.IsZero() && isAllowed {
		r.resolveTime = now
		m.addAction(ResolveSeeds{})
	}
}

func (m *Machine) askEntriesForNodes(now time.Time) {
	if r := &m.attempt.routes; !r.hasAskedForNodes && m.config.HasEntries && m.config.Session.claimNodeQuery(now) {
		r.hasAskedForNodes = true
		m.addAction(AskEntriesForNodes{})
	}
}

// startSweeps is the last resort of a client that gets no answer: first the few stable nodes, and then all bootnodes.
func (m *Machine) startSweeps(now time.Time) {
	r := &m.attempt.routes
	if r.isHostLate || now.Sub(m.attempt.startTime) < stallDelay || !m.mayUseBootstrap() {
		return
	}
	if !r.hasSweptStable && m.config.HasStableNodes && r.datagrams.receiptTime.IsZero() && m.expectsSeeds() {
		r.hasSweptStable = true
		m.addAction(Sweep{IsStable: true})
	}
	if r.hasSweptAll || r.datagrams.count > 0 {
		return
	}
	// The silence of a seed or an entry node looks like a pause of the whole mesh, during which every new client
	// would ping every bootnode.
	hasEntryNode := m.config.HasEntries &&
		(r.entries.startTime.IsZero() || !m.config.Link.AreEntriesUnreachable(r.entries.startTime))
	if !r.hasSeedAddress && !hasEntryNode || now.Sub(m.config.Session.recordFirstFetch(now)) >= silentSeedDelay {
		r.hasSweptAll = true
		m.addAction(Sweep{})
	}
}
