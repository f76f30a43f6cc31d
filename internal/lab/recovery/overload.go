package recovery

import (
	"fmt"
	"math"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
)

const (
	// minThroughputShare of the peak must remain at each of overloadMultiples.
	minThroughputShare = 0.8
	// saturatedFailureShare of failed fetches make the p99 of a load level infinite.
	saturatedFailureShare = 0.01
	// Above maxOverloadLagMs, 5% of a fetch's timeout, a level measures the load generator.
	maxOverloadLagMs = 500
	// From saturatedCorePercent on, the nodes' CPU is a bottleneck.
	saturatedCorePercent = 90
)

// overloadMultiples of the saturation rate are the lower bounds of the bands.
var overloadMultiples = []float64{2, 5}

// Overload holds the throughput figures of a trigger with rising load levels.
type Overload struct {
	// SaturationRate is the highest rate of answers up to the first saturated level, or NaN without
	// one. Later levels can answer more, because headers pass a full uplink.
	SaturationRate history.Value `json:"saturation_per_second"`
	PeakRate       float64       `json:"peak_verified_per_second"`
	PeakByteRate   float64       `json:"peak_verified_bytes_per_second"`
	// Bands has one element for each of overloadMultiples.
	Bands []Band `json:"bands"`
}

// Band holds the worst figures of the levels from Multiple times the saturation
// rate up to the next band. They are 0 if it has no level.
type Band struct {
	Multiple   float64 `json:"multiple"`
	LevelCount int     `json:"level_count"`
	// FetchShare is relative to the peak up to its level: the headers of a higher level are no loss at a
	// lower one. ByteShare is relative to the peak of all levels, and shows payloads that headers displace.
	FetchShare      float64       `json:"fetch_share"`
	ByteShare       float64       `json:"byte_share"`
	LagP99Ms        history.Value `json:"lag_p99_ms"`
	NodeCorePercent history.Value `json:"node_core_percent"`
}

func (t Timeline) measureSaturationRate(levels []window) float64 {
	highestRate := 0.0
	for _, w := range levels {
		level := t.sumCounters(w)
		highestRate = max(highestRate, level[keyAnswered]/w.countSeconds())
		if level[keyFailed] > saturatedFailureShare*level[keyOffered] {
			return highestRate
		}
	}
	return math.NaN()
}

func (t Timeline) measureOverload(s step) *Overload {
	levels := s.listLevels()
	o := &Overload{SaturationRate: history.Value(t.measureSaturationRate(levels))}
	for _, multiple := range overloadMultiples {
		o.Bands = append(o.Bands, Band{Multiple: multiple})
	}
	for _, w := range levels {
		o.PeakByteRate = max(o.PeakByteRate, t.sumCounters(w)[keyVerifiedBytes]/w.countSeconds())
	}
	for _, w := range levels {
		level := t.sumCounters(w)
		rate, byteRate := level[keyVerified]/w.countSeconds(), level[keyVerifiedBytes]/w.countSeconds()
		o.PeakRate = max(o.PeakRate, rate)
		band := o.findBand(level[keyOffered] / w.countSeconds())
		if band == nil || o.PeakRate == 0 {
			continue
		}
		if band.LevelCount++; band.LevelCount == 1 {
			band.FetchShare, band.ByteShare = 1, 1
		}
		band.FetchShare, band.ByteShare = min(band.FetchShare, rate/o.PeakRate), min(band.ByteShare, byteRate/o.PeakByteRate)
		band.LagP99Ms = max(band.LagP99Ms, computePercentile(t.Lags, w, 99))
		band.NodeCorePercent = max(band.NodeCorePercent, history.Value(level[keyNodeCorePercent]/level[keyNodeCores]))
	}
	return o
}

// findBand returns nil below the first band.
func (o *Overload) findBand(offeredRate float64) (found *Band) {
	for index, band := range o.Bands {
		if offeredRate >= band.Multiple*float64(o.SaturationRate) {
			found = &o.Bands[index]
		}
	}
	return found
}

// requireThroughput also requires that the trigger's resource is the only bottleneck.
func (v *Verdict) requireThroughput(s step) {
	for _, band := range v.Overload.Bands {
		suffix := fmt.Sprintf(" at %g times", band.Multiple)
		if band.LevelCount == 0 {
			v.Misses = append(v.Misses, "no level"+suffix)
			continue
		}
		v.require(band.FetchShare >= minThroughputShare, "fetches"+suffix)
		v.require(band.ByteShare >= minThroughputShare, "bytes"+suffix)
		v.require(band.LagP99Ms <= maxOverloadLagMs, "generator lag"+suffix)
		v.require((band.NodeCorePercent >= saturatedCorePercent) == (s.Name == cpuOverloadName), "bottleneck"+suffix)
	}
}
