package repair

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

func TestProofOutlastsTrimsButNoLoss(t *testing.T) {
	for name, test := range map[string]struct {
		lossEpoch uint32
		age       time.Duration
		latest    wire.Status
		isCurrent bool
	}{
		"trim":                       {7, time.Minute, wire.Status{Epoch: 2, LossEpoch: 7}, true},
		"loss":                       {7, 0, wire.Status{Epoch: 2, LossEpoch: 8}, false},
		"earlier release, unchanged": {0, time.Minute, wire.Status{Epoch: 1}, true},
		"earlier release, new proof": {0, 0, wire.Status{Epoch: 2}, true},
		"earlier release, old proof": {0, 2 * legacyProofLifetime, wire.Status{Epoch: 2}, false},
	} {
		proof := storageProof{challengeTime: time.Now().Add(-test.age), epoch: 1, lossEpoch: test.lossEpoch}
		if proof.isCurrent(test.latest) != test.isCurrent {
			t.Errorf("%s: isCurrent is %t", name, !test.isCurrent)
		}
	}
}
