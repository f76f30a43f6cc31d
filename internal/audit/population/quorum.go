package population

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// This file decides from a poll whether an observer is on the larger side of any partition.

// DetectionPeriod is the time within which most nodes of a minority set wire.FlagCutOff.
const DetectionPeriod = time.Minute

const (
	// Under 1 in cutOffDivisor nodes that have been cut off show outages of their own links, and no partition.
	cutOffDivisor = 4
	// The youngest 1 in outlierDivisor of those may be newcomers whose own links were down.
	outlierDivisor = 10
	// startSpreadSeconds covers the duration of a poll, and the start of a fleet.
	startSpreadSeconds = 10
)

// GetSize returns the size of the panel's node list, for a later ReachesSize.
func (p Panel) GetSize() network.MeshSize {
	size := network.MeshSize{NodeCount: p.ListedCount}
	if p.HasSurplus() {
		size.KeyCount = p.CountKeys()
	}
	return size
}

// ReachesSize reports whether the observer reaches a quorum of a mesh of size. Half of a large subnet has the
// weight of the whole once a crawl omits the rest, so the crawl must also list over half of the keys.
func (p Poll) ReachesSize(size network.MeshSize) bool {
	return placement.HasQuorum(p.CountReached(), size.NodeCount) && (size.KeyCount == 0 || 2*p.CountKeys() > size.KeyCount)
}

// MatchesStatedSize is ReachesSize for an observer without a history. If no size is stated, only the nodes
// can show a partition of over placement.PartitionWindow, and they cannot tell whether it has healed.
func (p Poll) MatchesStatedSize(size network.MeshSize) bool {
	return p.ReachesSize(size) && (size.NodeCount > 0 || !p.IsLossReported())
}

// ReachesSizeWithoutNewcomers is MatchesStatedSize, except that new nodes cannot give a quorum to the smaller
// side of a partition.
func (p Poll) ReachesSizeWithoutNewcomers(size network.MeshSize) bool {
	return p.MatchesStatedSize(size) && placement.HasQuorum(p.CountWithoutNewcomers(math.MaxInt64), size.NodeCount)
}

// CountWithoutNewcomers is CountReached, unless many nodes have been cut off within the latest duration. It then counts
// only those, and the nodes that have run as long as the youngest tenth of them and long enough to notice a partition.
func (p Poll) CountWithoutNewcomers(duration time.Duration) int {
	isAffected := func(status *wire.Status) bool {
		return isMinority(status) || status.CutOffUptime > 0 && getConnectedTime(status) <= duration
	}
	var affectedUptimes []uint32
	for index := range p.answers {
		if status := &p.answers[index]; isAffected(status) {
			affectedUptimes = append(affectedUptimes, status.Uptime)
		}
	}
	if len(affectedUptimes) == 0 || len(affectedUptimes)*cutOffDivisor < len(p.answers) {
		return p.CountReached()
	}
	slices.Sort(affectedUptimes)
	youngUptime := affectedUptimes[len(affectedUptimes)/outlierDivisor]
	minUptime := max(int64(youngUptime)-startSpreadSeconds, int64(DetectionPeriod/time.Second))
	earlierCount := 0
	for index := range p.answers {
		if status := &p.answers[index]; isAffected(status) || int64(status.Uptime) >= minUptime {
			earlierCount++
		}
	}
	return p.CountReached() * earlierCount / len(p.answers)
}

// HasQuorum reports whether the observer is on the larger side of any partition of knownCount nodes.
func (p Poll) HasQuorum(knownCount int) bool {
	isCutOffReported := p.isMajority(func(status *wire.Status) bool { return status.Flags.Has(wire.FlagCutOff) })
	return placement.HasQuorum(p.CountReached(), max(knownCount, 1)) && !isCutOffReported
}

// GetReportedSize returns the median of the nodes' own peak counts, or 0.
func (p Poll) GetReportedSize() int {
	var reportedCounts []uint64
	for _, status := range p.answers {
		reportedCounts = append(reportedCounts, uint64(cmp.Or(status.KnownNodeCount, status.Density.StoringNodeCount)))
	}
	reportedCount := int(min(computeMedian(reportedCounts), MaxNodeCount))
	if p.HasSurplus() && reportedCount > 0 {
		reportedCount-- // A node counts itself even if it is surplus.
	}
	return reportedCount
}

// EstimateMeshSize returns the size of the mesh for an observer without a history. During
// a partition, the nodes still know of peers that a crawl finds silent and omits.
func (p Poll) EstimateMeshSize() int {
	return max(p.ListedCount, p.GetReportedSize())
}

// IsLossReported reports whether most answers are from nodes that have been cut off since their start.
// A mesh that has shrunk gradually, or through drains, has few of them.
func (p Poll) IsLossReported() bool {
	return p.isMajority(hasBeenCutOff)
}

func hasBeenCutOff(status *wire.Status) bool { return isMinority(status) || status.CutOffUptime > 0 }

// getConnectedTime returns the time since the node's start or the end of its latest cut-off.
func getConnectedTime(status *wire.Status) time.Duration {
	return time.Duration(int64(status.Uptime)-int64(status.CutOffUptime)) * time.Second
}

func isMinority(status *wire.Status) bool {
	return status.Flags.Has(wire.FlagCutOff | wire.FlagQuorumLost)
}

func (p Poll) isMajority(isCounted func(*wire.Status) bool) bool {
	count := 0
	for index := range p.answers {
		if isCounted(&p.answers[index]) {
			count++
		}
	}
	return 2*count > len(p.answers)
}
