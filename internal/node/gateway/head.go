package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
)

const (
	// maxHeadWait exceeds the 15 s at which checkpoints are renewed, and is below the
	// 30 s after which many proxies give up.
	maxHeadWait = 25 * time.Second
	// A checkpoint can precede its last block at the owners by about a second, so the header is fetched again after headRetryDelay, which doubles.
	headRetryDelay = 200 * time.Millisecond
	// headFetchTimeout keeps one unavailable header from delaying the next block's.
	headFetchTimeout = 3 * time.Second
)

// headFeed builds one response per checkpoint for all clients that wait for the head.
// It fetches the header only while a client waits.
type headFeed struct {
	pieces *pieceSource

	mutex       sync.Mutex
	waiterCount int
	isUpdating  bool
	// response is for the last block of checkpoint, which is nil at first.
	checkpoint *commitment.Checkpoint
	response   response
	// updated is closed and replaced when response changes.
	updated chan struct{}
}

func newHeadFeed(pieces *pieceSource) *headFeed {
	return &headFeed{pieces: pieces, updated: make(chan struct{})}
}

// AnnounceState tells the gateway that Backend.GetState has changed. It does not block.
func (g *Gateway) AnnounceState() {
	g.heads.mutex.Lock()
	defer g.heads.mutex.Unlock()
	g.heads.startUpdate()
}

func (g *Gateway) waitForHead(ctx context.Context, argument string) (response, error) {
	knownTime, err := strconv.ParseInt(argument, 10, 64)
	if err != nil {
		return response{}, fmt.Errorf("checkpoint time is %q, expected Unix milliseconds", argument)
	}
	ctx, cancel := context.WithTimeout(ctx, maxHeadWait)
	defer cancel()
	if result, isNewer := g.heads.waitForResponse(ctx, knownTime); isNewer {
		return result, nil
	}
	return g.newCheckpointResponse(http.StatusAccepted, cacheNever), nil
}

func (f *headFeed) waitForResponse(ctx context.Context, knownTime int64) (result response, isNewer bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.waiterCount++
	defer func() { f.waiterCount-- }()
	if f.waiterCount == 1 && f.isOutdated() {
		f.checkpoint = nil // The response can be of any age, because nobody was waiting.
	}
	f.startUpdate()
	result = f.response
	for ctx.Err() == nil && (f.checkpoint == nil || f.checkpoint.Time <= knownTime) {
		updated := f.updated
		f.mutex.Unlock()
		select {
		case <-updated:
		case <-ctx.Done():
		}
		f.mutex.Lock()
		// Only a request that has waited gets priority, so a client can claim it once per checkpoint.
		result = f.response
		result.isBroadcast = true
	}
	return result, ctx.Err() == nil
}

// isOutdated and startUpdate require f.mutex.
func (f *headFeed) isOutdated() bool {
	current := f.pieces.config.Backend.GetState().Checkpoint()
	return current != f.checkpoint && current.CommittedCount() > 0
}

func (f *headFeed) startUpdate() {
	if !f.isUpdating && f.waiterCount > 0 && f.isOutdated() {
		f.isUpdating = true
		go f.runUpdates()
	}
}

func (f *headFeed) runUpdates() {
	for shouldContinue := true; shouldContinue; {
		state := f.pieces.config.Backend.GetState()
		reply := f.fetchHead(state)
		f.mutex.Lock()
		if reply != nil {
			f.checkpoint, f.response = state.Checkpoint(), newReplyResponse(http.StatusOK, cacheBriefly, &reply.Envelope, nil)
			close(f.updated)
			f.updated = make(chan struct{})
		}
		shouldContinue = f.waiterCount > 0 && f.isOutdated()
		f.isUpdating = shouldContinue
		f.mutex.Unlock()
	}
}

// fetchHead returns the last committed header with the checkpoint of state, or nil.
// It bypasses the limits of fetches, so that an overloaded gateway still delivers heads.
func (f *headFeed) fetchHead(state *commitment.State) *content.Reply {
	hash, _ := state.GetHash(state.Checkpoint().CommittedCount() - 1)
	key := content.Key{Kind: content.KindHeader, Reference: content.ByHash(hash)}
	ctx, cancel := context.WithTimeout(context.Background(), headFetchTimeout)
	defer cancel()
	head := f.pieces.findReply(state, key)
	for delay := time.Duration(0); head == nil && timing.Sleep(ctx, delay); delay = max(2*delay, headRetryDelay) {
		if reply, _, err := f.pieces.obtainReply(ctx, netip.Addr{}, key, nil); err == nil {
			f.pieces.cacheReply(key, reply)
			head = f.pieces.findReply(state, key)
		}
	}
	return head
}
