package bridge

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/replication"
)

type priority uint8

const (
	priorityLive priority = iota
	priorityBackfill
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

	copies    []*copyAttempt
	savedTime time.Time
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
	// rank is that of the plan's offer.
	rank uint8
	// firstRetryTime is when the peer first asked for a later offer.
	firstRetryTime time.Time
}

func (t *task) isFinished() bool { return t.item == nil }

func (t *task) isSaved() bool { return !t.savedTime.IsZero() }

func (t *task) getSize() int { return int(t.item.Describe().Size) }

// findCopy returns nil if the task was never queued for owner.
func (t *task) findCopy(owner *peer) *copyAttempt {
	if index := slices.IndexFunc(t.copies, func(attempt *copyAttempt) bool { return attempt.peer == owner }); index >= 0 {
		return t.copies[index]
	}
	return nil
}

// getHolding treats an unasked peer as lacking the record, because an offer also asks.
func (t *task) getHolding(owner *peer) placement.Holding {
	switch attempt := t.findCopy(owner); {
	case attempt != nil && attempt.state == copyConfirmed:
		return placement.HoldingHeld
	case attempt != nil && attempt.state == copyDeclined:
		return placement.HoldingDeclined
	default:
		return placement.HoldingMissing
	}
}
