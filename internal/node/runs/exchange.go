package runs

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// A node passes a new root of its slot to gossipFanout peers of the slot, which reaches 98% of them.
	gossipFanout = 4
	// A block is new while it is among the newest newBlockDepth, which include the head of every wallet.
	newBlockDepth = 8
	// peerSampleSize random peers include one of this release even if only a quarter have upgraded.
	peerSampleSize = 8
	// settleDelay after a checkpoint, its last block and that block's root have usually reached their slot.
	settleDelay = 3 * time.Second
	// fillPollInterval is short beside the fill of a block.
	fillPollInterval = 100 * time.Millisecond
	// minPullInterval bounds the requests that wallets or a backlog cause.
	minPullInterval = 500 * time.Millisecond
	// A reply with backlogCount new roots shows a backlog, so the node asks again without waiting for a checkpoint.
	backlogCount = 8
)

// exchangeTimeouts has one attempt, which exceeds a round trip through a full queue. The next pull repairs a loss.
var exchangeTimeouts = []time.Duration{time.Second}

// ServeExchange answers message, which is that of the validated request.
func (k *Keeper) ServeExchange(ctx context.Context, request *transport.Request, message *wire.ExchangeRoots) {
	added := k.addRoots(message.Offered)
	var reply wire.Roots
	k.accessRoots(func(roots *rootWindow) {
		reply.Encoded = roots.selectRoots(message.Missing)
		if len(message.Offered)+len(message.Missing.Depths) == 0 {
			reply.Missing = roots.describeMissing(k.node.Setting)
		}
	})
	request.Reply(&reply)
	k.handleSlotRoots(ctx, added)
}

// addRoots returns those of the untrusted roots that were missing and have verified. It stops at an invalid one, so a
// false message costs one signature check.
func (k *Keeper) addRoots(encoded [][]byte) (added []*commitment.RunRoot) {
	policy := k.node.Signers.GetPolicy()
	for _, data := range encoded {
		root, err := commitment.DecodeRunRoot(data)
		if err != nil {
			break
		}
		var isMissing bool
		if k.accessRoots(func(roots *rootWindow) { isMissing = roots.lacksRoot(root) }); !isMissing {
			continue
		}
		if policy.VerifyRunRoot(root) != nil {
			break
		}
		k.accessRoots(func(roots *rootWindow) {
			if roots.generation == policy.GetGeneration() && roots.lacksRoot(root) {
				roots.byHash[root.LastHash] = root
				added = append(added, root)
			}
		})
	}
	return added
}

func (k *Keeper) isInOwnSlot(number uint64) bool {
	return wire.GetBlockSlot(number) == wire.GetNodeSlot(k.node.Table.GetPosition())
}

// handleSlotRoots passes on the new roots of the node's slot, and computes their runs.
func (k *Keeper) handleSlotRoots(ctx context.Context, added []*commitment.RunRoot) {
	blockCount := k.node.GetState().Checkpoint().BlockCount()
	var offers sync.WaitGroup
	defer offers.Wait()
	for _, root := range added {
		if !k.isInOwnSlot(root.FirstNumber) || root.FirstNumber+newBlockDepth < blockCount {
			continue
		}
		offer := &wire.ExchangeRoots{Offered: [][]byte{root.Encode()}}
		for _, peer := range k.selectPeers(wire.SlotBits, gossipFanout) {
			offers.Go(func() { k.exchangeRoots(ctx, peer, offer) })
		}
		if k.node.GetSlotStart() != 0 {
			k.buildWhenFilled(ctx, root)
		}
	}
}

// buildWhenFilled has the run of a new block ready for the wallets that follow the head without confirmations.
func (k *Keeper) buildWhenFilled(ctx context.Context, root *commitment.RunRoot) {
	ctx, cancel := context.WithTimeout(ctx, settleDelay)
	defer cancel()
	for {
		if _, err := k.builder.obtainRun(
			ctx,
			root,
		); !errors.Is(err, ErrNotReady) ||
			!timing.Sleep(ctx, fillPollInterval) {
			return
		}
	}
}

// selectPeers returns up to count random peers of this release that share bitCount leading bits with the node.
func (k *Keeper) selectPeers(bitCount, count int) []wire.Contact {
	table := k.node.Table
	sample := table.SamplePeers(table.GetPosition(), bitCount, peerSampleSize, time.Now())
	sample = slices.DeleteFunc(sample, func(contact wire.Contact) bool {
		peer, _ := table.GetPeer(contact)
		return !peer.Status.KeepsHeaders
	})
	return sample[:min(count, len(sample))]
}

// exchangeRoots returns the number of roots that the reply has added.
func (k *Keeper) exchangeRoots(ctx context.Context, peer wire.Contact, request *wire.ExchangeRoots) int {
	var reply wire.Roots
	requester := k.node.Endpoint.WithCause(transport.CauseFill)
	if requester.ExchangeWithTimeouts(ctx, peer, request, &reply, 0, exchangeTimeouts) != nil {
		return 0
	}
	return len(k.addRoots(reply.Encoded))
}

// Run asks one peer for the missing roots after each checkpoint, and computes the runs of the node's slot, until ctx
// ends. It does nothing in a network without the index.
func (k *Keeper) Run(ctx context.Context) {
	for {
		stateChanged := k.stateChanged.GetChannel()
		hasBacklog := k.pullRoots(ctx) >= backlogCount
		rootNeeded := k.rootNeeded.GetChannel()
		if !hasBacklog {
			k.buildSlotRuns(ctx)
			select {
			case <-stateChanged:
				waitForSignal(ctx, rootNeeded, settleDelay-minPullInterval)
			case <-rootNeeded:
			case <-ctx.Done():
			}
		}
		if !timing.Sleep(ctx, minPullInterval) {
			return
		}
	}
}

func waitForSignal(ctx context.Context, signaled <-chan struct{}, timeout time.Duration) {
	select {
	case <-signaled:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
}

// pullRoots returns the number of added roots. It asks a peer of the node's slot if a new root of that slot is missing.
func (k *Keeper) pullRoots(ctx context.Context) int {
	var request wire.ExchangeRoots
	if k.isActive() {
		k.accessRoots(func(roots *rootWindow) { request.Missing = roots.describeMissing(k.node.Setting) })
	}
	numbers := request.Missing.ListNumbers()
	if len(numbers) == 0 {
		return 0
	}
	peers := k.selectPeers(0, 1)
	isNewInSlot := func(number uint64) bool {
		return k.isInOwnSlot(number) && number+newBlockDepth >= request.Missing.BlockCount
	}
	if slices.ContainsFunc(numbers, isNewInSlot) {
		peers = append(k.selectPeers(wire.SlotBits, 1), peers...)
	}
	if len(peers) == 0 {
		return 0
	}
	return k.exchangeRoots(ctx, peers[0], &request)
}

// buildSlotRuns lets one request cover all blocks of the slot without a wait.
func (k *Keeper) buildSlotRuns(ctx context.Context) {
	start := k.node.GetSlotStart()
	var slotRoots []*commitment.RunRoot
	k.accessRoots(func(roots *rootWindow) {
		committedCount := roots.state.Checkpoint().CommittedCount()
		for _, root := range roots.byHash {
			number := root.FirstNumber
			if k.isInOwnSlot(number) && start.Covers(number) && wire.IsInSlotWindow(number, committedCount) {
				slotRoots = append(slotRoots, root)
			}
		}
	})
	for _, root := range slotRoots {
		_, _ = k.builder.obtainRun(ctx, root) // A request or the next checkpoint repeats a failure.
	}
}
