package cache_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cache"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/record"
	"github.com/nuvola-mesh/nuvola/internal/testmesh"
	"github.com/nuvola-mesh/nuvola/internal/testmesh/property"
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

// newCountingFiller returns a filler whose fetches take 1 second, and their count.
func newCountingFiller(t *testing.T, dataSize int) (*cache.Filler, *atomic.Int64) {
	result, fetchCount := &fetch.Result{Piece: &content.Piece{Block: testmesh.NewBlock(t, 0, dataSize)}, Evidence: new(content.Evidence)}, new(atomic.Int64)
	return cache.NewFiller(t.Context(), 1<<20, func(_ context.Context, request fetch.Request) (*fetch.Result, error) {
		request.PayloadBytes.Add(uint64(dataSize))
		fetchCount.Add(1)
		time.Sleep(time.Second)
		return result, nil
	}), fetchCount
}

func TestOnlyFrequentMissesFillCacheOnce(t *testing.T) {
	for interval, expectedCount := range map[time.Duration]int64{50 * time.Millisecond: 1, time.Minute: 0} {
		testmesh.Run(t, func(t *testing.T, _ *testmesh.Mesh) {
			filler, fetchCount := newCountingFiller(t, 100)
			for range 100 {
				filler.ObserveMiss(content.ID{}, content.Key{Kind: content.KindBlock}, time.Now())
				time.Sleep(interval)
			}
			testmesh.RequireEqual(t, "fetch count", fetchCount.Load(), expectedCount)
			testmesh.RequireEqual(t, "presence in the cache", filler.Get(content.ID{}) != nil, expectedCount > 0)
		})
	}
}

func TestDemandCannotCauseUnboundedDownloads(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, _ *testmesh.Mesh) {
		filler, fetchCount := newCountingFiller(t, 1_000_000)
		for _, hash := range commitmenttest.GenerateHashes(1, 600) {
			for range 20 {
				filler.ObserveMiss(content.BlockID(hash), content.Key{Kind: content.KindBlock}, time.Now())
			}
			time.Sleep(100 * time.Millisecond)
		}
		if count := fetchCount.Load(); count < 10 || count > 30 {
			t.Fatalf("%d blocks of 1 MB were fetched in 1 minute, expected 10 to 30", count)
		}
	})
}
