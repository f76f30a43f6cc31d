package bridge

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// A checkpoint goes to deliveryFanout more random nodes every
	// deliveryHedgeDelay, until deliveryQuorum have taken it or maxDeliveryCount
	// were tried. One honest recipient suffices to start the gossip.
	deliveryFanout     = 6
	deliveryQuorum     = 4
	maxDeliveryCount   = 6 * deliveryFanout
	deliveryHedgeDelay = 700 * time.Millisecond
	// deliveryTimeout covers a first state of 2.6 MB at 1 Mbit/s.
	deliveryTimeout = 30 * time.Second
)

// deliverCheckpoints sends each new state to a few nodes, which gossip it.
func (b *bridge) deliverCheckpoints(ctx context.Context) error {
	var offers sync.WaitGroup
	defer offers.Wait()
	var delivered *commitment.State
	for {
		state, changed, err := b.tracker.state.waitForValue(ctx)
		if err != nil {
			return err
		}
		if state != delivered && b.deliverCheckpoint(ctx, state, &offers) {
			delivered = state
		}
		waitForChange(ctx, changed, checkpointRetryDelay)
	}
}

// deliverCheckpoint reports whether any node took state. Slower offers continue in offers.
func (b *bridge) deliverCheckpoint(ctx context.Context, state *commitment.State, offers *sync.WaitGroup) bool {
	nodes, _ := b.waitForNodes(ctx)
	var acceptedCount atomic.Int64
	quorum, quorumReached := int64(min(deliveryQuorum, len(nodes))), make(chan struct{})
	for indexes := range slices.Chunk(rand.Perm(len(nodes))[:min(len(nodes), maxDeliveryCount)], deliveryFanout) {
		for _, index := range indexes {
			offers.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
				defer cancel()
				if _, err := b.offerItems(ctx, nodes[index].Contact, state, nil); err == nil && acceptedCount.Add(1) == quorum {
					close(quorumReached)
				}
			})
		}
		waitForChange(ctx, quorumReached, deliveryHedgeDelay)
		if acceptedCount.Load() >= quorum || b.tracker.getState() != state || ctx.Err() != nil {
			break
		}
	}
	return acceptedCount.Load() > 0
}

// offerItems is mesh.OfferItems, and notes when peer claims a newer state than the bridge's.
func (b *bridge) offerItems(ctx context.Context, peer wire.Contact, state *commitment.State, items []replication.Item) (replication.Result, error) {
	result, err := b.mesh.OfferItems(ctx, peer, state, items)
	if result.Status.Version.IsNewerThan(b.tracker.getState().Version()) {
		b.isSuperseded.Store(true)
	}
	return result, err
}

// finishRange returns errRangePublished once a finite range is saved, and final on the nodes too.
func (b *bridge) finishRange(ctx context.Context) error {
	isFinal := func(version wire.Version) bool { return version.Size > b.Last }
	for b.Last != units.NoLastBlock && timing.Sleep(ctx, tickInterval) {
		if status := b.tracker.getStatus(); status.Cursor <= b.Last || status.InFlightCount > 0 || b.neededTiles.hasWork(time.Now()) {
			continue
		}
		if nodes, _ := b.waitForNodes(ctx); confirmState(ctx, b.mesh, nodes, b.tracker.getState(), isFinal) {
			b.blockedState.setValue("")
			return errRangePublished
		}
		timing.Sleep(ctx, checkpointRetryDelay)
	}
	return nil
}

// confirmState offers state to random nodes, and reports whether network.SavedCopies
// of them then show a version that satisfies isExpected.
func confirmState(ctx context.Context, destination mesh, nodes []crawl.Node, state *commitment.State, isExpected func(wire.Version) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	var offers sync.WaitGroup
	var confirmedCount atomic.Int64
	for _, node := range routing.SampleSlice(slices.Clone(nodes), maxDeliveryCount) {
		offers.Go(func() {
			result, err := destination.OfferItems(ctx, node.Contact, state, nil)
			if err == nil && isExpected(result.Status.Version) && confirmedCount.Add(1) == network.SavedCopies {
				cancel()
			}
		})
	}
	offers.Wait()
	return confirmedCount.Load() >= network.SavedCopies
}
