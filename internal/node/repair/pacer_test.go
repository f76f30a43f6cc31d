package repair

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

func TestPauseFollowsRateAndCongestionOnTwoPaths(t *testing.T) {
	newPath := func(excess time.Duration) *pathDelay {
		path := new(pathDelay)
		for _, roundTrip := range []time.Duration{time.Second, time.Millisecond, time.Millisecond + excess} {
			path.observeRoundTrip(roundTrip)
		}
		return path
	}
	const highRate = 5 * placement.MinRepairRate
	now, idle, first, second := time.Unix(1, 0), newPath(congestionDelay), newPath(2*congestionDelay), newPath(2*congestionDelay)
	var paced pacer
	for index, step := range []struct {
		rate    float64
		path    *pathDelay
		seconds float64
	}{{0, idle, 10}, {highRate, first, 2}, {highRate, first, 2}, {highRate, second, 2 * congestionFactor}, {highRate, idle, 2}, {highRate, first, 2}} {
		refund := paced.chargeBatch(10*placement.MinRepairRate, step.rate, step.path, now)
		if pause := paced.getNextBatchTime().Sub(now); pause.Seconds() != step.seconds {
			t.Errorf("step %d: the pause is %v, expected %g s", index, pause, step.seconds)
		}
		if refund(); paced.getNextBatchTime().After(now) {
			t.Errorf("step %d: the pause outlasts its refund", index)
		}
	}
}
