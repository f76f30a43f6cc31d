package export

import (
	"context"
	"fmt"

	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// checkAdjacentArchives fails if the archive before or after the range does not link to the mesh's blocks. It fetches
// only headers of the range, because the mesh may hold no others. writeChecksums reports the archives that are corrupt.
func (e *exporter) checkAdjacentArchives(ctx context.Context) error {
	for _, epoch := range []uint64{e.First/era.EpochSize - 1, e.Last/era.EpochSize + 1} {
		for _, path := range e.directory.pathsByEpoch[epoch] {
			if summary, err := verifyArchive(ctx, path, epoch); err == nil {
				if err := e.checkLink(ctx, path, summary); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (e *exporter) checkLink(ctx context.Context, path string, summary *era.Summary) error {
	number := e.Last
	if summary.LastNumber()+1 == e.First {
		number = e.First
	} else if summary.FirstNumber != e.Last+1 {
		return nil
	}
	piece, err := e.fetchHeader(ctx, number)
	if err != nil {
		return err
	}
	header, err := ledger.DecodeHeader(piece.Header)
	if err == nil && header.ParentHash != summary.LastHash() && piece.Hash != summary.ParentHash {
		err = fmt.Errorf("archive %s belongs to another chain: it does not link to block %d of the mesh; use another output directory", path, number)
	}
	return err
}
