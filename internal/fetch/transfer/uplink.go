package transfer

import "cmp"

// assumedUplinkRate is that of a typical volunteer.
const assumedUplinkRate = 20 * bytesPerMegabit

// uplink is the state of one peer's link, which all downloads from that peer share.
type uplink struct {
	controller
	peer        uint64
	holderCount int
	// pairRate is what the peer can send if it has the downlink to itself, or 0 if that was not measurable.
	pairRate float64
	// announcedRate is 0 unless the peer paces credits.
	announcedRate float64
	// blocked are the downloads that found the window full.
	blocked []*Download
}

func (e *Engine) acquireUplink(timing Timing) *uplink {
	shared := e.uplinks[timing.Peer]
	if shared == nil {
		assumedRate := max(cmp.Or(float64(timing.UplinkRate), assumedUplinkRate), lowestRate)
		rate := min(cmp.Or(timing.computePairRate(e.chunkSize), assumedRate), assumedRate)
		if timing.UplinkRate > 0 && e.downlink.inFlight > 0 {
			rate = min(max(rate, e.downlink.rate), assumedRate) // Other chunks may have come between the pair.
		}
		shared = &uplink{controller: newController(e.chunkSize, rate), peer: timing.Peer, announcedRate: float64(timing.UplinkRate)}
		if shared.minBurstSize = shared.getBurstSize(); rate <= maxPairRate {
			shared.pairRate = rate
		}
		e.uplinks[timing.Peer] = shared
	}
	shared.holderCount++
	return shared
}

func (e *Engine) releaseUplink(shared *uplink) {
	if shared.holderCount--; shared.holderCount == 0 {
		delete(e.uplinks, shared.peer)
	}
}

func (e *Engine) unblockDownloads(shared *uplink) {
	for _, blocked := range shared.blocked {
		e.waiting = insertDownload(e.waiting, blocked)
	}
	shared.blocked = shared.blocked[:0]
}
