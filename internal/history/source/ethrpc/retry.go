package ethrpc

import (
	"encoding/json"
	"errors"
	"net/http"
	"regexp"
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

// codeServerError is the code of every error that has none of its own.
const codeServerError = -32000

// codePruned reports a block of expired history.
const codePruned = 4444

// unsupportedMessagePattern finds the refusal of a method among errors with an unlisted code.
var unsupportedMessagePattern = regexp.MustCompile(`(?i)method.*(not (found|supported|allowed|enabled|available|whitelisted)|unsupported|disabled)|unsupported.*method`)

// transientMessagePattern finds the transient errors among those with codeServerError.
var transientMessagePattern = regexp.MustCompile(`(?i)time(d )?out|deadline exceeded|rate limit|too many requests|busy|try again`)

// classesByCode has the JSON-RPC error codes that are not failureTransient. Codes
// for timeouts and overload differ among servers, so an unknown one is retried.
var classesByCode = map[int]failureClass{
	-32700:                     failurePermanent, // parse error
	-32601:                     failurePermanent, // method not found
	-32602:                     failurePermanent, // invalid parameters
	-32604:                     failurePermanent, // Besu: method not enabled
	-32001:                     failurePermanent, // EIP-1474: resource not found
	-32004:                     failurePermanent, // EIP-1474: method not supported
	-39001:                     failurePermanent, // Besu, Nethermind: no finalized block
	-40100:                     failurePermanent, // Besu: unauthorized
	codePruned:                 failurePermanent,
	-32005:                     failureRateLimit, // EIP-1474: limit exceeded
	-32007:                     failureRateLimit, // QuickNode: request limit; reth: request too large
	-32009:                     failureRateLimit, // reth: busy
	http.StatusTooManyRequests: failureRateLimit, // Alchemy
	-32600:                     failureBatchSize, // geth, Erigon: too many calls
	-32003:                     failureBatchSize, // geth: response too large
	-32010:                     failureBatchSize, // reth: too many calls
	-32011:                     failureBatchSize, // reth: batch response too large
}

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
		return classifyErrorReply(reply)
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

func isUnsupportedMethod(reply rpc.Error) bool {
	const codeMethodNotFound = -32601
	return reply.ErrorCode() == codeMethodNotFound || unsupportedMessagePattern.MatchString(reply.Error())
}

func classifyErrorReply(reply rpc.Error) failureClass {
	if class, isListed := classesByCode[reply.ErrorCode()]; isListed {
		return class
	}
	if reply.ErrorCode() == codeServerError && !transientMessagePattern.MatchString(reply.Error()) || unsupportedMessagePattern.MatchString(reply.Error()) {
		return failurePermanent
	}
	return failureTransient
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
