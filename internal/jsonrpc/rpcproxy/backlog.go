package rpcproxy

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"maps"
	"slices"
	"sync"
)

// maxBacklogSize holds the logs of about 30 mainnet blocks.
const maxBacklogSize = 32 << 20

// eventBacklog holds the events that clients have not read yet, for all subscriptions.
// Above maxBacklogSize, it closes the connection with the most bytes. The zero value is ready to use.
type eventBacklog struct {
	mutex  sync.Mutex
	size   int
	queues map[*eventQueue]bool
}

// eventQueue belongs to one subscription. The mutex of its eventBacklog guards it.
type eventQueue struct {
	events []json.RawMessage
	size   int
	pushed chan struct{}
	// connection is the client's. Closing it ends its subscriptions.
	connection io.Closer
}

func (b *eventBacklog) addQueue(connection io.Closer) *eventQueue {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.queues == nil {
		b.queues = map[*eventQueue]bool{}
	}
	queue := &eventQueue{pushed: make(chan struct{}, 1), connection: connection}
	b.queues[queue] = true
	return queue
}

func (b *eventBacklog) removeQueue(queue *eventQueue) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.removeQueueLocked(queue)
}

func (b *eventBacklog) removeQueueLocked(queue *eventQueue) {
	delete(b.queues, queue)
	b.size -= queue.size
	queue.events, queue.size = nil, 0
}

func (b *eventBacklog) pushEvent(queue *eventQueue, event json.RawMessage) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.queues[queue] {
		return
	}
	queue.events = append(queue.events, event)
	queue.size += len(event)
	for b.size += len(event); b.size > maxBacklogSize; {
		b.closeLargestLocked()
	}
	select {
	case queue.pushed <- struct{}{}:
	default:
	}
}

func (b *eventBacklog) closeLargestLocked() {
	sizes := map[io.Closer]int{}
	for queue := range b.queues {
		sizes[queue.connection] += queue.size
	}
	largest := slices.MaxFunc(slices.Collect(maps.Keys(sizes)), func(x, y io.Closer) int { return cmp.Compare(sizes[x], sizes[y]) })
	_ = largest.Close() // It may be closed already.
	for queue := range b.queues {
		if queue.connection == largest {
			b.removeQueueLocked(queue)
		}
	}
}

// releaseEvent removes the oldest event of queue, after it has been written.
func (b *eventBacklog) releaseEvent(queue *eventQueue) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(queue.events) > 0 {
		queue.size -= len(queue.events[0])
		b.size -= len(queue.events[0])
		queue.events[0] = nil
		queue.events = queue.events[1:]
	}
}

// peekEvent waits for the oldest event of queue. It returns nil once ctx is done.
func (b *eventBacklog) peekEvent(ctx context.Context, queue *eventQueue) (event json.RawMessage) {
	for {
		b.mutex.Lock()
		if len(queue.events) > 0 {
			event = queue.events[0]
		}
		b.mutex.Unlock()
		if event != nil {
			return event
		}
		select {
		case <-queue.pushed:
		case <-ctx.Done():
			return nil
		}
	}
}
