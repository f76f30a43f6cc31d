package lookup

import (
	"slices"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// The first wave has this many of the closest contacts before a random one.
	hashClosestCount   = 3
	numberClosestCount = 5
	// seedCount contacts of each sort cover the first waves if none answers.
	seedCount = 12
	// SparePeerCount more peers are asked than a quorum needs. With 30% of nodes down, 3 of 5 answer in 84% of waves.
	SparePeerCount = 2
	// lateSeedCount random contacts join each later search, in case most known nodes are gone.
	lateSeedCount = 128
	// recentBlockCount is the number of blocks whose hashes every node knows.
	recentBlockCount = commitment.RecentTileCount * commitment.TileSize
)

// nearSeedIndexes are those of the near peers among the seeds. Every wave also has others, because near ones may collude.
var nearSeedIndexes = []int{0, 1, 2, 6, 8}

// selectSeeds returns the peers to start from, best first. Across regions, a
// near peer and the near holders that it names answer sooner than a far holder.
func (l *Lookup) selectSeeds() []wire.Contact {
	seeds := l.selectContacts()
	if l.config.Purpose != wire.PurposeInteractive || l.question == CheckpointKey {
		return seeds
	}
	// In one region, near peers would only displace the contacts that may hold the record or its tile.
	if !l.config.Memory.hasRegions() && !l.isResolvedByAnyNode() {
		return seeds
	}
	for index, near := range l.config.Memory.selectNearPeers(l.config.ReadWallClock(), l.computeTarget(l.question), len(nearSeedIndexes)) {
		seeds = slices.Insert(seeds, min(len(seeds), nearSeedIndexes[index]), near)
	}
	return seeds
}

// isResolvedByAnyNode reports whether the question is by a number whose hash every node knows.
func (l *Lookup) isResolvedByAnyNode() bool {
	number, isByNumber := l.question.Reference.Number()
	return isByNumber && l.question.Kind != content.KindTile && !l.needsTile(number)
}

func (l *Lookup) needsTile(number uint64) bool {
	blockCount := l.estimateBlockCount()
	return number < blockCount && blockCount-number > recentBlockCount
}

// planQuorumWave sets the width of the first wave, and returns seeds with its random peers in their positions.
func (l *Lookup) planQuorumWave(seeds []wire.Contact) []wire.Contact {
	if l.config.LateSeedCount > 0 {
		return seeds
	}
	l.search.setFirstWidth(QuorumSize + SparePeerCount)
	return slices.Insert(seeds, min(len(seeds), QuorumSize), l.config.Directory.SampleContacts(SparePeerCount)...)
}

// planBootstrapWave adapts the first wave of a wallet that knows no live nodes, or only far ones.
func (l *Lookup) planBootstrapWave(seeds []wire.Contact) []wire.Contact {
	if seedCount := l.config.LateSeedCount; seedCount > 0 {
		// The more seeds there are, the less depends on the directory, whose nodes may all have left.
		width := min(max(QuorumSize+spareSeedCount+1-seedCount, 1), QuorumSize)
		if seedCount > QuorumSize+spareSeedCount && l.startsFromSeeds() && !l.needsTransfer() {
			width = 0 // The result waits for a quorum of the seeds, which one earlier answer would seldom complete.
			l.config.Memory.swapUntriedContacts(slices.Clone(seeds[:min(len(seeds), 1)]))
		}
		l.search.setFirstWidth(width)
		return seeds
	}
	if !l.isWalletRead() || l.config.IsEndless || l.question.Kind == content.KindBucket {
		return seeds
	}
	candidates := l.config.Memory.takeNearCandidates(l.config.ReadWallClock())
	if l.needsTransfer() {
		candidates = append(candidates, l.config.Memory.swapUntriedContacts(nil)...)
	}
	l.search.setFirstWidth(l.search.widths[0] + len(candidates))
	return slices.Concat(candidates, seeds)
}

func (l *Lookup) isWalletRead() bool {
	return l.config.Purpose == wire.PurposeInteractive && !l.config.HasCurrentCheckpoint
}

// selectContacts returns the directory's contacts for the question, best first.
func (l *Lookup) selectContacts() []wire.Contact {
	key, sampleCount := l.question, seedCount
	if l.failedSearchCount > 0 {
		sampleCount = lateSeedCount
	}
	closest, sample := l.config.Directory.FindClosest(l.computeTarget(key), seedCount), l.config.Directory.SampleContacts(sampleCount)
	// The wallets of one network file share their closest contacts, which would get all the load of a new block.
	if _, isInSlot := l.getRecentNumber(wire.SlotDepth); isInSlot || key == CheckpointKey {
		return slices.Concat(sample, closest)
	}
	if _, isByHash := key.Reference.Hash(); !isByHash {
		return interleaveSeeds(closest, sample, numberClosestCount)
	}
	// Any hash may be that of a new block. Across regions, the closest contacts would save an old one little time.
	memory := l.config.Memory
	if l.isWalletRead() && l.search.isFirst && l.resolution == nil && memory.HasAnswer() && memory.hasRegions() {
		return interleaveSeeds(closest, sample, 0)
	}
	// A random node in the first wave is the way out when a hot key saturates the closest ones.
	return interleaveSeeds(closest, sample, hashClosestCount)
}

// interleaveSeeds returns leadingCount of closest, and then sample and the rest
// in turn, because the closest contacts may all be colluding.
func interleaveSeeds(closest, sample []wire.Contact, leadingCount int) (seeds []wire.Contact) {
	for index, contact := range closest {
		if index >= leadingCount && len(sample) > 0 {
			seeds, sample = append(seeds, sample[0]), sample[1:]
		}
		seeds = append(seeds, contact)
	}
	return append(seeds, sample...)
}

// computeTarget returns the position of the nodes that know most about key.
func (l *Lookup) computeTarget(key content.Key) uint64 {
	if hash, ok := key.Reference.Hash(); ok {
		return content.BlockID(hash).Position()
	}
	number, _ := key.Reference.Number()
	switch {
	case key.Kind == content.KindTile:
		return content.TileID(number).Position()
	case l.needsTile(number):
		return content.TileID(number / commitment.TileSize).Position()
	default:
		return content.NumberID(number).Position()
	}
}

func (l *Lookup) estimateBlockCount() uint64 {
	if newest := l.config.Memory.GetNewestCheckpoint(); newest != nil {
		return newest.CommittedCount()
	}
	return l.config.BlockCountHint
}

// improveReferral puts the directory's contacts in front of a referral if they
// are closer to target than most of it. A node that resolves a number may know
// fewer peers near the block than the client does.
func (l *Lookup) improveReferral(referral []wire.Contact, target uint64) []wire.Contact {
	const maxCloserCount = 2
	maxAddedCount := hashClosestCount
	if l.config.Memory.hasRegions() {
		maxAddedCount-- // Half of the wave remains for the near holders that the referral starts with.
	}
	added := slices.DeleteFunc(l.config.Directory.FindClosest(target, maxAddedCount), func(own wire.Contact) bool {
		closerCount := 0
		for _, referred := range referral {
			if referred.Position^target < own.Position^target {
				closerCount++
			}
		}
		return closerCount > maxCloserCount || slices.Contains(referral, own)
	})
	return append(added, referral...)
}
