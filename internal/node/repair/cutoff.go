package repair

import (
	"context"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/liveness"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

// A table drops the other side of a long partition. After a cut-off, the node probes one dropped peer at intervals
// of 1/mergeBackoffDivisor of the time since, and at least minMergeInterval: 36 s after an hour.
const (
	minMergeInterval    = 5 * time.Second
	mergeBackoffDivisor = 100
)

// Connectivity compares the nodes that a node reaches with those that it knew. None of it is stored.
type Connectivity struct {
	// IsCutOff is true while the node reaches only a minority of KnownNodeCount.
	IsCutOff bool
	// CutOffEndTime is when IsCutOff last became false, or zero.
	CutOffEndTime time.Time
	// KnownNodeCount is the largest size of the mesh within placement.PartitionWindow.
	KnownNodeCount int
	// ReportedNodeCount is KnownNodeCount in the weights of a crawl, which lists only live nodes.
	ReportedNodeCount int
}

// updateConnectivity decides from the table whether the node is cut off. The caller holds the mutex.
func (r *Repairer) updateConnectivity(now time.Time) Connectivity {
	previous := r.GetSummary().Connectivity
	if previous.KnownNodeCount == 0 {
		r.nodeCount.ObserveCount(r.ExpectedNodeCount, now)
	}
	census := r.Table.TakeCensus(now)
	share := r.nodeCount.observeCensus(census, now)
	crawledCount, _ := census.CountWithin(census.LiveLimits, nil)
	updated := Connectivity{
		IsCutOff:          !share.isQuorum(),
		CutOffEndTime:     previous.CutOffEndTime,
		KnownNodeCount:    share.knownCount,
		ReportedNodeCount: share.knownCount * crawledCount / census.NodeCount,
	}
	if previous.IsCutOff {
		updated.IsCutOff = !placement.CanRegainQuorum(share.reachedCount, share.knownCount)
	}
	// Silent partners are the first sign of a partition, but too few for a verdict: a 30%
	// outage silences most of 20 in 2% of the nodes. So they only make the node count its neighbors now.
	wasMajoritySilent := r.isMajoritySilent
	r.isMajoritySilent = r.areMostPartnersSilent(now)
	isLossSuspected := updated.IsCutOff || r.isMajoritySilent && !wasMajoritySilent
	if isLossSuspected && !previous.IsCutOff && !liveness.IsEndpointLate(r.Endpoint) {
		r.probeNeighbors(now)
	}
	if updated.IsCutOff == previous.IsCutOff {
		return updated
	}
	if previous.IsCutOff {
		updated.CutOffEndTime = now
		for _, known := range r.partners {
			known.hasNewStatus = true // It may accept the records that it declined during the cut-off.
		}
	}
	r.Logger.Info("the node's connectivity changed; while cut off it deletes nothing, and repairs only to 8 copies",
		"is_cut_off", updated.IsCutOff, "reached_nodes", share.reachedCount, "known_nodes", share.knownCount)
	r.invalidatePlans()
	return updated
}

// probeNeighbors finds the dead among the next owners at once, within the prober's
// budget. They are no partners, and an offer to each in turn would wait for its timeout.
func (r *Repairer) probeNeighbors(now time.Time) {
	for _, peer := range r.Table.CopyNeighborhood() {
		if peer.IsUsable(now) && !peer.IsPartner && now.Sub(peer.LastSeen) >= liveness.SweepMinAge {
			r.Prober.Schedule(peer.Contact)
		}
	}
}

// isMergeProbeDue reports whether to probe a dropped peer, if the previous such probe was at probeTime.
func (c Connectivity) isMergeProbeDue(probeTime, now time.Time) bool {
	if c.IsCutOff {
		return true
	}
	return !c.CutOffEndTime.IsZero() && now.Sub(probeTime) >= now.Sub(c.CutOffEndTime)/mergeBackoffDivisor
}

// probeDroppedPeers lets the sides of a long partition merge. It runs until ctx ends.
func (r *Repairer) probeDroppedPeers(ctx context.Context) {
	var probeTime time.Time
	timing.RepeatAligned(ctx, minMergeInterval, func() {
		if now := time.Now(); r.GetSummary().isMergeProbeDue(probeTime, now) {
			probeTime = now
			r.Prober.ProbeDropped()
		}
	})
}

func (r *Repairer) areMostPartnersSilent(now time.Time) bool {
	var counts [placement.Dead + 1]int
	for peer := range r.Table.All() {
		if peer.IsPartner && !peer.IsSurplus() {
			counts[peer.GetLiveness(now)]++
		}
	}
	return counts[placement.Suspected] > counts[placement.Live]
}
