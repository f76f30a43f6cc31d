package control

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
)

// The fastest peer may withhold the checkpoint that has replaced its block, or the lease that has revoked its
// signers. So a non-final block by number, and the first outcome in an hour that rests on the signers,
// are held until a quorum of peers has had the time to show theirs. The replies to all fetches count.
const (
	// quorumTimeout after the start of the last search for a quorum, the holder's word suffices, because it may be
	// the only peer left.
	quorumTimeout = 1200 * time.Millisecond
	// MaxQuorumTimeout bounds how long the handshake with a distant entry node prolongs that.
	MaxQuorumTimeout = 3 * time.Second
	// holdCheckInterval is the most of a pause that goes unnoticed, and how soon the replies to other fetches count.
	holdCheckInterval = 50 * time.Millisecond
)

// hold is an outcome that waits first for a quorum, and then for the leases that peers have claimed.
type hold struct {
	outcome Outcome
	route   Route
	// checkpoint is that of the outcome's evidence, or for an error the newest one at its time. It may be nil.
	checkpoint *commitment.Checkpoint
	// needsLease is true if the outcome rests on the signers.
	needsLease bool
	// needsCheckpoints is true if a newer checkpoint could have replaced the block.
	needsCheckpoints bool
	// waitsForAllClaims also covers the claims of replies that are usable without their lease.
	waitsForAllClaims bool

	// timeoutTime ends the wait for a quorum. quorumEndTime is zero until that wait has ended.
	timeoutTime   time.Time
	quorumEndTime time.Time
	// fallbackTime is when the seeds and the entry nodes are asked too. It is zero before NodeCheckpoints.
	fallbackTime time.Time
}

func (h *hold) postpone(now time.Time, duration time.Duration) {
	h.timeoutTime = postponeTime(h.timeoutTime, now, duration, MaxQuorumTimeout)
}

// isSignedOutcome reports whether a fetch that ends with err states something on the signers' word.
func isSignedOutcome(err error) bool {
	return !errors.Is(err, lookup.ErrUnavailable) || errors.Is(err, lookup.ErrNotFound) ||
		errors.Is(err, commitment.ErrConflictingHistories)
}

// isUnderRoot reports whether the anchor checks the attempt's block against the tree of the lease. piece may be nil.
func (m *Machine) isUnderRoot(piece *content.Piece) bool {
	key := m.attempt.key
	number, isKnown := key.Reference.Number()
	if piece != nil {
		number = piece.Number
	}
	isCovered := key.Kind != content.KindTile && key.Kind != content.KindBucket // A bucket has a signed root.
	return (isKnown || piece != nil) && isCovered && number < m.attempt.lease.Size
}

// startHold keeps only the searches whose requests in flight can complete a quorum.
func (m *Machine) startHold(now time.Time, route Route, outcome Outcome) {
	held := &hold{outcome: outcome, route: route, timeoutTime: now.Add(quorumTimeout)}
	if m.followsLeases() {
		if err := m.config.Session.checkConflict(m.lease); err != nil {
			held.outcome = Outcome{Err: err} // A higher lease may yet revoke those signers.
		}
		piece := held.outcome.Piece
		held.checkpoint = m.config.Memory.GetNewestCheckpoint()
		if piece != nil {
			held.checkpoint = outcome.Evidence.Checkpoint
		}
		held.needsLease = isSignedOutcome(held.outcome.Err) && (piece == nil || !m.isUnderRoot(piece))
		held.waitsForAllClaims = m.attempt.needsLeaseQuorum
		held.needsCheckpoints = piece != nil && !piece.Finalized && m.sequence.needsCheckpointQuorum()
	}
	m.attempt.hold = held
	m.stopSearches(func(search Search) bool {
		return search == EntryPiece || search.Route != route && search != EntryLeases
	})
}

// lacksEarlyCheckpoints reports whether the outcome of the search will probably need more checkpoints than the client
// has.
func (m *Machine) lacksEarlyCheckpoints(now time.Time) bool {
	return m.mayBeNonFinal() && m.config.Session.countMissingCheckpoints(now, m.attempt.startTime) > 0
}

// mayBeNonFinal reports whether the attempt is by a number that the newest known checkpoint does not finalize.
func (m *Machine) mayBeNonFinal() bool {
	key := m.attempt.key
	number, isByNumber := key.Reference.Number()
	if !m.followsLeases() || !isByNumber || key.Kind == content.KindTile {
		return false
	}
	newest := m.config.Memory.GetNewestCheckpoint()
	return newest != nil && number >= newest.Size
}

