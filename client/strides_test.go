package client

import (
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
)

func TestStrideOfASlotIncludesItsOlderBlocks(t *testing.T) {
	const blockCount = 3 * commitment.RunStride
	reader := bucketReader{bucketRange: bucketRange{last: blockCount - 1}, buckets: make([]content.Bucket, blockCount)}
	if strides := reader.planStrides(blockCount - 1); strides[0] != (stride{blockCount - 1, 3}) ||
		len(strides) != blockCount-2 {
		t.Errorf("strides are %v, expected 3 blocks in the first, and 1 in each other", strides)
	}
}

func TestHalvesOfAStrideHaveEachBlockOnce(t *testing.T) {
	listBlocks := func(s stride) (numbers []uint64) {
		for offset := range s.count {
			numbers = append(numbers, s.skipBlocks(offset).newest)
		}
		return numbers
	}
	for count := range content.MaxBucketCount + 1 {
		whole := stride{1000, count}
		newer, older := whole.splitInHalves()
		if !slices.Equal(append(listBlocks(newer), listBlocks(older)...), listBlocks(whole)) || newer.count < older.count {
			t.Errorf("halves of %v are %v and %v", whole, newer, older)
		}
	}
}
