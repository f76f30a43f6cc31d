package transfer

import (
	"fmt"
	"testing"
	"time"
)

// The reference link has two round trips of 85 ms, and a holder sends 100 kB in 42 ms.
func TestFirstCreditWaitsForOtherRepliesOnlyIfThatPays(t *testing.T) {
	if !holdersPace {
		t.Skip("a short credit never waits")
	}
	const seedCount = 50
	for _, test := range []struct {
		holderCount, size int
		maxMean           time.Duration
	}{
		{1, 30_000, 189 * time.Millisecond},
		{3, 200_000, 225 * time.Millisecond},
	} {
		var sum time.Duration
		for seed := range uint64(seedCount) {
			s := newSimulation(t, "reference", seed)
			s.measureFetch(test.size, s.addPeers(test.holderCount, "reference"))
			s.runFor(3 * time.Second)
			latency, _ := s.measureFetch(test.size, s.addPeers(test.holderCount, "reference"))
			sum += latency
		}
		requireAtMost(t, fmt.Sprintf("mean latency of %d bytes", test.size), sum/seedCount, test.maxMean)
	}
}

// Each holder needs 6 s alone. The second reply arrives after the first credit, but before any chunk.
func TestSecondSlowHolderDoesNotDisplaceTheFirst(t *testing.T) {
	s := newSimulation(t, "none", 1)
	peers := s.addPeers(2, "rtt=80ms,uplink=160kbit,queue=1s")
	for _, peer := range peers {
		if holdersPace {
			peer.uplinkRate = assumedUplinkRate
			peer.announcedRate = assumedUplinkRate
		}
	}
	latency, _ := s.measureFetch(100_000, peers)
	requireAtMost(t, "latency", latency, 3500*time.Millisecond)
}
