package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	bytesPerMegabit = 125_000
	// assumedDownlinkRate is the first estimate for a downlink that is too fast for a packet pair.
	assumedDownlinkRate = 30 * bytesPerMegabit
	// A packet pair is wrong by at most the factor maxPairError. The lower bound that
	// follows keeps a holder that fakes congestion from slowing the others down.
	maxPairError = 4
	// If two holders meet a queue of longQueueDelay, a radio has hidden the pairs, and the
	// bound falls to sharedQueueMinRate.
	longQueueDelay     = 3 * queueTarget
	sharedQueueMinRate = bytesPerMegabit / 2
	// While the replies of a wave arrive, the rate is at most unconfirmedRate, doubled for each that confirms it.
	unconfirmedRate = maxPairRate / maxPairError
	// Equally near peers answer within 1/confirmationDivisor of the round trip of each other.
	confirmationDivisor = 8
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
	// It comes from replies, and applies in full from confirmationTime on.
	replies          replyHistory
	confirmationTime time.Time

	// fastestPairRate is that of replies.
	fastestPairRate float64

	gapMeter

	// The latest chunk came from lastPeer, and had waited for lastDelay.
	lastPeer  uint64
	lastDelay time.Duration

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

// observeReply takes the first rate of a transfer from its lookup.
func (d *downlink) observeReply(now time.Time, timing Timing) {
	if d.inFlight == 0 && now.Sub(d.lastArrival) > maxQueueDelay {
		d.controller, d.replies, d.baseRoundTrips = newController(d.chunkSize, d.rate), nil, nil
		d.startRate = d.rate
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
	d.replies = append(d.replies[max(0, len(d.replies)+1-maxReplyCount):], timing)
	d.interval.arrivedSize += timing.FirstSize + timing.TrainSize
	if timing.computePairRate(d.chunkSize) == 0 {
		return
	}
	pairRates := d.replies.listPairRates(d.chunkSize)
	d.isMeasured = true
	d.fastestPairRate = 0
	for _, reply := range d.replies {
		d.fastestPairRate = max(d.fastestPairRate, reply.computePairRate(d.chunkSize))
	}
	if d.inFlight == 0 {
		d.controller, d.confirmationTime = newController(d.chunkSize, d.rate), now.Add(d.minRoundTrip/confirmationDivisor)
	}
	d.minRate = min(pairRates[len(pairRates)/2], maxPairRate) / maxPairError
	if d.interval.start.IsZero() {
		d.startRate = max(min(d.estimateRate(pairRates), d.getMaxStartRate()), d.minRate)
		d.applyStartRate(now)
	} else if d.isStarting {
		// The first holders may have been slower than the downlink.
		d.rate = max(d.rate, min(d.estimateRate(pairRates), d.getMaxStartRate()))
	}
	d.rate = max(d.rate, d.minRate)
}

// estimateRate allows for slow pairs that show their sender's uplink, and fast ones that show a descheduled reader.
func (d *downlink) estimateRate(pairRates []float64) float64 {
	slowest, median, fastest := pairRates[0], pairRates[len(pairRates)/2], pairRates[len(pairRates)-1]
	if median > maxPairRate {
		return median
	}
	rate := min(fastest, 2*median)
	if burstRate := d.replies.computeBurstRate(time.Duration(2 * float64(d.chunkSize) / median * float64(time.Second))); burstRate > 0 {
		rate = min(max(burstRate, slowest, median/2), median*maxPairError)
	}
	if !slices.ContainsFunc(d.replies, func(reply Timing) bool {
		return reply.computePairRate(d.chunkSize) > 0 && !reply.isLimitedBySender(d.chunkSize)
	}) {
		return max(rate, 2*fastest, d.provenRate)
	}
	return max(rate, min(fastest, d.provenRate))
}

// applyStartRate sets the rate until the first chunk arrives, and paces the granted bytes anew.
func (d *downlink) applyStartRate(now time.Time) {
	if !d.isMeasured || !d.interval.start.IsZero() {
		return
	}
	previousDelay := d.computePacingDelay(d.inFlight)
	if d.rate = d.startRate; now.Before(d.confirmationTime) {
		d.rate = min(d.rate, max(float64(int(unconfirmedRate)<<d.replies.countConfirmations()), d.provenRate))
	}
	d.pacedUntil = d.pacedUntil.Add(d.computePacingDelay(d.inFlight) - previousDelay)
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
	if len(d.replies) == maxReplyCount && d.inFlight > 0 {
		// One of so many peers is probably a nearest one, unless the excess is that of another region.
		fastest := slices.MinFunc(d.replies, func(a, b Timing) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
		if excess := fastest.RoundTrip - d.minRoundTrip; excess < 2*queueTarget {
			d.queueDelay = max(d.queueDelay, excess)
		}
	}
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
	return d.lastArrival.Add(d.computeDuration(d.getBurstSize()))
}

// observeChunk measures a chunk of a credit that was sent at sendTime.
func (d *downlink) observeChunk(now, sendTime time.Time, size int, delay time.Duration, peer uint64) {
	if delay > longQueueDelay && d.lastDelay > longQueueDelay && peer != d.lastPeer {
		d.minRate = min(d.minRate, sharedQueueMinRate)
	}
	d.lastDelay = delay
	d.lastPeer = peer
	d.markArrival(now, sendTime.Add(d.minRoundTrip))
	d.observeArrival(now, size, delay)
	d.defendShare(size, delay)
	d.rememberedRate, d.provenRate = max(d.rememberedRate, d.rate), max(d.provenRate, d.getPeakRate())
}

func (d *downlink) observeLostChunk(now time.Time, size int) {
	if d.observeLoss(now, size) {
		d.rememberedRate, d.provenRate = max(d.rate, maxPairRate/maxPairError), d.rate
	}
}
