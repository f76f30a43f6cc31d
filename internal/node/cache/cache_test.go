package cache_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh/property"
)

func TestCacheKeepsMostRecentEntriesThatFit(t *testing.T) {
	// Sizes are whole units, so that the overhead per entry does not change what fits.
	const unit, capacityUnits = 20_000, 6
	payload := make([]byte, 2*capacityUnits*unit)
	property.Check(t, func(t *rapid.T) {
		tested, entries := cache.New(capacityUnits*unit+unit/2), map[byte]*cache.Entry{}
		var order []byte // Most recently used first.
		for _, key := range rapid.SliceOfN(rapid.ByteMax(5), 30, 60).Draw(t, "keys") {
			if actual := tested.Get(content.ID{key}); actual != entries[key] {
				t.Fatalf("entry %d is %p, expected %p", key, actual, entries[key])
			}
			if entries[key] == nil || rapid.Bool().Draw(t, "isReplaced") {
				entries[key] = &cache.Entry{Record: &record.Record{Payload: payload[:unit*rapid.IntRange(1, capacityUnits+1).Draw(t, "unitCount")]}}
				tested.Add(content.ID{key}, entries[key])
			}
			order = slices.Insert(slices.DeleteFunc(order, func(other byte) bool { return other == key || entries[other] == nil }), 0, key)
			totalSize := 0
			for _, other := range order {
				totalSize += entries[other].GetSize()
				if other != key && totalSize > capacityUnits*unit {
					delete(entries, other)
				}
			}
		}
	})
}
