// Package runfile builds the stored runs of the transaction index on disk, for a signer or a bridge.
//
// The directory index-runs has the sorted entries of a run in LEVEL-FIRST.entries, and what its owner has concluded
// about the run in LEVEL-FIRST.result. Each file ends with a CRC-32C. All can be recomputed.
//
// One step writes one file of entries: that of 16 blocks, sorted in memory, or the merge of 16 files. The files are
// the only state, so a restart repeats at most one step.
package runfile

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/shirou/gopsutil/v4/disk"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	directoryName = "index-runs"
	entriesSuffix = ".entries"
	resultSuffix  = ".result"
	// batchLevel is that of the runs that are sorted in memory: 1 MB for blocks of 1.1 MB.
	batchLevel = index.MinStoredLevel - index.LevelStep
	// A builder uses 1 in coreDivisor cores, which leaves the others to checkpoints and blocks.
	coreDivisor = 4
	// reservedBytes of the disk stay free, because a signer that cannot write signs no checkpoint.
	reservedBytes = 128 << 20
	// resultDepth blocks after its end, the result of a run that another contains is of no use to a bridge that lags.
	resultDepth = 2 << index.MaxStoredLevel
)

// EntryReader returns the distinct entries of the final block with number and hash, which it has verified.
type EntryReader func(ctx context.Context, number uint64, hash ledger.Hash) ([]index.Entry, error)

// Builder owns the files of one data directory. It is safe for concurrent use, and runs one step at a time.
type Builder struct {
	directory   string
	getTile     func(tileIndex uint64) ([]commitment.Hash, error)
	readEntries EntryReader
	mutex       sync.Mutex
}

// NewBuilder returns the builder of the final blocks whose hashes getTile returns.
func NewBuilder(
	dataDirectory string, getTile func(tileIndex uint64) ([]commitment.Hash, error), readEntries EntryReader,
) *Builder {
	return &Builder{directory: filepath.Join(dataDirectory, directoryName), getTile: getTile, readEntries: readEntries}
}

// BuildSourceRun verifies a block of a source against its header, and returns its run.
func BuildSourceRun(number uint64, block ledger.Block) (*index.Run, error) {
	if _, err := ledger.VerifySourceBlock(block); err != nil {
		return nil, err
	}
	return index.BuildBlockRun(number, block)
}

func (b *Builder) getPath(run index.RunID, suffix string) string {
	return filepath.Join(b.directory, fmt.Sprintf("%d-%d%s", run.Level, run.FirstNumber, suffix))
}

func (b *Builder) hasEntries(run index.RunID) bool {
	_, err := os.Stat(b.getPath(run, entriesSuffix))
	return err == nil
}

func (b *Builder) readLastHash(run index.RunID) ([]byte, error) {
	number := run.GetEndNumber() - 1
	hashes, err := b.getTile(number / commitment.TileSize)
	if err != nil {
		return nil, err
	}
	return hashes[number%commitment.TileSize][:], nil
}

func (b *Builder) openEntries(run index.RunID) (*File, error) {
	lastHash, err := b.readLastHash(run)
	if err != nil {
		return nil, err
	}
	return openFile(b.getPath(run, entriesSuffix), lastHash)
}

func (b *Builder) writeEntries(run index.RunID, write func(*bufio.Writer) error) error {
	lastHash, err := b.readLastHash(run)
	if err != nil {
		return err
	}
	return writeFile(b.getPath(run, entriesSuffix), lastHash, write)
}

// RunStep does the next step for the entries of run, and returns their file once that exists. The caller closes it.
func (b *Builder) RunStep(ctx context.Context, run index.RunID) (*File, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.hasEntries(run) {
		if err := b.buildFirstMissing(ctx, run); err != nil || !b.hasEntries(run) {
			return nil, err
		}
	}
	return b.openEntries(run)
}

// buildFirstMissing writes one file, of run or of a run that it contains. run has none.
func (b *Builder) buildFirstMissing(ctx context.Context, run index.RunID) error {
	if run.Level == batchLevel {
		return b.buildBatch(ctx, run)
	}
	children := run.ListChildren()
	for _, child := range children {
		if !b.hasEntries(child) {
			return b.buildFirstMissing(ctx, child)
		}
	}
	if err := b.mergeChildren(ctx, run); err != nil {
		return fmt.Errorf("merge run %v: %w", run, err)
	}
	for childIndex, child := range children {
		// The last child has become final together with run, and may have yet to be published.
		if child.Level == batchLevel || childIndex < len(children)-1 {
			_ = os.Remove(b.getPath(child, entriesSuffix)) // RemoveUnneeded tries again.
		}
	}
	return nil
}

