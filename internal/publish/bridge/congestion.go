package bridge

import (
	"cmp"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
)

const (
	// congestionFailureCount transfers that fail without a delivery between them point to the bridge's own uplink.
	congestionFailureCount = 8
	minCongestionWindow    = 2
	// A transfer that takes less than transferSetupTime plus its bytes at minSpareRate bytes per
	// second leaves room for another. That is 5 times the rate below which a node aborts it.
	transferSetupTime = time.Second
	minSpareRate      = 16 << 10
)

// congestionWindow limits the concurrent transfers on an uplink that is too slow for minTransferCount. There
// they would all miss their progress deadlines, and the loss that they cause would fail the polls of the quorum.
type congestionWindow struct {
	// size is the limit for each priority, or 0 if there is none.
	size         int
	failureCount int
	decreaseTime time.Time
	// Deliveries count as one when deliveredBytes reaches failedBytes, the size of the largest transfer in the
	// last series of failures. A small transfer completes even on an uplink on which all large ones fail.
	failedBytes, deliveredBytes int
}

func (w *congestionWindow) isFull(transferCount int) bool {
	return w.size > 0 && transferCount >= w.size
}

// getBatchSize shrinks with the window, so that a batch ends before it counts as stalled.
func (w *congestionWindow) getBatchSize() int {
	return replication.MaxBatchSize / minTransferCount * cmp.Or(w.size, minTransferCount)
}

func (w *congestionWindow) increaseSize() {
	if w.size > 0 {
		w.size = (w.size + 1) % minTransferCount
	}
}

func (w *congestionWindow) observeResult(finished transferResult, now time.Time) {
	switch size := cmp.Or(w.size, minTransferCount); {
	case finished.priority == priorityCrowd || finished.RequestedBytes == 0:
		// A dead peer, or one that holds the records, says nothing about the uplink.
	case finished.err == nil:
		if w.deliveredBytes += finished.RequestedBytes; w.deliveredBytes < min(w.failedBytes, replication.MaxBatchSize) {
			return
		}
		w.failureCount, w.deliveredBytes = 0, 0
		if now.Sub(finished.startTime) < transferSetupTime+time.Duration(finished.RequestedBytes)*time.Second/minSpareRate {
			w.increaseSize()
		}
	case !finished.startTime.Before(w.decreaseTime):
		if w.failureCount == 0 {
			w.failedBytes = 0
		}
		w.failedBytes = max(w.failedBytes, finished.RequestedBytes)
		if w.failureCount++; w.failureCount >= min(size, congestionFailureCount) {
			*w = congestionWindow{size: max(size/2, minCongestionWindow), decreaseTime: now, failedBytes: w.failedBytes}
		}
	}
}
