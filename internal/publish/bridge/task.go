package bridge

import (
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
)

type priority uint8

const (
	priorityLive priority = iota
	priorityBackfill
	// priorityCrowd is that of any copy for a node in a crowd, so that chosen IDs
	// that stall cannot occupy the transfers of other nodes.
	priorityCrowd
	// priorityForwarded is that of a copy that another owner delivers.
	priorityForwarded
	priorityCount
)

// task is one record on its way to its owners.
type task struct {
	// item is nil once the task is finished.
	item     replication.Item
	position uint64
	priority priority
	// isRevoked reports that the current state no longer commits to the record.
	isRevoked func() bool
	// onSaved and onFinished are each called at most once, in that order.
	onSaved, onFinished func()
	// onSent replaces onSaved if the record is placed without a quorum. If it is nil, the task waits for one.
	onSent func()

	// isForwarded is whether owners pass the record on. forwarders has the copies that were chosen for that.
	isForwarded bool
	forwarders  []*copyAttempt

	copies map[*peer]*copyAttempt
	// confirmedTime is when network.SavedCopies owners had first confirmed the record.
	confirmedTime time.Time
	// blockedTime is when the record first lacked owners.
	blockedTime time.Time
	// readyTime is since when the record has lacked only a poll to be saved.
	readyTime time.Time
	isSaved   bool
}

type copyState uint8

const (
	copyIdle copyState = iota
	copyQueued
	copySending
	copyConfirmed
	copyDeclined
)

// copyAttempt is the progress of one task on one peer.
type copyAttempt struct {
	task  *task
	peer  *peer
	state copyState
	// isOwner is whether the task's latest plan has an offer for the peer.
	isOwner bool
	// hasFailed is whether an offer failed or stalled. Only a blocked task repeats
	// it, so that a task ends however many of its owners are faulty.
	hasFailed bool
	// ranking is that of the plan's offer.
	ranking wire.OfferItem
	// firstRetryTime is when the peer first asked for a later offer.
	firstRetryTime time.Time
	// hasPermit is whether the peer has taken the record from the bridge, and has agreed to forward it.
	hasPermit bool
	// isLate is whether an offer to a chosen forwarder has lasted so long that the other owners no longer wait for it.
	isLate bool
	// failedForwarders were asked to deliver this copy, and relayed no proof.
	failedForwarders []*peer
}

func (t *task) isFinished() bool { return t.item == nil }

func (t *task) isConfirmed() bool { return !t.confirmedTime.IsZero() }

func (t *task) getSize() int { return int(t.item.Describe().Size) }

// resetCopies lets the task be offered again to the peers that failed, and to those in state.
func (t *task) resetCopies(state copyState) {
	t.isForwarded = false // A forwarder offers a record to each peer only once.
	for _, attempt := range t.copies {
		if attempt.hasFailed = false; attempt.state == state || attempt.state == copyIdle {
			delete(t.copies, attempt.peer)
		}
	}
}

// getHolding treats an unasked peer as lacking the record, because an offer also asks.
func (t *task) getHolding(owner *peer) placement.Holding {
	switch attempt := t.copies[owner]; {
	case attempt != nil && attempt.state == copyConfirmed:
		return placement.HoldingHeld
	case attempt != nil && (attempt.state == copyDeclined || attempt.hasFailed):
		return placement.HoldingDeclined
	default:
		return placement.HoldingMissing
	}
}
