package repair

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh/property"
)

// modelStore is the store of a node at position 0, with a partner's expected holding of each record.
type modelStore map[uint64]placement.Holding

func (modelStore) GetDistance(position uint64) uint64 { return position }

func (m modelStore) ListFrom(firstDistance uint64, limit int) (entries []store.Entry) {
	for _, distance := range slices.Sorted(maps.Keys(m)) {
		if distance >= firstDistance && len(entries) < limit {
			entries = append(entries, store.Entry{})
			binary.BigEndian.PutUint64(entries[len(entries)-1].ID[:], distance)
		}
	}
	return entries
}

func TestPagesKeepHoldingsAcrossSplitsAndSlotReuse(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		random, model, known := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), modelStore{}, new(partner)
		list := newPageList(model, time.Now())
		for range 8 {
			for _, index := range random.Perm(600)[:random.IntN(200)] {
				if _, isStored := model[uint64(index)]; isStored {
					delete(model, uint64(index))
				} else {
					model[uint64(index)] = placement.HoldingUnknown
				}
			}
			for index := 0; index < len(list.pages); index++ {
				list.refreshPage(index, time.Now())
			}
			var distances []uint64
			for tracked := range list.listRecords() {
				distances = append(distances, tracked.distance)
				found, slot := list.findRecord(tracked.distance)
				if actual := found.findHoldings(known).getHolding(slot); actual != model[tracked.distance] {
					t.Fatalf("holding at distance %d is %d, expected %d", tracked.distance, actual, model[tracked.distance])
				}
				model[tracked.distance] = placement.Holding(1 + random.IntN(3))
				found.ensureHoldings(known).setHolding(slot, model[tracked.distance])
			}
			if expected := slices.Sorted(maps.Keys(model)); !slices.Equal(distances, expected) {
				t.Fatalf("pages list %v, expected %v", distances, expected)
			}
		}
	})
}

func TestNewRecordsArePlannedInBatchesUnlessUrgent(t *testing.T) {
	for isUrgent, expected := range map[bool][]uint8{false: {10, 25, 20, 15, 10, 25}, true: {10, 10, 10, 10, 10, 10}} {
		list := pageList{isUrgent: isUrgent}
		var delays []uint8
		for index := range expected {
			delays = append(delays, list.newRecordState(0, false, timestamp(1+5*index)).firstPlanDelay)
		}
		if !slices.Equal(delays, expected) {
			t.Errorf("with isUrgent %v, the delays are %v s, expected %v", isUrgent, delays, expected)
		}
	}
}
