package content_test

import (
	"encoding/binary"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
)

// An inventory names a page by its position. Among this many pages, 32 random bits give 7 equal pairs.
func TestPagesOfSiblingRunsNeverShareAPosition(t *testing.T) {
	const trieRootCount = 1 << 14
	firstNumbers := map[uint64]uint64{}
	for _, sibling := range (index.RunID{Level: index.MaxStoredLevel}).ListChildren() {
		root := &commitment.RunRoot{Level: sibling.Level, FirstNumber: sibling.FirstNumber}
		for trieIndex := range uint64(trieRootCount) {
			binary.BigEndian.PutUint64(root.TrieRoot[:], trieIndex)
			position := content.PageID(root, index.Prefix{}).Position()
			if other, isKnown := firstNumbers[position]; isKnown && other != sibling.FirstNumber {
				t.Fatalf("the runs from blocks %d and %d have a page at position %#x", other, sibling.FirstNumber, position)
			}
			firstNumbers[position] = sibling.FirstNumber
		}
	}
}
