package netsim

import (
	"cmp"
	"container/heap"
	"time"
)

// Timeline holds values until they are due. Values with the same due time keep
// their order. The zero value is empty.
type Timeline[T any] struct {
	events     eventHeap[T]
	addedCount uint64
}

// Add schedules value.
func (t *Timeline[T]) Add(due time.Duration, value T) {
	t.addedCount++
	// heap.Push would allocate for its interface argument.
	t.events = append(t.events, event[T]{due, t.addedCount, value})
	heap.Fix(&t.events, len(t.events)-1)
}

// GetNextTime returns the earliest due time, unless t is empty.
func (t *Timeline[T]) GetNextTime() (due time.Duration, exists bool) {
	if len(t.events) == 0 {
		return 0, false
	}
	return t.events[0].due, true
}

// PopDue removes the earliest value if it is due at now.
func (t *Timeline[T]) PopDue(now time.Duration) (value T, isDue bool) {
	if len(t.events) == 0 || t.events[0].due > now {
		return value, false
	}
	value = t.events[0].value
	heap.Pop(&t.events)
	return value, true
}

type event[T any] struct {
	due      time.Duration
	sequence uint64
	value    T
}

type eventHeap[T any] []event[T]

func (h eventHeap[T]) Len() int      { return len(h) }
func (h eventHeap[T]) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap[T]) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].due, h[j].due), cmp.Compare(h[i].sequence, h[j].sequence)) < 0
}
func (h *eventHeap[T]) Push(value any) { *h = append(*h, value.(event[T])) }

// Pop returns nil, because its caller has read the value.
func (h *eventHeap[T]) Pop() any {
	lastIndex := len(*h) - 1
	clear((*h)[lastIndex:])
	*h = (*h)[:lastIndex]
	return nil
}
