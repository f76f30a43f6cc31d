package bridge

import (
	"cmp"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
)

// A backfill record goes from the bridge to forwarderCount of its owners. The bridge then asks those to offer it
// to each other owner, and checks that owner's storage proof. It still plans every copy, and sends itself whatever
// the forwarders do not deliver. journal/forwarding.md compares this with sending every copy.

const (
	// With two forwarders, one that fails costs no second upload.
	forwarderCount = 2
	// After maxForwarderAttempts owners were tried as forwarders, the bridge sends the remaining copies.
	maxForwarderAttempts = 5
	// forwarderBatchSize takes a forwarder 4 s at 20 Mbit/s, so the owners have a record before its repair starts.
	forwarderBatchSize = 1 << 20
	// A forwarder gets no further request at either limit. Large requests
	// fill a home uplink for 2 s, and small ones mostly wait for round trips.
	maxForwardBytesPerPeer = 4 * forwarderBatchSize
	maxForwardsPerPeer     = 16
	// At most maxRecordsPerNode forwarded records for each node are in flight. Forwarders store them
	// before the other owners store older ones, so this bounds the space that they take from those.
	maxRecordsPerNode = 32
	// maxForwardCount bounds the requests to all forwarders.
	maxForwardCount = 2048
	// drainTimeFactor allows for transfers that get less than an equal share of the uplink.
	drainTimeFactor = 2
	// forwardScanInterval bounds the searches of a queue whose forwarders are all busy.
	forwardScanInterval = 2 * tickInterval
	// A request times out after hedging.computeDelay of the latest ones, within these limits. The lower allows
	// maxForwardBytesPerPeer at 5 Mbit/s, and the upper is below transport.ConnectionIdleTimeout.
	minForwardTimeout = 8 * time.Second
	maxForwardTimeout = 25 * time.Second
	// A peer is no forwarder for forwarderSuspension after maxForwardFailures requests in a
	// row without a confirmation, or after it says so. Fewer failures can be the recipients'.
	maxForwardFailures  = 4
	forwarderSuspension = time.Minute
)

// forwarderState is what the scheduler knows about a peer as a forwarder.
type forwarderState struct {
	requestCount, byteCount, failureCount int
	successTime, suspensionEnd            time.Time
}

func (f *forwarderState) isBusy() bool {
	return f.requestCount >= maxForwardsPerPeer || f.byteCount >= maxForwardBytesPerPeer
}

func (p *peer) canForward(now time.Time) bool {
	return p.Liveness == placement.Live && !p.isInCrowd && !now.Before(p.forwarder.suspensionEnd)
}

// isPending reports whether the copy of a chosen forwarder may still be confirmed.
func (a *copyAttempt) isPending() bool {
	return a.isOwner && !a.hasFailed && !a.isLate
}

// canForwardTo reports whether a's peer can be asked to deliver the copy recipient.
func (a *copyAttempt) canForwardTo(recipient *copyAttempt, now time.Time) bool {
	return a.hasPermit && a.peer.canForward(now) && !slices.Contains(recipient.failedForwarders, a.peer)
}

// chooseForwarders marks idle copies of offered as those of forwarders, until the task has forwarderCount.
func (t *task) chooseForwarders(offered []*copyAttempt, now time.Time) {
	if !t.isForwarded {
		return
	}
	activeCount := 0
	for _, chosen := range t.forwarders {
		if chosen.isPending() || chosen.hasPermit && chosen.peer.canForward(now) {
			activeCount++
		}
	}
	for ; activeCount < forwarderCount && len(t.forwarders) < maxForwarderAttempts; activeCount++ {
		var best *copyAttempt
		for _, candidate := range offered {
			isEligible := candidate.state == copyIdle && !candidate.ranking.IsForwardable && candidate.peer.canForward(now)
			if isEligible && (best == nil || compareForwarderLoad(candidate.peer, best.peer) < 0) {
				best = candidate
			}
		}
		if best == nil {
			return
		}
		best.ranking.IsForwardable = true
		t.forwarders = append(t.forwarders, best)
	}
}

