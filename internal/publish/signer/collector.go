package signer

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/httpio"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain"
)

const (
	// collectTimeout ends a collection that waits for paused signers, well before
	// its timestamp leaves maxClockSkew.
	collectTimeout = 5 * time.Second
	// fallbackDelay separates consecutive proposals. It exceeds a usual round trip,
	// so a larger proposal that a threshold accepts completes first.
	fallbackDelay = 250 * time.Millisecond
	// statementTimeout covers a far signer whose source is one poll behind.
	statementTimeout = 500 * time.Millisecond
)

// ErrBelowThreshold reports that no proposal got enough signatures. The caller
// should try again later.
var ErrBelowThreshold = errors.New("too few signers signed the checkpoint")

var errRotated = errors.New("the signer set changed during the collection")

// Collector obtains threshold-signed checkpoints of a follower's chain.
type Collector struct {
	signers        *commitment.PolicyTracker
	configuredURLs []string
	follower       *chain.Follower
	httpClient     *http.Client
	// lastTime is the timestamp of the last collected checkpoint.
	lastTime atomic.Int64
}

// NewCollector returns a collector that asks the signers at signerURLs, which may
// be in any order and belong to any signer set, and those of the latest rotation.
// It exchanges leases and rotations between them and signers. The caller runs follower.
func NewCollector(signers *commitment.PolicyTracker, signerURLs []string, follower *chain.Follower) *Collector {
	return &Collector{signers: signers, configuredURLs: slices.Clone(signerURLs), follower: follower, httpClient: &http.Client{
		Transport: httpio.NewTransport(),
		// A signer must not be able to direct the bridge's requests to another host.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// CollectCheckpoint proposes the follower's current chain to all signers at once,
// and returns as soon as a threshold has signed. After refusals it also proposes
// the prefixes that those signers have, largest first. It waits for the follower's
// first poll, and then for at most 5 seconds per signer set.
func (c *Collector) CollectCheckpoint(ctx context.Context) (*Signed, error) {
	snapshot, err := c.follower.WaitUntil(ctx, func(s *chain.Snapshot) bool { return !s.PollTime().IsZero() })
	if err != nil {
		return nil, err
	}
	for {
		if checkpoint, err := c.collectFromCurrentSet(ctx, snapshot); !errors.Is(err, errRotated) {
			return checkpoint, err
		}
	}
}

// BuildState returns the state of a result of CollectCheckpoint.
func (c *Collector) BuildState(signed *Signed) (*commitment.State, error) {
	state, err := c.follower.BuildState(c.signers.GetPolicy(), signed.Checkpoint)
	if err != nil || signed.Statement == nil {
		return state, err
	}
	return state.AttachStatement(signed.Statement, signed.ShardRoots)
}

func (c *Collector) collectFromCurrentSet(ctx context.Context, snapshot *chain.Snapshot) (*Signed, error) {
	policy := c.signers.GetPolicy()
	ctx, cancel := context.WithTimeout(ctx, collectTimeout)
	defer cancel()
	attempt := collection{
		Collector: c, snapshot: snapshot, results: make(chan requestResult), outcomes: map[string]error{},
		policy: policy, signerURLs: ListURLs(policy, c.configuredURLs),
		queue: newCandidateQueue(candidate{snapshot.Extent(), max(time.Now().UnixMilli(), c.lastTime.Load()+1)}),
	}
	checkpoint, err := attempt.runRounds(ctx)
	if err == nil {
		c.lastTime.Store(checkpoint.Time)
	}
	return checkpoint, err
}

// collection is the state of one CollectCheckpoint call, owned by its goroutine.
type collection struct {
	*Collector
	policy        commitment.Policy
	signerURLs    []string
	snapshot      *chain.Snapshot
	queue         *candidateQueue
	results       chan requestResult
	inFlightCount int
	outcomes      map[string]error // first result by signer URL
}

type requestResult struct {
	round     *round
	signerURL string
	signature endorsement
	err       error
}

// runRounds lets rounds overlap, so that no round waits for a silent signer.
func (c *collection) runRounds(ctx context.Context) (*Signed, error) {
	if err := c.startRound(ctx); err != nil {
		return nil, err
	}
	var nextRound <-chan time.Time
	roundTime := time.Now()
	for c.inFlightCount > 0 || !c.queue.isEmpty() {
		if nextRound == nil && !c.queue.isEmpty() {
			delay := fallbackDelay - time.Since(roundTime)
			if delay <= 0 {
				delay = fallbackDelay // Other late refusals may suggest a larger proposal.
			}
			nextRound = time.After(delay)
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", c.describeFailure(), ctx.Err())
		case <-nextRound:
			nextRound, roundTime = nil, time.Now()
			// A lying signer can name a prefix for which no proposal can be built.
			_ = c.startRound(ctx)
		case result := <-c.results:
			if c.signers.GetPolicy().GetGeneration() > c.policy.GetGeneration() {
				return nil, errRotated
			}
			if c.recordResult(result); len(result.round.signatures) >= result.round.threshold {
				c.waitForStatement(ctx, result.round)
				return result.round.buildSigned(c.snapshot.Extent()), nil
			}
		}
	}
	return nil, c.describeFailure()
}

// waitForStatement gives the remaining signers of a signed round a short time to complete its statement.
// One signer that omits its signature could otherwise suppress every statement by answering first.
func (c *collection) waitForStatement(ctx context.Context, signed *round) {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	for signed.canCompleteStatement() {
		select {
		case <-ctx.Done():
			return
		case result := <-c.results:
			c.recordResult(result)
		}
	}
}

func (c *collection) startRound(ctx context.Context) error {
	next := c.queue.removeLargest()
	proposal, err := c.follower.BuildCheckpoint(c.snapshot, next.extent, next.timestamp)
	if err != nil {
		return err
	}
	set, err := c.policy.SelectSignerSet(proposal)
	if err != nil {
		return err
	}
	current := &round{
		candidate: next, proposal: proposal, threshold: set.Threshold, pendingCount: len(c.signerURLs),
		signatures: signatureSet{}, statementSignatures: signatureSet{}, overlapCount: 2*set.Threshold - len(set.Keys),
	}
	// Without an index, the checkpoint is still worth signing.
	current.statement, current.shardRoots, _ = c.follower.BuildStatement(c.snapshot, proposal)
	for _, signerURL := range c.signerURLs {
		c.inFlightCount++
		go func() {
			signature, err := c.requestSignature(ctx, signerURL, current)
			select {
			case c.results <- requestResult{current, signerURL, signature, err}:
			case <-ctx.Done():
			}
		}()
	}
	return nil
}

func (c *collection) recordResult(result requestResult) {
	result.round.pendingCount--
	c.inFlightCount--
	if _, found := c.outcomes[result.signerURL]; !found {
		c.outcomes[result.signerURL] = result.err
	}
	if result.err == nil {
		result.round.addEndorsement(result.signature)
	}
	if refusal, ok := errors.AsType[*refusalError](result.err); ok && refusal.statusCode == http.StatusConflict {
		c.queue.addFallback(result.signerURL, result.round.candidate.deriveFallback(refusal.response))
	}
}

func (c *collection) describeFailure() error {
	details := []string{fmt.Sprintf("%d signer URLs", len(c.signerURLs))}
	for _, signerURL := range c.signerURLs {
		outcome := "no response"
		if err, found := c.outcomes[signerURL]; err != nil {
			outcome = err.Error()
		} else if found {
			outcome = "signed"
		}
		details = append(details, signerURL+": "+outcome)
	}
	return fmt.Errorf("%w (%s)", ErrBelowThreshold, strings.Join(details, "; "))
}
