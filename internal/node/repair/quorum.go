package repair

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// A poll asks one peer in each of 256 cells of the ID space, so a crowd has only the votes of the cells that it fills.
	pollCellBits = 8
	// It asks only firstWaveSize of them if all but one of those answer,
	// which has a probability of 0.03% on one half of a partition.
	firstWaveSize = 16
	// firstWaveTimeout allows for lost pings before the other peers are asked.
	firstWaveTimeout = time.Second
	// maxPollRate, in pings per second, is under a tenth of a 5 Mbit/s uplink.
	maxPollRate = 256
)

// Quorum compares the nodes that a node reaches with those that it knew.
type Quorum struct {
	// IsCutOff is true while the node reaches only a minority of the mesh that it knew.
	IsCutOff bool
	// KnownNodeCount is the size of that mesh.
	KnownNodeCount int
	// ReportedNodeCount is KnownNodeCount in the weights of a crawl, which lists only live nodes.
	ReportedNodeCount int
	// PeakNodeCount is the largest size within placement.DeletionWindow, and at least KnownNodeCount.
	PeakNodeCount int
	// IsMinority is true while the node reaches no quorum of PeakNodeCount, or has InheritedFlags.
	IsMinority bool
	// cutOffNodeCount is the KnownNodeCount against which the node was cut off, until it regains a quorum of that or of PeakNodeCount.
	cutOffNodeCount int
	Inheritance
	// isSizeConfigured is MeshSize.IsConfigured, until the node has a quorum without the peers that have wire.SizeNew.
	isSizeConfigured bool
	// provisionalEndTime bounds updateInheritance's return to an inherited quorum.
	provisionalEndTime time.Time
}

// CanDelete reports whether the node is on the larger side of any partition of the latest placement.DeletionWindow.
func (q Quorum) CanDelete() bool {
	return !q.IsCutOff && !q.IsMinority
}

// GetFlags returns the wire.QuorumFlags that apply.
func (q Quorum) GetFlags() (flags wire.Flags) {
	if q.IsCutOff {
		flags |= wire.FlagCutOff
	}
	if q.IsMinority {
		flags |= wire.FlagMinority
	}
	if q.cutOffNodeCount > 0 {
		flags |= wire.FlagQuorumLost
	}
	return flags | q.InheritedFlags
}

// MeshSize is what a node keeps of its node counts across a restart.
type MeshSize struct {
	// KnownCount is Summary.KnownNodeCount.
	KnownCount int
	// PeakCount is the largest count within placement.DeletionWindow, last seen at PeakTime.
	PeakCount int
	PeakTime  time.Time
	// CutOffCount is the size of which the node has lost its quorum, or 0.
	CutOffCount int
	// KnownLimits and PeakLimits are the weights of KnownCount and PeakCount, or zero for the current ones.
	KnownLimits, PeakLimits network.SubnetLimits
	// KnownGroups and PeakGroups are the sizes of the addresses and subnets
	// of those counts, largest first, within a neighborhood of GroupDepth.
	KnownGroups, PeakGroups []placement.GroupPeak
	GroupDepth              int
	// IsConfigured means that the counts are the operator's, who has confirmed that the reached nodes are the mesh.
	IsConfigured bool
	Inheritance
}

// RestoreMeshSize applies the GetMeshSize of the previous run. Call it before the first pass.
func (r *Repairer) RestoreMeshSize(size MeshSize) {
	r.restoredNodeCount = size.KnownCount
	r.nodeCount.limits, r.deletionNodeCount.limits = size.KnownLimits, size.PeakLimits
	r.nodeCount.restoreGroups(size.KnownGroups, size.GroupDepth)
	r.deletionNodeCount.restoreGroups(size.PeakGroups, size.GroupDepth)
	r.deletionNodeCount.ObserveCount(size.PeakCount, size.PeakTime)
	r.summary.Store(&Summary{Quorum: Quorum{cutOffNodeCount: size.CutOffCount, Inheritance: size.Inheritance, isSizeConfigured: size.IsConfigured}})
}

// GetMeshSize returns the node counts of the latest pass.
func (r *Repairer) GetMeshSize() MeshSize {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	peakCount := r.deletionNodeCount.ObserveCount(0, time.Now())
	return MeshSize{
		KnownCount: r.nodeCount.GetPeak(), PeakCount: peakCount, PeakTime: r.deletionNodeCount.GetPeakTime(),
		CutOffCount: r.GetSummary().cutOffNodeCount, KnownLimits: r.nodeCount.limits, PeakLimits: r.deletionNodeCount.limits,
		KnownGroups: r.nodeCount.groups.ListPeaks(), PeakGroups: r.deletionNodeCount.groups.ListPeaks(), GroupDepth: r.nodeCount.groupDepth,
		Inheritance: r.GetSummary().Inheritance,
	}
}

