package node

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/bootstrap"
	"github.com/nuvola-mesh/nuvola/internal/p2p/reachability"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// tickInterval is the resolution of status announcements.
	tickInterval = time.Second
	// probeCheckInterval is the resolution of routine probes. Those of one check share a wakeup.
	probeCheckInterval = 5 * time.Second
	// saveInterval bounds the age of the stored peers and state after a crash.
	saveInterval = 10 * time.Minute
	// catchUpRetryInterval is how often a syncing node checks whether it has caught up.
	catchUpRetryInterval = 200 * time.Millisecond
)

// joinMesh finds the node's neighbors and adopts their newest checkpoint. It
// returns false if ctx ended first.
func (n *node) joinMesh(ctx context.Context) bool {
	known, finder := routing.ConvertBootnodes(n.config.Network.Bootnodes), bootstrap.NewFinder(n.config.Network)
	if meshAddress := finder.FindIPv4Address(ctx, known); meshAddress.IsValid() {
		n.reachability.RequireIPv4(meshAddress)
	}
	known = append(known, n.table.ListContacts(func(*routing.Peer) bool { return true })...)
	discovery := &routing.Discovery{
		Prober:        n.prober,
		IsTableFilled: n.prober.ConfirmTable(),
		SelectSeeds: func(ctx context.Context) []wire.Contact {
			return finder.SelectContacts(ctx, n.endpoint, n.self.PublicKey, known)
		},
		PrepareJoin: n.reachability.CheckBeforeJoin,
	}
	n.tasks.Go(func() { n.followLeases(finder) })
	discovery.FindNeighbors(ctx)
	n.tasks.Go(func() { discovery.Run(n.ctx) })
	for !n.syncer.CatchUp(ctx) {
		n.prober.Refresh(routing.SampleSlice(n.table.ListContacts(func(peer *routing.Peer) bool { return peer.IsUnconfirmed }), 1)...)
		if !timing.Sleep(ctx, catchUpRetryInterval) {
			return false
		}
	}
	n.isCaughtUp.Store(true)
	n.tasks.Go(func() { n.syncer.Run(n.ctx) })
	n.tasks.Go(func() { n.shards.Run(n.ctx) })
	if n.reachability.GetState() == reachability.Unknown {
		n.reachability.Check(ctx)
	}
	n.repairer.RunPass(n.ctx)
	n.controller.UpdateLimits()
	n.hasJoined.Store(true)
	n.logger.Info("joined the mesh", "peers", n.table.CountUsable(time.Now()), "blocks", n.archive.GetState().Version().Size)
	n.tasks.Go(n.monitorDuplicates)
	n.tasks.Go(func() { timing.RepeatAligned(n.ctx, routing.PartnerSampleInterval, n.probeSamples) })
	n.saveMetadata()
	return true
}

// announceState gossips a checkpoint that the node has just adopted.
func (n *node) announceState(state *commitment.State) {
	n.nearCopies.ObserveState(state)
	n.recent.Headers.ObserveState(n.syncer.GetStateSource())
	n.recent.Slots.ObserveState()
	n.recent.Runs.ObserveState()
	if n.reachability.GetReachability() != wire.ReachabilityFailed {
		n.prober.Schedule(n.table.SelectGossipPeers(time.Now())...)
	}
}

func (n *node) startDueProbes() {
	n.prober.ScheduleRoutine(n.table.ListDueProbes(time.Now().Add(probeCheckInterval / 2))...)
}

func (n *node) probeSamples() {
	n.prober.Schedule(n.table.SamplePartner(time.Now())...)
	n.prober.Schedule(n.table.SampleAfterSilence(time.Now())...)
}

// runTick follows the uplink and the size of the mesh, and tells the neighbors about a change of status.
func (n *node) runTick() {
	n.server.ReleaseRecords()
	n.recent.Slots.UpdateEligibility()
	n.prober.Refresh(n.table.UpdateDensity(n.config.Network.ComputeTargetCopies(n.archive.GetState().Version().Size), time.Now())...)
	n.announceStatus()
	// No gossip reaches an unreachable node, but an entry node's browsers need each checkpoint.
	if n.config.HTTPListen != "" && n.reachability.GetState() != reachability.Reachable {
		n.prober.Refresh(n.table.SamplePeers(0, 0, 1, time.Now())...)
	}
}

func (n *node) saveMetadata() {
	if err := errors.Join(n.archive.Keeper.Persist(), n.savePeers()); err != nil {
		n.logger.Warn("saving metadata failed", "error", err)
	}
}
