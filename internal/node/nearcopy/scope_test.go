package nearcopy

import (
	"math/rand/v2"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

func TestScopeCoversExactlyRecordsWithFewCloserNearPeers(t *testing.T) {
	const suffixBits = 56
	random := rand.New(rand.NewPCG(1, 2))
	for peerCount := range 100 {
		self, vicinity, expectedRadius := random.Uint64(), routing.Vicinity{Depth: peerCount % 3}, uint64(0)
		for range peerCount {
			vicinity.Near = append(vicinity.Near, wire.Contact{Position: self ^ (1+random.Uint64N(255))<<suffixBits})
		}
		tested := newScope(self, vicinity)
		for prefix := range uint64(256) {
			distance, closerCount := prefix<<suffixBits|(1<<suffixBits-1), 0
			for _, peer := range vicinity.Near {
				if peer.Position^self^distance < distance {
					closerCount++
				}
			}
			isCovered := closerCount < regionCopyCount && prefix < 256>>vicinity.Depth
			if tested.covers(distance) != isCovered {
				t.Fatalf("with %d peers, covers(%x) is %v", peerCount, distance, !isCovered)
			}
			if isCovered {
				expectedRadius = distance
			}
		}
		if radius := tested.computeRadius(); radius != expectedRadius {
			t.Fatalf("with %d peers, the radius is %x, expected %x", peerCount, radius, expectedRadius)
		}
	}
}
