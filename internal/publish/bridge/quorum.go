package bridge

import (
	"cmp"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/audit/population"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// No wait turns maxMinorityPercent of the known nodes, or fewer, into the whole
// mesh, so at most one side of a partition resumes.
const maxMinorityPercent = 50

// quorumRule judges polls.
type quorumRule struct {
	// knownCount is the size of the whole mesh, or 0 until a node has answered.
	knownCount int
	// ignoresFlags means that knownCount overrules the nodes' wire.FlagCutOff.
	ignoresFlags bool
	// isSizeUnknown means that knownCount may be the size of one side of a partition, so no poll has a quorum.
	isSizeUnknown bool
}

func (r quorumRule) isMetBy(poll population.Poll) bool {
	return !r.isSizeUnknown && (poll.HasQuorum(r.knownCount) || r.ignoresFlags && placement.HasQuorum(poll.CountReached(), r.knownCount))
}

// meshSize follows the size of the mesh through growth, churn and lasting losses, but not through partitions.
type meshSize struct {
	// knownCount starts as the stored or the operator's count.
	knownCount int
	// countsKeys means that knownCount has every key of each address, until a node has answered.
	countsKeys bool
	// countLimits are those of the latest poll with a quorum, or zero.
	countLimits network.SubnetLimits
	// keyCount is the number of listed nodes in that poll if some exceeded countLimits, or 0.
	keyCount int
	// validTime is when knownCount was last the size of the mesh, or zero if the bridge has not seen that itself.
	validTime time.Time
	// fileSize is that of the network file. It binds a starting bridge unless validTime is recent.
	fileSize network.MeshSize
	// firstPollTime is when a node first answered.
	firstPollTime time.Time
	// reportedCount is the largest size that the nodes have reported, until knownCount includes it. In a partition
	// they forget it.
	reportedCount int
	// isDraining has the nodes whose latest answer showed a drain, and that knownCount still includes.
	isDraining map[wire.Contact]bool
	// overrideEnd is when the nodes have forgotten a loss that the operator has confirmed.
	overrideEnd time.Time
	// peak is nil until a node has answered.
	peak *placement.PeakCount
	// lossTime is since when every poll has exceeded maxMinorityPercent without a quorum, or zero.
	lossTime time.Time
	// quorumTime is since when every poll has had a quorum, or zero. After population.DetectionPeriod it sets
	// isVerified: the bridge did not start in a minority, and relies on its own count.
	quorumTime time.Time
	isVerified bool
	// knowsMembers is true from a quorum until a poll without any answer. The bridge then tells new nodes by their keys.
	knowsMembers bool
	// earlierSize is knownCount at the latest quorum, or before the first poll added its new nodes.
	earlierSize int
}

// followWeights converts the known size to the weights of poll, whose list includes nodes that
// weighed keptCount at the latest quorum. It requires a new quorum, so that no change is applied twice.
func (s *meshSize) followWeights(poll population.Poll, keptCount int) {
	if !poll.HasSurplus() || poll.ListedCount >= keptCount {
		return
	}
	if rule := (quorumRule{knownCount: s.knownCount * poll.ListedCount / keptCount, ignoresFlags: s.isVerified}); rule.isMetBy(poll) {
		if s.knownCount, s.countLimits = rule.knownCount, poll.CountLimits; s.peak != nil {
			s.peak.ScaleCounts(poll.ListedCount, keptCount)
		}
	}
}

// subtractDrained removes from the known size the nodes that have gone silent after a drain. It
// requires a quorum of the remainder, so that drains cannot turn one side of a partition into the mesh.
func (s *meshSize) subtractDrained(poll population.Poll) {
	if s.isDraining == nil {
		s.isDraining = map[wire.Contact]bool{}
	}
	poll.UpdateDraining(s.isDraining)
	drained, drainedCount := poll.ListDrained(s.isDraining)
	if s.peak == nil || !placement.HasQuorum(poll.CountReached(), s.knownCount-drainedCount) || drainedCount >= s.knownCount {
		return
	}
	s.knownCount -= drainedCount
	s.peak.SubtractCount(drainedCount)
	for _, contact := range drained {
		delete(s.isDraining, contact)
	}
}

// mayStartInMinority reports whether the crawls since the start may show only the smaller side of a partition.
// See journal/starting-in-a-partition.md.
func (s *meshSize) mayStartInMinority(poll population.Poll, now time.Time) bool {
	if !s.overrideEnd.IsZero() {
		return false
	}
	// While the bridge was stopped, the mesh may have grown to the file's size and then split.
	expectedCount := 0
	if now.Sub(s.validTime) > placement.PartitionWindow {
		expectedCount = s.fileSize.NodeCount
	}
	if !placement.HasQuorum(poll.CountReached(), expectedCount) {
		return true
	}
	if !s.countsKeys {
		expectedCount = max(expectedCount, s.knownCount)
	}
	if s.needsNewcomers(poll, expectedCount, now) {
		return true
	}
	// The nodes decide whether keys are missing, because one address can add any number of them.
	isReached := poll.ReachesSize(network.MeshSize{KeyCount: s.keyCount})
	if s.knownCount == 0 {
		isReached = poll.MatchesStatedSize(s.fileSize)
	}
	return !isReached && (poll.IsLossReported() || now.Sub(s.firstPollTime) < population.DetectionPeriod)
}

// needsNewcomers reports whether poll includes nodes that have joined since a
// cut-off, and is a minority of expectedCount without them.
func (s *meshSize) needsNewcomers(poll population.Poll, expectedCount int, now time.Time) bool {
	earlierCount := poll.CountWithoutNewcomers(now.Sub(s.validTime))
	return earlierCount < poll.CountReached() && earlierCount*100 <= expectedCount*maxMinorityPercent
}

func (s *meshSize) resetPeak(knownCount int, now time.Time) {
	s.knownCount = knownCount
	s.peak = &placement.PeakCount{Window: placement.PartitionWindow}
	s.peak.ObserveCount(knownCount, now)
}

// recordQuorum keeps what a restart needs to know about a poll with a quorum, which began at pollTime.
func (s *meshSize) recordQuorum(poll population.Poll, pollTime time.Time) {
	s.countLimits = poll.CountLimits
	s.keyCount = poll.GetSize().KeyCount
	s.validTime = pollTime
	s.knowsMembers = true
	s.earlierSize = s.knownCount
}

// observePoll adds a complete poll, and returns the rule that applies until the next.
func (s *meshSize) observePoll(poll population.Poll, now time.Time) quorumRule {
	reachedCount, isOverridden := poll.CountReached(), now.Before(s.overrideEnd)
	if reachedCount > 0 {
		s.firstPollTime = cmp.Or(s.firstPollTime, now)
	} else {
		s.knowsMembers = false
	}
	if !s.knowsMembers && !isOverridden {
		s.reportedCount = max(s.reportedCount, poll.GetReportedSize())
	}
	if s.peak == nil && (reachedCount == 0 || s.mayStartInMinority(poll, now)) {
		knownCount := cmp.Or(max(s.knownCount, s.fileSize.NodeCount), reachedCount)
		return quorumRule{knownCount: knownCount, isSizeUnknown: true}
	}
	if s.peak == nil {
		if s.countsKeys {
			s.knownCount, s.countsKeys = poll.ConvertKeyCount(s.knownCount), false
		}
		if s.knownCount == 0 {
			s.validTime = s.firstPollTime
		}
		s.earlierSize = cmp.Or(s.knownCount, s.fileSize.NodeCount)
		if !isOverridden {
			s.knownCount = max(s.knownCount, poll.ListedCount)
		}
		s.resetPeak(s.knownCount, now)
	}
	if s.reportedCount > s.knownCount {
		s.resetPeak(s.reportedCount, now)
	}
	s.reportedCount = 0
	if !s.knowsMembers && s.overrideEnd.IsZero() && s.needsNewcomers(poll, min(s.earlierSize, s.knownCount), now) {
		return quorumRule{knownCount: s.knownCount, isSizeUnknown: true}
	}
	switch {
	case reachedCount*100 <= s.knownCount*maxMinorityPercent:
		s.lossTime = time.Time{}
	case placement.HasQuorum(reachedCount, s.knownCount) || !s.lossTime.IsZero() && now.Sub(s.lossTime) > placement.PartitionWindow:
		s.knownCount, s.lossTime = s.peak.ObserveCount(reachedCount, now), time.Time{}
	case s.lossTime.IsZero():
		s.lossTime = now
	}
	switch {
	case !poll.HasQuorum(s.knownCount):
		s.quorumTime = time.Time{}
	case s.quorumTime.IsZero():
		s.quorumTime = now
	case now.Sub(s.quorumTime) >= population.DetectionPeriod:
		s.isVerified = true
	}
	return quorumRule{knownCount: s.knownCount, ignoresFlags: isOverridden || s.isVerified}
}
