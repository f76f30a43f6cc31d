package store

import (
	"encoding/binary"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/content"
)

// requireIndex compares actual with expected, and bounds its unused capacity.
func requireIndex(t *testing.T, actual *index, expected map[content.ID]Entry, batchLength int) {
	t.Helper()
	getSortKey := func(id content.ID) string {
		binary.BigEndian.PutUint64(id[:], id.Position()^actual.origin)
		return id.String()
	}
	sorted := slices.SortedFunc(maps.Values(expected), func(a, b Entry) int { return strings.Compare(getSortKey(a.ID), getSortKey(b.ID)) })
	var listed []Entry
	var reach uint64
	for batch := actual.listEntries(nil, 0, batchLength); len(batch) > 0; batch = actual.listEntries(nil, reach+1, batchLength) {
		listed, reach = append(listed, batch...), batch[len(batch)-1].ID.Position()^actual.origin
		requireEqual(t, "distance at the limit", batch[min(len(batch), batchLength)-1].ID.Position()^actual.origin, reach)
	}
	requireEqual(t, "equality of the batches", slices.Equal(listed, sorted), true)
	requireEqual(t, "equality of the whole list", slices.Equal(actual.listEntries(nil, 0, math.MaxInt), sorted), true)
	requireEqual(t, "entryCount", actual.entryCount, len(expected))
	requireEqual(t, "reach", actual.getReach(), reach)
	for _, page := range actual.pages {
		if len(page) > maxPageLength || cap(page) > len(page)+2*pageSlack {
			t.Fatalf("a page has length %d and capacity %d", len(page), cap(page))
		}
	}
}

func TestIndexMatchesMapWhileGrowingAndShrinking(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	actual, expected := &index{origin: random.Uint64()}, map[content.ID]Entry{}
	for _, insertShare := range []float64{0.9, 0.2, 0.7, 0, 0, 0.5} {
		for step := range 20_000 {
			var id content.ID // Each of 1,500 positions has two IDs.
			binary.BigEndian.PutUint64(id[:], random.Uint64N(1500))
			id[31] = byte(random.IntN(2))
			sibling := id
			sibling[31] ^= 1
			entry, _ := actual.getEntry(id)
			requireEqual(t, "entry", entry.convertToEntry(), expected[id])
			_, found := actual.findPosition(id.Position())
			requireEqual(t, "presence of the position", found, expected[id].Size+expected[sibling].Size > 0)
			if random.Float64() < insertShare {
				expected[id] = Entry{ID: id, Size: 1, Tag: random.Uint64()}
				actual.setEntry(indexEntry{id: id, size: 1, tag: expected[id].Tag})
			} else {
				delete(expected, id)
				actual.removeEntry(id)
			}
			if step%2000 == 0 {
				requireIndex(t, actual, expected, 1+random.IntN(400))
			}
		}
	}
}
