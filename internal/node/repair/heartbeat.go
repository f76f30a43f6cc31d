package repair

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// heartbeatInterval exceeds the spread of most round trips, so that one ping to each peer is enough for a short batch.
	heartbeatInterval = 200 * time.Millisecond
	// An answer is valid for its peer's interval plus heartbeatJitter.
	heartbeatJitter = 50 * time.Millisecond
	// heartbeatTimeout bounds the round trip of a valid answer, including any pause of the process.
	heartbeatTimeout = 3 * time.Second
)

// heartbeats knows which of some peers are reachable at each instant. A ping does not wait for the
// previous answer, so near and distant peers are valid at the same time. It is safe for concurrent use.
type heartbeats struct {
	ctx      context.Context
	cancel   context.CancelFunc
	endpoint *transport.Endpoint
	// answered is signaled after each answer.
	answered  chan struct{}
	tasks     sync.WaitGroup
	pingCount atomic.Int64

	mutex sync.Mutex
	peers map[wire.Contact]heartbeat
}

type heartbeat struct {
	interval             time.Duration
	sendTime, answerTime time.Time
	status               wire.Status
}

func newHeartbeats(ctx context.Context, endpoint *transport.Endpoint) *heartbeats {
	ctx, cancel := context.WithCancel(ctx)
	return &heartbeats{ctx: ctx, cancel: cancel, endpoint: endpoint, answered: make(chan struct{}, 1), peers: make(map[wire.Contact]heartbeat)}
}

// watchPeers pings those of peers that are not watched yet, every interval until stopPings.
func (h *heartbeats) watchPeers(peers []wire.Contact, interval time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, peer := range peers {
		if _, isWatched := h.peers[peer]; !isWatched {
			h.peers[peer] = heartbeat{interval: interval}
			startPing := func() { h.tasks.Go(func() { h.pingPeer(peer) }) }
			startPing()
			h.tasks.Go(func() { timing.Repeat(h.ctx, interval, startPing) })
		}
	}
}

func (h *heartbeats) pingPeer(peer wire.Contact) {
	h.pingCount.Add(1)
	sendTime, pong := time.Now(), new(wire.Pong)
	err := h.endpoint.WithCause(transport.CauseDeletion).ExchangeWithTimeouts(h.ctx, peer, new(wire.Ping), pong, 0, []time.Duration{heartbeatTimeout})
	answerTime := time.Now()
	if err != nil || measureAge(sendTime) > heartbeatTimeout {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previous := h.peers[peer]
	if sendTime.Before(previous.sendTime) {
		return // A reordered answer must not restore an older status.
	}
	h.peers[peer] = heartbeat{previous.interval, sendTime, answerTime, pong.Status}
	select {
	case h.answered <- struct{}{}:
	default:
	}
}

// stopPings returns the number of pings that were sent.
func (h *heartbeats) stopPings() int64 {
	h.cancel()
	h.tasks.Wait()
	return h.pingCount.Load()
}

// awaitAnswer waits for at most heartbeatInterval until a peer has answered since the previous call.
func (h *heartbeats) awaitAnswer() {
	select {
	case <-h.answered:
	case <-h.ctx.Done():
	case <-time.After(heartbeatInterval):
	}
}

// listSilentPeers returns those of peers that have no valid answer.
func (h *heartbeats) listSilentPeers(peers []wire.Contact) (silent []wire.Contact) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, peer := range peers {
		if latest := h.peers[peer]; measureAge(latest.answerTime) > latest.interval+heartbeatJitter {
			silent = append(silent, peer)
		}
	}
	return silent
}

// getStatus returns the status in the latest answer of peer.
func (h *heartbeats) getStatus(peer wire.Contact) wire.Status {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.peers[peer].status
}

// measureAge is like time.Since, but also counts the time for which the host was suspended.
func measureAge(instant time.Time) time.Duration {
	return max(time.Since(instant), time.Since(instant.Round(0)))
}
