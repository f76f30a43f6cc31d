package bridge

import (
	"context"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/placement"
)

// tickInterval is the resolution of the batch, retry and hedge delays.
const tickInterval = 25 * time.Millisecond

// dispatcher connects the scheduler to the clock, the other stages and the mesh.
type dispatcher struct {
	*bridge
	scheduler *scheduler
	state     *commitment.State
	results   chan transferResult
	offers    sync.WaitGroup
}

// runScheduler returns errRangePublished once a finite range is complete.
func (b *bridge) runScheduler(ctx context.Context) error {
	nodes, nodesChanged, err := b.nodes.waitForValue(ctx)
	if err != nil {
		return err
	}
	d := &dispatcher{
		bridge: b, scheduler: newScheduler(b.Network.SubnetLimits),
		results: make(chan transferResult, maxTransferCount*int(priorityCount)),
	}
	defer d.offers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	d.scheduler.setNodes(nodes, time.Now())
	ticks := time.Tick(tickInterval)
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-nodesChanged:
			nodes, nodesChanged, _ = b.nodes.waitForValue(ctx)
			d.scheduler.setNodes(nodes, time.Now())
		case added := <-b.tasks:
			d.refreshState()
			d.scheduler.addTask(added, time.Now())
			if added.priority == priorityBackfill {
				continue // It waits for a batch anyway.
			}
		case result := <-d.results:
			b.metrics.countTransfer(result)
			d.scheduler.finishTransfer(result, time.Now())
		case <-ticks:
			if status := b.tracker.getStatus(); status.Cursor > b.Last && status.InFlightCount == 0 {
				b.blockedState.setValue("")
				return errRangePublished
			}
			d.handleTick(time.Now())
		}
		d.refreshState()
		d.sendOffers(ctx)
	}
}

// refreshState makes d.state commit to every task of the scheduler.
func (d *dispatcher) refreshState() {
	if state := d.tracker.getState(); state != d.state {
		d.state = state
		d.scheduler.view.TargetCopies = d.Network.ComputeTargetCopies(state.Version().Size)
		d.scheduler.view.CoreRadius = placement.ComputeCoreRadius(d.scheduler.view.TargetCopies, len(d.scheduler.peers))
		d.scheduler.removeRevokedTasks(time.Now())
	}
}

func (d *dispatcher) handleTick(now time.Time) {
	// Unread results would make their transfers look overdue.
	if len(d.results) == 0 {
		for _, obsolete := range d.scheduler.hedgeTransfers(now) {
			obsolete.cancel()
		}
	}
	d.scheduler.resumeExpiredPeers(now)
	state := d.scheduler.getBlockedState()
	if state == StateMeshFull {
		d.tracker.restrictToOldest(now)
		d.scheduler.removeRevokedTasks(now)
	}
	if previous, _ := d.blockedState.getValue(); state == previous {
		return
	}
	d.blockedState.setValue(state)
	if state == "" {
		d.Logger.Info("publishing resumed")
	} else {
		d.Logger.Warn("publishing is blocked until nodes join", "reason", state, "node_count", len(d.scheduler.peers))
	}
}

func (d *dispatcher) sendOffers(ctx context.Context) {
	for _, started := range d.scheduler.startTransfers(time.Now()) {
		offerContext, cancel := context.WithCancel(ctx)
		started.cancel = cancel
		contact, state := started.peer.Contact, d.state
		d.offers.Go(func() {
			defer cancel()
			result, err := d.mesh.OfferItems(offerContext, contact, state, started.items)
			if err != nil {
				d.Logger.Debug("offer failed", "peer", contact, "record_count", len(started.items), "error", err)
			}
			d.results <- transferResult{started, result, err}
		})
	}
}
