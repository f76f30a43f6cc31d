package history

import (
	"encoding/json"
	"math"
	"slices"
)

// Value is a measurement that can be infinite, as a failed request's latency
// is. JSON has no infinity, so a Value that is not finite encodes as null.
type Value float64

// MarshalJSON implements json.Marshaler.
func (v Value) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(v), 0) || math.IsNaN(float64(v)) {
		return []byte("null"), nil
	}
	return json.Marshal(float64(v))
}

// UnmarshalJSON implements json.Unmarshaler.
func (v *Value) UnmarshalJSON(data []byte) error {
	*v = Value(math.Inf(1))
	return json.Unmarshal(data, (*float64)(v))
}

// Quantiles describes a distribution.
type Quantiles struct {
	P50 Value `json:"p50"`
	P99 Value `json:"p99"`
	Max Value `json:"max"`
}

// ComputeQuantiles sorts samples and returns their nearest-rank quantiles, or
// zeros if there are none.
func ComputeQuantiles(samples []float64) Quantiles {
	if len(samples) == 0 {
		return Quantiles{}
	}
	slices.Sort(samples)
	getPercentile := func(percent int) Value { return Value(samples[(len(samples)*percent+99)/100-1]) }
	return Quantiles{P50: getPercentile(50), P99: getPercentile(99), Max: getPercentile(100)}
}

// Statistics describes a set of requests.
type Statistics struct {
	RequestCount         int       `json:"request_count"`
	FailureCount         int       `json:"failure_count"`
	NotYetAvailableCount int       `json:"not_yet_available_count"`
	LatencyMs            Quantiles `json:"latency_ms"`
	// FloorMs, ExcessMs and InboundRatio cover the entries that have a floor.
	FloorMs Quantiles `json:"floor_ms,omitzero"`
	// ExcessMs describes each request's latency minus its own floor.
	ExcessMs Quantiles `json:"excess_ms,omitzero"`
	// InboundRatio is the inbound bytes per verified byte of the pieces over
	// InboundPieceSize, failed ones included, or 0 if there are none.
	InboundRatio Value `json:"inbound_bytes_per_verified_byte,omitempty"`
}

// InboundPieceSize is the size above which replies other than the payload should
// be a small part of what crosses a client's downlink.
const InboundPieceSize = 50_000

// Distribution accumulates Statistics. A failure is infinitely slow.
type Distribution struct {
	statistics                  Statistics
	latencies, floors, excesses []float64
	inboundBytes, verifiedBytes uint64
}

// Add counts one request.
func (d *Distribution) Add(entry Entry) {
	d.statistics.RequestCount++
	if entry.Outcome == NotYetAvailable {
		d.statistics.NotYetAvailableCount++
	}
	if entry.IsFailure() {
		d.statistics.FailureCount++
		entry.LatencyMs = math.Inf(1)
	}
	d.latencies = append(d.latencies, entry.LatencyMs)
	if entry.FloorMs > 0 {
		d.floors = append(d.floors, entry.FloorMs)
		d.excesses = append(d.excesses, entry.LatencyMs-entry.FloorMs)
	}
	if entry.InboundBytes > 0 && entry.GetPieceBytes() > InboundPieceSize {
		d.inboundBytes, d.verifiedBytes = d.inboundBytes+entry.InboundBytes, d.verifiedBytes+entry.VerifiedBytes
	}
}

// ComputeStatistics describes the requests added so far.
func (d *Distribution) ComputeStatistics() Statistics {
	d.statistics.LatencyMs, d.statistics.FloorMs = ComputeQuantiles(d.latencies), ComputeQuantiles(d.floors)
	d.statistics.ExcessMs = ComputeQuantiles(d.excesses)
	if d.inboundBytes > 0 {
		d.statistics.InboundRatio = Value(d.inboundBytes) / Value(d.verifiedBytes)
	}
	return d.statistics
}
