package synthetic

import (
	"cmp"
	"math"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/history/source"
)

const (
	// noOrphan is the first orphan of a chain that has only final variants.
	noOrphan = math.MaxUint64
	// maxRandomReorgDepth is below the 5 confirmations of a pending block.
	maxRandomReorgDepth = 3
)

func (c Config) getBlockCountAt(at time.Time) uint64 {
	if c.BlockInterval == 0 || at.Before(c.StartTime) {
		return c.BlockCount
	}
	elapsed := at.Sub(c.StartTime)
	fast := c.FastPhase
	if liveCount := uint64(elapsed / c.BlockInterval); fast.Count == 0 || liveCount < fast.Offset {
		return c.BlockCount + liveCount
	}
	elapsed -= c.BlockInterval * time.Duration(fast.Offset)
	if fastCount := uint64(elapsed / fast.Interval); fastCount < fast.Count {
		return c.BlockCount + fast.Offset + fastCount
	}
	elapsed -= fast.Interval * time.Duration(fast.Count)
	return c.BlockCount + fast.Offset + fast.Count + uint64(elapsed/c.BlockInterval)
}

func (c Config) getExtent(blockCount uint64) source.Extent {
	return source.Extent{BlockCount: blockCount, FinalCount: blockCount - min(c.FinalityDepth, blockCount-c.BlockCount)}
}

func (c Config) getPublishTime(number uint64) time.Time {
	interval := cmp.Or(c.BlockInterval, slotDuration)
	maxDistance := uint64(math.MaxInt64/interval) - 1 // Saturates instead of overflowing time.Duration.
	if number < c.BlockCount {
		return c.StartTime.Add(-interval * time.Duration(min(c.BlockCount-1-number, maxDistance)))
	}
	liveCount := min(number-c.BlockCount, maxDistance) + 1
	fastCount := min(liveCount-min(liveCount, c.FastPhase.Offset), c.FastPhase.Count)
	return c.StartTime.Add(interval*time.Duration(liveCount-fastCount) + c.FastPhase.Interval*time.Duration(fastCount))
}

// findFirstOrphan returns the number of the first block that will be replaced in
// the chain of blockCount blocks, or noOrphan.
//
// Each period of ReorgPeriod live blocks contains one run of orphans. The first
// block of a period is never an orphan, so runs do not merge. The block after
// the run extends the final variants, which replaces the whole run at once.
func (c Config) findFirstOrphan(blockCount uint64) uint64 {
	if blockCount <= c.BlockCount {
		return noOrphan
	}
	head := blockCount - 1
	period := (head - c.BlockCount) / c.ReorgPeriod
	random := stream(c.Seed).deriveStream(labelReorg).deriveStream(period)
	depth := cmp.Or(c.ReorgDepth, min(1+random.drawBelow(maxRandomReorgDepth), c.FinalityDepth-1, c.ReorgPeriod-1))
	first := c.BlockCount + period*c.ReorgPeriod + 1 + random.drawBelow(c.ReorgPeriod-depth)
	if head < first || head >= first+depth {
		return noOrphan
	}
	return first
}
