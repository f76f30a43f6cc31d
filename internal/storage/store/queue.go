package store

import "sync"

// putRequest is one record of a Put call. err is final once done is closed.
type putRequest struct {
	record Record
	err    error
	done   chan struct{}
}

// putQueue is the FIFO of waiting records. Put blocks, so its callers bound the
// length. Any goroutine pushes; only the holder of writeLock peeks and pops.
type putQueue struct {
	mutex    sync.Mutex
	requests []*putRequest
}

func (q *putQueue) pushRequests(requests []*putRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requests = append(q.requests, requests...)
}

// peekRequest returns nil if the queue is empty.
func (q *putQueue) peekRequest() *putRequest {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.requests) == 0 {
		return nil
	}
	return q.requests[0]
}

func (q *putQueue) popRequest() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requests[0] = nil // The backing array must not retain the record's data.
	q.requests = q.requests[1:]
}
