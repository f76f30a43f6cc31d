package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// corruptSuffix is appended to the name of an archive that fails verification.
const corruptSuffix = ".corrupt"

// verifiedArchive is an archive that matches the mesh.
type verifiedArchive struct {
	path    string
	summary *era.Summary
}

// verifyExistingArchives returns the intact archives of the epoch, longest
// first, after comparing all their blocks with the mesh, and the paths of the corrupt ones.
func (e *exporter) verifyExistingArchives(ctx context.Context, epoch uint64) (archives []verifiedArchive, corruptPaths []string, err error) {
	for _, path := range e.directory.pathsByEpoch[epoch] {
		summary, err := verifyArchive(ctx, path, epoch)
		if ctx.Err() != nil {
			return nil, nil, ctx.Err()
		}
		// Neither an I/O error nor an unknown fork shows that the content is wrong.
		if errors.As(err, new(*fs.PathError)) || errors.Is(err, ledger.ErrUpgradeRequired) {
			return nil, nil, fmt.Errorf("cannot verify an existing archive: %w; make it readable, or move it away to export it again", err)
		}
		if err != nil {
			e.printProgress("%v; it will be replaced, and kept as %s", err, path+corruptSuffix)
			corruptPaths = append(corruptPaths, path)
			continue
		}
		if err := e.compareWithMesh(ctx, path, summary, min(e.finalCount-1, summary.LastNumber())); err != nil {
			return nil, nil, err
		} else if summary.LastNumber() >= e.finalCount {
			return nil, nil, fmt.Errorf("archive %s cannot be verified: its blocks %d-%d are %w as final blocks; use another output directory",
				path, e.finalCount, summary.LastNumber(), client.ErrNotYetAvailable)
		}
		archives = append(archives, verifiedArchive{path: path, summary: summary})
	}
	slices.SortFunc(archives, func(a, b verifiedArchive) int { return cmp.Compare(b.summary.LastNumber(), a.summary.LastNumber()) })
	return archives, corruptPaths, nil
}

// compareWithMesh compares one hash, which covers all earlier blocks through
// the parent links.
func (e *exporter) compareWithMesh(ctx context.Context, path string, summary *era.Summary, number uint64) error {
	piece, err := e.fetchHeader(ctx, number)
	if err != nil {
		return err
	}
	if hash := summary.Hashes[number-summary.FirstNumber]; hash != piece.Hash {
		return fmt.Errorf("archive %s belongs to another chain: block %d has hash %s, but %s in the mesh; use another output directory",
			path, number, hash, piece.Hash)
	}
	return nil
}

func verifyArchive(ctx context.Context, path string, epoch uint64) (*era.Summary, error) {
	reader, err := era.Open(path)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	if reader.FirstNumber() != epoch*era.EpochSize {
		return nil, fmt.Errorf("archive %s starts at block %d, expected %d", path, reader.FirstNumber(), epoch*era.EpochSize)
	}
	return reader.VerifyBlocks(ctx)
}
