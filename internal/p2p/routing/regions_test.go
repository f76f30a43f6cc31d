package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

// buildRegionTable returns a table whose peers have the given round trips, in order of distance to position 0.
func buildRegionTable(roundTripsMs ...time.Duration) (table *Table, contacts []wire.Contact) {
	table = NewTable(0, testLimits)
	for index, roundTripMs := range roundTripsMs {
		contacts = append(contacts, newContactAt(uint64(1+index)<<50))
		status := wire.Status{Radius: placement.MaxRadius, Reach: placement.MaxRadius}
		if index == len(roundTripsMs)-1 {
			status.SlotStart = wire.NewSlotStart(0)
		}
		table.RecordAnswer(contacts[index], status, startTime)
		table.recordPong(contacts[index], [32]byte{}, time.Second, roundTripMs*time.Millisecond)
	}
	table.UpdateDensity(testTargetCopies, startTime)
	return table, contacts
}

func TestReferralGainsContactsOfEachFarRegion(t *testing.T) {
	table, contacts := buildRegionTable(32, 200, 36, 204, 200, 100, 100, 104, 224, 220, 220)
	for name, test := range map[string]struct {
		slotBlock       *uint64
		maxCount        int
		expectedIndexes []int
	}{
		"closest first":      {nil, 6, []int{5, 8, 3, 6, 9, 4}},
		"slot holders first": {new(uint64(wire.SlotCount)), 6, []int{10, 5, 3, 6, 8, 4}},
		"every region once":  {nil, 2, []int{5, 8}},
		"no room":            {nil, 0, nil},
	} {
		var indexes []int
		referral := table.AddFarRegions(slices.Clone(contacts[:2]), 0, test.slotBlock, test.maxCount, startTime)
		for _, added := range referral[2:] {
			indexes = append(indexes, slices.Index(contacts, added))
		}
		if !slices.Equal(indexes, test.expectedIndexes) {
			t.Errorf("%s: added the peers %v, expected %v", name, indexes, test.expectedIndexes)
		}
	}
}

func TestReferralInOneRegionGainsNoContacts(t *testing.T) {
	table, contacts := buildRegionTable(80, 84, 88, 104, 116)
	if referral := table.AddFarRegions(contacts[:1:1], 0, nil, 6, startTime); len(referral) != 1 {
		t.Errorf("the referral has %d contacts, expected 1", len(referral))
	}
}

func TestReferralStartsWithTheNearHoldersThatKeepASlot(t *testing.T) {
	table, contacts := buildRegionTable(32, 32, 32, 32, 32, 100, 100, 36)
	for range 20 {
		referral, _ := table.SelectReferral(0, 5, 5, SharedRandom, startTime)
		if roundTrips := table.EncodeRoundTrips(referral); referral[0] != contacts[7] || roundTrips[3] != 8 {
			t.Fatalf("the round trips are %v times %v, expected the slot's node and 3 more near ones first",
				roundTrips, wire.RoundTripUnit)
		}
	}
}
