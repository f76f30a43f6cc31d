package audit

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// A window has windowBlocksPerNode blocks for each node, so that each node's share of it fills a challenge.
	windowBlocksPerNode = 2
	minWindowSize       = era.EpochSize
	// crawlLifetime keeps a long audit within 2% of the membership at 20% hourly churn.
	crawlLifetime = 5 * time.Minute
	// placementDelay is the time that a bridge gets to place the blocks of a new
	// checkpoint, which reaches the nodes before they do.
	placementDelay = 2 * time.Second
)

// scan is one audit in progress.
type scan struct {
	*Auditor
	request Request
	state   *commitment.State
	// end follows the last block of the range that the state commits to with authority.
	end       uint64
	nodeCount int
	// getCensus waits for the poll of the latest crawl.
	getCensus func() *census
	readBlock blockReader
	tally     *tally
}

// Audit counts the copies of the requested blocks. Too few copies are not an
// error; see Report.Passed.
func (a *Auditor) Audit(ctx context.Context, request Request) (Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s, err := a.prepareScan(ctx, request)
	if err != nil {
		return Report{}, err
	}
	if request.ForDeletion {
		err = s.checkForDeletion(ctx)
	} else {
		err = s.checkSelection(ctx)
	}
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return Report{}, err
	}
	s.tally.addRemainder(max(request.First, s.end))
	s.tally.NodeCount = s.nodeCount
	s.tally.FailedNodeCount = s.getCensus().countFailedNodes()
	return s.tally.buildReport(), nil
}

func (a *Auditor) prepareScan(ctx context.Context, request Request) (*scan, error) {
	if err := request.checkFields(); err != nil {
		return nil, err
	}
	report := Report{
		NetworkID:      a.network.ID,
		StartTime:      time.Now().UTC().Truncate(time.Second),
		ForDeletion:    request.ForDeletion,
		Rehearsal:      request.IsRehearsal,
		RequiredCopies: network.SavedCopies,
	}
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
	// Silent seeds delay the checkpoint, so it is fetched beside the crawl.
	getCheckpoint := startTask(func() (*commitment.Checkpoint, error) { return a.mesh.FetchCheckpoint(ctx) })
	nodes, err := a.Crawl(ctx)
	if err != nil {
		return nil, err
	}
	state, err := a.fetchState(ctx, nodes, getCheckpoint, expectedFinalCount)
	if err != nil {
		return nil, err
	}
	checkpoint, lease := state.Checkpoint(), state.GetPolicy().Lease
	report.LeaseVersion = lease.GetVersion()
	report.LeasedCount = lease.Size()
	report.LeaseExpired = lease != nil && lease.IsExpired(time.Now())
	report.TargetCopies = a.network.ComputeTargetCopies(checkpoint.Size)
	if request.ForDeletion {
		report.RequiredCopies = request.getRequiredCopies(report.TargetCopies)
	} else if request.findsOneCopy {
		report.RequiredCopies = 1
		report.TargetCopies = 1
	}
	trustedCount := countTrustedBlocks(state, report.LeaseExpired)
	blocks, err := request.resolveRange(checkpoint, trustedCount)
	if err != nil {
		return nil, err
	}
	s := &scan{
		Auditor:   a,
		request:   request,
		state:     state,
		end:       min(blocks.Last+1, trustedCount),
		readBlock: a.fetchCanonical,
		tally:     newTally(report, blocks, checkpoint.Size),
	}
	s.startCensus(ctx, nodes)
	if s.end+commitment.PendingConfirmations > checkpoint.CommittedCount() {
		timing.Sleep(ctx, min(placementDelay, placementDelay-time.Since(time.UnixMilli(checkpoint.Time))))
	}
	return s, nil
}

// startCensus polls nodes in the background, because silent ones delay that.
func (s *scan) startCensus(ctx context.Context, nodes []crawl.Node) {
	s.nodeCount = len(nodes)
	rule := selectIndependence(s.request, s.network.SubnetLimits)
	getResult := startTask(func() (*census, error) {
		started := s.newCensus(ctx, nodes, s.tally.TargetCopies, rule)
		started.requiredCopies = s.tally.RequiredCopies
		return started, nil
	})
	s.getCensus = func() *census {
		started, _ := getResult()
		return started
	}
}

// startTask runs task in the background, and returns a function that waits for its results.
func startTask[T any](task func() (T, error)) func() (T, error) {
	var value T
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		value, err = task()
	}()
	return func() (T, error) {
		<-done
		return value, err
	}
}

// refreshCensus crawls again, and forgets which nodes have failed.
func (s *scan) refreshCensus(ctx context.Context) error {
	nodes, err := s.Crawl(ctx)
	if err == nil {
		s.startCensus(ctx, nodes)
	}
	return err
}

func (s *scan) getWindowSize() int { return max(minWindowSize, windowBlocksPerNode*s.nodeCount) }

// checkSelection is the audit that is not for deletion.
func (s *scan) checkSelection(ctx context.Context) error {
	totalCount := s.end - min(s.request.First, s.end)
	if s.request.SampleCount > 0 {
		totalCount = min(totalCount, uint64(s.request.SampleCount))
	}
	windows := selectWindows(s.request.First, s.end, s.request.SampleCount, s.getWindowSize())
	err := s.checkWindows(ctx, windows, totalCount, func(counted *window) error {
		for _, tile := range counted.tiles {
			s.tally.addTile(tile.number, tile.getOutcome(s.tally.RequiredCopies))
		}
		for _, block := range counted.blocks {
			s.tally.addBlock(block.number, counted.getBlockOutcome(block, s.tally.RequiredCopies))
		}
		return nil
	})
	if err == nil {
		s.checkQuorum(ctx)
	}
	return err
}

// checkWindows counts the copies of totalCount blocks, one window while the next is prepared, and passes each to
// onCounted.
func (s *scan) checkWindows(
	ctx context.Context, windows iter.Seq[[]uint64], totalCount uint64, onCounted func(*window) error,
) error {
	meter := units.NewProgressMeter(s.request.Progress, "checked", totalCount)
	prepared := make(chan *window)
	stages, stageContext := errgroup.WithContext(ctx)
	stages.Go(func() error {
		defer close(prepared)
		for numbers := range windows {
			next, err := s.prepareWindow(stageContext, numbers)
			if err != nil {
				return err
			}
			select {
			case prepared <- next:
			case <-stageContext.Done():
				return stageContext.Err()
			}
		}
		return nil
	})
	stages.Go(func() error {
		var checkedCount uint64
		for next := range prepared {
			subjects := slices.Concat(next.tiles, next.blocks)
			reportProgress := func(finishedCount int) {
				meter.SetCount(checkedCount + uint64(finishedCount*len(next.blocks)/len(subjects)))
			}
			job := countJob{subjects, next.blockSize, s.readBlock, reportProgress}
			if err := s.countWindow(stageContext, job); err != nil {
				return err
			}
			checkedCount += uint64(len(next.blocks))
			if err := onCounted(next); err != nil {
				return err
			}
		}
		return nil
	})
	return stages.Wait()
}

func (s *scan) countWindow(ctx context.Context, job countJob) error {
	if time.Since(s.getCensus().crawlTime) > crawlLifetime {
		s.checkQuorum(ctx)
		if err := s.refreshCensus(ctx); err != nil {
			return err
		}
	}
	return s.getCensus().countCopies(ctx, job)
}
