package transfer

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// The nearest holder lies about its uplink's rate and its send times. The bounds detect a stall or a flood.
func TestFalseRatesAndClocksNeitherStallNorFlood(t *testing.T) {
	const size, link = 1_100_000, "rtt=80ms,downlink=10mbit,uplink=3mbit,queue=50ms"
	const honestLink = "rtt=40ms,uplink=20mbit"
	random := rand.New(rand.NewPCG(1, 2))
	clockOffsets := []func(now time.Duration) time.Duration{
		func(time.Duration) time.Duration { return -1000 * time.Hour },
		func(time.Duration) time.Duration { return 1000 * time.Hour },
		func(now time.Duration) time.Duration { return 2 * now },
		func(time.Duration) time.Duration { return time.Duration(random.Uint64()) },
		func(time.Duration) time.Duration { return time.Duration(random.Int64N(4e8) - 2e8) },
	}
	honest := newSimulation(t, link, 1)
	honestLatency, _ := honest.measureFetch(size, honest.addPeers(2, honestLink))
	for clockIndex, getOffset := range clockOffsets {
		for _, rate := range []float64{1, 2e6, math.MaxUint32} {
			for _, chunkInterval := range []time.Duration{0, 20 * time.Millisecond, 400 * time.Millisecond} {
				s := newSimulation(t, link, 1)
				liar := s.addPeers(1, "rtt=2ms,uplink=1000mbit")[0]
				liar.uplinkRate = 1000 * bytesPerMegabit // It keeps the pace. No client can stop a peer that floods by itself.
				liar.announcedRate = rate
				liar.getChunkDelay = func(index, _ int) time.Duration { return time.Duration(index) * chunkInterval }
				fetch := s.startFetch(size, wire.PurposeInteractive, append(s.addPeers(2, honestLink), liar))
				s.runUntil(func() bool {
					for holder, peer := range s.peers {
						if peer == liar {
							s.clockOffsets[holder] = getOffset(s.now)
						}
					}
					return fetch.end != 0
				})
				name := fmt.Sprintf("clock %d, rate %g, chunk interval %v: ", clockIndex, rate, chunkInterval)
				requireAtMost(t, name+"latency", fetch.end, 2*honestLatency)
				requireAtMost(t, name+"bytes per byte", float64(s.getDownlinkCounters().OfferedBytes)/size, 1.5)
			}
		}
	}
}