// checkFreeSpace returns nil if a file of size bytes leaves reservedBytes free.
func (b *Builder) checkFreeSpace(size int64) error {
	usage, err := disk.Usage(filepath.Dir(b.directory))
	if err == nil && usage.Free < uint64(size)+reservedBytes {
		err = fmt.Errorf("%s has %d free bytes, expected %d", usage.Path, usage.Free, size+reservedBytes)
	}
	return err
}

func (b *Builder) buildBatch(ctx context.Context, run index.RunID) error {
	if err := b.checkFreeSpace(0); err != nil {
		return err
	}
	hashes, err := b.getTile(run.FirstNumber / commitment.TileSize)
	if err != nil {
		return err
	}
	entriesByBlock := make([][]index.Entry, 1<<batchLevel)
	group, ctx := errgroup.WithContext(source.MarkBackfill(ctx))
	group.SetLimit(max(1, runtime.GOMAXPROCS(0)/coreDivisor))
	for offset := range entriesByBlock {
		number := run.FirstNumber + uint64(offset)
		group.Go(func() (err error) {
			if err = ctx.Err(); err == nil {
				entriesByBlock[offset], err = b.readEntries(ctx, number, hashes[number%commitment.TileSize])
			}
			if err != nil {
				return fmt.Errorf("index block %d: %w", number, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	entries := slices.Concat(entriesByBlock...)
	slices.SortFunc(entries, func(a, b index.Entry) int { return bytes.Compare(a[:], b[:]) })
	return b.writeEntries(run, func(output *bufio.Writer) error {
		for entryIndex := range entries {
			_, _ = output.Write(entries[entryIndex][:]) // Flush returns the error.
		}
		return nil
	})
}

func (b *Builder) mergeChildren(ctx context.Context, run index.RunID) error {
	var files []*File
	var size int64
	for _, child := range run.ListChildren() {
		file, err := b.openEntries(child)
		if err != nil {
			return err
		}
		defer file.Close()
		files = append(files, file)
		size += file.size
	}
	if err := b.checkFreeSpace(size); err != nil {
		return err
	}
	return b.writeEntries(run, func(output *bufio.Writer) error {
		return mergeFiles(ctx, files, output)
	})
}

// WriteResult stores what the builder's owner has concluded about run.
func (b *Builder) WriteResult(run index.RunID, result []byte) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return writeFile(b.getPath(run, resultSuffix), nil, func(output *bufio.Writer) error {
		_, err := output.Write(result)
		return err
	})
}

// ReadResult returns the argument of WriteResult, or nil if that is missing or damaged.
func (b *Builder) ReadResult(run index.RunID) []byte {
	file, err := openFile(b.getPath(run, resultSuffix), nil)
	if err != nil {
		return nil
	}
	defer file.Close()
	result, err := io.ReadAll(file.NewReader(context.Background()))
	if err != nil {
		return nil
	}
	return result
}

// RemoveUnneeded deletes unfinished files, old results of runs that are no targets, and the entries that neither a
// target without a result nor a future run needs.
func (b *Builder) RemoveUnneeded(targets, pending []index.RunID, finalCount uint64) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	files, err := os.ReadDir(b.directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, file := range files {
		var run index.RunID
		_, parseErr := fmt.Sscanf(file.Name(), "%d-%d.", &run.Level, &run.FirstNumber)
		isNeeded := !strings.HasSuffix(file.Name(), temporarySuffix)
		switch filepath.Ext(file.Name()) {
		case entriesSuffix:
			isNeeded = b.needsEntries(run, pending, finalCount)
		case resultSuffix:
			isNeeded = run.GetEndNumber()+resultDepth > finalCount || slices.Contains(targets, run)
		}
		if parseErr == nil && !isNeeded {
			err = errors.Join(err, os.Remove(filepath.Join(b.directory, file.Name())))
		}
	}
	return err
}

func (b *Builder) needsEntries(run index.RunID, pending []index.RunID, finalCount uint64) bool {
	for !slices.Contains(pending, run) {
		if run.Level >= index.MaxStoredLevel {
			return run.GetEndNumber() > finalCount
		}
		if run = run.GetParent(); b.hasEntries(run) {
			return false
		}
	}
	return true
}
