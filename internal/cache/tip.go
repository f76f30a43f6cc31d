package cache

import (
	"math/bits"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/timing"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// tipDemandThreshold is about 2 payload requests per new block. A node that
	// gets fewer would download more for the tip than it uploads.
	tipDemandThreshold = 14
	// The 2^ownerLevel nodes closest to a block get it from the bridge within
	// publishDelay. Each further level doubles the copies, in levelDelay.
	ownerLevel   = 4
	publishDelay = time.Second
	levelDelay   = 300 * time.Millisecond
	// A block that has not arrived at the level above is tried prefetchAttemptCount times.
	prefetchAttemptCount = 4
	prefetchSeedCount    = 6
	// maxPrefetchCount limits the blocks that one checkpoint starts.
	maxPrefetchCount = 2
)

// ObserveTipRequest counts a request for the payload of one of the newest blocks.
func (f *Filler) ObserveTipRequest(now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.tipDemand.AddValue(1, now)
}

// PrefetchTip caches the newest blocks of state before anybody asks for them,
// if clients have been asking this node for their predecessors. Demand for a
// new block arrives faster than a cache can react to it.
func (f *Filler) PrefetchTip(state *commitment.State, table *routing.Table, isStored func(content.ID) bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	committedCount := state.Checkpoint().CommittedCount()
	first := max(f.prefetchedCount, committedCount-min(committedCount, maxPrefetchCount))
	if f.tipDemand.GetValue(time.Now()) < tipDemandThreshold {
		return
	}
	f.prefetchedCount = committedCount
	for number := first; number < committedCount; number++ {
		hash, _ := state.GetHash(number)
		go f.prefetchBlock(hash, table, isStored)
	}
}

// prefetchBlock pulls a block along a tree: a node waits for one levelDelay for
// each bit by which it is further from the block than the owners, and then asks
// nodes that are one bit closer.
func (f *Filler) prefetchBlock(hash ledger.Hash, table *routing.Table, isStored func(content.ID) bool) {
	id := content.BlockID(hash)
	commonBits := placement.CountCommonBits(table.GetPosition(), id.Position())
	level := max(0, bits.Len(uint(table.EstimateNetworkSize(time.Now())))-commonBits-ownerLevel-1)
	delay := publishDelay + time.Duration(level)*levelDelay
	for attempt := 0; attempt < prefetchAttemptCount && timing.Sleep(f.ctx, delay) && !isStored(id) && f.Get(id) == nil; attempt++ {
		seeds := table.SamplePeers(id.Position(), commonBits+1, prefetchSeedCount, time.Now())
		f.cacheRecord(id, fetch.Request{Key: content.Key{Kind: content.KindBlock, Reference: content.ByHash(hash)}, Seeds: seeds})
		delay = publishDelay
	}
}
