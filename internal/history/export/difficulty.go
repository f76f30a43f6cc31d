package export

import (
	"context"
	"fmt"
	"math/big"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// findParentTotalDifficulty returns the sum of the difficulties of all blocks
// before the epoch, or nil if its archive stores none. No header contains that
// sum, so it comes from an earlier archive or from all earlier headers.
func (e *exporter) findParentTotalDifficulty(ctx context.Context, epoch uint64) (*big.Int, error) {
	if e.totalDifficulty != nil && e.summedCount == epoch*era.EpochSize {
		return e.totalDifficulty, nil
	}
	piece, err := e.fetchHeader(ctx, epoch*era.EpochSize)
	if err != nil {
		return nil, err
	}
	header, err := ledger.DecodeHeader(piece.Header)
	if err != nil {
		return nil, err
	}
	isAfterMerge := header.Difficulty.Sign() == 0
	if isAfterMerge && e.Format == era.FormatEre {
		return nil, nil
	}
	if e.totalDifficulty == nil {
		if e.totalDifficulty, e.summedCount, err = e.findArchivedTotalDifficulty(ctx, epoch); err != nil {
			return nil, err
		}
	}
	if e.summedCount < piece.Number {
		total := new(big.Int).Set(e.totalDifficulty)
		if err := e.addDifficulties(ctx, total, e.summedCount, piece.Number-1, isAfterMerge); err != nil {
			return nil, fmt.Errorf("the total difficulty needs headers %d-%d: %w", e.summedCount, piece.Number-1, err)
		}
		e.totalDifficulty = total
		e.summedCount = piece.Number
	}
	return e.totalDifficulty, nil
}

// findArchivedTotalDifficulty returns the total difficulty at the end of the
// closest intact archive before the epoch, and the next block's number.
func (e *exporter) findArchivedTotalDifficulty(ctx context.Context, epoch uint64) (total *big.Int, next uint64, err error) {
	for ; epoch > 0; epoch-- {
		for _, path := range e.directory.pathsByEpoch[epoch-1] {
			if summary, err := verifyArchive(ctx, path, epoch-1); err == nil && summary.TotalDifficulty != nil {
				return summary.TotalDifficulty, summary.LastNumber() + 1, e.compareWithMesh(ctx, path, summary, summary.LastNumber())
			}
		}
	}
	return new(big.Int), 0, nil
}

// addDifficulties adds the difficulties of blocks first to last to total. With
// stopAtMerge it stops at the first proof-of-stake block, since all later
// difficulties are 0 (EIP-3675).
func (e *exporter) addDifficulties(ctx context.Context, total *big.Int, first, last uint64, stopAtMerge bool) error {
	meter := units.NewProgressMeter(e.Progress, "summed the difficulties of", last-first+1)
	for piece, err := range e.fetcher.FetchRange(ctx, content.KindHeader, first, last) {
		if err != nil {
			return err
		}
		header, err := ledger.DecodeHeader(piece.Header)
		if err != nil {
			return err
		}
		if stopAtMerge && piece.Number > 0 && header.Difficulty.Sign() == 0 {
			break
		}
		total.Add(total, header.Difficulty)
		if piece.Number < e.First {
			meter.SetCount(piece.Number - first + 1)
		}
	}
	return ctx.Err()
}
