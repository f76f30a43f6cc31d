package ethrpc

import (
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
)

const (
	// initialRetryDelay doubles with each consecutive failure.
	initialRetryDelay = 250 * time.Millisecond
	// readAttemptCount spans 32 s of delays, enough for a full node to restart.
	readAttemptCount = 8
	// openAttemptCount reports a mistyped URL within 2 s.
	openAttemptCount = 4
	// maxRetryDelay bounds the delay that a server can impose with Retry-After.
	maxRetryDelay = time.Minute
)

// JSON-RPC error codes of EIP-1474 and geth.
const (
	codeInvalidRequest   = -32600
	codeInternalError    = -32603
	codeTimeout          = -32002
	codeResponseTooLarge = -32003
	codeLimitExceeded    = -32005
)

// failureClass says how to react to a failed request.
type failureClass int

const (
	// failurePermanent is not retried.
	failurePermanent failureClass = iota
	// failureTransient is retried after a delay.
	failureTransient
	// failureRateLimit is retried after a delay, by one goroutine at a time.
	failureRateLimit
	// failureBatchSize is retried at once with smaller batches.
	failureBatchSize
)

func classifyFailure(err error) failureClass {
	if status, ok := errors.AsType[*statusError](err); ok {
		return classifyStatus(status.code)
	}
	if reply, ok := errors.AsType[rpc.Error](err); ok {
		return classifyErrorCode(reply.ErrorCode())
	}
	// A server that refuses a batch sends one object in place of an array.
	_, isWrongType := errors.AsType[*json.UnmarshalTypeError](err)
	_, isTooLarge := errors.AsType[*http.MaxBytesError](err)
	if isWrongType || isTooLarge || errors.Is(err, rpc.ErrMissingBatchResponse) {
		return failureBatchSize
	}
	return failureTransient
}

func classifyStatus(code int) failureClass {
	switch {
	case code == http.StatusTooManyRequests:
		return failureRateLimit
	case code == http.StatusRequestEntityTooLarge || code == http.StatusBadRequest:
		return failureBatchSize
	case code == http.StatusRequestTimeout || code >= http.StatusInternalServerError:
		return failureTransient
	}
	return failurePermanent
}

func classifyErrorCode(code int) failureClass {
	switch code {
	case codeLimitExceeded, http.StatusTooManyRequests:
		return failureRateLimit
	case codeInvalidRequest, codeResponseTooLarge:
		return failureBatchSize
	case codeInternalError, codeTimeout:
		return failureTransient
	}
	return failurePermanent
}

// computeRetryDelay returns the delay after failureCount consecutive failures,
// the last of which was err.
func computeRetryDelay(err error, failureCount int) time.Duration {
	delay := initialRetryDelay << (failureCount - 1)
	if status, ok := errors.AsType[*statusError](err); ok {
		delay = max(delay, status.retryAfter)
	}
	return min(delay, maxRetryDelay)
}
