package nearcopy

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// The tip is the last tipBlockCount committed blocks, and the next leadBlockCount, which their owners already have.
	tipBlockCount  = 16
	leadBlockCount = 2
	// After maxAttemptCount failures, one for each checkpoint, a block is left to the next sweep.
	maxAttemptCount = 3
	// All nodes learn of a checkpoint at once, so they fetch at random within maxTipDelay.
	maxTipDelay = 4 * time.Second
)

// followTip copies the newest blocks of the scope after each checkpoint.
func (k *Keeper) followTip(ctx context.Context) {
	var attemptCounts map[ledger.Hash]int
	for {
		select {
		case <-ctx.Done():
			return
		case <-k.tipWakeup:
		}
		if timing.Sleep(ctx, rand.N(maxTipDelay)) {
			attemptCounts = k.copyTip(ctx, attemptCounts)
		}
	}
}

// copyTip returns the attempts so far for each block of the tip that was missing.
func (k *Keeper) copyTip(ctx context.Context, previousCounts map[ledger.Hash]int) map[ledger.Hash]int {
	k.narrowScope(k.Table.MeasureVicinity())
	state, attemptCounts := k.Archive.GetState(), make(map[ledger.Hash]int)
	committedCount := state.Checkpoint().CommittedCount()
	for number := committedCount - min(committedCount, tipBlockCount); number < committedCount+leadBlockCount; number++ {
		hash, isSigned := state.GetSignedHash(number)
		if id := content.BlockID(hash); !isSigned || !k.needsCopy(id.Position()) || k.Archive.HasNearCopy(id) {
			continue
		}
		if attemptCounts[hash] = previousCounts[hash]; attemptCounts[hash] < maxAttemptCount && k.HasSpareCapacity() && k.Archive.GetNearUsage().Capacity > 0 {
			attemptCounts[hash]++
			_, _ = k.copyRecord(ctx, missingRecord{number: number})
		}
	}
	return attemptCounts
}