// updateQuorum decides from the table whether the node is cut off, and returns
// the share on which a deletion depends. The caller holds the mutex.
func (r *Repairer) updateQuorum(now time.Time) meshShare {
	previous, census := r.GetSummary(), r.Table.TakeCensus(now)
	updated := previous
	r.nodeCount.ObserveCount(r.restoredNodeCount, now)
	r.restoredNodeCount = 0
	deletionCensus, establishedCensus := census, census.ExcludeNewNodes()
	if !updated.isSizeConfigured {
		deletionCensus = establishedCensus // Nodes that join the smaller side of a partition do not make it the larger.
	}
	recentShare, deletionShare := r.nodeCount.observeCensus(census, now), r.deletionNodeCount.observeCensus(deletionCensus, now)
	updated.isSizeConfigured = updated.isSizeConfigured && !placement.CanRegainQuorum(establishedCensus.NodeCount, deletionShare.knownCount)
	reachedCount := recentShare.reachedCount
	updated.KnownNodeCount = recentShare.knownCount
	crawledCount, _ := census.CountWithin(census.LiveLimits, nil)
	updated.ReportedNodeCount = updated.KnownNodeCount * crawledCount / census.NodeCount
	updated.PeakNodeCount = max(updated.KnownNodeCount, deletionShare.knownCount)
	if recentShare.isLessThan(deletionShare) {
		deletionShare = recentShare
	}
	updated.updateInheritance(r.Table, census.NodeCount, deletionShare.isQuorum(), now)
	updated.IsMinority = !deletionShare.isQuorum() || updated.InheritedFlags != 0
	if previous.IsCutOff {
		updated.IsCutOff = !placement.CanRegainQuorum(reachedCount, updated.KnownNodeCount)
	} else {
		updated.IsCutOff = !placement.HasQuorum(reachedCount, updated.KnownNodeCount)
	}
	if updated.IsCutOff {
		updated.cutOffNodeCount = max(updated.cutOffNodeCount, updated.KnownNodeCount)
	} else if !updated.IsMinority || placement.HasQuorum(census.CountShares(census.Limits, &r.deletionNodeCount.groups), updated.cutOffNodeCount) {
		updated.cutOffNodeCount = 0
	}
	// Silent partners show a partition within seconds, long before the node count does. They cannot
	// show its end, because a node that is cut off plans with other partners.
	r.isMajoritySilent = (r.isMajoritySilent || r.areMostPartnersSilent(now)) && r.areMostProbesFailing(now)
	updated.IsCutOff = updated.IsCutOff || r.isMajoritySilent
	r.summary.Store(&updated)
	if updated.IsCutOff != previous.IsCutOff {
		r.Logger.Info("the node's quorum changed; without one it deletes nothing and limits repair",
			"has_quorum", !updated.IsCutOff, "reached_nodes", reachedCount, "known_nodes", updated.KnownNodeCount)
		r.invalidatePlans()
	}
	if updated.IsMinority && !updated.IsCutOff && (previous.IsCutOff || !previous.IsMinority) {
		r.Logger.Warn("the node reaches only a minority of the past week's mesh, and deletes nothing; if those nodes are permanently lost, restart it with --expected-nodes",
			"reached_nodes", deletionShare.reachedCount, "peak_nodes", updated.PeakNodeCount)
	}
	return deletionShare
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

// areMostProbesFailing reports whether the suspected peers outnumber those that have answered since. It releases
// the few nodes that lose most of their partners in a smaller outage, whose records need repair the most.
func (r *Repairer) areMostProbesFailing(now time.Time) bool {
	var failureTimes, answerTimes []time.Time
	for peer := range r.Table.All() {
		if peer.IsSurplus() {
			continue
		}
		switch peer.GetLiveness(now) {
		case placement.Live:
			answerTimes = append(answerTimes, peer.LastSeen)
		case placement.Suspected:
			failureTimes = append(failureTimes, peer.DownSince)
		}
	}
	if len(failureTimes) == 0 {
		return false
	}
	slices.SortFunc(failureTimes, time.Time.Compare)
	return len(failureTimes) > len(slices.DeleteFunc(answerTimes, failureTimes[len(failureTimes)/2].After))
}

// quorumPoll decides from pings whether the node reaches a quorum now. The table takes seconds to show a partition.
type quorumPoll struct {
	// panel is a sample of the peers that the table lists as live. The first askedCount of them are pinged.
	panel      []wire.Contact
	askedCount int
	// meshShare has the table's estimates for the whole mesh.
	meshShare
}

func (r *Repairer) planPoll() *quorumPoll {
	r.mutex.Lock()
	poll := &quorumPoll{meshShare: r.updateQuorum(time.Now())}
	r.mutex.Unlock()
	for cell := range uint64(1 << pollCellBits) {
		poll.panel = append(poll.panel, r.Table.SamplePeers(cell<<(64-pollCellBits), pollCellBits, 1, time.Now())...)
	}
	routing.SampleSlice(poll.panel, 0)
	// A small sample proves only that the node reaches most of its live peers, so those must be nearly all that it knew.
	poll.askedCount = len(poll.panel)
	if poll.reachedCount*firstWaveSize >= poll.knownCount*(firstWaveSize-1) {
		poll.askedCount = min(poll.askedCount, firstWaveSize)
	}
	return poll
}

func (p *quorumPoll) getAskedPeers() []wire.Contact {
	return p.panel[:p.askedCount]
}

func (p *quorumPoll) getPingInterval() time.Duration {
	return max(heartbeatInterval, time.Duration(p.askedCount)*time.Second/maxPollRate)
}

// hasQuorum returns the result if silentCount of the asked peers are silent.
func (p *quorumPoll) hasQuorum(silentCount int) bool {
	if p.askedCount < len(p.panel) && silentCount > 1 {
		return false
	}
	voterCount := len(p.panel) + 1 // The node reaches itself.
	return placement.HasQuorum(p.reachedCount*(voterCount-silentCount)/voterCount, p.knownCount)
}
