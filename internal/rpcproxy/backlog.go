package rpcproxy

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"
)

// maxBacklogSize holds the logs of about 30 mainnet blocks.
const maxBacklogSize = 32 << 20

var errSlowSubscriber = errors.New("the client reads its notifications too slowly")

// eventBacklog holds the events that clients have not read yet, for all subscriptions.
// Above maxBacklogSize, it cancels the one with the most bytes. The zero value is ready to use.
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
	cancel context.CancelCauseFunc
}

func (b *eventBacklog) addQueue(cancel context.CancelCauseFunc) *eventQueue {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.queues == nil {
		b.queues = map[*eventQueue]bool{}
	}
	queue := &eventQueue{pushed: make(chan struct{}, 1), cancel: cancel}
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
		largest := slices.MaxFunc(slices.Collect(maps.Keys(b.queues)), func(x, y *eventQueue) int { return cmp.Compare(x.size, y.size) })
		largest.cancel(errSlowSubscriber)
		b.removeQueueLocked(largest)
	}
	select {
	case queue.pushed <- struct{}{}:
	default:
	}
}

// popEvent waits for the oldest event of queue. It returns nil once ctx is done.
func (b *eventBacklog) popEvent(ctx context.Context, queue *eventQueue) (event json.RawMessage) {
	for {
		b.mutex.Lock()
		if len(queue.events) > 0 {
			event, queue.events[0] = queue.events[0], nil
			queue.events = queue.events[1:]
			queue.size -= len(event)
			b.size -= len(event)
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
