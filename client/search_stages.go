package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
)

// maxStageDelay exceeds the time of 99% of the stages with their item, because the next one costs several times the
// bytes. A slow page delays the search of the other blocks by no more.
const maxStageDelay = 2 * time.Second

// errNotInRange is a complete search without a result.
var errNotInRange = errors.New("the blocks do not have the transaction")

// searchStage searches some blocks for a transaction. Its error is errNotInRange if they do not have it.
type searchStage func(context.Context) (*content.Piece, error)

// runStages starts each stage when the previous ones have ended without a result, or after maxDelay. It returns
// the first result, or errNotInRange if all stages do.
func runStages(ctx context.Context, maxDelay time.Duration, stages ...searchStage) (*content.Piece, error) {
	type outcome struct {
		piece *content.Piece
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, len(stages))
	var failure error
	var stageTimer <-chan time.Time
	for runningCount, isDue := 0, true; runningCount+len(stages) > 0; {
		if len(stages) > 0 && (isDue || runningCount == 0) {
			go func(stage searchStage) {
				piece, err := stage(ctx)
				outcomes <- outcome{piece, err}
			}(stages[0])
			stages = stages[1:]
			runningCount++
			stageTimer = time.After(maxDelay)
		}
		select {
		case <-stageTimer:
			isDue = true
		case ended := <-outcomes:
			isDue = false
			runningCount--
			// ErrNotYetAvailable is a transaction that lacks confirmations.
			if ended.err == nil || errors.Is(ended.err, ErrNotYetAvailable) || errors.Is(ended.err, errReplaced) {
				return ended.piece, ended.err
			}
			if !errors.Is(ended.err, errNotInRange) {
				failure = cmp.Or(failure, ended.err)
			}
		}
	}
	return nil, cmp.Or(failure, errNotInRange)
}
