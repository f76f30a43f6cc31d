package bridge

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
)

func TestPartsTogetherPublishEveryRecordInFewOffers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const partCount = 5
		f := newFixture(t, 1000, synthetic.Config{BlockCount: 600})
		for index := range uint64(partCount) {
			f.config.Part = units.Part{First: index, Last: index, Count: partCount}
			f.publishRange(time.Minute)
			for number := range uint64(600) {
				id := f.getBlockID(number)
				if isExpected := (units.Part{Last: index, Count: partCount}).Contains(id.Position()); number%20 == 0 && (len(f.listHolderRanks(id)) > 0) != isExpected {
					t.Fatalf("after part %d, block %d has the holders %v", index, number, f.listHolderRanks(id))
				}
			}
		}
		f.checkCopies(600, 16)
		offerCount := 0
		f.updateNodes(func(_ int, node *fakeNode) { offerCount += node.offerCount })
		if offerCount > 1500 {
			t.Errorf("1,000 nodes got %d offers from %d bridges, expected at most 1,500", offerCount, partCount)
		}
	})
}

func TestCursorOfAPartAppliesToNoOtherPart(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, 20, synthetic.Config{BlockCount: 400})
		f.config.DataDirectory = t.TempDir()
		f.config.Source = faultySource{f.source, 300, failRead}
		index := f.getBlockID(300).Position() >> 63
		f.config.Part = units.Part{First: index, Last: index, Count: 2}
		if _, waitForResult := f.startBridge(time.Minute); waitForResult() == nil {
			t.Fatal("an unreadable block did not stop the bridge")
		}
		f.config.Source = f.source
		f.config.Part = units.Part{}
		f.publishRange(time.Minute)
		f.checkCopies(400, 16)
	})
}

func TestSeveralRangesPublishOnlyTheirBlocksAndTiles(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, 20, synthetic.Config{BlockCount: 1000})
		f.config.Source = faultySource{f.source, 300, failRead}
		ranges := units.RangeList{{First: 5, Last: 5}, {First: 600, Last: 602}, {First: 990, Last: 990}}
		f.config.SetRanges(ranges)
		f.publishRange(time.Minute)
		for number := range uint64(1000) {
			if slices.Contains([]uint64{5, 600, 601, 602, 990}, number) {
				f.checkRecord(f.getBlockID(number), 16)
			} else if ranks := f.listHolderRanks(f.getBlockID(number)); len(ranks) > 0 {
				t.Errorf("block %d has the holders %v, expected none", number, ranks)
			}
		}
		f.checkRecord(content.TileID(0), 16)
		f.checkRecord(content.TileID(2), 16)
		if name := (Selection{ranges: ranges[1:]}).formatName(); name == "" || name == f.config.formatName() {
			t.Errorf("two lists of ranges share the cursor name %q", name)
		}
	})
}
