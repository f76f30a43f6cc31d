package repair

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/placement"
)

func TestPauseFollowsRateAndRoundTrip(t *testing.T) {
	const shortest = 80 * time.Millisecond
	now := time.Unix(1, 0)
	for _, test := range []struct {
		rate                float64
		roundTrip, expected time.Duration
	}{
		{0, shortest, 10 * time.Second},
		{5 * placement.MinRepairRate, shortest + congestionDelay, 2 * time.Second},
		{5 * placement.MinRepairRate, shortest + 2*congestionDelay, congestionFactor * 2 * time.Second},
	} {
		var paced pacer
		var path pathDelay
		for _, roundTrip := range []time.Duration{time.Second, shortest, test.roundTrip} {
			path.observeRoundTrip(roundTrip)
		}
		paced.chargeBatch(10*placement.MinRepairRate, test.rate, path.isCongested(), now)
		if pause := paced.getNextBatchTime().Sub(now); pause != test.expected {
			t.Errorf("%+v: the pause is %v", test, pause)
		}
	}
}