// countMissing returns how many answers the lease quorum and the checkpoint quorum lack, or will probably lack.
func (m *Machine) countMissing(now time.Time) (leaseCount, checkpointCount int) {
	needsLease := m.attempt.needsLeaseQuorum
	needsCheckpoints := m.mayBeNonFinal()
	if held := m.attempt.hold; held != nil {
		needsLease = held.needsLease && held.quorumEndTime.IsZero()
		needsCheckpoints = held.needsCheckpoints && held.quorumEndTime.IsZero()
	}
	if needsLease {
		leaseCount = m.config.Session.countMissingLeases(now)
	}
	if needsCheckpoints {
		checkpointCount = m.config.Session.countMissingCheckpoints(now, m.attempt.startTime)
	}
	return leaseCount, checkpointCount
}

// CountMissingAnswers returns how many more nodes must answer for a quorum. A reply that waits for its lease is
// expected to count.
func (m *Machine) CountMissingAnswers(now time.Time) int {
	if !m.followsLeases() {
		return 0
	}
	count := max(m.countMissing(now))
	if count == 0 || m.isOutcomeShownByClaims() {
		return 0
	}
	timelyCount := m.config.Session.countClaimingNodes(func(claim *Claim) bool { return claim.dueTime.After(now) })
	return max(count-timelyCount, 0)
}

// isOutcomeShownByClaims reports whether a quorum claims a higher lease, and shows the very checkpoint on which the
// held outcome rests. If one of those nodes is honest, the outcome is right. Otherwise they could have voted instead.
// So a search for other peers would stop no forger, and would only add to the overload that delays the lease.
func (m *Machine) isOutcomeShownByClaims() bool {
	held := m.attempt.hold
	if held == nil || !isSameChain(held.checkpoint, m.config.Memory.GetNewestCheckpoint()) {
		return false
	}
	// An absence and a bucket rest on further signatures, which a forger can add to a real checkpoint.
	if errors.Is(held.outcome.Err, lookup.ErrNotFound) || m.attempt.key.Kind == content.KindBucket {
		return false
	}
	isSame := func(claim *Claim) bool { return isSameChain(claim.checkpoint, held.checkpoint) }
	return m.config.Session.countClaimingNodes(isSame) >= lookup.QuorumSize
}

// isSameChain reports whether both checkpoints exist, and commit to the same blocks at the same time. A later time
// would let a forger deny the blocks that have followed.
func isSameChain(a, b *commitment.Checkpoint) bool {
	return a != nil && b != nil && a.Version() == b.Version() && a.Root == b.Root &&
		a.PendingCount == b.PendingCount && a.PendingRoot == b.PendingRoot && slices.Equal(a.Unconfirmed, b.Unconfirmed)
}

// advanceHold returns when to call it again, or zero after a transition.
func (m *Machine) advanceHold(now time.Time) time.Time {
	held := m.attempt.hold
	dueTime := time.Time{}
	if held.quorumEndTime.IsZero() {
		dueTime = m.waitForQuorum(now, held)
	}
	if m.isFinished {
		return time.Time{}
	}
	if dueTime.IsZero() && held.needsLease {
		dueTime = m.config.Session.findClaimReleaseTime(held.quorumEndTime, held.waitsForAllClaims)
	}
	if dueTime.After(now) {
		return timing.GetEarlier(dueTime, now.Add(holdCheckInterval))
	}
	m.releaseOutcome(now, held)
	return time.Time{}
}

// waitForQuorum returns when to call it again, or zero once it has set quorumEndTime.
func (m *Machine) waitForQuorum(now time.Time, held *hold) (dueTime time.Time) {
	leaseCount, checkpointCount := m.countMissing(now)
	if leaseCount+checkpointCount > 0 {
		held.waitsForAllClaims = held.waitsForAllClaims || leaseCount > 0
		for _, search := range []Search{EntryLeases, EntryCheckpoints} {
			if m.isRunning(search) {
				held.timeoutTime = getLater(held.timeoutTime, m.config.Link.GetEntryDeadline(search))
			}
		}
		if now.Before(held.timeoutTime) || held.fallbackTime.IsZero() {
			dueTime = m.seekQuorum(now, held, leaseCount > 0)
		}
		if now.Before(held.timeoutTime) {
			return timing.GetEarlier(held.timeoutTime, dueTime)
		}
	}
	if leaseCount > 0 {
		m.config.Session.recordLeaseTimeout(now)
		// An entry node of an earlier release answers no request for its lease, but does show its checkpoint.
		if checkpointCount > 0 && held.route == RouteEntries {
			m.seekQuorum(now, held, false)
			return held.timeoutTime
		}
	}
	held.quorumEndTime = now
	m.stopSearches(func(search Search) bool { return search.Goal != GoalPiece })
	return time.Time{}
}

