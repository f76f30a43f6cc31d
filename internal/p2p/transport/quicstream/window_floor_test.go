package quicstream

import (
	"math"
	"testing"
	"time"
)

func TestWindowFloorFollowsDeliveryRate(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	var floor windowFloor
	progress := sendProgress{time: time.Unix(0, 0), minRoundTrip: roundTrip, latestRoundTrip: roundTrip}
	// Rates are in bytes per millisecond. Each phase lasts 6 round trips.
	for _, phase := range []struct {
		name                string
		ackedRate, lostRate int64
		expectedSize        float64
	}{
		{"no loss", 1000, 0, 145_000},
		{"random loss", 1000, 30, 145_000},
		{"a slower link", 200, 0, 29_000},
		{"heavy loss", 200, 50, 0},
		{"recovery", 1000, 0, 145_000},
		{"no traffic", 0, 0, 0},
	} {
		var size int64
		for range 6 * roundTrip.Milliseconds() {
			progress.time = progress.time.Add(time.Millisecond)
			progress.ackedBytes += phase.ackedRate
			progress.lostBytes += phase.lostRate
			size = floor.updateSize(progress)
		}
		if math.Abs(float64(size)-phase.expectedSize) > 1 {
			t.Errorf("%s: size is %d, expected %g", phase.name, size, phase.expectedSize)
		}
	}
}

func TestOnlyNewConnectionsWithoutLossGetTheLargerInitialWindow(t *testing.T) {
	const near = 40 * time.Millisecond
	for progress, expected := range map[sendProgress]int64{
		{minRoundTrip: near, ackedBytes: 3000}:   100_000,
		{minRoundTrip: 80 * time.Millisecond}:    cellularInitialWindow,
		{minRoundTrip: 180 * time.Millisecond}:   0,
		{minRoundTrip: near, lostBytes: 1}:       0,
		{minRoundTrip: near, ackedBytes: 50_000}: 0,
		{}:                                       0,
	} {
		if actual := progress.getInitialWindow(true); actual != expected {
			t.Errorf("%+v: the initial window is %d, expected %d", progress, actual, expected)
		}
		if actual := progress.getInitialWindow(false); actual != min(expected, maxSharedInitialWindow) {
			t.Errorf("%+v: the shared initial window is %d, expected at most %d", progress, actual, expected)
		}
	}
}
