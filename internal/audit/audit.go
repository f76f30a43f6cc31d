package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// fetchConcurrency hides the round trips of small blocks.
	fetchConcurrency = 128
	// A window has windowBlocksPerNode blocks for each node and is checked in
	// content ID order, so that each node's share of it fills a challenge.
	windowBlocksPerNode = 2
	minWindowSize       = 1024
	// A chunk is challenged while the next is fetched, so two are in memory.
	maxChunkBytes  = 64 << 20
	maxChunkLength = 4096
	// crawlLifetime keeps a long audit within 2% of the membership at 20% hourly churn.
	crawlLifetime = 5 * time.Minute
	// placementDelay is the time that a bridge gets to place the blocks of a new
	// checkpoint, which reaches the nodes before they do.
	placementDelay = 2 * time.Second
	// progressInterval keeps progress readable in a log file.
	progressInterval = 2 * time.Second
)

// scan is one audit in progress.
type scan struct {
	*Auditor
	request Request
	state   *commitment.State
	// end follows the last committed block of the range.
	end uint64

	// Only the goroutine of checkChunks uses these.
	census                  *census
	tally                   *tally
	startTime, progressTime time.Time
}

// Audit counts the copies of the requested blocks. Too few copies are not an
// error; see Report.Passed.
func (a *Auditor) Audit(ctx context.Context, request Request) (Report, error) {
	s, err := a.prepareScan(ctx, request)
	if err != nil {
		return Report{}, err
	}
	windowSize := max(minWindowSize, windowBlocksPerNode*len(s.census.view.Members))
	fetched, chunks := make(chan *subject), make(chan []*subject)
	stages, stageContext := errgroup.WithContext(ctx)
	stages.Go(func() error {
		defer close(fetched)
		for window := range selectWindows(request.First, s.end, request.SampleCount, windowSize) {
			if err := s.fetchWindow(stageContext, window, fetched); err != nil {
				return err
			}
		}
		return nil
	})
	stages.Go(func() error { return collectChunks(stageContext, fetched, chunks) })
	stages.Go(func() error { return s.checkChunks(stageContext, chunks) })
	if err := cmp.Or(stages.Wait(), ctx.Err()); err != nil {
		return Report{}, err
	}
	if uncommitted := (units.BlockRange{First: max(request.First, s.end), Last: s.tally.blocks.Last}); uncommitted.First <= uncommitted.Last {
		s.tally.UncommittedCount = uncommitted.Last - uncommitted.First + 1
		s.tally.addBlocks(uncommitted, 0)
	}
	s.tally.NodeCount, s.tally.FailedNodeCount = len(s.census.view.Members), s.census.countFailedNodes()
	return s.tally.buildReport(), nil
}

func (a *Auditor) prepareScan(ctx context.Context, request Request) (*scan, error) {
	if err := request.checkFields(); err != nil {
		return nil, err
	}
	report := Report{NetworkID: a.network.ID, StartTime: time.Now().UTC().Truncate(time.Second), ForDeletion: request.ForDeletion, Rehearsal: request.IsRehearsal}
	var expectedFinalCount uint64
	if request.ForDeletion {
		if a.getExpectedSize().NodeCount == 0 {
			return nil, ErrNoExpectedSize
		}
		last, hash, err := request.readLastBlock(ctx)
		if err != nil {
			return nil, err
		}
		if request.Last == units.NoLastBlock {
			expectedFinalCount = last + 1
		}
		request.Last, report.LastHash = last, hash
	}
	nodes, err := a.Crawl(ctx)
	if err != nil {
		return nil, err
	}
	state, err := a.fetchState(ctx, nodes, expectedFinalCount)
	if err != nil {
		return nil, err
	}
	checkpoint := state.Checkpoint()
	blocks, err := request.resolveRange(checkpoint)
	if err != nil {
		return nil, err
	}
	end := min(blocks.Last+1, checkpoint.CommittedCount())
	if end+commitment.PendingConfirmations > checkpoint.CommittedCount() {
		timing.Sleep(ctx, min(placementDelay, placementDelay-time.Since(time.UnixMilli(checkpoint.Time))))
	}
	report.LeaseVersion = state.GetPolicy().GetLeaseVersion()
	report.LeasedCount = state.GetPolicy().Lease.Size()
	targetCopies := a.network.ComputeTargetCopies(checkpoint.Size)
	return &scan{
		Auditor: a, request: request, state: state, end: end, startTime: time.Now(), progressTime: time.Now(),
		census: a.newCensus(ctx, nodes, targetCopies, selectIndependence(request, a.network.SubnetLimits)),
		tally:  newTally(report, blocks, checkpoint.Size, targetCopies),
	}, nil
}