// compareForwarderLoad orders peers by the batches that a further record would wait for.
// Among equals the fuller batch is first, because each batch costs a connection to every other owner.
func compareForwarderLoad(a, b *peer) int {
	measureLoad := func(p *peer) (batchCount, partialBytes int) {
		pending := &p.queues[priorityBackfill]
		batchCount = pending.byteCount/forwarderBatchSize + pending.transferCount + min(p.forwarder.requestCount, 1)
		return batchCount, pending.byteCount % forwarderBatchSize
	}
	aCount, aBytes := measureLoad(a)
	bCount, bBytes := measureLoad(b)
	return cmp.Or(cmp.Compare(aCount, bCount), cmp.Compare(bBytes, aBytes))
}

// selectQueue returns the queue of an idle copy, or false if the copy waits for the record to reach a forwarder.
func (a *copyAttempt) selectQueue(now time.Time) (level priority, isDue bool) {
	planned := a.task
	switch {
	case a.peer.isInCrowd:
		return priorityCrowd, true
	case !planned.isForwarded, a.ranking.IsForwardable, a.ranking.IsLastResort:
		return planned.priority, true
	case a.peer.suspension > 0, len(a.failedForwarders) >= forwarderCount:
		return planned.priority, true // Only the bridge's own offer shows whether the peer is at fault.
	case slices.ContainsFunc(planned.forwarders, func(chosen *copyAttempt) bool { return chosen.canForwardTo(a, now) }):
		return priorityForwarded, true
	default:
		return planned.priority, !slices.ContainsFunc(planned.forwarders, (*copyAttempt).isPending)
	}
}

// replaceLateForwarders needs no evidence against a peer, because its replacement is an owner and adds no copy.
// It does cost an upload, so the delay includes the time that the bridge's own uplink needs for the bytes in flight.
// An overtaken transfer waits for its peer and not for that uplink, so it neither adds to that time nor gets it.
func (s *scheduler) replaceLateForwarders(now time.Time) {
	delay := s.hedging.computeDelay()
	progressingByteCount := 0
	isStuck := func(active *transfer) bool { return now.Sub(active.startTime) >= delay && active.isOvertaken(now) }
	for active := range s.transfers {
		if (active.priority == priorityLive || active.priority == priorityBackfill) && !isStuck(active) {
			progressingByteCount += active.byteCount
		}
	}
	lateAge := delay + drainTimeFactor*s.admission.estimateDrainTime(progressingByteCount)
	for active := range s.transfers {
		if active.priority != priorityBackfill || now.Sub(active.startTime) < lateAge && !isStuck(active) {
			continue
		}
		for _, attempt := range slices.Concat(active.copies, active.peer.queues[priorityBackfill].copies) {
			if attempt.ranking.IsForwardable && !attempt.isLate {
				attempt.isLate = true
				s.planTask(attempt.task, now)
			}
		}
	}
}

// probeOwners sends one record of a failed offer to all its owners, if no node has confirmed any since that offer
// began. Otherwise a mesh whose nodes all fail would be tried only forwarderCount nodes at a time.
func (s *scheduler) probeOwners(failed transferResult) {
	if first := failed.copies[0]; first.ranking.IsForwardable && s.hedging.lastCompletionTime.Before(failed.startTime) {
		first.task.isForwarded = false
	}
}

// isForwarderBusy reports whether the next backfill batch of p would only add to its backlog as a forwarder.
func (p *peer) isForwarderBusy() bool {
	pending := &p.queues[priorityBackfill]
	return pending.copies[0].ranking.IsForwardable && (pending.transferCount > 0 || p.forwarder.isBusy())
}

