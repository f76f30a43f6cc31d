package nearcopy

import (
	"math/rand/v2"
	"slices"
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

func TestNeighborsThatAreNotMeasuredCannotChangeScope(t *testing.T) {
	const neighborCount = 250
	random := rand.New(rand.NewPCG(3, 4))
	for nearPercent, maxMeasuredCount := range map[int]int{5: neighborCount, 20: 150, 40: 100} {
		self := random.Uint64()
		var partial, complete routing.Vicinity
		isNear := make(map[wire.Contact]bool)
		classifyPeer := func(vicinity *routing.Vicinity, peer wire.Contact) {
			if isNear[peer] {
				vicinity.Near = append(vicinity.Near, peer)
			} else {
				vicinity.FarCount++
			}
		}
		for index := range neighborCount {
			peer := wire.Contact{Position: random.Uint64()}
			isNear[peer] = random.IntN(100) < nearPercent
			classifyPeer(&complete, peer)
			if index%10 == 0 {
				classifyPeer(&partial, peer)
			} else {
				partial.Unmeasured = append(partial.Unmeasured, peer)
			}
		}
		measuredCount := 0
		for peers := selectPeersToMeasure(self, partial); len(peers) > 0; peers = selectPeersToMeasure(self, partial) {
			classifyPeer(&partial, peers[0])
			index := slices.Index(partial.Unmeasured, peers[0])
			partial.Unmeasured = slices.Delete(partial.Unmeasured, index, index+1)
			measuredCount++
		}
		if measuredCount > maxMeasuredCount || !hasRegions(partial) {
			t.Errorf("with %d%% near, %d neighbors were measured, expected at most %d and a region",
				nearPercent, measuredCount, maxMeasuredCount)
		}
		actual, expected := newScope(self, partial), newScope(self, complete)
		for prefix := range uint64(1024) {
			if distance := prefix << 54; actual.covers(distance) != expected.covers(distance) {
				t.Fatalf("with %d%% near, covers(%x) is %v", nearPercent, distance, actual.covers(distance))
			}
		}
	}
}
