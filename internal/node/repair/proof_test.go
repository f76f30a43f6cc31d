package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

func TestProofOutlastsOnlyTrimsOfOtherRecords(t *testing.T) {
	const held, missing = placement.HoldingHeld, placement.HoldingMissing
	proof := storageProof{position: 100, lossEpoch: 7}
	for name, test := range map[string]struct {
		latest   wire.Status
		answer   inventoryAnswer
		expected proofState
	}{
		"no inventory":           {wire.Status{Radius: 100, LossEpoch: 7}, inventoryAnswer{}, proofPending},
		"trim since":             {wire.Status{Radius: 100, Epoch: 2, LossEpoch: 7}, inventoryAnswer{held, 1}, proofPending},
		"trim of another record": {wire.Status{Radius: 100, Epoch: 2, LossEpoch: 7}, inventoryAnswer{held, 2}, proofCurrent},
		"trim of the record":     {wire.Status{Radius: 100, Epoch: 2, LossEpoch: 7}, inventoryAnswer{missing, 2}, proofVoid},
		"hand-off":               {wire.Status{Radius: 99, Epoch: 2, LossEpoch: 7}, inventoryAnswer{held, 2}, proofVoid},
		"loss":                   {wire.Status{Radius: 100, Epoch: 2, LossEpoch: 8}, inventoryAnswer{held, 2}, proofVoid},
	} {
		synctest.Test(t, func(t *testing.T) {
			state := signerState{answers: map[uint64]inventoryAnswer{proof.position: test.answer}}
			state.observePong(test.latest, time.Now(), 0)
			if actual := state.classifyProof(proof); actual != test.expected {
				t.Errorf("%s: the state is %d, expected %d", name, actual, test.expected)
			}
		})
	}
}

func TestAnswerThatWaitedForAPausedProcessIsExpired(t *testing.T) {
	const roundTrip = 80 * time.Millisecond
	proof := storageProof{}
	for pause, expected := range map[time.Duration]proofState{maxHeartbeatDelay: proofCurrent, time.Second: proofPending} {
		synctest.Test(t, func(t *testing.T) {
			state := signerState{answers: map[uint64]inventoryAnswer{0: {holding: placement.HoldingHeld}}}
			for _, delay := range []time.Duration{roundTrip, roundTrip + pause} {
				sendTime := time.Now()
				time.Sleep(delay)
				state.observePong(wire.Status{}, sendTime, delay)
			}
			if actual := state.classifyProof(proof); actual != expected {
				t.Errorf("the state after a pause of %v is %d, expected %d", pause, actual, expected)
			}
		})
	}
}
