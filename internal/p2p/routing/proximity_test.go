package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

func TestReferralStartsWithNearHoldersAndCoversEveryDistance(t *testing.T) {
	table := NewTable(0, testLimits)
	// The 12 closest peers are owners. Of the others, only the last has a near copy.
	for index, roundTripMs := range []time.Duration{100, 100, 100, 100, 100, 100, 100, 100, 100, 200, 32, 160, 32, 36} {
		contact, status := newContactAt(uint64(1+index)<<50), wire.Status{Radius: placement.MaxRadius, Reach: placement.MaxRadius}
		if roundTripMs == 36 {
			status.NearRadius = placement.MaxRadius
		}
		table.RecordAnswer(contact, status, startTime)
		table.recordPong(contact, [32]byte{}, time.Second, roundTripMs*time.Millisecond)
	}
	table.UpdateDensity(testTargetCopies, startTime)
	contacts, _ := table.SelectReferral(1, 5, 5, SharedRandom, startTime)
	actual := table.EncodeRoundTrips(contacts)
	if slices.Sort(actual[2:]); !slices.Equal(actual, []byte{8, 9, 25, 40, 50}) {
		t.Errorf("the round trips are %v times %v, expected the near owner, the near copy and one far owner of each distance", actual, wire.RoundTripUnit)
	}
}
