package export

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
)

// exportEpoch leaves exactly one archive of the epoch in the output directory.
func (e *exporter) exportEpoch(ctx context.Context, epoch uint64) (completed verifiedArchive, err error) {
	last := min(e.Last, (epoch+1)*era.EpochSize-1)
	existing, corruptPaths, err := e.verifyExistingArchives(ctx, epoch)
	if err != nil {
		return completed, err
	}
	action := "wrote"
	if len(existing) > 0 && existing[0].summary.LastNumber() >= last {
		completed, action = existing[0], "verified and kept"
		err = e.directory.renameCorruptArchives(corruptPaths)
	} else {
		completed, err = e.writeArchive(ctx, epoch, last, corruptPaths)
	}
	if err != nil {
		return completed, err
	}
	for _, superseded := range existing {
		// Only a prefix of the completed archive is deleted, so no block is lost.
		if superseded.path != completed.path && completed.summary.Hashes[len(superseded.summary.Hashes)-1] == superseded.summary.LastHash() {
			err = errors.Join(err, e.directory.removeArchive(superseded.path))
		}
	}
	if err == nil {
		completed.path, err = e.renameArchive(completed.path)
	}
	if err != nil {
		return completed, err
	}
	e.printProgress("%s %s (blocks %d-%d)", action, filepath.Base(completed.path), completed.summary.FirstNumber, completed.summary.LastNumber())
	return completed, nil
}

// writeArchive renames corruptPaths only once their replacement is complete, so that a failed fetch removes no epoch.
func (e *exporter) writeArchive(ctx context.Context, epoch, last uint64, corruptPaths []string) (verifiedArchive, error) {
	file, err := os.Create(filepath.Join(e.directory.stagingPath, "archive.tmp"))
	if err != nil {
		return verifiedArchive{}, err
	}
	defer file.Close()
	summary, err := e.writeBlocks(ctx, file, epoch, last)
	if err != nil {
		return verifiedArchive{}, err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return verifiedArchive{}, err
	}
	path := filepath.Join(e.OutputDirectory, era.FormatFileName(e.Format, e.NetworkName, summary))
	if err := e.directory.renameCorruptArchives(corruptPaths); err != nil {
		return verifiedArchive{}, err
	}
	return verifiedArchive{path: path, summary: summary}, e.directory.moveArchive(file.Name(), path)
}

func (e *exporter) writeBlocks(ctx context.Context, file *os.File, epoch, last uint64) (*era.Summary, error) {
	parentTotalDifficulty, err := e.findParentTotalDifficulty(ctx, epoch)
	if err != nil {
		return nil, err
	}
	writer, err := era.NewWriter(file, era.WriterOptions{
		Format: e.Format, Epoch: epoch, ParentTotalDifficulty: parentTotalDifficulty, TemporaryDirectory: e.directory.stagingPath,
	})
	if err != nil {
		return nil, err
	}
	defer writer.Close()
	for piece, err := range e.fetcher.FetchRange(ctx, content.KindBlock, epoch*era.EpochSize, last) {
		if err == nil && !piece.Finalized {
			piece, err = e.fetchFinalizedBlock(ctx, piece.Number)
		}
		if err != nil {
			return nil, err
		}
		if err := writer.AddBlock(piece.Block); err != nil {
			return nil, fmt.Errorf("block %d: %w", piece.Number, err)
		}
		e.progressLimiter.Do(func() {
			doneCount, totalCount := piece.Number-e.First+1, e.Last-e.First+1
			e.printProgress("exported %d of %d blocks (%d%%)", doneCount, totalCount, 100*doneCount/totalCount)
		})
	}
	summary, err := writer.Finish()
	if err == nil && summary.LastNumber() != last {
		err = errors.Join(fmt.Errorf("the range ended at block %d, expected %d", summary.LastNumber(), last), ctx.Err())
	}
	return summary, err
}

// fetchFinalizedBlock replaces a reply from a holder whose checkpoint is older
// than the one that checkFinality saw.
func (e *exporter) fetchFinalizedBlock(ctx context.Context, number uint64) (*content.Piece, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	for {
		piece, err := e.fetcher.Fetch(ctx, content.KindBlock, content.ByNumber(number))
		if err != nil || piece.Finalized {
			return piece, err
		}
		if !timing.Sleep(ctx, refetchInterval) {
			return nil, fmt.Errorf("block %d is %w for export: no holder proves it finalized", number, client.ErrNotYetAvailable)
		}
	}
}
