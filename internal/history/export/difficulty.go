package export

import (
	"context"
	"fmt"
	"math/big"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// findParentTotalDifficulty returns the sum of the difficulties of all blocks
// before the epoch, or nil if its archive stores none. No header contains that
// sum, so it comes from an earlier archive or from all earlier headers.
func (e *exporter) findParentTotalDifficulty(ctx context.Context, epoch uint64) (*big.Int, error) {
	if e.previous != nil && e.previous.TotalDifficulty != nil {
		return e.previous.TotalDifficulty, nil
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
	total, next, err := e.findArchivedTotalDifficulty(ctx, epoch)
	if err != nil || next == piece.Number {
		return total, err
	}
	if err := e.addDifficulties(ctx, total, next, piece.Number-1, isAfterMerge); err != nil {
		return nil, fmt.Errorf("the total difficulty needs headers %d-%d: %w", next, piece.Number-1, err)
	}
	return total, nil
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
		e.progressLimiter.Do(func() { e.printProgress("computing the total difficulty: header %d of %d", piece.Number, last) })
	}
	return ctx.Err()
}
