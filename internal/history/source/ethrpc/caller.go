package ethrpc

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// maxBatchSize is a tenth of geth's limit and within that of most providers.
	maxBatchSize = 100
	// maxConcurrentRequests keeps a bridge's parallel reads from starving the
	// full node's other clients.
	maxConcurrentRequests = 16
	// requestTimeout is twice geth's own limit, so geth's error arrives first.
	requestTimeout = time.Minute
	// pollTimeout applies to the first attempt of at most maxPollCallCount calls with
	// small replies, so that a dead connection does not make the checkpoint expire.
	pollTimeout      = 10 * time.Second
	maxPollCallCount = 4
)

// errNullResult means that the server does not have the requested object.
var errNullResult = errors.New("not found at the endpoint")

// call is one JSON-RPC call. result is a pointer to decode the reply into.
type call struct {
	result    any
	method    string
	arguments []any
	reply     json.RawMessage
}

func newCall(result any, method string, arguments ...any) *call {
	return &call{result: result, method: method, arguments: arguments}
}

// caller sends calls in batches, with retries, within the server's limits.
type caller struct {
	endpoint  *endpoint
	client    *rpc.Client
	scheduler *scheduler
	// attemptCount is constant once Open has returned.
	attemptCount int
	batchLimit   batchLimit
}

func newCaller(ctx context.Context, target *endpoint) (*caller, error) {
	client, err := rpc.DialOptions(ctx, target.origin, rpc.WithHTTPClient(&http.Client{Transport: target}))
	if err != nil {
		return nil, err
	}
	return &caller{
		endpoint:     target,
		client:       client,
		scheduler:    newScheduler(),
		attemptCount: openAttemptCount,
	}, nil
}

func (c *caller) closeConnections() {
	c.client.Close()
	c.endpoint.transport.CloseIdleConnections()
}

// executeCalls completes all calls and decodes their results.
func (c *caller) executeCalls(ctx context.Context, calls ...*call) error {
	if len(calls) == 0 {
		return nil
	}
	finishRequest, err := c.scheduler.startRequest(ctx)
	if err != nil {
		return err
	}
	defer finishRequest()
	if err := c.collectReplies(ctx, calls); err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	for _, completed := range calls {
		if string(completed.reply) == "null" {
			return c.wrapError(completed, errNullResult)
		}
		if err := json.Unmarshal(completed.reply, completed.result); err != nil {
			return c.wrapError(completed, err)
		}
	}
	return nil
}

// collectReplies sends the pending calls, and again those that fail.
func (c *caller) collectReplies(ctx context.Context, pending []*call) error {
	failureCount, batchSize, isRateLimited := 0, maxBatchSize, false
	isYielding := source.IsBackfill(ctx)
	wasRefused := false
	for len(pending) > 0 {
		if isYielding {
			c.scheduler.delayBackfill(ctx)
		}
		batch := pending[:min(len(pending), batchSize, c.batchLimit.getSize())]
		failed, err := c.sendBatch(ctx, batch, selectTimeout(batch, failureCount))
		pending = slices.Concat(failed, pending[len(batch):])
		if len(failed) < len(batch) {
			failureCount = 0
		}
		if err == nil {
			c.batchLimit.recordSuccess(len(batch), wasRefused, time.Now())
			if wasRefused {
				batchSize = maxBatchSize // The limit applies from here on.
			}
			wasRefused = false
			continue
		}
		class := classifyFailure(err)
		if smallerSize := computeSmallerSize(len(batch), len(failed), err); smallerSize < len(batch) && class != failureRateLimit {
			batchSize = smallerSize
			wasRefused = true
			if class != failureTransient {
				continue
			}
		}
		failureCount++
		if class == failurePermanent || class == failureBatchSize {
			return c.wrapError(failed[0], err)
		}
		if failureCount == c.attemptCount {
			return fmt.Errorf("%w (%w)", c.wrapError(failed[0], err), source.ErrTransient)
		}
		retryTime := time.Now().Add(computeRetryDelay(err, failureCount))
		if class == failureRateLimit {
			// A batch above the server's burst size would never be admitted.
			batchSize = max(len(batch)/2, 1)
			wasRefused = false
			if !isRateLimited {
				finishRetries, err := c.scheduler.startRetries(ctx)
				if err != nil {
					return err
				}
				defer finishRetries()
				isRateLimited = true
			}
			if isYielding && failureCount >= maxBackfillFailureCount {
				finishRetries, err := acquireTokens(ctx, c.scheduler.retryToken)
				if err != nil {
					return err
				}
				defer finishRetries()
				isYielding = false
			}
		}
		if !timing.Sleep(ctx, time.Until(retryTime)) {
			return ctx.Err()
		}
	}
	return nil
}

