package link

import (
	"math/bits"
	"net/netip"
	"sync"
	"time"
)

// batch holds consecutive packets to or from one peer.
type batch struct {
	data        []byte
	segmentSize int
	peer        netip.AddrPort
	// overhead is the size of the headers of each packet that data lacks.
	overhead int
	// deliver is called when the batch is due, and must free it.
	deliver func(*batch)
	// dueTime is set when the batch is scheduled.
	dueTime time.Time
}

// batchPools[i] holds batches whose buffer has a capacity of 1<<i bytes.
var batchPools [bits.UintSize]sync.Pool

func (b batch) cloneRange(start, end int) *batch {
	sizeClass := bits.Len(uint(end - start))
	clone, ok := batchPools[sizeClass].Get().(*batch)
	if !ok {
		clone = &batch{data: make([]byte, 0, 1<<sizeClass)}
	}
	b.data = append(clone.data[:0], b.data[start:end]...)
	*clone = b
	return clone
}

func (b *batch) free() {
	b.deliver = nil
	batchPools[bits.Len(uint(len(b.data)))].Put(b)
}

// splitIntoRuns calls pass with the size of each packet, and emit with a copy of
// each run of delivered packets whose due times ascend and differ by at most
// maxSpan. A run is due when its last packet is.
func (b batch) splitIntoRuns(maxSpan time.Duration, pass func(size int) (time.Duration, bool), emit func(time.Duration, *batch)) (runCount int) {
	if maxSpan == maxBatchSpan && len(b.data) <= maxShortBatchCount*b.segmentSize {
		maxSpan = maxShortBatchSpan
	}
	var start int
	var firstDue, lastDue time.Duration
	endRun := func(end int) {
		if start < end {
			emit(lastDue, b.cloneRange(start, end))
			runCount++
		}
		start = end
	}
	for offset := 0; offset < len(b.data); offset += b.segmentSize {
		due, isDelivered := pass(min(b.segmentSize, len(b.data)-offset) + b.overhead)
		if !isDelivered {
			endRun(offset)
			start += b.segmentSize
			continue
		}
		if start == offset || due < lastDue || due-firstDue > maxSpan {
			endRun(offset)
			firstDue = due
		}
		lastDue = due
	}
	endRun(len(b.data))
	return runCount
}
