package store

import (
	"cmp"
	"slices"

	"github.com/nuvola-mesh/nuvola/content"
)

// index is the in-memory set of durable records.
type index struct {
	origin     uint64             // the node's position
	byPosition map[uint64]Entry   // the first entry at each position
	collisions map[uint64][]Entry // further entries at a position; normally empty
	distances  []uint64           // one for each key of byPosition, ascending
	entryCount int
}

// buildIndex sorts entries in place, so that every insertion is an append.
func buildIndex(origin uint64, entries []Entry) index {
	slices.SortFunc(entries, func(a, b Entry) int {
		return cmp.Compare(a.ID.Position()^origin, b.ID.Position()^origin)
	})
	result := index{
		origin:     origin,
		byPosition: make(map[uint64]Entry, len(entries)),
		collisions: make(map[uint64][]Entry),
	}
	for _, entry := range entries {
		result.setEntry(entry)
	}
	return result
}

func (x *index) findCollision(id content.ID) int {
	return slices.IndexFunc(x.collisions[id.Position()], func(entry Entry) bool { return entry.ID == id })
}

func (x *index) getEntry(id content.ID) (Entry, bool) {
	if entry, found := x.byPosition[id.Position()]; !found || entry.ID == id {
		return entry, found
	}
	if i := x.findCollision(id); i >= 0 {
		return x.collisions[id.Position()][i], true
	}
	return Entry{}, false
}

// setEntry inserts entry, or replaces the entry with the same ID.
func (x *index) setEntry(entry Entry) {
	position := entry.ID.Position()
	first, occupied := x.byPosition[position]
	collisionIndex := x.findCollision(entry.ID)
	switch {
	case !occupied:
		i, _ := slices.BinarySearch(x.distances, position^x.origin)
		x.distances = slices.Insert(x.distances, i, position^x.origin)
		x.byPosition[position] = entry
		x.entryCount++
	case first.ID == entry.ID:
		x.byPosition[position] = entry
	case collisionIndex >= 0:
		x.collisions[position][collisionIndex] = entry
	default:
		x.collisions[position] = append(x.collisions[position], entry)
		x.entryCount++
	}
}

// removeEntry removes id, which must be in the index.
func (x *index) removeEntry(id content.ID) {
	x.entryCount--
	position := id.Position()
	others := x.collisions[position]
	if len(others) == 0 {
		i, _ := slices.BinarySearch(x.distances, position^x.origin)
		x.distances = slices.Delete(x.distances, i, i+1)
		delete(x.byPosition, position)
		delete(x.collisions, position)
		return
	}
	i := x.findCollision(id)
	if i < 0 {
		x.byPosition[position], i = others[0], 0
	}
	x.collisions[position] = slices.Delete(others, i, i+1)
}

func (x *index) listEntries() []Entry {
	entries := make([]Entry, 0, x.entryCount)
	for _, distance := range x.distances {
		entries = append(entries, x.byPosition[distance^x.origin])
		entries = append(entries, x.collisions[distance^x.origin]...)
	}
	return entries
}

func (x *index) getReach() uint64 {
	if len(x.distances) == 0 {
		return 0
	}
	return x.distances[len(x.distances)-1]
}
