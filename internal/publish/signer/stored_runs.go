package signer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/publish/runfile"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// runPollInterval is how long an idle signer takes to notice a new run.
	runPollInterval = 100 * time.Millisecond
	// runFailureDelay follows a failed step, so a source that is down gets one request per second.
	runFailureDelay = time.Second
	// runWarningInterval limits the warnings about failed steps.
	runWarningInterval = time.Minute
)

var errNotBuilt = errors.New("the signer has not built the run")

// buildStoredRuns computes the root of each of runfile.ListTargets, until ctx ends. Checkpoints never wait for it,
// and no request starts work. A run's result is its unsigned root, which is signed for each request.
func (s *service) buildStoredRuns(ctx context.Context) error {
	var schedule runfile.Schedule
	var targets, pending []index.RunID
	var tileCount uint64
	warnings := rate.Sometimes{Interval: runWarningInterval}
	isChanged := false
	for s.indexer.setting != nil && ctx.Err() == nil {
		snapshot := s.follower.GetSnapshot()
		finalCount := snapshot.Extent().FinalCount
		isReady := s.openCheckCount.Load() == 0 && !snapshot.IsSyncing()
		if isReady && (isChanged || finalCount/commitment.TileSize != tileCount) {
			tileCount = finalCount / commitment.TileSize
			targets = runfile.ListTargets(s.indexer.setting, finalCount)
			pending = slices.DeleteFunc(slices.Clone(targets), s.hasRunResult)
			s.pendingRunCount.Store(int64(len(pending)))
			if err := s.runFiles.RemoveUnneeded(targets, pending, finalCount); err != nil {
				warnings.Do(func() { s.logger.Warn("deleting files of the transaction index failed", "error", err) })
			}
			isChanged = false
		}
		run, isFound := schedule.SelectRun(pending, time.Now())
		if !isReady || !isFound {
			timing.Sleep(ctx, runPollInterval)
			continue
		}
		var err error
		if isChanged, err = s.runBuildStep(ctx, run); err != nil && ctx.Err() == nil {
			schedule.RecordFailure(run, time.Now())
			warnings.Do(func() { s.logger.Warn("building a stored run failed, retrying", "blocks", run, "error", err) })
			timing.Sleep(ctx, runFailureDelay)
		}
	}
	return nil
}

func (s *service) hasRunResult(run index.RunID) bool {
	_, err := s.loadRunResult(run)
	return err == nil
}

// runBuildStep reports whether run has its result now.
func (s *service) runBuildStep(ctx context.Context, run index.RunID) (isBuilt bool, err error) {
	file, err := s.runFiles.RunStep(ctx, run)
	if file == nil {
		return false, err
	}
	defer file.Close()
	root, err := s.follower.DescribeRun(s.follower.GetSnapshot(), run)
	if err != nil {
		return false, err
	}
	root.EntryCount = file.CountEntries()
	if root.TrieRoot, err = index.HashStoredRun(file.NewReader(ctx), root.EntryCount); err != nil {
		if ctx.Err() == nil {
			file.Discard()
		}
		return false, err
	}
	err = s.runFiles.WriteResult(run, root.Encode())
	return err == nil, err
}

// readEntries implements runfile.EntryReader. A recent block is computed once for both kinds of run.
func (s *service) readEntries(ctx context.Context, number uint64, hash ledger.Hash) ([]index.Entry, error) {
	if entries, isCached := s.indexer.entries.Get(hash); isCached {
		s.indexer.entries.Remove(hash)
		return entries, nil
	}
	run, err := s.indexer.buildRun(ctx, number, hash)
	if err != nil {
		return nil, err
	}
	if number+maxRunDepth > s.follower.GetExtent().BlockCount {
		s.indexer.trieRoots.Add(hash, run.GetRoot())
	}
	return run.ReadEntries(index.Prefix{})
}

// loadRunResult returns the stored root of run, if its blocks are final ones of the signer's chain.
func (s *service) loadRunResult(run index.RunID) (*commitment.RunRoot, error) {
	snapshot := s.follower.GetSnapshot()
	root, err := commitment.DecodeRunRoot(s.runFiles.ReadResult(run))
	if err != nil || index.GetRunID(root) != run || run.GetEndNumber() > snapshot.Extent().FinalCount {
		return nil, fmt.Errorf("%w of blocks %v", errNotBuilt, run)
	}
	described, err := s.follower.DescribeRun(snapshot, run)
	if err == nil && described.LastHash != root.LastHash {
		err = fmt.Errorf("%w of blocks %v: its result is of another chain", errNotBuilt, run)
	}
	return root, err
}

// readStoredRoot returns the unsigned root of a stored run whose last block has lastHash.
func (s *service) readStoredRoot(run index.RunID, lastHash ledger.Hash) (*commitment.RunRoot, error) {
	if s.openCheckCount.Load() != 0 {
		return nil, errStarting
	}
	root, err := s.loadRunResult(run)
	if err == nil && root.LastHash != lastHash {
		err = fmt.Errorf("%w: it has no block %d with hash %v", errConflict, root.GetLastNumber(), lastHash)
	}
	return root, err
}
