package bridge

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/network"
)

// tickInterval is the resolution of the batch, retry and hedge delays.
const tickInterval = 25 * time.Millisecond

// dispatcher connects the scheduler to the clock, the other stages and the mesh.
type dispatcher struct {
	*bridge
	scheduler    *scheduler
	state        *commitment.State
	targetCopies int
	results      chan transferResult
	// current is the membership that the scheduler has.
	current membership
	// pollTime is the start of the latest poll, whose result arrives on pollResults while isPolling.
	pollTime    time.Time
	isPolling   bool
	pollResults chan bool
	requests    sync.WaitGroup
}

func (b *bridge) runScheduler(ctx context.Context) error {
	current, membershipChanged, err := b.membership.waitForValue(ctx)
	if err != nil {
		return err
	}
	d := &dispatcher{
		bridge: b, scheduler: newScheduler(b.Network.SubnetLimits),
		results: make(chan transferResult, maxTransferCount*int(priorityForwarded)+maxForwardCount),
		current: current, pollResults: make(chan bool, 1),
	}
	defer d.requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	d.refreshState()
	ticks := time.Tick(tickInterval)
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-membershipChanged:
			d.current, membershipChanged, _ = b.membership.waitForValue(ctx)
			d.scheduler.setMembership(d.current, d.targetCopies, time.Now())
		case hasQuorum := <-d.pollResults:
			d.isPolling = false
			d.scheduler.finishPoll(d.pollTime, hasQuorum, time.Now())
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
			d.handleTick(time.Now())
		}
		d.refreshState()
		d.sendOffers(ctx)
		d.startPoll(ctx, time.Now())
	}
}

// refreshState makes d.state commit to every task of the scheduler.
func (d *dispatcher) refreshState() {
	if state := d.tracker.getState(); state != d.state {
		d.state = state
		if targetCopies := d.Network.ComputeTargetCopies(state.Version().Size); targetCopies != d.targetCopies {
			d.targetCopies = targetCopies
			d.scheduler.setMembership(d.current, targetCopies, time.Now())
		}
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
	d.isCutOff.Store(d.scheduler.isCutOff())
	state := d.scheduler.getBlockedState()
	if state == StateCutOff && d.current.rule.knownCount < network.SavedCopies {
		state = StateTooFewNodes
	}
	// The units of a shared range have no order of age.
	isOrdered := state == StateMeshFull && d.shared == nil
	if isOrdered {
		d.tracker.restrictToOldest(now)
	}
	if d.hasRevokedClaims.Swap(false) || isOrdered {
		d.scheduler.removeRevokedTasks(now)
	}
	if previous, _ := d.blockedState.getValue(); state == previous {
		return
	}
	d.blockedState.setValue(state)
	switch state {
	case "":
		d.Logger.Info("publishing resumed")
	case StateCutOff:
		d.Logger.Warn("the bridge is cut off from most of the mesh: it sends blocks, but reports none as saved; "+
			"if those nodes are permanently lost, restart it with --expected-nodes",
			"known_node_count", d.current.rule.knownCount)
	default:
		d.Logger.Warn("publishing is blocked until more nodes confirm offers", "reason", state, "node_count", len(d.scheduler.peers))
	}
}

func (d *dispatcher) startPoll(ctx context.Context, now time.Time) {
	if d.isPolling || now.Sub(d.pollTime) < pollInterval || !d.scheduler.needsPoll() {
		return
	}
	d.isPolling, d.pollTime = true, now
	panel, rule := d.current.poll.Panel, d.current.rule
	d.requests.Go(func() { d.pollResults <- rule.isMetBy(panel.PollUntil(ctx, d.mesh, rule.isMetBy)) })
}

func (d *dispatcher) sendOffers(ctx context.Context) {
	for _, started := range d.scheduler.startTransfers(time.Now()) {
		offerContext, cancel := context.WithCancel(ctx)
		started.cancel = cancel
		contact, state := started.peer.Contact, d.state
		sendOffer := func() (replication.Result, error) { return d.offerItems(offerContext, contact, state, started.items) }
		if started.forwarder != nil {
			forwarder := started.forwarder.Contact
			sendOffer = func() (replication.Result, error) {
				return d.forwardItems(offerContext, forwarder, contact, started.items, started.timeout)
			}
		}
		d.requests.Go(func() {
			defer cancel()
			result, err := sendOffer()
			if err != nil {
				d.Logger.Debug("offer failed", "peer", contact, "record_count", len(started.items), "error", err)
			}
			d.results <- transferResult{started, result, err}
		})
	}
}

// forwardItems has forwarder offer items to recipient. It also pings recipient, because a relayed proof shows
// only a key, and the subnet limits count addresses. The error and the status are those of the ping.
func (b *bridge) forwardItems(
	ctx context.Context, forwarder, recipient wire.Contact, items []replication.Item, timeout time.Duration,
) (replication.Result, error) {
	result := replication.Result{Outcomes: make([]replication.Outcome, len(items))}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		result.Status, err = b.mesh.PingNode(ctx, recipient)
		return err
	})
	forwardContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	isConfirmed, err := b.mesh.RequestForward(forwardContext, forwarder, recipient, items)
	if err != nil {
		b.Logger.Debug("forwarding failed", "forwarder", forwarder, "peer", recipient, "error", err)
	}
	for index := range isConfirmed {
		if isConfirmed[index] {
			result.Outcomes[index] = replication.OutcomeConfirmed
		}
	}
	if err := group.Wait(); err != nil {
		return replication.Result{}, err
	}
	return result, nil
}
