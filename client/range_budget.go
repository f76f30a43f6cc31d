package client

import (
	"context"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch"
)

const (
	// maxPipelineBytes bounds the pieces of a range that are arriving or wait for the caller, apart from the next one.
	maxPipelineBytes = 64 << 20
	// leadingBytes of it are reserved for the pieces that are next in order, whose sizes may become known last.
	leadingBytes = 16 << 20
)

// rangeSlot is one block of a pipeline.
type rangeSlot struct {
	number    uint64
	queueTime time.Time
	getTile   func() *fetch.Result
	// result receives the outcome of a fetch that was not deferred.
	result chan rangeResult

	// Only the goroutine of FetchRange uses these.
	cancel    context.CancelFunc
	startTime time.Time

	// The mutex of the slotQueue guards these. size is 0 until it is known.
	size, chargedSize int
	isDeferred        bool
}

// slotQueue has the blocks of a pipeline in order, and charges their sizes to maxPipelineBytes. It is safe for concurrent use.
type slotQueue struct {
	mutex                      sync.Mutex
	slots                      []*rangeSlot
	chargedSize, deferredCount int
	// deferred is signaled when a slot has been deferred.
	deferred chan struct{}
}

func (q *slotQueue) addSlot(slot *rangeSlot) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.slots = append(q.slots, slot)
}

// listSlots also reports whether any is deferred. The caller must not modify the result.
func (q *slotQueue) listSlots() (slots []*rangeSlot, hasDeferred bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.slots, q.deferredCount > 0
}

func (q *slotQueue) removeFirst() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.chargedSize -= q.slots[0].chargedSize
	q.slots[0], q.slots = nil, q.slots[1:]
}

// chargeSize reports whether slot may occupy size bytes, in place of its previous charge.
func (q *slotQueue) chargeSize(slot *rangeSlot, size int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	slot.size = size
	return q.chargeSlot(slot)
}

// raiseCharge is chargeSize for an estimate, which never lowers an earlier one: a deferred slot knows its decoded size.
func (q *slotQueue) raiseCharge(slot *rangeSlot, size int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	slot.size = max(slot.size, size)
	return q.chargeSlot(slot)
}

// chargeSlot requires the mutex.
func (q *slotQueue) chargeSlot(slot *rangeSlot) bool {
	leadingSize := 0
	if q.chargedSize+slot.size > maxPipelineBytes-leadingBytes {
		for _, earlier := range q.slots[:slot.number-q.slots[0].number] {
			leadingSize += earlier.size
		}
	}
	return q.tryCharge(slot, leadingSize)
}

// tryCharge requires the mutex. leadingSize is that of the earlier slots.
func (q *slotQueue) tryCharge(slot *rangeSlot, leadingSize int) bool {
	total, limit := q.chargedSize-slot.chargedSize+slot.size, maxPipelineBytes-leadingBytes
	if leadingSize+slot.size <= leadingBytes {
		limit = maxPipelineBytes
	}
	if total > limit && slot.size > slot.chargedSize && slot != q.slots[0] {
		return false
	}
	q.chargedSize, slot.chargedSize = total, slot.size
	return true
}

// deferSlot releases the charge of a slot whose fetch has ended without an outcome.
func (q *slotQueue) deferSlot(slot *rangeSlot) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.chargedSize, slot.chargedSize, slot.isDeferred = q.chargedSize-slot.chargedSize, 0, true
	q.deferredCount++
	select {
	case q.deferred <- struct{}{}:
	default:
	}
}

// resumeSlots returns those deferred slots among the first depth that have room, in order.
func (q *slotQueue) resumeSlots(depth int) (resumed []*rangeSlot) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	leadingSize := 0
	for _, slot := range q.slots[:min(depth, len(q.slots))] {
		if q.deferredCount == 0 || slot.isDeferred && !q.tryCharge(slot, leadingSize) {
			break
		}
		if leadingSize += slot.size; slot.isDeferred {
			slot.isDeferred, q.deferredCount, resumed = false, q.deferredCount-1, append(resumed, slot)
		}
	}
	return resumed
}
