package bridge

import (
	"maps"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// A failed collection is repeated after minRunRetryDelay, which doubles up to maxRunRetryDoublings times, to 32 s.
	minRunRetryDelay     = 250 * time.Millisecond
	maxRunRetryDoublings = 7
)

// runTarget is a block whose run needs a signed root.
type runTarget struct {
	number uint64
	hash   commitment.Hash
	// generation is that of the signers who must sign it.
	generation int
}

// runProgress is the signed root of a runTarget, or when to try again.
type runProgress struct {
	root         *commitment.RunRoot
	failureCount int
	retryTime    time.Time
}

// runSchedule decides which root to collect next. It does no I/O, and is safe for concurrent use.
type runSchedule struct {
	mutex    sync.Mutex
	progress map[runTarget]runProgress
}

// listRunTargets returns the blocks of state that setting covers, from minDepth up to endDepth, newest first.
func listRunTargets(
	state *commitment.State, setting *network.TransactionIndex, generation int, minDepth, endDepth uint64,
) (targets []runTarget) {
	blockCount := state.Checkpoint().BlockCount()
	for depth := minDepth; depth < min(endDepth, blockCount); depth++ {
		number := blockCount - 1 - depth
		if hash, isKnown := state.GetSignedHash(number); isKnown && setting.Covers(number) {
			targets = append(targets, runTarget{number, hash, generation})
		}
	}
	return targets
}

// selectTarget returns the first of targets that is due at now. Otherwise it returns when one will be, or zero.
func (s *runSchedule) selectTarget(targets []runTarget, now time.Time) (selected *runTarget, dueTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, target := range targets {
		switch progress := s.progress[target]; {
		case progress.root != nil:
		case now.Before(progress.retryTime):
			dueTime = timing.GetEarlier(dueTime, progress.retryTime)
		default:
			return &target, time.Time{}
		}
	}
	return nil, dueTime
}

// recordResult takes the root of target, which is nil after a failure, and forgets the blocks that are too old.
func (s *runSchedule) recordResult(target runTarget, root *commitment.RunRoot, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.progress == nil {
		s.progress = map[runTarget]runProgress{}
	}
	failureCount := s.progress[target].failureCount
	retryTime := now.Add(minRunRetryDelay << min(failureCount, maxRunRetryDoublings))
	s.progress[target] = runProgress{root, failureCount + 1, retryTime}
	maps.DeleteFunc(s.progress, func(other runTarget, _ runProgress) bool {
		return other.number+index.RecentBlockCount < target.number
	})
}

// listRoots returns the signed roots of those targets that have one.
func (s *runSchedule) listRoots(targets []runTarget) (roots []*commitment.RunRoot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, target := range targets {
		if root := s.progress[target].root; root != nil {
			roots = append(roots, root)
		}
	}
	return roots
}
