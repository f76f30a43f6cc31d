package audit

import (
	"slices"
	"time"
)

const (
	// minReadLimit reads hide the round trips to a source.
	minReadLimit = 32
	// maxReadLimit reads of 700 ms, as with 30% of the nodes down, give 1,400 blocks/s.
	maxReadLimit = 1024
	// maxReadBytes bounds the blocks in memory.
	maxReadBytes = 64 << 20
	// toleratedQueueTime is what reads may take beyond twice their unloaded time.
	toleratedQueueTime = 50 * time.Millisecond
)

// readLimit is the number of blocks to read at once. Reads that queue for the link or a CPU
// retransmit, so it follows the time of the faster ones, which silent nodes do not lengthen.
type readLimit struct {
	value, maximum int
	// durations are those of the current round, which has value reads.
	durations    []time.Duration
	unloadedTime time.Duration
}

func newReadLimit(blockSize int) readLimit {
	return readLimit{value: minReadLimit, maximum: min(max(maxReadBytes/blockSize, minReadLimit), maxReadLimit)}
}

func (l *readLimit) recordRead(duration time.Duration) {
	if l.durations = append(l.durations, duration); len(l.durations) < l.value {
		return
	}
	slices.Sort(l.durations)
	lowerQuartile := max(l.durations[len(l.durations)/4], 1)
	l.durations = l.durations[:0]
	if l.unloadedTime == 0 || lowerQuartile < l.unloadedTime {
		l.unloadedTime = lowerQuartile
	}
	factor := min(max(float64(2*l.unloadedTime+toleratedQueueTime)/float64(lowerQuartile), 0.5), 2)
	l.value = min(max(int(factor*float64(l.value)), minReadLimit), l.maximum)
}
