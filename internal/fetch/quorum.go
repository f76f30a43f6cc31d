package fetch

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
)

// The fastest peer may withhold the checkpoint that has replaced its block, or the lease that has revoked its
// signers. So a non-final block by number, and the first outcome in an hour that rests on the signers,
// wait until a quorum of peers has had the time to show theirs. The replies to all fetches count.
const (
	// maxAnswerAge is how long before a lookup a peer may have been asked for its checkpoint. Gossip takes about as long.
	maxAnswerAge = time.Second
	// leaseCheckInterval is the same for its lease version. A client that fetches every minute waits in 2% of its fetches.
	leaseCheckInterval = time.Hour
	// leaseRetryInterval replaces it after a wait without a quorum, so that the fetches of one screen wait once.
	leaseRetryInterval = 10 * time.Second
	// After quorumTimeout the holder's word suffices, because it may be the only peer left.
	quorumTimeout = 1200 * time.Millisecond
	// The handshake with a distant entry node prolongs that up to maxQuorumTimeout.
	maxQuorumTimeout = 3 * time.Second
)

// errQuorumReached ends a request with EndsAtLeaseQuorum.
var errQuorumReached = errors.New("a quorum of peers has answered")

// peerAnswer is one peer's reply to a request of askTime, which is zero if the reply may be older.
type peerAnswer struct {
	peerName string
	askTime  time.Time
	// host is the address of a node, and is zero for an entry node.
	host netip.Addr
	// entryCount is the number of entry nodes, or 0 if the peer is not one.
	entryCount int
}

// peerQuorum finds when enough distinct peers have answered. The mutex of its signerWatch guards it.
type peerQuorum struct {
	// The latest answers, newest first. One host can be a node and an entry node, so the two do not add up.
	nodeAnswers, entryAnswers []peerAnswer
	// askTime is the latest wall-clock time since which a quorum was asked and has answered.
	askTime time.Time
}

func (q *peerQuorum) addAnswer(answer peerAnswer) {
	answers := &q.nodeAnswers
	size := lookup.QuorumSize
	if answer.entryCount > 0 {
		answers = &q.entryAnswers
		size = lookup.ComputeQuorum(answer.entryCount)
	}
	answer.askTime = answer.askTime.Round(0)
	others := slices.DeleteFunc(*answers, func(known peerAnswer) bool { return known.peerName == answer.peerName })
	*answers = slices.Insert(others[:min(len(others), size-1)], 0, answer)
	if len(*answers) == size {
		q.askTime = slices.MinFunc(*answers, func(a, b peerAnswer) int { return a.askTime.Compare(b.askTime) }).askTime
	}
}

// isWithin uses the wall clock, which, unlike the monotonic one, advances while a device sleeps.
func isWithin(instant time.Time, duration time.Duration) bool {
	return time.Since(instant.Round(0)).Abs() <= duration
}

// HasLeaseQuorum reports whether a quorum has recently shown no higher lease. Only then may one peer's word suffice.
func (f *Fetcher) HasLeaseQuorum() bool {
	f.watch.mutex.Lock()
	defer f.watch.mutex.Unlock()
	return isWithin(f.watch.leaseQuorum.askTime, leaseCheckInterval)
}

func (f *Fetcher) isLeaseCheckDue() bool {
	f.watch.mutex.Lock()
	hasTimedOut := isWithin(f.watch.leaseTimeoutTime, leaseRetryInterval)
	f.watch.mutex.Unlock()
	return !hasTimedOut && !f.HasLeaseQuorum()
}

// isUnderRoot reports whether the anchor checks the block with key against the tree of lease.
func isUnderRoot(lease *commitment.Lease, key content.Key, result *Result) bool {
	number, isKnown := key.Reference.Number()
	if result != nil {
		number = result.Number
	}
	return (isKnown || result != nil) && key.Kind != content.KindTile && number < lease.Size()
}

// isSignedOutcome reports whether a fetch that ends with err states something on the signers' word.
func isSignedOutcome(err error) bool {
	return !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrNotFound) ||
		errors.Is(err, commitment.ErrConflictingHistories)
}