func sendValue[T any](ctx context.Context, channel chan<- T, value T) error {
	select {
	case channel <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// runConcurrently calls action for the indexes below count, until ctx ends.
func runConcurrently(ctx context.Context, count int, action func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(fetchConcurrency)
	for index := 0; index < count && ctx.Err() == nil; index++ {
		group.Go(func() error { return action(index) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// fetchWindow sends a subject for each of the blocks and for each of their full tiles.
func (s *scan) fetchWindow(ctx context.Context, numbers []uint64, fetched chan<- *subject) error {
	tileIndexes, tiles, err := s.fetchTiles(ctx, numbers, fetched)
	if err != nil {
		return err
	}
	blocks := make([]*subject, len(numbers))
	for index, number := range numbers {
		hash, _ := s.state.GetHash(number)
		if offset, isFull := slices.BinarySearch(tileIndexes, number/commitment.TileSize); isFull && tiles[offset] != nil {
			hash = tiles[offset][number%commitment.TileSize]
		}
		blocks[index] = newBlockSubject(number, hash)
	}
	if s.request.ForDeletion {
		if err := s.compareWithSource(ctx, blocks); err != nil {
			return err
		}
	}
	slices.SortFunc(blocks, func(a, b *subject) int { return cmp.Compare(a.id.Position(), b.id.Position()) })
	return runConcurrently(ctx, len(blocks), func(index int) error {
		block := blocks[index]
		blocks[index] = nil // Only its chunk may keep the fetched bytes reachable.
		if block.hash != (ledger.Hash{}) {
			if piece, err := s.fetchPiece(ctx, content.KindBlock, content.ByHash(block.hash)); err != nil {
				return err
			} else if piece != nil {
				block.canonical = record.GetCanonicalBlock(piece.Block)
			}
		}
		return sendValue(ctx, fetched, block)
	})
}

// fetchTiles returns the ascending indexes of the blocks' full tiles and, in
// parallel, their hashes, which are nil for a missing tile.
func (s *scan) fetchTiles(ctx context.Context, numbers []uint64, fetched chan<- *subject) (indexes []uint64, tiles [][]ledger.Hash, err error) {
	for _, number := range numbers {
		if index := number / commitment.TileSize; index < s.state.Version().Size/commitment.TileSize {
			indexes = append(indexes, index)
		}
	}
	indexes = slices.Compact(indexes)
	tiles = make([][]ledger.Hash, len(indexes))
	return indexes, tiles, runConcurrently(ctx, len(indexes), func(offset int) error {
		if hashes, isRecent := s.state.GetTile(indexes[offset]); isRecent {
			tiles[offset] = hashes
		} else if piece, err := s.fetchPiece(ctx, content.KindTile, content.ByNumber(indexes[offset])); err != nil {
			return err
		} else if piece != nil {
			tiles[offset] = piece.TileHashes
		}
		return sendValue(ctx, fetched, newTileSubject(indexes[offset], tiles[offset]))
	})
}

func collectChunks(ctx context.Context, fetched <-chan *subject, chunks chan<- []*subject) error {
	defer close(chunks)
	var chunk []*subject
	byteCount := 0
	for next := range fetched {
		chunk, byteCount = append(chunk, next), byteCount+next.getSize()
		if len(chunk) == maxChunkLength || byteCount >= maxChunkBytes {
			if err := sendValue(ctx, chunks, chunk); err != nil {
				return err
			}
			chunk, byteCount = nil, 0
		}
	}
	return sendValue(ctx, chunks, chunk)
}

func (s *scan) checkChunks(ctx context.Context, chunks <-chan []*subject) error {
	for chunk := range chunks {
		if time.Since(s.census.crawlTime) > crawlLifetime {
			s.checkQuorum(ctx)
			nodes, err := s.Crawl(ctx)
			if err != nil {
				return err
			}
			s.census = s.newCensus(ctx, nodes, s.tally.TargetCopies, s.census.independence)
		}
		if err := s.census.countCopies(ctx, chunk); err != nil {
			return err
		}
		for _, counted := range chunk {
			s.tally.addSubject(counted)
		}
		s.reportProgress()
	}
	s.checkQuorum(ctx)
	return nil
}

func (s *scan) reportProgress() {
	checkedCount := s.tally.BlocksChecked
	if s.request.Progress == nil || checkedCount == 0 || time.Since(s.progressTime) < progressInterval {
		return
	}
	s.progressTime = time.Now()
	totalCount := s.end - s.request.First
	if s.request.SampleCount > 0 {
		totalCount = min(totalCount, uint64(s.request.SampleCount))
	}
	blocksPerSecond := float64(checkedCount) / time.Since(s.startTime).Seconds()
	fmt.Fprintf(s.request.Progress, "checked %d of %d blocks, %d not saved, %.0f blocks/s, ETA %v\n", checkedCount, totalCount,
		s.tally.BelowSavedCount, blocksPerSecond, time.Duration(float64(totalCount-checkedCount)/blocksPerSecond)*time.Second)
}