// startForward returns the next request for the copies of recipient, or nil if their forwarders are busy. A copy gets
// its forwarder only now, so a faster one delivers more. orphans have no forwarder left, and need another plan.
func (s *scheduler) startForward(recipient *peer, now time.Time) (started *transfer, orphans []*task) {
	pending := &recipient.queues[priorityForwarded]
	isOrphan := func(attempt *copyAttempt) bool { return attempt.selectForwarder(now) == nil }
	for len(pending.copies) > 0 && isOrphan(pending.copies[0]) {
		orphans = append(orphans, pending.removeFirst().task)
	}
	index := slices.IndexFunc(pending.copies, func(attempt *copyAttempt) bool {
		selected := attempt.selectForwarder(now)
		return selected != nil && !selected.forwarder.isBusy()
	})
	if index < 0 || s.forwardCount >= maxForwardCount {
		pending.retryTime = now.Add(forwardScanInterval)
		return nil, orphans
	}
	selected := pending.copies[index].selectForwarder(now)
	copies, byteCount := pending.removeMatches(forwarderBatchSize, func(attempt *copyAttempt) bool {
		isSelected := func(chosen *copyAttempt) bool { return chosen.peer == selected && chosen.canForwardTo(attempt, now) }
		return !isOrphan(attempt) && slices.ContainsFunc(attempt.task.forwarders, isSelected)
	})
	started = s.addTransfer(recipient, priorityForwarded, copies, byteCount, now)
	started.forwarder = selected
	started.timeout = min(max(s.forwardTimes.computeDelay(), minForwardTimeout), maxForwardTimeout)
	selected.forwarder.requestCount++
	selected.forwarder.byteCount += byteCount
	s.forwardCount++
	return started, orphans
}

// selectForwarder returns the least busy peer that can deliver the copy, or nil.
func (a *copyAttempt) selectForwarder(now time.Time) (selected *peer) {
	for _, chosen := range a.task.forwarders {
		isBetter := selected == nil || chosen.peer.forwarder.byteCount < selected.forwarder.byteCount
		if isBetter && a.isOwner && a.task.isForwarded && chosen.canForwardTo(a, now) {
			selected = chosen.peer
		}
	}
	return selected
}

// applyPermits notes which confirmed records of a direct offer their owner forwards.
func (s *scheduler) applyPermits(result transferResult, now time.Time) {
	for index, attempt := range result.copies {
		switch {
		case !attempt.ranking.IsForwardable || result.Outcomes[index] != replication.OutcomeConfirmed:
		case !result.CanForward:
			result.peer.forwarder.suspensionEnd = now.Add(forwarderSuspension)
		case result.WasHeld[index]:
			attempt.task.isForwarded = false // So do the other owners probably, and an offer to a holder has no payload.
		default:
			attempt.hasPermit = true
		}
	}
}

// finishForward applies the result of a request whose recipient has answered the bridge, unless result.err is set.
// A missing proof is no refusal, because the forwarder may have withheld the record.
func (s *scheduler) finishForward(result transferResult, now time.Time) {
	forwarder := &result.forwarder.forwarder
	forwarder.requestCount--
	forwarder.byteCount -= result.byteCount
	s.forwardCount--
	if result.isDiscarded || result.err != nil {
		return
	}
	for index, attempt := range result.copies {
		if result.Outcomes[index] == replication.OutcomeConfirmed {
			attempt.state = copyConfirmed
		} else {
			attempt.failedForwarders = append(attempt.failedForwarders, result.forwarder)
		}
	}
	switch {
	case slices.Contains(result.Outcomes, replication.OutcomeConfirmed):
		forwarder.failureCount = 0
		forwarder.successTime = now
		s.forwardTimes.recordCompletion(result.startTime, now)
		s.hedging.lastCompletionTime = now
	case forwarder.successTime.After(result.startTime):
		// The recipient is the likelier cause. It gets the bridge's own offers until it confirms one in time.
		result.peer.suspension = max(result.peer.suspension, minSuspension)
	default:
		if forwarder.failureCount++; forwarder.failureCount >= maxForwardFailures {
			forwarder.suspensionEnd = now.Add(forwarderSuspension)
		}
	}
	s.updateStatus(result.peer, result.Status, now)
}
