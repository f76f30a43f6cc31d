// Package export writes verified blocks from the mesh to era1 or ere archives.
//
// Several archives are written at once in a staging directory, and renamed in order once they
// are durable, so the output directory never holds an incomplete one. There is no state
// file: a repeated run verifies the archives that it finds and keeps those that
// match the mesh.
package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/big"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
)

const (
	// fetchTimeout bounds a single fetch. It is generous because a failure ends
	// a long job.
	fetchTimeout = 30 * time.Second
	// refetchInterval gives a checkpoint time to spread by gossip.
	refetchInterval = time.Second
	// defaultNetworkName starts the file names of a chain that is not public.
	defaultNetworkName = "nuvola"
)

// networkNamePattern excludes "-", which separates the fields of a file name.
var networkNamePattern = regexp.MustCompile(`^\w*$`)

// Fetcher returns verified pieces. *client.Client implements it.
type Fetcher interface {
	Fetch(ctx context.Context, kind content.Kind, reference content.Reference) (*content.Piece, error)
	FetchCheckpoint(ctx context.Context) (*commitment.Checkpoint, error)
	FetchRange(ctx context.Context, kind content.Kind, first, last uint64) iter.Seq2[*content.Piece, error]
}

// Options describes an export.
type Options struct {
	// First and Last are inclusive. First is rounded down to the start of its
	// epoch, as the formats require. The last archive may be partial. The range
	// grows where a partial archive would precede that of the next epoch.
	First, Last     uint64
	Format          era.Format
	OutputDirectory string
	// NetworkName starts each file name. The default is that of the existing archives, or
	// "mainnet", "sepolia" or "hoodi" according to the genesis hash, and otherwise "nuvola".
	NetworkName string
	// FindGaps, if set, returns the blocks of a range that no node holds. It is called once a block is unavailable.
	FindGaps func(context.Context, units.BlockRange) ([]units.BlockRange, error)
	// Progress receives progress lines. It may be nil.
	Progress io.Writer
}

// exporter is the state of one run. Only the goroutine that starts the epochs uses lastHeader and totalDifficulty.
type exporter struct {
	Options
	fetcher   Fetcher
	directory *outputDirectory
	// finalCount is the number of final blocks in the mesh.
	finalCount uint64
	// lastHeader is the last result of fetchHeader.
	lastHeader *content.Piece
	// totalDifficulty, unless it is nil, is the sum over the first summedCount blocks.
	totalDifficulty *big.Int
	summedCount     uint64
	meter           *units.ProgressMeter
	exportedCount   atomic.Uint64
}

// Run exports the range and returns the paths of the archives that hold it. A
// range that is not finalized gives an error that matches
// client.ErrNotYetAvailable.
func Run(ctx context.Context, fetcher Fetcher, options Options) (paths []string, err error) {
	if options, err = normalizeOptions(options); err != nil {
		return nil, err
	}
	e := &exporter{Options: options, fetcher: fetcher}
	if err := e.checkFinality(ctx); err != nil {
		return nil, err
	}
	if e.directory, err = openOutputDirectory(e.OutputDirectory, e.Format); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, e.directory.releaseLock()) }()
	if offset := e.First % era.EpochSize; offset != 0 {
		e.printProgress("starting at block %d instead of %d: archives start at a multiple of %d", e.First-offset, e.First, era.EpochSize)
		e.First -= offset
	}
	e.extendRange()
	if err := e.selectNetworkName(ctx); err != nil {
		return nil, err
	}
	if err := e.checkAdjacentArchives(ctx); err != nil {
		return nil, err
	}
	e.meter = units.NewProgressMeter(e.Progress, "exported", e.Last-e.First+1)
	checksums := map[string]string{}
	var failure error
	for staged, err := range e.stageEpochs(ctx) {
		if err == nil {
			err = e.publishEpoch(staged)
		}
		if err != nil {
			failure = fmt.Errorf("export epoch %d: %w", staged.epoch, err)
			break
		}
		paths = append(paths, staged.path)
		checksums[staged.path] = staged.checksum
	}
	if failure != nil {
		return paths, e.addGaps(ctx, failure, e.First+uint64(len(paths))*era.EpochSize)
	}
	e.reportMissingEpochs()
	return paths, e.directory.writeChecksums(ctx, checksums)
}

func normalizeOptions(options Options) (Options, error) {
	switch {
	case options.First > options.Last:
		return options, fmt.Errorf("invalid range %d-%d: the first block is above the last", options.First, options.Last)
	case options.OutputDirectory == "":
		return options, errors.New("the output directory is not set")
	case !networkNamePattern.MatchString(options.NetworkName):
		return options, fmt.Errorf("invalid network name %q: expected only letters, digits and underscores", options.NetworkName)
	}
	options.Progress = &lockedWriter{output: cmp.Or(options.Progress, io.Discard)}
	var err error
	options.Format, err = era.ParseFormat(string(options.Format))
	return options, err
}

func (e *exporter) checkFinality(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	checkpoint, err := e.fetcher.FetchCheckpoint(ctx)
	if err != nil {
		return fmt.Errorf("fetch checkpoint: %w", err)
	}
	if e.finalCount = checkpoint.Size; e.Last >= checkpoint.Size {
		// The latest block resolves only while the checkpoint is fresh enough to tell what is final.
		if _, err := e.fetcher.Fetch(ctx, content.KindHeader, content.Latest()); err != nil {
			return fmt.Errorf("check finality of block %d: %w", e.Last, err)
		}
		return fmt.Errorf("block %d is %w for export: only blocks below %d are finalized", e.Last, client.ErrNotYetAvailable, checkpoint.Size)
	}
	return nil
}

func (e *exporter) fetchHeader(ctx context.Context, number uint64) (*content.Piece, error) {
	if e.lastHeader != nil && e.lastHeader.Number == number {
		return e.lastHeader, nil
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	piece, err := e.fetcher.Fetch(ctx, content.KindHeader, content.ByNumber(number))
	if err == nil {
		e.lastHeader = piece
	}
	return piece, err
}

// lockedWriter lets all epochs print progress.
type lockedWriter struct {
	mutex  sync.Mutex
	output io.Writer
}

func (w *lockedWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.output.Write(data)
}

func (e *exporter) printProgress(format string, arguments ...any) {
	fmt.Fprintf(e.Progress, format+"\n", arguments...)
}
