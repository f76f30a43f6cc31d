package browser

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
)

// These are the constants of leases.ts, lease-quorum.ts, verdict.ts, query.ts
// and operation.ts in sdk/js/src/mesh, which give their reasons.
const (
	maxCandidateCount        = 16
	maxHoldDuration          = 1500 * time.Millisecond
	replacementDelay         = 300 * time.Millisecond
	leaseRetryInterval       = 10 * time.Second
	witnessCount             = 3
	checkpointWitnessTimeout = 1200 * time.Millisecond
	wideProbeCount           = 7
)

// leaseQuorum has the requests and delays of the SDK's check for a higher lease, during a page's first hour.
type leaseQuorum struct {
	signers    *commitment.PolicyTracker
	pool       *gatewayclient.Pool
	candidates []*gatewayclient.Peer
	// finalCount is the size of the latest checkpoint that a peer has shown, or 0.
	finalCount atomic.Uint64

	mutex sync.Mutex
	// replyTimes has the latest answer with a lease version, by URL.
	replyTimes map[string]time.Time
	// wasAsked covers the current wait. isPending has the candidates whose probe asks for the lease.
	wasAsked, isPending map[*gatewayclient.Peer]bool
	timeoutTime         time.Time
	// changed is closed and replaced when a request ends.
	changed chan struct{}
}

func newLeaseQuorum(signers *commitment.PolicyTracker, pool *gatewayclient.Pool) *leaseQuorum {
	entries := pool.RankPeers()
	return &leaseQuorum{
		signers: signers, pool: pool, candidates: entries[:min(len(entries), maxCandidateCount)],
		replyTimes: map[string]time.Time{}, changed: make(chan struct{}),
		wasAsked: map[*gatewayclient.Peer]bool{}, isPending: map[*gatewayclient.Peer]bool{},
	}
}

// countMissing returns the answers that outcomes wait for. It requires the mutex.
func (q *leaseQuorum) countMissing() int {
	if time.Since(q.timeoutTime) <= leaseRetryInterval {
		return 0
	}
	return max(lookup.ComputeQuorum(len(q.candidates))-len(q.replyTimes), 0)
}

// askCandidates probes the next candidates. Unless replacesSilent, the open requests count as answers.
// It reports whether outcomes must wait, and returns the channel of the next change.
func (q *leaseQuorum) askCandidates(ctx context.Context, replacesSilent bool) (mustWait bool, changed <-chan struct{}) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.countMissing() == 0 {
		return false, nil
	}
	count := q.countMissing() + lookup.SparePeerCount
	if !replacesSilent {
		count -= len(q.isPending)
	}
	for _, peer := range q.candidates {
		if count > 0 && !q.wasAsked[peer] {
			q.wasAsked[peer] = true
			q.isPending[peer] = true
			q.pool.ProbePeerAgain(ctx, peer)
			count--
		}
	}
	return len(q.isPending) > 0, q.changed
}

func (q *leaseQuorum) sendProbe(ctx context.Context, peer *gatewayclient.Peer) error {
	if !q.startRequest(peer) {
		return gatewayclient.SendPing(ctx, peer)
	}
	path := fmt.Sprint("/v1/lease/", q.signers.GetPolicy().GetLeaseVersion())
	response, err := peer.SendRequest(ctx, gatewayclient.Request{
		Path: path, SizeLimit: gatewayclient.MaxControlSize, BypassesCaches: true,
	})
	hasVersion := false
	if reply, err := content.DecodeReply(response.Body); err == nil && response.Status == http.StatusOK {
		q.observeEnvelope(&reply.Envelope)
		hasVersion = q.signers.AdoptLease(reply.Payload) == nil && reply.Envelope.LeaseVersion > 0
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if delete(q.isPending, peer); hasVersion {
		q.replyTimes[peer.URL] = time.Now()
	}
	close(q.changed)
	q.changed = make(chan struct{})
	return err
}

// observeEnvelope verifies nothing, because finalCount only predicts which fetches need witnesses.
func (q *leaseQuorum) observeEnvelope(envelope *content.Envelope) {
	if checkpoint, err := commitment.DecodeCheckpoint(envelope.Checkpoint); err == nil {
		q.finalCount.Store(checkpoint.Size)
	}
}

// startRequest reports whether the probe of peer asks for the lease.
func (q *leaseQuorum) startRequest(peer *gatewayclient.Peer) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.countMissing() > 0 && slices.Contains(q.candidates, peer) {
		q.wasAsked[peer] = true
		q.isPending[peer] = true
	}
	return q.isPending[peer]
}

// holdOutcome waits until a quorum has answered, no request is open, or maxHoldDuration has passed.
func (q *leaseQuorum) holdOutcome(ctx context.Context) error {
	replacements := time.NewTicker(replacementDelay)
	defer replacements.Stop()
	timeout := time.After(maxHoldDuration)
	for mustWait, changed := q.askCandidates(ctx, false); mustWait; {
		select {
		case <-changed:
			mustWait, changed = q.askCandidates(ctx, false)
		case <-replacements.C:
			mustWait, changed = q.askCandidates(ctx, true)
		case <-timeout:
			mustWait = false
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.countMissing() > 0 {
		q.timeoutTime = time.Now()
		clear(q.wasAsked)
	}
	return nil
}

// collectWitnesses adds the entry nodes that have answered since startTime to urls, and returns the new size.
func (q *leaseQuorum) collectWitnesses(urls map[string]bool, startTime time.Time) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for url, replyTime := range q.replyTimes {
		if !replyTime.Before(startTime) {
			urls[url] = true
		}
	}
	return len(urls)
}
