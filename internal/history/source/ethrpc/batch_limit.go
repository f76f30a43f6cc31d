package ethrpc

import (
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
)

const (
	// A larger batch is tried minGrowthDelay after a refusal. The delay doubles with each further
	// refusal, so a lasting limit costs one failed request per maxGrowthDelay.
	minGrowthDelay = time.Second
	maxGrowthDelay = 5 * time.Minute
)

// batchLimit learns how many calls a server accepts in one batch. The zero value
// allows maxBatchSize. It is safe for concurrent use.
type batchLimit struct {
	mutex sync.Mutex
	// size is 0 while the server accepts maxBatchSize.
	size        int
	growthTime  time.Time
	growthDelay time.Duration
}

func (l *batchLimit) getSize() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.size == 0 {
		return maxBatchSize
	}
	return l.size
}

// recordSuccess takes a batch of size calls. followsRefusal means that a larger batch of them has just failed.
// Only that pair shows a limit, because a server also refuses for reasons that a smaller batch does not change.
func (l *batchLimit) recordSuccess(size int, followsRefusal bool, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case followsRefusal && (l.size == 0 || size < l.size):
		l.size = size
		l.growthDelay = min(max(2*l.growthDelay, minGrowthDelay), maxGrowthDelay)
		l.growthTime = now.Add(l.growthDelay)
	case size != l.size || now.Before(l.growthTime):
	case 2*size < maxBatchSize:
		l.size = 2 * size
	default:
		l.size = 0
		l.growthDelay = 0
	}
}

// computeSmallerSize returns the size with which to repeat a batch of size calls, of which failedCount
// have failed with err. Providers refuse a batch with any code, so that is size only if err excludes this cause.
func computeSmallerSize(size, failedCount int, err error) int {
	half := max(size/2, 1)
	status, hasStatus := errors.AsType[*statusError](err)
	reply, hasCode := errors.AsType[rpc.Error](err)
	switch {
	case classifyFailure(err) == failureBatchSize:
		return half
	case failedCount < size || hasStatus && status.code == http.StatusUnauthorized:
		return size
	case hasStatus && status.code >= http.StatusBadGateway:
		// That is mostly an outage, after which a poll must still reach one server as one batch.
		return min(size, max(half, maxPollCallCount))
	case hasStatus || hasCode && reply.ErrorCode() != codePruned && !isUnsupportedMethod(reply):
		return half
	}
	return size
}
