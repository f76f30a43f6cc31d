package runs

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// runCacheSize holds a slot's 17 runs of 1.1 MB blocks four times, or the runs of 512 blocks of 75 kB twice.
	runCacheSize = 8 << 20
	// A node indexes up to transactionRate transactions per second, a tenth of a core, after a burst of 6 s of CPU
	// time. Its slot needs 5 per second.
	transactionRate  = 500
	transactionBurst = 30_000
	// bytesPerTransaction of a decoded block cost as much as the recovery of one sender.
	bytesPerTransaction = 10_000
)

// builder computes one run at a time, within a budget, and caches the results.
type builder struct {
	keeper *Keeper
	turn   *semaphore.Weighted
	budget *rate.Limiter

	mutex sync.Mutex
	// runs is by block hash. A run stays valid when the signers change.
	runs       *simplelru.LRU[ledger.Hash, *index.Run]
	cachedSize int
}

func newBuilder(keeper *Keeper) *builder {
	b := &builder{
		keeper: keeper,
		turn:   semaphore.NewWeighted(1),
		budget: rate.NewLimiter(transactionRate, transactionBurst),
	}
	// NewLRU fails only if the size is not positive.
	b.runs, _ = simplelru.NewLRU(math.MaxInt, func(_ ledger.Hash, run *index.Run) { b.cachedSize -= run.GetSize() })
	return b
}

func (b *builder) getCached(hash ledger.Hash) *index.Run {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	run, _ := b.runs.Get(hash)
	return run
}

func (b *builder) addCached(hash ledger.Hash, run *index.Run) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.runs.Add(hash, run)
	for b.cachedSize += run.GetSize(); b.cachedSize > runCacheSize && b.runs.Len() > 1; {
		b.runs.RemoveOldest()
	}
}

// findRun returns the cached run that has root, or nil.
func (b *builder) findRun(root *commitment.RunRoot) *index.Run {
	if run := b.getCached(root.LastHash); run != nil && run.GetRoot() == root.TrieRoot {
		return run
	}
	return nil
}

// obtainRun returns the run that has root.
func (b *builder) obtainRun(ctx context.Context, root *commitment.RunRoot) (run *index.Run, err error) {
	if run = b.getCached(root.LastHash); run == nil {
		if run, err = b.buildRun(ctx, root); err != nil {
			return nil, err
		}
	}
	if run.GetRoot() != root.TrieRoot {
		return nil, ErrNotIndexed // A client would ban the node for its proof.
	}
	return run, nil
}

func (b *builder) buildRun(ctx context.Context, root *commitment.RunRoot) (run *index.Run, err error) {
	ctx, cancel := context.WithTimeout(ctx, wire.MaxBacklog)
	defer cancel()
	if b.turn.Acquire(ctx, 1) != nil {
		return nil, ErrNotReady
	}
	defer b.turn.Release(1)
	if run := b.getCached(root.LastHash); run != nil {
		return run, nil
	}
	startTime := time.Now()
	// Requests for old blocks must not keep wallets from the new ones, each of which is computed once.
	isNew := root.FirstNumber+newBlockDepth >= b.keeper.node.GetState().Checkpoint().BlockCount()
	if !isNew && b.budget.TokensAt(startTime) <= 0 {
		return nil, ErrNotReady
	}
	stored := b.keeper.node.ReadBlock(content.BlockID(root.LastHash))
	if stored == nil {
		return nil, ErrNotReady
	}
	block, err := content.DecodePayload(content.KindBlock, stored.Payload)
	cost := 1 + block.Size()/bytesPerTransaction
	if err == nil {
		run, err = index.BuildBlockRun(root.FirstNumber, block)
	}
	if err == nil {
		cost += run.CountTransactions()
	}
	b.budget.ReserveN(startTime, min(cost, transactionBurst))
	if err != nil {
		return nil, ErrNotIndexed
	}
	b.keeper.BuiltCount.Add(1)
	b.keeper.BuildNanoseconds.Add(uint64(time.Since(startTime)))
	if run.GetRoot() != root.TrieRoot {
		b.keeper.MismatchCount.Add(1)
	}
	b.addCached(root.LastHash, run)
	return run, nil
}
