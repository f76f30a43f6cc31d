package bridge

import (
	"slices"
	"time"
)

const (
	// The hedge delay is hedgeFactor times the upper quartile of the latest
	// hedgeSampleCount transfer times, and at least minHedgeDelay, which exceeds
	// a handshake, a slow start and an fsync across an ocean.
	minHedgeDelay    = 2 * time.Second
	hedgeFactor      = 4
	hedgeSampleCount = 64
	// maxTransferAge makes a transfer overdue even if no other owner did better.
	maxTransferAge = time.Minute
)

// hedging tells a slow peer from a loaded mesh or a saturated uplink. Replacing
// owners helps only in the first case; otherwise it adds load and surplus copies.
type hedging struct {
	durations          []time.Duration
	lastCompletionTime time.Time
	// lastMeshStallTime is when no peer at all was last seen to make progress.
	lastMeshStallTime time.Time
}

func (h *hedging) recordCompletion(startTime, now time.Time) {
	h.durations = append(h.durations[max(0, len(h.durations)+1-hedgeSampleCount):], now.Sub(startTime))
	h.lastCompletionTime = now
}

func (h *hedging) computeDelay() time.Duration {
	if len(h.durations) == 0 {
		return minHedgeDelay
	}
	sorted := slices.Sorted(slices.Values(h.durations))
	return max(minHedgeDelay, hedgeFactor*sorted[len(sorted)*3/4])
}

// selectOverdue returns the transfers that have lasted the hedge delay, not
// counting a stall of the whole mesh, and twice as long as other owners needed
// to confirm one of their records.
func (h *hedging) selectOverdue(transfers map[*transfer]struct{}, now time.Time) (overdue []*transfer) {
	if now.Sub(h.lastCompletionTime) > minHedgeDelay/2 {
		for active := range transfers {
			if !active.isStalled && active.containsTask(func(carried *task) bool { return !carried.isConfirmed() && !carried.isFinished() }) {
				h.lastMeshStallTime = now
				break
			}
		}
	}
	delay := h.computeDelay()
	for active := range transfers {
		age := now.Sub(active.startTime)
		if active.isStalled || active.isDiscarded || active.forwarder != nil || age < delay {
			continue
		}
		if age >= maxTransferAge || now.Sub(h.lastMeshStallTime) >= minHedgeDelay && active.isOvertaken(now) {
			overdue = append(overdue, active)
		}
	}
	return overdue
}

// isOvertaken reports whether the transfer has lasted twice as long as another owner needed for one of its records.
func (t *transfer) isOvertaken(now time.Time) bool {
	return t.containsTask(func(carried *task) bool {
		return carried.isConfirmed() && now.Sub(carried.confirmedTime) >= now.Sub(t.startTime)/2
	})
}
