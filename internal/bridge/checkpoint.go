package bridge

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/chain"
	"github.com/nuvola-mesh/nuvola/internal/crawl"
	"github.com/nuvola-mesh/nuvola/internal/signer"
	"github.com/nuvola-mesh/nuvola/internal/units"
)

const (
	// renewalInterval keeps the checkpoint of a static ledger fresh enough for
	// clients to resolve the latest block and to report a block as absent.
	renewalInterval = 15 * time.Second
	// pendingDelay is how long after commitment.PendingAge a bridge proposes a block
	// that lacks confirmations. It is the middle of the period in which signers accept
	// proposals with and without the block. On a regular chain the fifth descendant
	// arrives first, so a block causes one checkpoint, not two.
	pendingDelay = commitment.MaxSignerLag / 2
	// checkpointRetryDelay follows a failed collection or delivery.
	checkpointRetryDelay = 500 * time.Millisecond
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

// collectCheckpoints updates the tracker's state on every change of the source.
// It ends once a finite range is final, so that many backfilling bridges do not
// each make the mesh gossip a checkpoint for every new block.
func (b *bridge) collectCheckpoints(ctx context.Context) error {
	if err := b.checkRange(ctx); err != nil {
		return err
	}
	signerURLs := b.SignerURLs
	if len(signerURLs) == 0 {
		signerURLs = b.Network.SignerURLs
	}
	collector, warnings := signer.NewCollector(b.signers, signerURLs, b.follower), newWarningLimiter()
	for retryDelay := checkpointRetryDelay; ctx.Err() == nil && b.tracker.getState().Version().Size <= b.Last; {
		changed, delay := b.follower.WatchChanges(), renewalInterval
		if err := b.collectCheckpoint(ctx, collector); err != nil && ctx.Err() == nil {
			b.metrics.checkpointFailures.Inc()
			err, delay = errors.Join(err, b.adoptMeshState(ctx)), checkpointRetryDelay
			warnings.Do(func() {
				b.Logger.Warn("no new checkpoint, publishing only committed blocks",
					"committed_count", b.tracker.getState().Checkpoint().CommittedCount(), "error", err)
			})
		} else if state := b.tracker.getState(); err == nil {
			// Until a checkpoint lists the newest blocks, their hashes are proven absent.
			if state.Checkpoint().BlockCount() < b.follower.GetExtent().BlockCount {
				delay, retryDelay = retryDelay, min(2*retryDelay, renewalInterval)
			} else {
				retryDelay = checkpointRetryDelay
			}
			if state.Statement() == nil {
				warnings.Do(func() {
					b.Logger.Warn("the checkpoint has no index statement, so unknown hashes are unavailable: signers need an upgrade, or an index is still being built")
				})
			}
		}
		waitForChange(ctx, changed, delay)
	}
	return ctx.Err()
}

// checkRange waits for the first poll, and refuses a finite range that the source lacks.
func (b *bridge) checkRange(ctx context.Context) error {
	snapshot, err := b.follower.WaitUntil(ctx, func(snapshot *chain.Snapshot) bool { return !snapshot.PollTime().IsZero() })
	if err != nil {
		return err
	}
	blockCount := snapshot.Extent().BlockCount
	if b.Last != units.NoLastBlock && b.Last >= blockCount {
		return fmt.Errorf("range %v ends beyond the source, which has %d blocks", b.getRange(), blockCount)
	}
	if b.First >= blockCount {
		b.Logger.Warn("the range starts beyond the source, waiting for the source to reach it", "range", b.getRange(), "source_block_count", blockCount)
	}
	return nil
}

func (b *bridge) collectCheckpoint(ctx context.Context, collector *signer.Collector) error {
	signed, err := collector.CollectCheckpoint(ctx)
	if err != nil {
		return err
	}
	state, err := b.follower.BuildState(b.signers.GetPolicy(), signed.Checkpoint)
	if err == nil && signed.Statement != nil {
		state, err = state.AttachStatement(b.signers.GetPolicy(), signed.Statement, signed.ShardRoots)
	}
	if err == nil {
		b.tracker.advanceState(state)
	}
	return err
}

// adoptMeshState takes the nodes' state if the last crawl showed a newer one.
// The loader checks every record against it.
func (b *bridge) adoptMeshState(ctx context.Context) error {
	nodes, err := b.waitForNodes(ctx)
	version := b.tracker.getState().Version()
	isNewer := func(node crawl.Node) bool { return node.Status != nil && node.Status.Version.IsNewerThan(version) }
	if err != nil || !slices.ContainsFunc(nodes, isNewer) {
		return err
	}
	state, err := b.mesh.FetchState(ctx, nodes)
	if err == nil {
		err = errors.Join(b.signers.Extend(state.Rotations()), b.signers.GetPolicy().Verify(state.Checkpoint()))
	}
	if err == nil {
		b.tracker.advanceState(state)
	}
	return err
}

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
				if _, err := b.mesh.OfferItems(ctx, nodes[index].Contact, state, nil); err == nil && acceptedCount.Add(1) == quorum {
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
