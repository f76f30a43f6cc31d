package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/nuvola-mesh/nuvola/content"
)

const (
	// maxPageLength bounds the bytes that one insertion or removal moves to 12 kB.
	maxPageLength = 256
	// pageSlack is the spare capacity of a reallocated page. The doubling of
	// append would waste a third of the index's memory.
	pageSlack = 16
)

// indexEntry is an Entry and its location in 48 bytes.
type indexEntry struct {
	id   content.ID
	tag  uint64
	size uint32
	pack packNumber
}

func (e indexEntry) convertToEntry() Entry { return Entry{ID: e.id, Size: int64(e.size), Tag: e.tag} }

// index is the in-memory set of durable records: a sequence in the order of
// compareID, cut into pages. It takes about 53 bytes per record, and the garbage
// collector does not scan its pages.
type index struct {
	origin     uint64         // the node's position
	pages      [][]indexEntry // none is empty
	entryCount int
}

// compareID orders by distance, and IDs of one position by their remaining bytes.
func (x *index) compareID(entry indexEntry, id content.ID) int {
	if order := cmp.Compare(entry.id.Position()^x.origin, id.Position()^x.origin); order != 0 {
		return order
	}
	return bytes.Compare(entry.id[:], id[:])
}

// searchID locates the first entry that is not ordered before id. If there is
// none, pageIndex is len(x.pages).
func (x *index) searchID(id content.ID) (pageIndex, offset int, found bool) {
	pageIndex, _ = slices.BinarySearchFunc(x.pages, id, func(page []indexEntry, id content.ID) int {
		return x.compareID(page[len(page)-1], id)
	})
	if pageIndex < len(x.pages) {
		offset, found = slices.BinarySearchFunc(x.pages[pageIndex], id, x.compareID)
	}
	return pageIndex, offset, found
}

// searchDistance is searchID for the smallest ID at distance.
func (x *index) searchDistance(distance uint64) (pageIndex, offset int) {
	var id content.ID
	binary.BigEndian.PutUint64(id[:], distance^x.origin)
	pageIndex, offset, _ = x.searchID(id)
	return pageIndex, offset
}

func (x *index) getEntry(id content.ID) (indexEntry, bool) {
	if pageIndex, offset, found := x.searchID(id); found {
		return x.pages[pageIndex][offset], true
	}
	return indexEntry{}, false
}

func (x *index) findPosition(position uint64) (indexEntry, bool) {
	pageIndex, offset := x.searchDistance(position ^ x.origin)
	if pageIndex < len(x.pages) && x.pages[pageIndex][offset].id.Position() == position {
		return x.pages[pageIndex][offset], true
	}
	return indexEntry{}, false
}

// setEntry inserts entry, or replaces the entry with the same ID.
func (x *index) setEntry(entry indexEntry) {
	pageIndex, offset, found := x.searchID(entry.id)
	if found {
		x.pages[pageIndex][offset] = entry
		return
	}
	x.entryCount++
	if len(x.pages) == 0 {
		x.pages = [][]indexEntry{nil}
	} else if pageIndex == len(x.pages) {
		pageIndex, offset = pageIndex-1, len(x.pages[pageIndex-1])
	}
	page := x.pages[pageIndex]
	if len(page) == cap(page) {
		page = copyPage(page)
	}
	page = slices.Insert(page, offset, entry)
	x.pages[pageIndex] = page
	if half := len(page) / 2; len(page) > maxPageLength {
		x.pages = slices.Replace(x.pages, pageIndex, pageIndex+1, copyPage(page[:half]), copyPage(page[half:]))
	}
}

// removeEntry does nothing if id is not in the index.
func (x *index) removeEntry(id content.ID) {
	pageIndex, offset, found := x.searchID(id)
	if !found {
		return
	}
	x.entryCount--
	switch page := slices.Delete(x.pages[pageIndex], offset, offset+1); {
	case len(page) == 0:
		x.pages = slices.Delete(x.pages, pageIndex, pageIndex+1)
	case cap(page)-len(page) > 2*pageSlack:
		x.pages[pageIndex] = copyPage(page)
	default:
		x.pages[pageIndex] = page
	}
}

func copyPage(page []indexEntry) []indexEntry {
	return append(make([]indexEntry, 0, len(page)+pageSlack), page...)
}

// listEntries implements Store.ListFrom. It overwrites buffer if that is large enough.
func (x *index) listEntries(buffer []Entry, firstDistance uint64, limit int) []Entry {
	if limit <= 0 {
		return nil
	}
	entries := slices.Grow(buffer[:0], min(limit, x.entryCount))
	for pageIndex, offset := x.searchDistance(firstDistance); pageIndex < len(x.pages); pageIndex, offset = pageIndex+1, 0 {
		for _, entry := range x.pages[pageIndex][offset:] {
			if len(entries) >= limit && entry.id.Position() != entries[limit-1].ID.Position() {
				return entries
			}
			entries = append(entries, entry.convertToEntry())
		}
	}
	return entries
}

// listPackMembers scans the whole index, so it is only for damaged packs.
func (x *index) listPackMembers(number packNumber) (ids []content.ID) {
	for _, page := range x.pages {
		for _, entry := range page {
			if entry.pack == number {
				ids = append(ids, entry.id)
			}
		}
	}
	return ids
}

func (x *index) getReach() uint64 {
	if len(x.pages) == 0 {
		return 0
	}
	page := x.pages[len(x.pages)-1]
	return page[len(page)-1].id.Position() ^ x.origin
}
