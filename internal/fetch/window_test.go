package fetch

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/nuvola-mesh/nuvola/internal/testmesh/property"
)

func TestWindowAccounting(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		var w window
		var reservations []int
		now := time.Unix(0, 0)
		t.Repeat(map[string]func(*rapid.T){
			"take": func(t *rapid.T) {
				count, minCount := rapid.IntRange(1, initialWindow).Draw(t, "count"), minWindow*rapid.IntRange(0, 1).Draw(t, "isInteractive")
				free := initialWindow + w.growth - w.inFlight
				taken := w.reserveChunks(count, minCount, nil)
				if taken > min(count, max(free, minCount)) || taken < min(count, minCount) || taken == 0 && len(reservations) == 0 {
					t.Fatalf("took %d chunks with %d free", taken, free)
				}
				if taken > 0 {
					reservations = append(reservations, taken)
				}
			},
			"release": func(t *rapid.T) {
				if len(reservations) == 0 {
					t.Skip("no reservation")
				}
				count, previousGrowth := reservations[0], w.growth
				lostCount := rapid.IntRange(0, count).Draw(t, "lostCount")
				reservations, now = reservations[1:], now.Add(time.Second)
				if w.releaseChunks(count, count-lostCount, lostCount, now, now); lostCount <= 1 && w.growth < previousGrowth {
					t.Fatal("the window shrank without congestion")
				}
			},
			"": func(t *rapid.T) {
				reservedCount := 0
				for _, count := range reservations {
					reservedCount += count
				}
				if size := initialWindow + w.growth; w.inFlight != reservedCount || size < minWindow || size > maxWindow {
					t.Fatalf("size is %d with %d chunks in flight and %d reserved", size, w.inFlight, reservedCount)
				}
			},
		})
	})
}

func TestWindowShrinksOncePerRoundTrip(t *testing.T) {
	var w window
	requestTime := time.Unix(1, 0)
	count := w.reserveChunks(initialWindow, 0, nil) / 2
	for range 2 {
		w.releaseChunks(count, 0, count, requestTime, requestTime.Add(time.Second))
	}
	if size := initialWindow + w.growth; size != initialWindow*2/3 {
		t.Fatalf("size is %d, expected %d", size, initialWindow*2/3)
	}
}

func TestLeavingWaiterWakesNext(t *testing.T) {
	var w window
	first, second := make(chan struct{}, 1), make(chan struct{}, 1)
	taken := w.reserveChunks(initialWindow, 0, nil) + w.reserveChunks(1, 0, first) + w.reserveChunks(1, 0, second)
	w.releaseChunks(taken, taken, 0, time.Time{}, time.Time{})
	if w.removeWaiter(first); len(first) != 1 || len(second) != 1 {
		t.Fatalf("the waiters received %d and %d signals, expected 1 each", len(first), len(second))
	}
}

func TestLargeWindowSurvivesOneLostRequest(t *testing.T) {
	w, now := window{growth: maxWindow - initialWindow}, time.Unix(1, 0)
	count := w.reserveChunks(maxRangeLength, 0, nil)
	w.releaseChunks(count, 0, count, now, now)
	if size := initialWindow + w.growth; size != maxWindow {
		t.Fatalf("size is %d, expected %d", size, maxWindow)
	}
}
