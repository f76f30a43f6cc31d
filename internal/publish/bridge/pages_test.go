package bridge

import (
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/index"
)

func TestPageThatNodesSampleIsPlacedAfterAllOthers(t *testing.T) {
	for _, entryCount := range []uint64{0, 30_000, 19_000_000} {
		root := &commitment.RunRoot{Level: 12, EntryCount: entryCount}
		var prefixes []index.Prefix
		for pageIndex := range index.CountFirstPages(root) {
			prefixes = append(prefixes, index.GetFirstPage(root, pageIndex))
		}
		sampled := prefixes[len(prefixes)-1]
		busyPage := sampled.Extend(index.Entry{})
		windows := splitIntoWindows(root, append(slices.Clone(prefixes), busyPage))
		expected := append(prefixes[:len(prefixes)-1], busyPage, sampled)
		if !slices.Equal(slices.Concat(windows...), expected) || len(windows[len(windows)-1]) != 1 {
			t.Errorf("with %d entries, the last window is %v, expected only %v after all other pages",
				entryCount, windows[len(windows)-1], sampled)
		}
	}
}