func selectTimeout(batch []*call, failureCount int) time.Duration {
	if failureCount > 0 || len(batch) > maxPollCallCount || slices.ContainsFunc(batch, (*call).hasLargeReply) {
		return requestTimeout
	}
	return pollTimeout
}

func (c *call) hasLargeReply() bool {
	switch c.result.(type) {
	case *headerReply, *rawHeaderReply, *syncReply, *hexutil.Uint64:
		return false
	}
	return true
}

// sendBatch sends one HTTP request. It returns the failed calls and the error
// of the first.
func (c *caller) sendBatch(ctx context.Context, batch []*call, timeout time.Duration) (failed []*call, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer func() {
		if errors.Is(err, context.DeadlineExceeded) {
			c.endpoint.transport.CloseIdleConnections() // They probably share the dead path.
		}
	}()
	elements := make([]rpc.BatchElem, len(batch))
	for i, pending := range batch {
		elements[i] = rpc.BatchElem{Method: pending.method, Args: pending.arguments, Result: &pending.reply}
	}
	if len(batch) == 1 {
		elements[0].Error = c.client.CallContext(ctx, &batch[0].reply, batch[0].method, batch[0].arguments...)
	} else if err := c.client.BatchCallContext(ctx, elements); err != nil {
		return batch, err
	}
	for i, element := range elements {
		if element.Error != nil {
			failed, err = append(failed, batch[i]), cmp.Or(err, element.Error)
		}
	}
	return failed, err
}

// callError keeps only the redacted text of a failure, so that unwrapping it cannot expose credentials.
type callError struct {
	call    *call
	message string
	// isErrorReply is set for a JSON-RPC error and for a null result.
	isErrorReply bool
	// isUnsupported means that the server lacks the method, or has no result for it.
	isUnsupported bool
	// kinds are errors of the packages source and ledger.
	kinds []error
}

func (e *callError) Error() string { return e.message }

func (e *callError) Unwrap() []error { return e.kinds }

func (c *caller) wrapError(failed *call, err error) error {
	reply, hasCode := errors.AsType[rpc.Error](err)
	isNull, class := errors.Is(err, errNullResult), classifyFailure(err)
	wrapped := &callError{
		call: failed, isErrorReply: hasCode || isNull,
		isUnsupported: isNull || hasCode && isUnsupportedMethod(reply),
		message:       fmt.Sprintf("RPC source %s: %s%v: %s", c.endpoint.origin, failed.method, failed.arguments, c.endpoint.redactor.Replace(err.Error())),
	}
	if isNull || class == failurePermanent || class == failureBatchSize {
		wrapped.kinds = append(wrapped.kinds, source.ErrRefused)
	}
	if hasCode && reply.ErrorCode() == codePruned {
		wrapped.kinds = append(wrapped.kinds, source.ErrPruned)
		// The call for the body precedes those for receipts, so it would be the failed one.
		if strings.Contains(failed.method, "Receipt") {
			wrapped.kinds = append(wrapped.kinds, source.ErrReceiptsPruned)
		}
	}
	if errors.Is(err, ledger.ErrUpgradeRequired) {
		wrapped.kinds = append(wrapped.kinds, ledger.ErrUpgradeRequired)
	}
	return wrapped
}
