package placement

import (
	"slices"
	"time"
)

// quorumPercent exceeds a half by more than the error of an estimated node
// count, so that at most one side of a partition has a quorum.
const quorumPercent = 60

// regainedQuorumPercent is higher, so that a count near quorumPercent does not toggle the
// quorum. It is below the share that a 30% outage leaves.
const regainedQuorumPercent = 65

// PartitionWindow is how long a node takes the loss of most nodes for a partition.
const PartitionWindow = 15 * time.Minute

// HasQuorum reports whether a party that reaches reachedCount of knownCount nodes is on the larger side of any partition.
func HasQuorum(reachedCount, knownCount int) bool {
	return reachedCount*100 >= knownCount*quorumPercent
}

// CanRegainQuorum is HasQuorum for a party that has lost its quorum.
func CanRegainQuorum(reachedCount, knownCount int) bool {
	return reachedCount*100 >= knownCount*regainedQuorumPercent
}

// PeakCount is the largest node count of the latest Window. A loss that lasts
// longer is no longer taken for a partition.
type PeakCount struct {
	Window time.Duration
	// samples have ascending times and descending counts.
	samples []countSample
}

type countSample struct {
	count int
	time  time.Time
}

// ObserveCount adds the count at now, and returns the peak.
func (p *PeakCount) ObserveCount(count int, now time.Time) int {
	p.samples = slices.DeleteFunc(p.samples, func(sample countSample) bool {
		return sample.count <= count || now.Sub(sample.time) > p.Window
	})
	p.samples = append(p.samples, countSample{count, now})
	return p.samples[0].count
}

// ScaleCounts multiplies the observed counts by numerator/denominator.
func (p *PeakCount) ScaleCounts(numerator, denominator int) {
	for index := range p.samples {
		p.samples[index].count = p.samples[index].count * numerator / denominator
	}
}

// SubtractCount lowers the observed counts by count.
func (p *PeakCount) SubtractCount(count int) {
	for index := range p.samples {
		p.samples[index].count -= count
	}
}

// GetPeak returns the peak. It requires a preceding ObserveCount.
func (p *PeakCount) GetPeak() int {
	return p.samples[0].count
}
