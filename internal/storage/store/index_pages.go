package store

import (
	"fmt"
	"math"
	"slices"

	"github.com/nuvola-mesh/nuvola/content"
)

// The pages of the transaction index can be recomputed, so they share the directory, the space and the durability of
// near copies. A write that needs space deletes them after all near copies, farthest first, so that the copies of all
// pages thin out evenly.
const (
	// PageTagBitCount is the length of a page's tag.
	PageTagBitCount = 62
	// pageTagMarker, in the remaining bits, distinguishes the file of a page from that of any near copy.
	pageTagMarker = 2
)

// PageUsage is a snapshot of the index pages.
type PageUsage struct {
	Count int
	// FreeBytes is the space for further pages, which includes that of near copies.
	Bytes, FreeBytes int64
	// RemovedCount pages have been deleted since Open, for any reason.
	RemovedCount uint64
}

// GetPageUsage returns the counters of the index pages in constant time.
func (s *Store) GetPageUsage() PageUsage {
	s.stateMutex.RLock()
	defer s.stateMutex.RUnlock()
	capacity := s.budget.computeNearCapacity(nearTargetPercent) - s.budget.nearDirectoryBytes
	return PageUsage{
		Count:        s.pageIndex.entryCount,
		Bytes:        s.budget.pageBytes,
		FreeBytes:    max(0, capacity-s.budget.pageBytes),
		RemovedCount: s.budget.removedPageCount,
	}
}

// HasIndexPage reports whether the store has page id.
func (s *Store) HasIndexPage(id content.ID) bool {
	s.stateMutex.RLock()
	defer s.stateMutex.RUnlock()
	_, isFound := s.pageIndex.getEntry(id)
	return isFound
}

// HasIndexPageAt reports whether the store has a page whose ID has the given position.
func (s *Store) HasIndexPageAt(position uint64) bool {
	s.stateMutex.RLock()
	defer s.stateMutex.RUnlock()
	_, isFound := s.pageIndex.findPosition(position)
	return isFound
}

// ListIndexPages returns all pages, nearest first.
func (s *Store) ListIndexPages() []Entry {
	s.stateMutex.RLock()
	defer s.stateMutex.RUnlock()
	entries := s.pageIndex.listEntries(nil, 0, math.MaxInt)
	for entryIndex := range entries {
		entries[entryIndex].Tag %= 1 << PageTagBitCount
	}
	return entries
}

func (s *Store) listPagesFarthestFirst() []Entry {
	entries := s.ListIndexPages()
	slices.Reverse(entries)
	return entries
}

// GetIndexPage returns the data of a page under its checksum, or ErrNotFound. It deletes a damaged one.
func (s *Store) GetIndexPage(id content.ID) ([]byte, error) {
	if !s.HasIndexPage(id) {
		return nil, ErrNotFound
	}
	return s.readCopy(id)
}

// PutIndexPage stores or replaces a page at any distance. It returns ErrFull if that exceeds PageUsage.FreeBytes.
// Its errors start no write fault. DiscardNearCopies deletes pages too.
func (s *Store) PutIndexPage(page Record) error {
	if page.Tag>>PageTagBitCount != 0 {
		return fmt.Errorf("page tag is %#x, expected at most %d bits", page.Tag, PageTagBitCount)
	}
	page.Tag |= pageTagMarker << PageTagBitCount
	s.lockWriter()
	defer s.unlockWriter()
	return s.putCopy(page, s.GetPageUsage().FreeBytes)
}

// addCopy indexes a near copy or a page, whose size is already in nearBytes. It requires stateMutex.
func (s *Store) addCopy(entry indexEntry) {
	if entry.tag>>PageTagBitCount != pageTagMarker {
		s.nearIndex.setEntry(entry)
		return
	}
	s.pageIndex.setEntry(entry)
	s.budget.pageBytes += int64(entry.size)
}

// removeCopy is the inverse of addCopy, and returns the entry's size, or 0 if id is in neither index.
func (s *Store) removeCopy(id content.ID) int64 {
	if entry, isPage := s.pageIndex.getEntry(id); isPage {
		s.pageIndex.removeEntry(id)
		s.budget.pageBytes -= int64(entry.size)
		s.budget.removedPageCount++
		return int64(entry.size)
	}
	entry, _ := s.nearIndex.getEntry(id)
	s.nearIndex.removeEntry(id)
	return int64(entry.size)
}
