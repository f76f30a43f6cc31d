package bridge

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
)

const (
	// A peer that fails or stalls is suspended for minSuspension, and
	// suspensionFactor times longer after each further failure in a row.
	minSuspension    = time.Second
	suspensionFactor = 4
	maxSuspension    = 2 * time.Minute
	// batchDelay is how long backfill waits for more records to share an offer and its fsync.
	batchDelay = 100 * time.Millisecond
	// transfersPerQueue full batches travel on separate connections, because loss
	// limits one connection to about 1 MB/s on a long path. A node buffers 8.
	transfersPerQueue = 6
)

// peer is the scheduler's state for one node.
type peer struct {
	// Member points into the scheduler's view while the node is listed.
	*placement.Member
	statusTime time.Time
	isInCrowd  bool
	queues     [priorityCount]queue
	// suspension is the length of the latest suspension, or 0 after a timely confirmation.
	suspension time.Duration
	// lastTransferTime is when a transfer last started or ended.
	lastTransferTime time.Time
	forwarder        forwarderState
}

func (p *peer) hasTransfers() bool {
	return slices.ContainsFunc(p.queues[:], func(pending queue) bool { return pending.transferCount > 0 })
}

// queue holds the copies of one priority that await an offer to one peer.
type queue struct {
	copies    []*copyAttempt
	sizes     []int
	byteCount int
	// dueTime is when a partial backfill batch is sent. No batch is sent before retryTime.
	dueTime, retryTime time.Time
	transferCount      int
	// isListed is whether the peer is in the scheduler's waiting list of this priority.
	isListed bool
}

func (q *queue) addCopy(attempt *copyAttempt, now time.Time) {
	if len(q.copies) == 0 {
		q.dueTime = now.Add(batchDelay)
	}
	attempt.state = copyQueued
	size := attempt.task.getSize()
	q.copies, q.sizes, q.byteCount = append(q.copies, attempt), append(q.sizes, size), q.byteCount+size
}

func (q *queue) removeFirst() *copyAttempt {
	attempt := q.copies[0]
	attempt.state = copyIdle
	q.copies, q.sizes, q.byteCount = q.copies[1:], q.sizes[1:], q.byteCount-q.sizes[0]
	if len(q.copies) == 0 {
		q.copies, q.sizes = nil, nil // The arrays would keep finished tasks reachable.
	}
	return attempt
}

func (q *queue) isReady(level priority, now time.Time) bool {
	isFull := len(q.copies) >= wire.MaxOfferCount || q.byteCount >= replication.MaxBatchSize
	if len(q.copies) == 0 || q.transferCount == transfersPerQueue || now.Before(q.retryTime) {
		return false
	}
	if level == priorityForwarded {
		return !now.Before(q.dueTime) // Each forwarder has its own connection.
	}
	// A partial backfill batch is not worth the handshake of a further connection.
	return isFull || q.copies[0].task.priority == priorityLive || q.transferCount == 0 && !now.Before(q.dueTime)
}

// removeBatch returns the copies of the next offer, and discards those that are no longer needed.
func (q *queue) removeBatch(maxByteCount int) (batch []*copyAttempt, byteCount int) {
	for len(q.copies) > 0 && len(batch) < wire.MaxOfferCount && (len(batch) == 0 || byteCount+q.sizes[0] <= maxByteCount) {
		if attempt := q.removeFirst(); attempt.isOwner && !attempt.task.isRevoked() {
			attempt.state = copySending
			batch, byteCount = append(batch, attempt), byteCount+attempt.task.getSize()
		}
	}
	return batch, byteCount
}

// removeMatches returns the copies of the next offer among those that isMatch selects, and keeps the others in order.
func (q *queue) removeMatches(
	maxByteCount int, isMatch func(*copyAttempt) bool,
) (batch []*copyAttempt, byteCount int) {
	var copies []*copyAttempt
	var sizes []int
	for index, attempt := range q.copies {
		size := q.sizes[index]
		if len(batch) < wire.MaxOfferCount && (len(batch) == 0 || byteCount+size <= maxByteCount) && isMatch(attempt) {
			attempt.state = copySending
			batch = append(batch, attempt)
			byteCount += size
		} else {
			copies = append(copies, attempt)
			sizes = append(sizes, size)
		}
	}
	q.copies = copies
	q.sizes = sizes
	q.byteCount -= byteCount
	return batch, byteCount
}
