package runfile

import (
	"cmp"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/network"
)

// ListTargets returns the runs to sign and publish, in the order of work: the smallest first, and then the newest.
// They are the largest runs of the final blocks, and the last child of one that has just become complete. That child
// covers the blocks that leave the runs of single blocks while its parent is built and placed. setting may be nil.
func ListTargets(setting *network.TransactionIndex, finalCount uint64) []index.RunID {
	if setting == nil {
		return nil
	}
	targets := index.ListStoredRuns(setting.FromBlock, finalCount)
	if len(targets) == 0 {
		return nil
	}
	for level := uint8(index.MinStoredLevel); level < index.MaxStoredLevel; level += index.LevelStep {
		end := finalCount >> level << level
		newest := index.RunID{Level: level, FirstNumber: end - 1<<level}
		if end > 0 && newest.FirstNumber >= targets[0].FirstNumber && !slices.Contains(targets, newest) {
			targets = append(targets, newest)
		}
	}
	slices.SortFunc(targets, func(a, b index.RunID) int {
		return cmp.Or(cmp.Compare(a.Level, b.Level), cmp.Compare(b.FirstNumber, a.FirstNumber))
	})
	return targets
}

// A failed run waits for an eighth of the time since its first failure, within these bounds. A run that the signers
// are about to finish is thus published at once, and one that always fails costs little.
const (
	retryDivisor  = 8
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 10 * time.Minute
)

type failure struct {
	firstTime, dueTime time.Time
}

// Schedule lets other runs pass one that has failed. The zero value is ready, and not safe for concurrent use.
type Schedule struct {
	failures map[index.RunID]failure
}

// SelectRun returns the first of pending that is due.
func (s *Schedule) SelectRun(pending []index.RunID, now time.Time) (_ index.RunID, isFound bool) {
	for run := range s.failures {
		if !slices.Contains(pending, run) {
			delete(s.failures, run)
		}
	}
	for _, run := range pending {
		if !now.Before(s.failures[run].dueTime) {
			return run, true
		}
	}
	return index.RunID{}, false
}

// RecordFailure delays run, and returns the time since its first failure.
func (s *Schedule) RecordFailure(run index.RunID, now time.Time) time.Duration {
	if s.failures == nil {
		s.failures = map[index.RunID]failure{}
	}
	firstTime := cmp.Or(s.failures[run].firstTime, now)
	delay := min(max(now.Sub(firstTime)/retryDivisor, minRetryDelay), maxRetryDelay)
	s.failures[run] = failure{firstTime, now.Add(delay)}
	return now.Sub(firstTime)
}
