package transport

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestReplyCounterIsUniqueAndFollowsTheClock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		startTime := time.Unix(1, 0)
		counter := newReplyCounter(startTime)
		var usedUntil time.Duration
		for range 50 {
			// Concurrent senders can present their times out of order.
			elapsed := time.Duration(rapid.IntRange(0, 2000).Draw(t, "elapsed")) * time.Microsecond
			count := rapid.IntRange(1, maxBatchFragments).Draw(t, "count")
			first := SendClock(counter.reserveValues(startTime.Add(elapsed), count)).Sub(SendClock(counter.origin))
			if expected := max(elapsed, usedUntil); first != expected {
				t.Fatalf("the first value is %v after the origin, expected %v", first, expected)
			}
			usedUntil = first + time.Duration(count)*time.Microsecond
		}
	})
}
