package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

func TestPeerSampleHasSmallRegionsAndAtMostHalfOfChosenDistances(t *testing.T) {
	// countSampled returns how many of the last rareCount candidates are sampled. The others are equally near.
	countSampled := func(rareCount int, getRareRoundTrip func(index int) time.Duration) int {
		candidates := make([]routing.Peer, candidateCount)
		for index := range candidates {
			candidates[index].Position = uint64(candidateCount - 1 - index)
		}
		sample := spreadByDistance(candidates, func(peer *routing.Peer) time.Duration {
			if index := int(peer.Position); index < rareCount {
				return getRareRoundTrip(index)
			}
			return 30 * time.Millisecond
		})
		isCommon := func(contact wire.Contact) bool { return int(contact.Position) >= rareCount }
		return len(slices.DeleteFunc(sample, isCommon))
	}
	if count := countSampled(3, func(int) time.Duration { return 220 * time.Millisecond }); count != 3 {
		t.Errorf("the sample has %d of the 3 nodes of a small region", count)
	}
	count := countSampled(20, func(index int) time.Duration { return time.Duration(3+index) * distanceBandWidth })
	if count > sampledPeerCount/2 {
		t.Errorf("the sample has %d nodes that chose distinct distances, expected at most half", count)
	}
}
