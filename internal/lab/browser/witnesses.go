package browser

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
)

// These are the constants of witnesses.ts, verdict.ts, query.ts and operation.ts in sdk/js/src/mesh, which give their reasons.
const (
	maxCandidateCount                  = 16
	maxHoldDuration                    = 1500 * time.Millisecond
	minRetryInterval, maxRetryInterval = 4 * time.Second, time.Minute
	sampleInterval                     = 30 * time.Second
	witnessCount                       = 3
	checkpointWitnessTimeout           = 1200 * time.Millisecond
	wideProbeCount                     = 7
)

// witnessRound has the requests and delays of the SDK's round of witnesses, during a page's first hour. It does not verify their answers.
type witnessRound struct {
	path       string
	pool       *gatewayclient.Pool
	candidates []*gatewayclient.Peer

	mutex sync.Mutex
	// replyTimes has the latest answer of each witness, by URL.
	replyTimes map[string]time.Time
	// isDue has the candidates whose next probe asks for rotations.
	isDue                     map[*gatewayclient.Peer]bool
	pendingCount, sampleCount int
	lastRequestTime, holdEnd  time.Time
	retryInterval             time.Duration
	// changed is closed and replaced when a request ends.
	changed chan struct{}
}

func newWitnessRound(signerSetID string, pool *gatewayclient.Pool) *witnessRound {
	entries := pool.RankPeers()
	return &witnessRound{
		path: "/v1/rotations/" + signerSetID + "/nonce/checkpoint", pool: pool, candidates: entries[:min(len(entries), maxCandidateCount)],
		replyTimes: map[string]time.Time{}, isDue: map[*gatewayclient.Peer]bool{}, retryInterval: minRetryInterval / 2, changed: make(chan struct{}),
	}
}

// hasMajority requires the mutex.
func (r *witnessRound) hasMajority() bool { return 2*len(r.replyTimes) > len(r.candidates) }

// advanceRequests asks the candidates that have not answered, or one of all once a majority has.
func (r *witnessRound) advanceRequests(ctx context.Context) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	interval, due := r.retryInterval, slices.DeleteFunc(slices.Clone(r.candidates), func(peer *gatewayclient.Peer) bool { return !r.replyTimes[peer.URL].IsZero() })
	if r.hasMajority() {
		interval, due = sampleInterval, r.candidates[r.sampleCount%len(r.candidates):][:1]
	}
	if time.Since(r.lastRequestTime) < interval {
		return
	}
	r.lastRequestTime, r.retryInterval, r.sampleCount = time.Now(), min(2*r.retryInterval, maxRetryInterval), r.sampleCount+1
	for _, peer := range due {
		r.isDue[peer] = true
		r.pool.ProbePeer(ctx, peer)
	}
}

func (r *witnessRound) sendProbe(ctx context.Context, peer *gatewayclient.Peer) error {
	if !r.startRequest(peer) {
		return gatewayclient.SendPing(ctx, peer)
	}
	response, err := peer.SendRequest(ctx, gatewayclient.Request{Path: r.path, SizeLimit: gatewayclient.MaxControlSize, BypassesCaches: true})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pendingCount--; err == nil && response.Status == http.StatusOK {
		r.replyTimes[peer.URL] = time.Now()
	}
	close(r.changed)
	r.changed = make(chan struct{})
	return err
}

// startRequest reports whether the probe of peer asks for rotations.
func (r *witnessRound) startRequest(peer *gatewayclient.Peer) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isDue := r.isDue[peer]
	if delete(r.isDue, peer); isDue {
		r.pendingCount++
	}
	return isDue
}

// holdOutcome waits until a majority has answered, no request is open, or maxHoldDuration has passed since the first outcome.
func (r *witnessRound) holdOutcome(ctx context.Context) error {
	for {
		r.mutex.Lock()
		if r.holdEnd.IsZero() {
			r.holdEnd = time.Now().Add(maxHoldDuration)
		}
		isReleased, duration, changed := r.hasMajority() || r.pendingCount == 0, time.Until(r.holdEnd), r.changed
		if r.mutex.Unlock(); isReleased || duration <= 0 {
			return nil
		}
		select {
		case <-changed:
		case <-time.After(duration):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// collectWitnesses adds the witnesses that have answered since startTime to urls, and returns the new size.
func (r *witnessRound) collectWitnesses(urls map[string]bool, startTime time.Time) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for url, replyTime := range r.replyTimes {
		if !replyTime.Before(startTime) {
			urls[url] = true
		}
	}
	return len(urls)
}
