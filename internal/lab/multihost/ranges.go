package multihost

import (
	"context"
	"fmt"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
)

const (
	// samplesPerRange estimates a range's size to within about a third.
	samplesPerRange = 40
	// recordCostBytes is a rough equivalent of a record's fixed cost: a file, an
	// fsync and, in a large mesh, a connection.
	recordCostBytes = 75_000
)

// SplitLedger divides the first blockCount blocks into rangeCount ranges of
// similar publishing cost. Equal lengths would not do: old blocks are small.
func SplitLedger(ctx context.Context, ledger source.Source, blockCount, rangeCount uint64) ([]units.BlockRange, error) {
	if rangeCount == 0 || rangeCount > blockCount {
		return nil, fmt.Errorf("range count is %d, expected 1 to %d", rangeCount, blockCount)
	}
	stride := max(1, blockCount/rangeCount/samplesPerRange)
	var cumulativeCosts []uint64
	var totalCost, first uint64
	for number := uint64(0); number < blockCount; number += stride {
		block, err := ledger.ReadBlock(ctx, number)
		if err != nil {
			return nil, err
		}
		totalCost += oracle.CountBytes(block) + recordCostBytes
		cumulativeCosts = append(cumulativeCosts, totalCost)
	}
	var ranges []units.BlockRange
	for count := uint64(1); count <= rangeCount; count++ {
		sampleIndex, _ := slices.BinarySearch(cumulativeCosts, totalCost*count/rangeCount)
		end := min(max(uint64(sampleIndex+1)*stride, first+1), blockCount-(rangeCount-count))
		ranges, first = append(ranges, units.BlockRange{First: first, Last: end - 1}), end
	}
	return ranges, nil
}
