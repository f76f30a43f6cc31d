package routing

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

const (
	// A minimum round trip rises by 1/minimumDriftDivisor of its age, or 5 ms an hour.
	minimumDriftDivisor = 720_000
	// A peer's first round trip is part of a burst of probes, so it is far only after minFarSampleCount.
	minFarSampleCount = 2
	// The nearest 1/outlierDivisor of a table, such as other nodes of one host, do not define its region.
	outlierDivisor = 64
)

// minRoundTrip is the shortest round trip to a peer. It outlasts hours of added delay.
type minRoundTrip struct {
	value       time.Duration
	sampleTime  time.Time
	sampleCount uint8
}

func (m *minRoundTrip) addSample(sample time.Duration, now time.Time) {
	if m.sampleCount > 0 {
		sample = min(sample, m.value+now.Sub(m.sampleTime)/minimumDriftDivisor)
	}
	*m = minRoundTrip{sample, now, min(m.sampleCount+1, minFarSampleCount)}
}

// Vicinity divides the neighbors that store records by their measured round trips.
type Vicinity struct {
	// Near and FarCount include the neighbors that are down, until they leave the table.
	Near     []wire.Contact
	FarCount int
	// Unmeasured neighbors are live, and need another probe.
	Unmeasured []wire.Contact
	// HasOutage means that more neighbors are down than churn explains.
	HasOutage bool
	// Depth is that of the neighborhood.
	Depth int
}

// computeNearLimit returns the longest round trip of a near peer: NearMargin above the table's shortest ones.
func (t *Table) computeNearLimit() time.Duration {
	roundTrips := make([]time.Duration, 0, len(t.peers))
	for _, peer := range t.peers {
		if peer.minRoundTrip.sampleCount > 0 {
			roundTrips = append(roundTrips, peer.minRoundTrip.value)
		}
	}
	if slices.Sort(roundTrips); len(roundTrips) == 0 {
		return 0
	}
	return roundTrips[len(roundTrips)/outlierDivisor] + NearMargin
}

// MeasureVicinity classifies the neighbors.
func (t *Table) MeasureVicinity() Vicinity {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	nearLimit, vicinity, downExcess := t.computeNearLimit(), Vicinity{Depth: t.depth}, 0
	for _, peer := range t.getPrefixPeers(t.self, t.depth) {
		if downExcess--; !peer.DownSince.IsZero() {
			downExcess += partitionDivisor
		}
		switch measured := peer.minRoundTrip; {
		case peer.Status.Radius == 0 || peer.Status.Flags.Has(wire.FlagLeaving):
		case measured.sampleCount > 0 && measured.value <= nearLimit:
			vicinity.Near = append(vicinity.Near, peer.Contact)
		case measured.sampleCount == minFarSampleCount:
			vicinity.FarCount++
		case peer.DownSince.IsZero():
			vicinity.Unmeasured = append(vicinity.Unmeasured, peer.Contact)
		}
	}
	vicinity.HasOutage = downExcess > 0
	return vicinity
}

// MayHaveNearCopy reports whether the peer advertises near copies at the distance of target.
// It has one only if it is among the closest to target of the nodes near itself,
// so callers take such peers in order of distance.
func (p *Peer) MayHaveNearCopy(target uint64) bool {
	return p.Status.NearRadius > 0 && p.Position^target <= p.Status.NearRadius
}

// clampNearRadius limits the near radius that the peer at position claims to the neighborhood.
func (t *Table) clampNearRadius(position, claimed uint64) uint64 {
	if !t.isNeighbor(position) {
		return 0
	}
	return min(claimed, placement.MaxRadius>>t.depth)
}
