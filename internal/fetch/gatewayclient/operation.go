package gatewayclient

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch/retry"
)

// ErrDeferred is the result of a Query.Accept that cannot judge a response yet.
var ErrDeferred = errors.New("the response cannot be judged yet")

// StartQuery returns an operation that asks one peer, probes the next ones, and asks a live one whenever an answer
// is overdue. It has no loop and no timer: call ReadResponses and Advance after each wake, and at the time that
// Advance returns. wake must not block. The caller decides when the query has timed out, and must call Close.
func (p *Pool) StartQuery(ctx context.Context, query Query, wake func()) *Operation {
	now := time.Now()
	o := &Operation{
		Query: query, pool: p, wake: wake,
		attempts: map[*Peer]*attempt{}, histories: map[*Peer]*peerHistory{}, progressSizes: map[int]int64{},
		startedAt: now, progressedAt: now, receivedAt: now,
		neededCount: 1, freeCount: 1 + query.SpareCount, lastErr: errors.New("no node answered"),
		allowance: retry.Allowance{Budget: cmp.Or(query.Budget, &p.budget), Account: query.Account},
	}
	o.ctx, o.cancel = context.WithCancel(ctx)
	if query.NeedsWitnesses {
		o.recordWitness(0)
	}
	p.update(func() { p.operations[o] = struct{}{} })
	return o
}

// ReadResponses passes the responses that have arrived to Query.Accept, and reports whether one has ended the query.
func (o *Operation) ReadResponses() (isFinal bool) {
	var completed []*attempt
	o.pool.update(func() {
		completed = o.completed
		o.completed = nil
	})
	for _, finished := range completed {
		if o.ctx.Err() == nil && o.attempts[finished.peer] == finished && o.finishAttempt(o.ctx, finished) {
			return true
		}
	}
	return false
}

// Advance sends the requests that are due, and returns when to call it again.
func (o *Operation) Advance() time.Time {
	if o.OnStep != nil {
		o.OnStep()
	}
	o.pool.mutex.Lock()
	defer o.pool.mutex.Unlock()
	now := time.Now()
	o.reviewAttempts(o.ctx, now)
	o.startLastAttempt(o.ctx, now)
	o.advanceRequests(o.ctx, now)
	return o.findNextCheckTime(o.ctx, now)
}

// GetDeadline returns when the timeouts of the Query end, unless it progresses.
func (o *Operation) GetDeadline() time.Time {
	o.pool.mutex.Lock()
	defer o.pool.mutex.Unlock()
	o.observeReceipts(time.Now())
	return o.getProgressDeadline(o.selectTimeout())
}

// HasConnection reports whether a peer has completed a handshake or has answered. It requires
// Query.MaxHandshakeTimeout.
func (o *Operation) HasConnection() bool {
	o.pool.mutex.Lock()
	defer o.pool.mutex.Unlock()
	return o.hasConnection || !o.isUnanswered()
}

// GetError returns the latest failure.
func (o *Operation) GetError() error { return o.lastErr }

// Close cancels the requests.
func (o *Operation) Close() {
	o.pool.update(func() {
		delete(o.pool.operations, o)
		o.cancelAttempts(o.listAttempts())
	})
	o.cancel()
}

// RunQuery runs a query that is no part of a fetch's state machine, until query.Accept ends it. After a timeout or
// the end of ctx, it returns the last failure. It calls the functions of query from the caller's goroutine.
func (p *Pool) RunQuery(ctx context.Context, query Query) error {
	woken := make(chan struct{}, 1)
	o := p.StartQuery(ctx, query, func() {
		select {
		case woken <- struct{}{}:
		default:
		}
	})
	defer o.Close()
	for !o.ReadResponses() {
		if ctx.Err() != nil || o.ProgressTimeout > 0 && !time.Now().Before(o.GetDeadline()) {
			return o.lastErr
		}
		select {
		case <-time.After(time.Until(o.Advance())):
		case <-woken:
		case <-ctx.Done():
		}
	}
	return nil
}
