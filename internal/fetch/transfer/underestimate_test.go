package transfer

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// An overflow of the link can leave its estimate at a quarter of its rate. Without that, the fetch takes 6.3 s.
func TestLowEstimateOfAWeakLinkRecovers(t *testing.T) {
	const lowRate, maxLatency = 48_000, 9 * time.Second
	if !holdersPace {
		t.Skip("only paced credits hide the capacity")
	}
	for seed := range uint64(10) {
		s := newSimulation(t, "weak,rtt=30ms,queue=1s", seed)
		f := s.startFetch(1_100_000, wire.PurposeInteractive, s.addPeers(1, "reference,rtt=30ms"))
		s.runFor(1500 * time.Millisecond)
		link := &s.engine.downlink
		for range 8 {
			link.rate, link.isStarting, link.renoWindow = lowRate, false, minBurstChunks*chunkSize
			s.runFor(100 * time.Millisecond)
		}
		if s.runUntil(func() bool { return f.end != 0 }); f.end > maxLatency {
			t.Errorf("seed %d: the fetch took %v, expected at most %v", seed, f.end, maxLatency)
		}
	}
}
