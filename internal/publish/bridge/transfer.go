package bridge

import (
	"errors"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
)

const (
	// retryDelay lets another sender's transfer of the same record finish.
	retryDelay = 200 * time.Millisecond
	// retryHedgeFactor hedge delays of retries for one record suspend a peer.
	retryHedgeFactor = 2
)

// transfer is one offer of a batch to a peer.
type transfer struct {
	peer     *peer
	priority priority
	copies   []*copyAttempt
	// items is parallel to copies.
	items     []replication.Item
	byteCount int
	startTime time.Time
	// forwarder, unless it is nil, is asked to make the offer, within timeout.
	forwarder *peer
	timeout   time.Duration
	// isStalled is set once the records were given to other owners.
	isStalled bool
	// isDiscarded is set if the transfer overlapped a partition, so that its result proves nothing.
	isDiscarded bool
	// cancel is set by the caller of startTransfers.
	cancel func()
}

// transferResult is the outcome of a transfer's offer.
type transferResult struct {
	*transfer
	replication.Result
	err error
}

// startTransfers returns the offers to send now, new blocks first. The caller
// must pass the outcome of each to finishTransfer.
func (s *scheduler) startTransfers(now time.Time) []*transfer {
	var started []*transfer
	var orphans []*task
	for level := range priorityCount {
		s.waiting[level] = slices.DeleteFunc(s.waiting[level], func(owner *peer) bool {
			pending := &owner.queues[level]
			var next *transfer
			switch {
			case !pending.isReady(level, now), level == priorityBackfill && owner.isForwarderBusy():
			case level == priorityForwarded:
				var removed []*task
				next, removed = s.startForward(owner, now)
				orphans = append(orphans, removed...)
			case s.admission.admitTransfer(owner, level, now):
				next = s.startTransfer(owner, level, now)
			}
			if next != nil {
				started = append(started, next)
			}
			pending.isListed = next == nil && len(pending.copies) > 0
			return !pending.isListed
		})
	}
	// A peer with more to send goes to the end of the list, so that all owners
	// of a record advance together.
	for _, next := range started {
		s.listWaitingPeer(next.peer, next.priority)
	}
	for _, orphan := range orphans {
		s.planTask(orphan, now)
	}
	return started
}

func (s *scheduler) listWaitingPeer(owner *peer, level priority) {
	if pending := &owner.queues[level]; !pending.isListed && len(pending.copies) > 0 {
		pending.isListed = true
		s.waiting[level] = append(s.waiting[level], owner)
	}
}

// startTransfer returns nil if none of the queued copies is still needed.
func (s *scheduler) startTransfer(owner *peer, level priority, now time.Time) *transfer {
	pending, batchSize := &owner.queues[level], s.admission.window.getBatchSize()
	if pending.copies[0].ranking.IsForwardable {
		batchSize = min(batchSize, forwarderBatchSize)
	}
	copies, byteCount := pending.removeBatch(batchSize)
	if len(copies) == 0 {
		return nil
	}
	started := s.addTransfer(owner, level, copies, byteCount, now)
	owner.lastTransferTime = now
	s.admission.addTransfer(started)
	return started
}

func (s *scheduler) addTransfer(
	owner *peer, level priority, copies []*copyAttempt, byteCount int, now time.Time,
) *transfer {
	started := &transfer{peer: owner, priority: level, copies: copies, byteCount: byteCount, startTime: now}
	for _, attempt := range copies {
		started.items = append(started.items, replication.QualifyItem(attempt.task.item, attempt.ranking))
	}
	owner.queues[level].transferCount++
	s.transfers[started] = struct{}{}
	return started
}

func (s *scheduler) finishTransfer(result transferResult, now time.Time) {
	owner := result.peer
	delete(s.transfers, result.transfer)
	owner.queues[result.priority].transferCount--
	for _, attempt := range result.copies {
		attempt.state, attempt.hasFailed = copyIdle, result.err != nil && !result.isDiscarded
	}
	if result.forwarder != nil {
		s.finishForward(result, now)
	} else {
		owner.lastTransferTime = now
		s.admission.window.observeResult(result, now)
		s.admission.removeTransfer(result.transfer, result.err == nil, now)
	}
	switch {
	case result.isDiscarded:
	case errors.Is(result.err, record.ErrInvalidConfirmation):
		s.suspendPeer(owner, maxSuspension, now)
	case result.err != nil:
		s.probeOwners(result)
		s.suspendPeer(owner, minSuspension, now)
	case result.forwarder == nil:
		s.applyPermits(result, now)
		s.applyOutcomes(result, now)
	}
	for _, attempt := range result.copies {
		s.planTask(attempt.task, now)
	}
}

func (s *scheduler) applyOutcomes(result transferResult, now time.Time) {
	owner, retryDuration := result.peer, time.Duration(0)
	for index, attempt := range result.copies {
		switch result.Outcomes[index] {
		case replication.OutcomeConfirmed:
			attempt.state = copyConfirmed
		case replication.OutcomeDeclined:
			attempt.state = copyDeclined
		case replication.OutcomeRetry:
			if attempt.firstRetryTime.IsZero() {
				attempt.firstRetryTime = now
			}
			retryDuration = max(retryDuration, now.Sub(attempt.firstRetryTime))
			owner.queues[result.priority].retryTime = now.Add(retryDelay)
		}
	}
	if slices.Contains(result.Outcomes, replication.OutcomeConfirmed) {
		s.hedging.recordCompletion(result.startTime, now)
		if !result.isStalled {
			owner.suspension = 0
		}
	}
	s.updateStatus(owner, result.Status, now)
	if retryDuration > 0 && retryDuration > retryHedgeFactor*s.hedging.computeDelay() {
		s.suspendPeer(owner, minSuspension, now)
	}
}

// hedgeTransfers suspends the peers of overdue transfers. It returns those for the
// caller to cancel: discarded ones, and stalled ones to a crowd or whose records are all placed elsewhere.
func (s *scheduler) hedgeTransfers(now time.Time) (obsolete []*transfer) {
	s.replaceLateForwarders(now)
	for _, overdue := range s.hedging.selectOverdue(s.transfers, now) {
		s.admission.markStalled(overdue)
		for _, attempt := range overdue.copies {
			attempt.hasFailed = true
		}
		s.suspendPeer(overdue.peer, minSuspension, now)
	}
	isUnfinished := func(carried *task) bool { return !carried.isFinished() }
	for active := range s.transfers {
		// A congested uplink can fail a poll by itself, and would have to carry the records again.
		isWorthFinishing := s.admission.window.size > 0 && now.Sub(active.startTime) < maxTransferAge
		if active.isDiscarded && !isWorthFinishing || active.isStalled && (active.priority == priorityCrowd || !active.containsTask(isUnfinished)) {
			obsolete = append(obsolete, active)
		}
	}
	return obsolete
}

func (t *transfer) containsTask(isMatch func(*task) bool) bool {
	return slices.ContainsFunc(t.copies, func(attempt *copyAttempt) bool { return isMatch(attempt.task) })
}
