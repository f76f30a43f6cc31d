package timing

import (
	"math"
	"testing"
	"time"
)

func TestDecayingSumConvergesToRateAndHalves(t *testing.T) {
	sum, now := DecayingSum{HalfLife: time.Second}, time.Unix(0, 0)
	for range 2000 {
		now = now.Add(10 * time.Millisecond)
		sum.AddValue(1, now)
	}
	for elapsed, expected := range map[time.Duration]float64{0: 100, time.Second: 50} {
		if actual := sum.GetRate(now.Add(elapsed)); math.Abs(actual-expected) > 1 {
			t.Errorf("the rate is %g after %v, expected %g", actual, elapsed, expected)
		}
	}
}
