package ethrpc

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-mesh/nuvola/internal/history/source"
)

const (
	// reservedRequestCount requests are not available to backfill: a poll and the read of a new block.
	reservedRequestCount = 2
	// maxBackfillDelay bounds each wait of backfill for other requests, so that they cannot starve it.
	maxBackfillDelay = 30 * time.Second
	// After maxBackfillFailureCount consecutive failures, a backfill request is retried like any other.
	// Polls alone can use up a low rate limit.
	maxBackfillFailureCount = 4
)

// scheduler orders the requests of a caller, and makes those of source.MarkBackfill yield to the others.
type scheduler struct {
	requestTokens, backfillTokens *semaphore.Weighted
	// A retry token is held by one rate-limited goroutine until its calls are
	// complete. The others of its priority queue for it, so none of them starves.
	retryToken, backfillRetryToken *semaphore.Weighted
}

func newScheduler() *scheduler {
	return &scheduler{
		requestTokens:  semaphore.NewWeighted(maxConcurrentRequests),
		backfillTokens: semaphore.NewWeighted(maxConcurrentRequests - reservedRequestCount),
		retryToken:     semaphore.NewWeighted(1), backfillRetryToken: semaphore.NewWeighted(1),
	}
}

// acquireTokens takes one token of each semaphore in order, or none.
func acquireTokens(ctx context.Context, semaphores ...*semaphore.Weighted) (func(), error) {
	var acquired []*semaphore.Weighted
	releaseTokens := func() {
		for _, held := range acquired {
			held.Release(1)
		}
	}
	for _, next := range semaphores {
		if err := next.Acquire(ctx, 1); err != nil {
			releaseTokens()
			return nil, err
		}
		acquired = append(acquired, next)
	}
	return releaseTokens, nil
}

// startRequest waits until a request may run.
func (s *scheduler) startRequest(ctx context.Context) (finishRequest func(), err error) {
	if source.IsBackfill(ctx) {
		return acquireTokens(ctx, s.backfillTokens, s.requestTokens)
	}
	return acquireTokens(ctx, s.requestTokens)
}

// startRetries waits until a rate-limited request may be retried.
func (s *scheduler) startRetries(ctx context.Context) (finishRetries func(), err error) {
	if source.IsBackfill(ctx) {
		return acquireTokens(ctx, s.backfillRetryToken)
	}
	return acquireTokens(ctx, s.retryToken)
}

// delayBackfill keeps an attempt of backfill from using the allowance for which other requests are waiting.
func (s *scheduler) delayBackfill(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxBackfillDelay)
	defer cancel()
	if s.retryToken.Acquire(ctx, 1) == nil {
		s.retryToken.Release(1)
	}
}
