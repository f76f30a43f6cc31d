package store

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
)

// fillWithPages stores pages of 64 kB until the store refuses one, and returns them, nearest first.
func (f *fixture) fillWithPages(t *testing.T) (pages []Record) {
	t.Helper()
	for number := 0; ; number++ {
		page := f.moveToDistance(makeRecord(1000+number, 64_000), uint64(number))
		err := f.PutIndexPage(page)
		if errors.Is(err, ErrFull) {
			return pages
		}
		requireSuccess(t, err)
		pages = append(pages, page)
	}
}

func TestPagesDisplaceNearCopiesAndSurviveRestart(t *testing.T) {
	f := openFixture(t, nearTestCap)
	f.checkCapAtEveryPeak(t)
	nearCopy := f.putNearCopies(t, 40)[39]
	pages := f.fillWithPages(t)
	requireEqual(t, fmt.Sprintf("%d pages fill 75 to 80%% of 3.9 MB", len(pages)), len(pages) >= 42, true)
	requireError(t, f.PutNearCopy(nearCopy), ErrFull)
	for range 2 {
		requireEqual(t, "page count", f.GetPageUsage().Count, len(pages))
		for pageIndex, entry := range f.ListIndexPages() {
			data, err := f.GetIndexPage(entry.ID)
			requireSuccess(t, err)
			requireEqual(t, "data equality", bytes.Equal(data, pages[pageIndex].Data), true)
			requireEqual(t, "tag", entry.Tag, pages[pageIndex].Tag)
			_, err = f.GetNearCopy(entry.ID)
			requireError(t, err, ErrNotFound)
		}
		requireSuccess(t, f.reopenStore())
	}
}

func TestPagesYieldToRecordsFarthestFirst(t *testing.T) {
	control := openFixture(t, nearTestCap)
	f := openFixture(t, nearTestCap)
	f.checkCapAtEveryPeak(t)
	pages := f.fillWithPages(t)
	// The write after the large one restores the share of the pages.
	for _, record := range []Record{makeRecord(5000, 1_500_000), makeRecord(5001, 50_000)} {
		requireSuccess(t, errors.Join(f.putRecord(record), control.putRecord(record)))
	}
	usage := f.GetPageUsage()
	requireEqual(t, "some pages remain", usage.Count > 0 && usage.Count < len(pages), true)
	requireEqual(t, "removed count covers the deleted pages", int(usage.RemovedCount) >= len(pages)-usage.Count, true)
	for pageIndex, page := range pages {
		requireEqual(t, fmt.Sprint("presence of page ", pageIndex), f.HasIndexPage(page.ID), pageIndex < usage.Count)
	}
	requireEqual(t, "record count", len(f.fillStore(t, 50_000, 9000)), len(control.fillStore(t, 50_000, 9000)))
	requireEqual(t, "page usage", f.GetPageUsage().Bytes+f.GetPageUsage().FreeBytes, 0)
	f.requireExactUsage(t)
}
