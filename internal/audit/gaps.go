package audit

import (
	"context"
	"fmt"
	"io"

	"github.com/nuvola-mesh/nuvola/internal/cli/units"
)

// FindGaps returns the committed blocks of a range for which, or for whose tile, no node signs a storage proof.
// It downloads no blocks to verify the proofs, so a lying node can hide a gap.
func (a *Auditor) FindGaps(
	ctx context.Context, blocks units.BlockRange, progress io.Writer,
) ([]units.BlockRange, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := Request{First: blocks.First, Last: blocks.Last, Progress: progress, findsOneCopy: true}
	s, err := a.prepareScan(ctx, request)
	if err != nil {
		return nil, err
	}
	s.readBlock = nil
	var gaps units.RangeSet
	windows := selectWindows(blocks.First, s.end, 0, s.getWindowSize())
	err = s.checkWindows(ctx, windows, s.end-min(blocks.First, s.end), func(counted *window) error {
		for _, block := range counted.blocks {
			if found := counted.getBlockOutcome(block, 1); found.hasFlag(outcomeChecked) && found.getCopyCount() == 0 {
				gaps.AddRange(units.BlockRange{First: block.number, Last: block.number})
			} else if block.unansweredCount > 0 && block.copyCount == 0 {
				return fmt.Errorf("the possible holders of block %d do not answer", block.number)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if s.checkQuorum(ctx); s.tally.CutOff {
		return nil, errCutOff
	}
	return gaps.ListRanges(), ctx.Err()
}
