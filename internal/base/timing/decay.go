package timing

import (
	"math"
	"time"
)

// DecayingSum is a sum that halves every HalfLife.
type DecayingSum struct {
	HalfLife time.Duration
	value    float64
	updated  time.Time
}

// GetValue returns the sum at now.
func (s *DecayingSum) GetValue(now time.Time) float64 {
	return s.value * math.Exp2(-now.Sub(s.updated).Seconds()/s.HalfLife.Seconds())
}

// GetRate returns the steady additions per second that give the sum at now.
func (s *DecayingSum) GetRate(now time.Time) float64 {
	return s.GetValue(now) * math.Ln2 / s.HalfLife.Seconds()
}

// AddValue adds value at now.
func (s *DecayingSum) AddValue(value float64, now time.Time) {
	s.value, s.updated = s.GetValue(now)+value, now
}
