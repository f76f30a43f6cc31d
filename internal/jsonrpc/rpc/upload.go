package rpc

import (
	"io"
	"sync"
	"time"
)

const (
	// largeUploadSize is the size from which requests can fill only half of the input budget, so that smaller ones pass them.
	largeUploadSize = 512 << 10
	// While other requests wait for input memory, one that holds some must deliver
	// uploadWindowSize bytes in each uploadWindowTimeout of reading, which is 0.5 Mbit/s.
	uploadWindowSize    = 128 << 10
	uploadWindowTimeout = 2 * time.Second
)

// uploadReader keeps a request that arrives slowly from delaying others.
type uploadReader struct {
	body            io.Reader
	reserved        *reservation
	setReadDeadline func(time.Time) error
	size            int
	// readDuration is the time spent in Read since size passed a multiple of uploadWindowSize.
	readDuration time.Duration
}

func (r *uploadReader) Read(buffer []byte) (int, error) {
	if r.reserved.size > 0 {
		defer r.watchRead()()
	}
	start := time.Now()
	count, err := r.body.Read(buffer[:min(len(buffer), uploadWindowSize)])
	if r.readDuration += time.Since(start); r.size%uploadWindowSize+count >= uploadWindowSize {
		r.readDuration = 0
	}
	if r.size += count; r.size > largeUploadSize {
		r.reserved.limit = inputBudgetSize / 2
	}
	return count, err
}

// watchRead fails the read in progress once it is overdue and another request waits for memory.
func (r *uploadReader) watchRead() (stopWatching func()) {
	finished, timer := make(chan struct{}), time.NewTimer(uploadWindowTimeout-r.readDuration)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for {
			select {
			case <-finished:
				return
			case <-timer.C:
			}
			if timer.Reset(uploadWindowTimeout / 2); r.reserved.account.budget.hasWaiters() {
				_ = r.setReadDeadline(time.Now()) // Only requests in memory lack deadlines.
			}
		}
	})
	return func() {
		close(finished)
		watcher.Wait()
	}
}
