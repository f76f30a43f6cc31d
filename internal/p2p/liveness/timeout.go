package liveness

import (
	"net/netip"
	"slices"
	"time"
)

const (
	// PingsPerProbe pings must all go unanswered before a probe fails.
	PingsPerProbe = 3
	// After singlePingDowntime, packet loss no longer explains a failure. A peer that returns introduces itself.
	singlePingDowntime = time.Minute
	// MaxPingsPerProbe includes the pings whose timeouts proved nothing. A node that
	// keeps stalling thus still detects a failure.
	MaxPingsPerProbe = 8
	// latePingTimeout is the least timeout of a late node. Its peers may be short of CPU
	// too, and keep pings for LateReplyWindow, so a repeated one would only add to their work.
	latePingTimeout = 6 * time.Second
	// latenessCheckInterval is how soon the scheduler notices that the node is no longer late.
	latenessCheckInterval = time.Second
	// The timeout of ping n is at least n times minPingTimeout, which exceeds an
	// intercontinental round trip.
	minPingTimeout = 500 * time.Millisecond
	// MinProbeTimeout is the time in which the probe of a fast peer fails.
	MinProbeTimeout = minPingTimeout * PingsPerProbe * (PingsPerProbe + 1) / 2
	// maxRoundTrip bounds the estimates, so that slow peers can stretch the timeout of a ping to at most 9 s.
	maxRoundTrip = 6 * time.Second
	// LateReplyWindow is how long after its timeout a probe still accepts a reply.
	LateReplyWindow = 30 * time.Second
	// recentHostCount hosts give the node's own delay. It changes once half of them agree.
	recentHostCount = 8
)

// UpdateRoundTrip returns a peer's round-trip estimate after sample. It rises at
// once and falls by halves, because a timeout that is too short costs more than
// one that is too long.
func UpdateRoundTrip(estimate, sample time.Duration) time.Duration {
	return min(max(sample, estimate/2), maxRoundTrip)
}

// computePingTimeout returns the wait after the pingCount-th ping of a probe.
func computePingTimeout(pingCount int, roundTrip time.Duration) time.Duration {
	return max(time.Duration(pingCount)*minPingTimeout, min(roundTrip, maxRoundTrip)*3/2)
}

type roundTripSample struct {
	host      netip.Addr
	roundTrip time.Duration
}

// recentRoundTrips tracks the delay that all peers share, which comes from the
// node's own link or processor. Each host has one sample, so none can move the median.
type recentRoundTrips struct {
	samples []roundTripSample // Oldest first.
	median  time.Duration
}

func (r *recentRoundTrips) addSample(host netip.Addr, roundTrip time.Duration) {
	r.samples = slices.DeleteFunc(r.samples, func(sample roundTripSample) bool { return sample.host == host })
	if len(r.samples) == recentHostCount {
		r.samples = slices.Delete(r.samples, 0, 1)
	}
	r.samples = append(r.samples, roundTripSample{host, roundTrip})
	sorted := make([]time.Duration, 0, recentHostCount)
	for _, sample := range r.samples {
		sorted = append(sorted, sample.roundTrip)
	}
	slices.Sort(sorted)
	r.median = sorted[len(sorted)/2]
}