// seekQuorum starts the searches that are due, and returns when the next one is, or zero.
func (m *Machine) seekQuorum(now time.Time, held *hold, lacksLease bool) time.Time {
	r := &m.attempt.routes
	if m.isOffline() {
		m.finish(Outcome{Err: m.explainOffline()})
		return time.Time{}
	}
	entrySearch := EntryCheckpoints
	if lacksLease {
		entrySearch = EntryLeases
	}
	if held.route == RouteEntries || m.nodesErr != nil {
		m.startQuorumSearch(now, held, entrySearch)
	}
	if m.isOutcomeShownByClaims() {
		return time.Time{}
	}
	if held.fallbackTime.IsZero() && now.Before(held.timeoutTime) {
		if m.CountMissingAnswers(now) == 0 {
			return m.config.Session.findClaimDueTime(now)
		}
		if m.isRunning(NodePiece) && m.config.Link.AwaitsAnswers() {
			return time.Time{}
		}
	}
	if held.fallbackTime.IsZero() && m.hasRoute(RouteNodes) &&
		(!m.isUDPBlocked() || m.config.Session.claimUDPRetry(now)) {
		held.fallbackTime = now.Add(max(MinFallbackDelay, 2*m.config.Memory.GetHedgeDelay()))
		r.resolveTime = time.Time{}
		m.startQuorumSearch(now, held, NodeCheckpoints)
		if m.expectsSeeds() {
			m.resolveSeeds(now)
		}
	}
	if held.fallbackTime.IsZero() {
		return time.Time{}
	}
	if dueTime := held.fallbackTime.Add(r.fallbackBackoff); now.Before(dueTime) {
		return dueTime
	}
	// The nodes that answer may all hide a higher lease.
	m.resolveSeeds(now)
	if lacksLease && m.hasRoute(RouteEntries) && !m.isRunning(EntryLeases) &&
		m.payForFallback(GoalLeases) && m.claimTrial() {
		m.startQuorumSearch(now, held, EntryLeases)
	}
	return time.Time{}
}

// startQuorumSearch gives the peers of search the whole quorumTimeout.
func (m *Machine) startQuorumSearch(now time.Time, held *hold, search Search) {
	start := StartSearch{Search: search, Key: lookup.CheckpointKey, NeedsQuorum: true}
	start.ExpectsSeeds = search == NodeCheckpoints && m.expectsSeeds()
	if !m.startSearch(start) {
		return
	}
	held.timeoutTime = getLater(held.timeoutTime, now.Add(quorumTimeout))
	if search.Route == RouteEntries {
		m.attempt.routes.entries.startTime = now
	}
}

// releaseOutcome judges the outcome, unless what the hold has shown makes it obsolete.
func (m *Machine) releaseOutcome(now time.Time, held *hold) {
	outcome := held.outcome
	if !held.needsLease {
		m.judgeOutcome(now, outcome)
		return
	}
	current := &m.attempt
	isObsolete := errors.Is(outcome.Err, commitment.ErrConflictingHistories)
	if outcome.Err == nil {
		isObsolete = !m.lease.acceptsEvidence(outcome.Evidence)
	} else if cmp.Or(current.generation, current.lease.Generation) != m.lease.Generation ||
		current.lease.isExpired() != m.lease.isExpired() {
		isObsolete = true
	}
	if err := m.config.Session.checkConflict(m.lease); err != nil {
		m.finish(Outcome{Err: err})
	} else if isObsolete {
		m.repeatAttempt(now)
	} else {
		m.judgeOutcome(now, outcome)
	}
}

// acceptsEvidence reports whether evidence rests on no signers, or on those of an unexpired l.
func (l Lease) acceptsEvidence(evidence *content.Evidence) bool {
	isRetired := evidence.SignerGeneration > 0 && evidence.SignerGeneration < l.Generation
	return !isRetired && (evidence.Checkpoint == nil || !l.isExpired())
}
