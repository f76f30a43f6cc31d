package bridge

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
)

const (
	// A root goes to the rootOwnerCount closest nodes, which include the block's owners, and to rootSlotCount random
	// nodes of its slot, which pass it on.
	rootOwnerCount = 24
	rootSlotCount  = 8
	// backlogFailureDelay follows a failure for an older block, so signers that are down get one request per second.
	backlogFailureDelay = time.Second
	// rootRepairInterval separates the checks of one random node.
	rootRepairInterval = 5 * time.Second
)

// rootExchanger is the I/O with which a bridge publishes the roots of the transaction index.
type rootExchanger interface {
	ExchangeRoots(ctx context.Context, peer wire.Contact, request *wire.ExchangeRoots) (*wire.Roots, error)
}

func (m *remoteMesh) ExchangeRoots(
	ctx context.Context,
	peer wire.Contact,
	request *wire.ExchangeRoots,
) (*wire.Roots, error) {
	reply := new(wire.Roots)
	return reply, m.endpoints[peer.Position%socketCount].Exchange(ctx, peer, request, reply)
}

// publishRunRoots has the signers sign the run of each recent block, and sends the roots to the nodes. It follows the
// bridge's checkpoints, which never wait for it. The bridge of a finite range leaves it to one that follows the source.
func (b *bridge) publishRunRoots(ctx context.Context) error {
	exchanger, canExchange := b.mesh.(rootExchanger)
	if !canExchange || !b.publishesRunRoots() {
		return nil
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	deliver := func(root *commitment.RunRoot) {
		tasks.Go(func() { b.deliverRoot(ctx, exchanger, root) })
	}
	tasks.Go(func() { b.collectRunRoots(ctx, 0, signer.NewRunDepth, deliver) })
	tasks.Go(func() { b.collectRunRoots(ctx, signer.NewRunDepth, index.RecentBlockCount, deliver) })
	timing.Repeat(ctx, rootRepairInterval, func() { b.repairRoots(ctx, exchanger) })
	return nil
}

func (b *bridge) publishesRunRoots() bool {
	return b.Network.TransactionIndex != nil && b.Last == units.NoLastBlock
}

func (b *bridge) listRunTargets(state *commitment.State, minDepth, endDepth uint64) []runTarget {
	return listRunTargets(state, b.Network.TransactionIndex, b.signers.GetPolicy().GetGeneration(), minDepth, endDepth)
}

// countUnsignedRuns returns the number of recent blocks whose roots the bridge has yet to collect.
func (b *bridge) countUnsignedRuns() int {
	if !b.publishesRunRoots() {
		return 0
	}
	targets := b.listRunTargets(b.tracker.getState(), 0, index.RecentBlockCount)
	return len(targets) - len(b.runSchedule.listRoots(targets))
}

// collectRunRoots collects one root at a time, for the blocks from minDepth up to endDepth, until ctx ends.
func (b *bridge) collectRunRoots(ctx context.Context, minDepth, endDepth uint64, deliver func(*commitment.RunRoot)) {
	warnings := newWarningLimiter()
	for ctx.Err() == nil {
		state, changed, err := b.tracker.state.waitForValue(ctx)
		if err != nil {
			return
		}
		target, dueTime := b.runSchedule.selectTarget(b.listRunTargets(state, minDepth, endDepth), time.Now())
		if target == nil {
			waitForChange(ctx, changed, time.Until(timing.GetEarlier(dueTime, time.Now().Add(renewalInterval))))
			continue
		}
		root, err := b.collector.CollectRunRoot(ctx, index.RunID{FirstNumber: target.number}, target.hash)
		b.runSchedule.recordResult(*target, root, time.Now())
		if err == nil {
			deliver(root)
		} else if ctx.Err() == nil && minDepth > 0 {
			// A new block fails whenever the signers lag, so only an older one is worth a warning.
			warnings.Do(func() { b.Logger.Warn("the transaction index lacks a block", "error", err) })
			timing.Sleep(ctx, backlogFailureDelay)
		}
	}
}

// selectRootRecipients returns the nodes closest to the block of root, and random ones of its slot.
func selectRootRecipients(nodes []crawl.Node, root *commitment.RunRoot) []wire.Contact {
	position := content.BlockID(root.LastHash).Position()
	contacts := make([]wire.Contact, len(nodes))
	for offset, node := range nodes {
		contacts[offset] = node.Contact
	}
	slices.SortFunc(
		contacts,
		func(a, b wire.Contact) int { return cmp.Compare(a.Position^position, b.Position^position) },
	)
	ownerCount := min(len(contacts), rootOwnerCount)
	inSlot := slices.DeleteFunc(contacts[ownerCount:], func(contact wire.Contact) bool {
		return wire.GetNodeSlot(contact.Position) != wire.GetBlockSlot(root.FirstNumber)
	})
	return slices.Concat(contacts[:ownerCount], routing.SampleSlice(inSlot, rootSlotCount))
}

func (b *bridge) deliverRoot(ctx context.Context, exchanger rootExchanger, root *commitment.RunRoot) {
	nodes, _ := b.waitForNodes(ctx)
	offer := &wire.ExchangeRoots{Offered: [][]byte{root.Encode()}}
	var offers sync.WaitGroup
	for _, recipient := range selectRootRecipients(nodes, root) {
		// A node that misses the root asks its peers.
		offers.Go(func() { _, _ = exchanger.ExchangeRoots(ctx, recipient, offer) })
	}
	offers.Wait()
}

// repairRoots sends one random node the roots that it lacks. Nodes keep them only in
// memory, so this restores those that all of their holders have lost.
func (b *bridge) repairRoots(ctx context.Context, exchanger rootExchanger) {
	nodes, _ := b.waitForNodes(ctx)
	if len(nodes) == 0 {
		return
	}
	recipient := nodes[rand.IntN(len(nodes))].Contact
	reply, err := exchanger.ExchangeRoots(ctx, recipient, new(wire.ExchangeRoots))
	if err != nil {
		return
	}
	// A node that answers slowly must not hold up the next check.
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	missing := reply.Missing.ListNumbers()
	for _, root := range b.runSchedule.listRoots(b.listRunTargets(b.tracker.getState(), 0, index.RecentBlockCount)) {
		if err == nil && slices.Contains(missing, root.FirstNumber) {
			_, err = exchanger.ExchangeRoots(ctx, recipient, &wire.ExchangeRoots{Offered: [][]byte{root.Encode()}})
		}
	}
}
