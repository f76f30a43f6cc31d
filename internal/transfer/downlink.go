package transfer

import (
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	bytesPerMegabit = 125_000
	// assumedDownlinkRate is the first estimate for a downlink that is too fast for a packet pair.
	assumedDownlinkRate = 30 * bytesPerMegabit
	// maxPairRate is the highest rate at which the gap between two datagrams is measurable.
	maxPairRate = 16 * bytesPerMegabit
	// A packet pair is wrong by at most the factor maxPairError. The lower bound that
	// follows keeps a holder that fakes congestion from slowing the others down.
	maxPairError = 4
	// pairCount replies answer the widest ordinary wave.
	pairCount = 5
	// maxQueueDelay is the buffer of a bloated link. After as long a silence, the
	// device may also be on another network.
	maxQueueDelay = time.Second
	// minReorderWindow is RFC 9002's timer granularity.
	minReorderWindow = time.Millisecond
	// maxTrackedPeers covers a client's contacts.
	maxTrackedPeers = 2048
	// After baseLifetime, round trips are measured anew between two transfers, because routes change.
	baseLifetime = 10 * time.Second
)

// downlink is the state of the receiver's own link, which all holders share.
type downlink struct {
	controller
	// rememberedRate bounds the estimate with which a transfer starts. It is the
	// rate at which the link last overflowed, or any higher one since.
	rememberedRate float64
	isMeasured     bool
	// provenRate is the highest at which chunks have arrived since then.
	provenRate float64
	// startRate is the estimate before the first chunk.
	startRate float64
	// pairRates are the latest results of computePairRate, oldest first.
	pairRates []float64

	lastArrival time.Time
	// Whatever reached the link before drainedTime has arrived or is lost, because its queue is FIFO.
	drainedTime time.Time
	// reorderWindow is how long a chunk may arrive after a later one. It grows with each false loss.
	reorderWindow time.Duration

	// baseRoundTrips has the round trip of recent peers without the link's queue, by position.
	baseRoundTrips           map[uint64]time.Duration
	minRoundTrip, queueDelay time.Duration
	baseExpiry               time.Time
}

func newDownlink(chunkSize int) downlink {
	return downlink{controller: newController(chunkSize, assumedDownlinkRate), rememberedRate: assumedDownlinkRate, reorderWindow: minReorderWindow}
}

// computePairRate returns the rate of the slowest link that a reply has crossed.
// It is infinite if that is too high to measure, and 0 if the reply is too short.
func (t Timing) computePairRate(chunkSize int) float64 {
	if t.TrainSize < chunkSize/2 {
		return 0
	}
	if rate := float64(t.TrainSize) / min(t.TrainDuration, 2*queueTarget).Seconds(); rate <= maxPairRate {
		return rate
	}
	return math.Inf(1)
}

// observeReply takes the first rate of a transfer from its lookup.
func (d *downlink) observeReply(now time.Time, timing Timing) {
	if d.inFlight == 0 && now.Sub(d.lastArrival) > maxQueueDelay {
		d.controller, d.pairRates, d.baseRoundTrips = newController(d.chunkSize, d.rate), nil, nil
	}
	if gap := now.Sub(d.lastArrival); d.interval.start.IsZero() {
		// Before the first chunk, a reply that directly follows another has waited for it.
		if d.queueDelay += gap; gap > 3*timing.TrainDuration {
			d.queueDelay = 0
		}
	}
	d.markArrival(now, time.Time{})
	d.observeRoundTrip(now, timing)
	if !d.isMeasured && d.interval.start.IsZero() {
		d.rate = d.getMaxStartRate()
	}
	sample := timing.computePairRate(d.chunkSize)
	if sample == 0 {
		return
	}
	d.pairRates, d.isMeasured = append(d.pairRates[max(0, len(d.pairRates)+1-pairCount):], sample), true
	// A slow pair may show its sender's uplink, and a fast one a descheduled reader.
	sorted := slices.Sorted(slices.Values(d.pairRates))
	median := sorted[len(sorted)/2]
	if d.inFlight == 0 {
		d.controller = newController(d.chunkSize, 0)
	}
	if d.interval.start.IsZero() {
		d.rate = min(slices.Max(sorted), max(2*median, d.provenRate), d.getMaxStartRate())
		d.startRate = d.rate
	}
	d.minRate = min(median, maxPairRate) / maxPairError
	d.rate = max(d.rate, d.minRate)
}

// getMaxStartRate lets the first window hold a typical block also on a short path, unless the link has overflowed.
func (d *downlink) getMaxStartRate() float64 {
	if d.rememberedRate < assumedDownlinkRate {
		return d.rememberedRate
	}
	return max(d.rememberedRate, wire.MaxCreditSize/(d.minRoundTrip+queueTarget).Seconds())
}

// observeRoundTrip measures the link's queue with the peers that have answered
// before, and subtracts it for new ones. Otherwise each generation of holders of
// a long download would add its queueTarget to the queue of the previous one.
func (d *downlink) observeRoundTrip(now time.Time, timing Timing) {
	if d.baseRoundTrips == nil || d.inFlight == 0 && now.After(d.baseExpiry) {
		d.baseExpiry = now.Add(baseLifetime)
		d.baseRoundTrips, d.minRoundTrip, d.queueDelay = make(map[uint64]time.Duration), timing.RoundTrip, 0
	}
	d.minRoundTrip = min(d.minRoundTrip, timing.RoundTrip)
	base := d.getBaseRoundTrip(timing)
	_, isKnown := d.baseRoundTrips[timing.Peer]
	if isKnown {
		d.observeQueueDelay(timing.RoundTrip - base)
	}
	if isKnown || len(d.baseRoundTrips) < maxTrackedPeers {
		d.baseRoundTrips[timing.Peer] = base
	}
}

func (d *downlink) observeQueueDelay(delay time.Duration) {
	d.queueDelay = (d.queueDelay + delay) / 2
}

func (d *downlink) getBaseRoundTrip(timing Timing) time.Duration {
	if base, isKnown := d.baseRoundTrips[timing.Peer]; isKnown {
		return min(base, timing.RoundTrip)
	}
	return min(max(timing.RoundTrip-d.queueDelay, d.minRoundTrip), timing.RoundTrip)
}

// markArrival notes a datagram that cannot have reached the link before entryTime.
func (d *downlink) markArrival(now, entryTime time.Time) {
	if idleTime := d.getIdleTime(); now.After(idleTime) {
		d.drainedTime = now.Add(-idleTime.Sub(d.lastArrival))
	}
	if entryTime.After(d.drainedTime) {
		d.drainedTime = entryTime
	}
	d.lastArrival = now
}

// getIdleTime returns when the queue is known to be empty, if nothing more arrives.
func (d *downlink) getIdleTime() time.Time {
	return d.lastArrival.Add(d.computeDuration(d.getCreditSize()))
}

// observeChunk measures a chunk of a credit that was sent at sendTime.
func (d *downlink) observeChunk(now, sendTime time.Time, size int, delay time.Duration) {
	d.markArrival(now, sendTime.Add(d.minRoundTrip))
	d.observeArrival(now, size, delay)
	d.rememberedRate, d.provenRate = max(d.rememberedRate, d.rate), max(d.provenRate, d.getPeakRate())
}

func (d *downlink) observeLostChunk(now time.Time, size int) {
	if d.observeLoss(now, size) {
		d.rememberedRate, d.provenRate = max(d.rate, maxPairRate/maxPairError), d.rate
	}
}
