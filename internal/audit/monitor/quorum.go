package monitor

import (
	"time"

	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/audit/population"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// quorumTracker decides whether the monitor is on the larger side of any partition.
type quorumTracker struct {
	limits network.SubnetLimits
	// expectedSize applies until the first round with a quorum.
	expectedSize network.MeshSize
	// Only rounds with a quorum update peak, so a partition of any length stays visible.
	peak      placement.PeakCount
	peakCount int
}

func newQuorumTracker(config *network.Config, expectedNodeCount int) quorumTracker {
	tracker := quorumTracker{limits: config.SubnetLimits, expectedSize: config.ExpectedSize}
	tracker.peak.Window = placement.PartitionWindow
	if expectedNodeCount > 0 {
		tracker.expectedSize = network.MeshSize{NodeCount: expectedNodeCount}
	}
	return tracker
}

func (q *quorumTracker) selectPanel(listed []crawl.Node) population.Panel {
	return population.SelectPanel(listed, q.limits)
}

// hasQuorum ignores the nodes' own wire.FlagCutOff once a size is known. The loss of a whole region can set it.
func (q *quorumTracker) hasQuorum(poll population.Poll) bool {
	if q.peakCount == 0 && !poll.MatchesStatedSize(q.expectedSize) {
		return false
	}
	return placement.HasQuorum(poll.CountReached(), max(poll.EstimateMeshSize(), q.peakCount, 1))
}

// observePoll records a poll that had a quorum.
func (q *quorumTracker) observePoll(poll population.Poll, now time.Time) {
	q.peakCount = q.peak.ObserveCount(poll.CountReached(), now)
}