// FetchUnderLease repeats request on route until its outcome holds under the highest lease that peers show.
func (f *Fetcher) FetchUnderLease(ctx context.Context, request Request, route Route) (*Result, error) {
	if f.Signers == nil || request.Anchor != nil {
		return route(request)
	}
	for {
		policy := f.Signers.GetPolicy()
		wasExpired := f.IsLeaseExpired()
		request.needsLeaseQuorum = f.isLeaseCheckDue() && !isUnderRoot(policy.Lease, request.Key, nil)
		result, err := route(request)
		if !isSignedOutcome(err) {
			return nil, f.explainLease(err)
		}
		if err == nil && isUnderRoot(policy.Lease, request.Key, result) {
			return result, nil
		}
		if err := f.checkLease(ctx, route, request.needsLeaseQuorum); err != nil {
			return nil, err
		}
		hasSameSigners := policy.GetGeneration() == f.getGeneration() && wasExpired == f.IsLeaseExpired()
		if err == nil && f.AcceptEvidence(result.Evidence) || err != nil && hasSameSigners {
			return result, err
		}
	}
}

// checkLease returns once other peers have had the time to supply a higher lease.
func (f *Fetcher) checkLease(ctx context.Context, route Route, wasDue bool) error {
	if wasDue {
		f.waitForDueLeases(ctx) // A lease lets the replies that claim it count.
	}
	isDue := f.isLeaseCheckDue()
	if isDue && ctx.Err() == nil {
		err := waitForQuorum(route, Request{needsLeaseQuorum: true, EndsAtLeaseQuorum: true})
		if err != nil && !f.HasLeaseQuorum() {
			return err
		}
	}
	if f.waitForLeases(ctx, wasDue || isDue); ctx.Err() != nil {
		return fmt.Errorf("%w: other nodes have not confirmed that the signer lease is current: %w", ErrUnavailable, ctx.Err())
	}
	if isDue && !f.HasLeaseQuorum() {
		f.watch.mutex.Lock()
		defer f.watch.mutex.Unlock()
		f.watch.leaseTimeoutTime = time.Now()
	}
	return nil
}

// waitForQuorum runs request for the checkpoint. A timeout is no error, unless a pause of the process has used it up.
func waitForQuorum(route Route, request Request) error {
	request.Key = lookup.CheckpointKey
	request.ProgressTimeout = quorumTimeout
	request.maxHandshakeTimeout = maxQuorumTimeout
	pauseTimer := timing.StartRenewableTimer(quorumTimeout, func() {})
	defer pauseTimer.Stop()
	for {
		startTime := time.Now()
		postponement := pauseTimer.GetPostponement()
		_, err := route(request)
		switch {
		case errors.Is(err, ErrNotYetAvailable) || errors.Is(err, errQuorumReached):
			return nil
		case time.Since(startTime) < quorumTimeout && !errors.Is(err, commitment.ErrConflictingHistories):
			return err
		case pauseTimer.GetPostponement() == postponement:
			return nil
		}
	}
}

// lacksCheckpointQuorum reports whether result is not final, and too few peers have shown their checkpoints for it.
func (f *Fetcher) lacksCheckpointQuorum(result *Result) bool {
	return f.Signers != nil && !result.Finalized && !result.hasAskedQuorum && !f.hasCheckpointQuorum(result.startTime)
}

// hasCheckpointQuorum reports whether enough peers have shown their checkpoints for a lookup of startTime.
func (f *Fetcher) hasCheckpointQuorum(startTime time.Time) bool {
	f.watch.mutex.Lock()
	defer f.watch.mutex.Unlock()
	// A later askTime shows that the wall clock was set back.
	askTime := f.watch.checkpointQuorum.askTime
	return startTime.Sub(askTime) <= maxAnswerAge && !askTime.After(time.Now())
}

// askCheckpointQuorum fetches the checkpoint if result needs that, and reports whether its signers are still current.
func (f *Fetcher) askCheckpointQuorum(route Route, result *Result) (areSignersCurrent bool, err error) {
	if !f.lacksCheckpointQuorum(result) {
		return true, nil
	}
	if err := waitForQuorum(route, Request{}); err != nil {
		return false, err
	}
	result.hasAskedQuorum = true
	return f.AcceptEvidence(result.Evidence), nil
}

// observeCheckpoint counts evidence, which has a checkpoint, toward the checkpoint quorum.
func (f *Fetcher) observeCheckpoint(answer peerAnswer, evidence *content.Evidence) {
	f.ObserveCheckpoint(time.Now(), evidence)
	f.watch.mutex.Lock()
	defer f.watch.mutex.Unlock()
	f.watch.checkpointQuorum.addAnswer(answer)
}
