package repair

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/population"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// A poll asks one peer in each of 256 cells of the ID space, so a crowd has only the votes of the cells that it fills.
	pollCellBits = 8
	// It ends early if all but one of its first firstWaveSize peers answer,
	// which has a probability of 0.03% on one half of a partition.
	firstWaveSize = 16
)

// updateQuorum decides from the table whether the node is cut off, and returns
// the number of nodes that it reaches. The caller holds the mutex.
func (r *Repairer) updateQuorum(now time.Time) (reachedCount int) {
	previous, reachedCount := r.GetSummary(), r.Table.EstimateStoringNodeCount(now)
	updated := previous
	updated.KnownNodeCount = r.nodeCount.ObserveCount(max(reachedCount, r.RestoredNodeCount), now)
	r.RestoredNodeCount = 0
	if previous.IsCutOff {
		updated.IsCutOff = !placement.CanRegainQuorum(reachedCount, updated.KnownNodeCount)
	} else {
		updated.IsCutOff = !placement.HasQuorum(reachedCount, updated.KnownNodeCount)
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
	return reachedCount
}

func (r *Repairer) areMostPartnersSilent(now time.Time) bool {
	var counts [placement.Dead + 1]int
	for peer := range r.Table.All() {
		if peer.IsPartner {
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

// PollQuorum reports whether the node reaches a quorum now. The table takes seconds to
// show a partition, so it pings a sample of the peers that the table lists as live.
func (r *Repairer) PollQuorum(ctx context.Context) bool {
	r.mutex.Lock()
	reachedCount, summary := r.updateQuorum(time.Now()), r.GetSummary()
	r.mutex.Unlock()
	if summary.IsCutOff {
		return false
	}
	var panel []wire.Contact
	for cell := range uint64(1 << pollCellBits) {
		panel = append(panel, r.Table.SamplePeers(cell<<(64-pollCellBits), pollCellBits, 1, time.Now())...)
	}
	routing.SampleSlice(panel, 0)
	// A small sample proves only that the node reaches most of its live peers, so those must be nearly all that it knew.
	waveSize := len(panel)
	if reachedCount*firstWaveSize >= summary.KnownNodeCount*(firstWaveSize-1) {
		waveSize = min(waveSize, firstWaveSize)
	}
	silentCount := r.countSilentPeers(ctx, panel[:waveSize])
	if waveSize < len(panel) && silentCount > 1 {
		silentCount += r.countSilentPeers(ctx, panel[waveSize:])
	}
	voterCount := len(panel) + 1 // The node reaches itself.
	return placement.HasQuorum(reachedCount*(voterCount-silentCount)/voterCount, summary.KnownNodeCount)
}

// countSilentPeers pings peers. It has the silent ones probed, so that later polls omit them.
func (r *Repairer) countSilentPeers(ctx context.Context, peers []wire.Contact) int {
	silent := slices.Clone(peers)
	for answered := range population.PingNodes(ctx, population.EndpointPinger{Endpoint: r.Endpoint}, peers) {
		silent = slices.DeleteFunc(silent, func(peer wire.Contact) bool { return peer == answered })
	}
	r.Prober.Schedule(silent...)
	return len(silent)
}
