package serving

import (
	"testing"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

func TestBlockIsHotOnlyAfterThreeWalletsWereRefused(t *testing.T) {
	swarms, samplePeers := newTracker(), func() []wire.Contact { return make([]wire.Contact, 1) }
	for walletIndex, expected := range []bool{false, false, true} {
		for range 4 {
			candidates := swarms.observeRefusal(content.ID{}, newRead(walletIndex, 1, 0).address, samplePeers, epoch)
			if isHot := swarms.isHot(content.ID{}, epoch); isHot != expected || (len(candidates) > 0) != expected {
				t.Fatalf("after %d wallets, isHot is %t with %d candidates, expected %t", walletIndex+1, isHot, len(candidates), expected)
			}
		}
	}
}
