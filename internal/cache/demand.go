package cache

import (
	"math"
	"time"
)

// demandHalfLife is about how long a recent block keeps its popularity rank.
const demandHalfLife = time.Minute

// demand is a count of requests that decays with demandHalfLife.
type demand struct {
	count   float64
	updated time.Time
}

func (d *demand) getCount(now time.Time) float64 {
	return d.count * math.Exp2(-now.Sub(d.updated).Seconds()/demandHalfLife.Seconds())
}

func (d *demand) addRequest(now time.Time) {
	d.count, d.updated = d.getCount(now)+1, now
}
