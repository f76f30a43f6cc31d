package transfer

import (
	"cmp"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// assumedUplinkRate is that of a typical volunteer.
const assumedUplinkRate = 20 * bytesPerMegabit

// Two pairs that have crossed the same bottleneck differ by less than slowPeerFactor, unless one was batched.
const slowPeerFactor = 2

// uplink is the state of one peer's link, which all downloads from that peer share.
type uplink struct {
	controller
	peer        uint64
	holderCount int
	// pairRate is what the peer can send if it has the downlink to itself, or 0 if that was not measurable.
	pairRate float64
	// announcedRate is 0 unless the peer paces credits.
	announcedRate float64
	// pathRate is that of the pair in its reply, which may be infinite, or 0.
	pathRate float64
	gaps     gapMeter
	// blocked are the downloads that found the window full.
	blocked []*Download
}

func (e *Engine) acquireUplink(timing Timing) *uplink {
	shared := e.uplinks[timing.Peer]
	if shared == nil {
		assumedRate := max(cmp.Or(float64(timing.UplinkRate), assumedUplinkRate), lowestRate)
		rate := min(cmp.Or(timing.computePairRate(e.chunkSize), assumedRate), assumedRate)
		if timing.UplinkRate > 0 && e.downlink.inFlight > 0 && e.downlink.deliveredSize > 0 {
			rate = min(max(rate, e.downlink.rate), assumedRate) // Other chunks may have come between the pair.
		}
		shared = &uplink{controller: newController(e.chunkSize, rate), peer: timing.Peer}
		shared.announcedRate = float64(timing.UplinkRate)
		shared.pathRate = timing.computePairRate(e.chunkSize)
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

// unblockDownloads queues the downloads of blocked for credits again, and empties it.
func (e *Engine) unblockDownloads(blocked *[]*Download) {
	for _, download := range *blocked {
		e.waiting = insertDownload(e.waiting, download)
	}
	*blocked = nil
}

// isSlowerThanOthers reports whether the peer's own link explains its delays and losses,
// because another reply came much faster.
// The pairs of a range download are too often split by its other chunks.
func (e *Engine) isSlowerThanOthers(h *Holder) bool {
	isSlower := h.pathRate > 0 && slowPeerFactor*h.pathRate < e.downlink.fastestPairRate
	return isSlower && h.Download.Purpose != wire.PurposeBulk
}
