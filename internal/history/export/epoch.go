package export

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/big"
	"os"
	"path/filepath"
	"sync"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
)

// ConcurrentEpochCount archives are written at once. A client receives about 0.7 Gbit/s
// on one goroutine, and each range holds up to 64 MiB.
const ConcurrentEpochCount = 4

// stagedEpoch is an epoch whose archive is complete: either an existing one, or a new one at stagingPath.
type stagedEpoch struct {
	verifiedArchive
	epoch                 uint64
	stagingPath, checksum string
	// existing and corruptPaths are the epoch's files from before the run.
	existing     []verifiedArchive
	corruptPaths []string
	// err is final once done is closed.
	err  error
	done chan struct{}
}

// stageEpochs yields the epochs of the range in order, while it writes the next ones.
func (e *exporter) stageEpochs(ctx context.Context) iter.Seq2[*stagedEpoch, error] {
	return func(yield func(*stagedEpoch, error) bool) {
		var tasks sync.WaitGroup
		defer tasks.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		started, isStopped := make(chan *stagedEpoch, ConcurrentEpochCount-1), make(chan struct{})
		defer close(isStopped)
		tasks.Go(func() {
			defer close(started)
			for epoch := e.First / era.EpochSize; epoch <= e.Last/era.EpochSize; epoch++ {
				next := &stagedEpoch{epoch: epoch, done: make(chan struct{})}
				select {
				case started <- next:
				case <-isStopped:
					return
				}
				complete, err := e.planEpoch(ctx, next)
				if err != nil {
					next.err = err
					close(next.done)
					return
				}
				tasks.Go(func() {
					next.err = complete()
					close(next.done)
				})
			}
		})
		for next := range started {
			if <-next.done; !yield(next, next.err) {
				return
			}
		}
	}
}

// planEpoch does the steps that depend on earlier epochs, and returns a function that does the others.
func (e *exporter) planEpoch(ctx context.Context, staged *stagedEpoch) (complete func() error, err error) {
	first := staged.epoch * era.EpochSize
	last := min(e.Last, first+era.EpochSize-1)
	if staged.existing, staged.corruptPaths, err = e.verifyExistingArchives(ctx, staged.epoch); err != nil {
		return nil, err
	}
	if len(staged.existing) > 0 && staged.existing[0].summary.LastNumber() >= last {
		staged.verifiedArchive = staged.existing[0]
		if total := staged.summary.TotalDifficulty; total != nil {
			e.totalDifficulty = total
			e.summedCount = staged.summary.LastNumber() + 1
		}
		e.meter.SetCount(e.exportedCount.Add(last - first + 1))
		return func() (err error) {
			staged.checksum, err = computeChecksum(staged.path)
			return err
		}, nil
	}
	parentTotalDifficulty, err := e.findParentTotalDifficulty(ctx, staged.epoch)
	return func() error { return e.writeArchive(ctx, staged, last, parentTotalDifficulty) }, err
}

// publishEpoch leaves exactly one archive of the epoch in the output directory. It
// renames corrupt ones only now, so that a failed fetch removes no epoch.
func (e *exporter) publishEpoch(staged *stagedEpoch) error {
	action := "verified and kept"
	err := e.directory.renameCorruptArchives(staged.corruptPaths)
	if err == nil && staged.stagingPath != "" {
		action = "wrote"
		err = e.directory.moveArchive(staged.stagingPath, staged.path)
	}
	if err != nil {
		return err
	}
	for _, superseded := range staged.existing {
		// Only a prefix of the completed archive is deleted, so no block is lost.
		isPrefix := staged.summary.Hashes[len(superseded.summary.Hashes)-1] == superseded.summary.LastHash()
		if superseded.path != staged.path && isPrefix {
			err = errors.Join(err, e.directory.removeArchive(superseded.path))
		}
	}
	if err == nil {
		staged.path, err = e.renameArchive(staged.path)
	}
	if err != nil {
		return err
	}
	e.printProgress("%s %s (blocks %d-%d)",
		action, filepath.Base(staged.path), staged.summary.FirstNumber, staged.summary.LastNumber())
	return nil
}

func (e *exporter) writeArchive(
	ctx context.Context, staged *stagedEpoch, last uint64, parentTotalDifficulty *big.Int,
) error {
	staged.stagingPath = filepath.Join(e.directory.stagingPath, fmt.Sprintf("%d.tmp", staged.epoch))
	file, err := os.Create(staged.stagingPath)
	if err != nil {
		return err
	}
	defer file.Close()
	digest := sha256.New()
	staged.summary, err = e.writeBlocks(ctx, io.MultiWriter(file, digest), staged.epoch, last, parentTotalDifficulty)
	if err != nil {
		return err
	}
	staged.path = filepath.Join(e.OutputDirectory, era.FormatFileName(e.Format, e.NetworkName, staged.summary))
	staged.checksum = formatChecksum(digest)
	return errors.Join(file.Sync(), file.Close())
}

func (e *exporter) writeBlocks(
	ctx context.Context, output io.Writer, epoch, last uint64, parentTotalDifficulty *big.Int,
) (*era.Summary, error) {
	writer, err := era.NewWriter(output, era.WriterOptions{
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
		e.meter.SetCount(e.exportedCount.Add(1))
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
