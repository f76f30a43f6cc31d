package browser

import (
	"context"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/gatewayclient"
)

// The SDK waits longer, for a majority, so an emulated page can finish its first fetch earlier than a real one.
const (
	witnessCount = 3
	witnessDelay = 300 * time.Millisecond
)

// wideProbeCount is WIDE_PROBE_COUNT of sdk/js/src/mesh/operation.ts.
const wideProbeCount = 7

// witnessRound has the requests and delays of the SDK's first round of witnesses. It does not verify their answers.
type witnessRound struct {
	path       string
	askedCount int
	// isEnded is closed by endRound.
	isEnded  chan struct{}
	endRound func()

	mutex          sync.Mutex
	firstReplyTime time.Time
	// replyTimes has the first reply of each peer, by URL.
	replyTimes map[string]time.Time
}

func newWitnessRound(signerSetID string, entryCount int) *witnessRound {
	r := &witnessRound{path: "/v1/rotations/" + signerSetID + "/nonce/checkpoint", isEnded: make(chan struct{}), replyTimes: map[string]time.Time{}}
	r.askedCount = min(max(entryCount, witnessCount+1), 1+wideProbeCount)
	r.endRound = sync.OnceFunc(func() { close(r.isEnded) })
	return r
}

func (r *witnessRound) sendProbe(ctx context.Context, peer *gatewayclient.Peer) error {
	select {
	case <-r.isEnded:
		return gatewayclient.SendPing(ctx, peer)
	default:
	}
	_, err := peer.SendRequest(ctx, gatewayclient.Request{Path: r.path, SizeLimit: gatewayclient.MaxControlSize, BypassesCaches: true})
	if err == nil {
		r.addWitness(peer.URL)
	}
	return err
}

func (r *witnessRound) addWitness(url string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isKnown := r.replyTimes[url]; isKnown {
		return
	}
	if r.replyTimes[url] = time.Now(); len(r.replyTimes) == 1 {
		r.firstReplyTime = time.Now()
	}
	count := max(len(r.replyTimes)*(witnessCount+1)/r.askedCount, 1)
	if count >= witnessCount {
		r.endRound()
	}
	time.AfterFunc(time.Until(r.firstReplyTime.Add(witnessDelay/time.Duration(count))), r.endRound)
}

// collectWitnesses adds the peers that have first replied since startTime to urls, and returns the new size.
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
