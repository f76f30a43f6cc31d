package repair

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

const (
	// heartbeatInterval exceeds the spread of most round trips, so that a short batch needs few pings.
	heartbeatInterval = 200 * time.Millisecond
	// heartbeatLifetime is how long an answer is valid: the interval, and some jitter.
	heartbeatLifetime = heartbeatInterval + 50*time.Millisecond
	// An answer that exceeds the peer's shortest round trip by over maxHeartbeatDelay loses the excess
	// from its lifetime. It has waited in a queue or for a paused process, and a partition may have begun since.
	maxHeartbeatDelay = 250 * time.Millisecond
	// heartbeatTimeout bounds the round trip of an answer.
	heartbeatTimeout = 3 * time.Second
)

// heartbeats knows which storage proofs are current at each instant. A ping does not wait for the
// previous answer, so near and distant signers are valid at the same time. It is safe for concurrent use.
type heartbeats struct {
	ctx       context.Context
	cancel    context.CancelFunc
	requester transport.Requester
	// answered is signaled after each answer.
	answered  chan struct{}
	tasks     sync.WaitGroup
	pingCount atomic.Int64

	// mutex guards the values of signers. Its keys are constant after startPings.
	mutex   sync.Mutex
	signers map[wire.Contact]*signerState
}

func newHeartbeats(ctx context.Context, endpoint *transport.Endpoint) *heartbeats {
	ctx, cancel := context.WithCancel(ctx)
	return &heartbeats{
		ctx: ctx, cancel: cancel, requester: endpoint.WithCause(transport.CauseDeletion),
		answered: make(chan struct{}, 1), signers: make(map[wire.Contact]*signerState),
	}
}

// addProofs must precede startPings.
func (h *heartbeats) addProofs(proofs []storageProof) {
	for _, proof := range proofs {
		if h.signers[proof.signer] == nil {
			h.signers[proof.signer] = &signerState{answers: make(map[uint64]inventoryAnswer)}
		}
		h.signers[proof.signer].answers[proof.position] = inventoryAnswer{}
	}
}

// removeProofs omits proofs from later inventories.
func (h *heartbeats) removeProofs(proofs []storageProof) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, proof := range proofs {
		delete(h.signers[proof.signer].answers, proof.position)
	}
}

// startPings pings each signer every heartbeatInterval until stopPings.
func (h *heartbeats) startPings() {
	pingSigners := func() {
		for peer, state := range h.signers {
			h.tasks.Go(func() { h.pingSigner(peer, state) })
		}
	}
	pingSigners()
	h.tasks.Go(func() { timing.Repeat(h.ctx, heartbeatInterval, pingSigners) })
}

func (h *heartbeats) pingSigner(peer wire.Contact, state *signerState) {
	h.pingCount.Add(1)
	var pong wire.Pong
	sendTime := time.Now()
	err := h.requester.ExchangeWithTimeouts(h.ctx, peer, new(wire.Ping), &pong, 0, []time.Duration{heartbeatTimeout})
	roundTrip := measureAge(sendTime)
	if err != nil || roundTrip > heartbeatTimeout {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state.observePong(pong.Status, sendTime, roundTrip)
	h.signalAnswer()
	h.startInventory(peer, state)
}

// startInventory renews the outdated answers of peer, unless that is in progress. The caller holds the mutex.
func (h *heartbeats) startInventory(peer wire.Contact, state *signerState) {
	if state.isInventoryRunning {
		return
	}
	positions := state.listOutdatedPositions()
	if len(positions) == 0 {
		return
	}
	state.isInventoryRunning = true
	h.tasks.Go(func() {
		var reply wire.InventoryReply
		err := h.requester.Exchange(h.ctx, peer, &wire.Inventory{Positions: positions}, &reply)
		h.mutex.Lock()
		defer h.mutex.Unlock()
		state.isInventoryRunning = false
		if err != nil || len(reply.IsHeld) != len(positions) {
			return
		}
		for index, position := range positions {
			answer := inventoryAnswer{placement.HoldingMissing, reply.Status.Epoch}
			if reply.IsHeld[index] {
				answer.holding = placement.HoldingHeld
			}
			if _, isNeeded := state.answers[position]; isNeeded {
				state.answers[position] = answer
			}
		}
		h.signalAnswer()
		if reply.Status.Epoch == state.status.Epoch { // Otherwise the next ping shows the current epoch.
			h.startInventory(peer, state)
		}
	})
}

func (h *heartbeats) signalAnswer() {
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

// awaitAnswer waits for at most heartbeatInterval until a signer has answered since the previous call.
func (h *heartbeats) awaitAnswer() {
	select {
	case <-h.answered:
	case <-h.ctx.Done():
	case <-time.After(heartbeatInterval):
	}
}

// listUnusableSigners returns the signers of those proofs that are not current.
func (h *heartbeats) listUnusableSigners(proofs []storageProof) (pending, void []wire.Contact) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, proof := range proofs {
		switch h.signers[proof.signer].classifyProof(proof) {
		case proofPending:
			pending = append(pending, proof.signer)
		case proofVoid:
			void = append(void, proof.signer)
		}
	}
	return pending, void
}
