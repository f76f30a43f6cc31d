package repair

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/store"
	"github.com/nuvola-mesh/nuvola/internal/testmesh/property"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

func TestReusedSlotsInheritNoHolding(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		partners, known := &New(Node{}).partners, new(partner)
		partners.byPosition[0] = known
		var isHeld [8]bool
		for range 20 {
			var entries []store.Entry
			holdings := map[uint64]placement.Holding{}
			for index := range isHeld {
				id, isStored, isClaimed := content.ID{byte(index)}, rapid.Bool().Draw(t, "isStored"), rapid.Bool().Draw(t, "isClaimed")
				isHeld[index] = isStored && (isHeld[index] || isClaimed)
				if isStored {
					entries = append(entries, store.Entry{ID: id})
				}
				if isClaimed {
					holdings[id.Position()] = placement.HoldingHeld
				}
			}
			partners.trackRecords(entries, time.Time{})
			partners.recordHoldings(known, wire.Status{}, holdings)
			for index, expected := range isHeld {
				if partners.isHeldBy(known, store.Entry{ID: content.ID{byte(index)}}) != expected {
					t.Fatalf("holding of record %d is not %t", index, expected)
				}
			}
		}
	})
}
