package monitor

import (
	"maps"
	"slices"

	"github.com/nuvola-mesh/nuvola/commitment"
)

const (
	// A round reads a tile for every regionsPerTile regions, which gives each region 64 candidates.
	regionsPerTile = 4
	// minTileCount gives the old blocks of a small mesh half as many candidates as the recent ones.
	minTileCount = 16
	// maxTileCount is 34 MB, and covers 21 million blocks in 21 rounds.
	maxTileCount = 4096
	// maxRetriedTileCount bounds the time that the fetches of lost tiles take.
	maxRetriedTileCount = 64
)

// scan reads the tiles of old blocks in a cycle. A region with a loss is inspected for one whole
// cycle, which names all of its lost blocks without an index from IDs to numbers.
type scan struct {
	// cursor, modulo the number of tiles, is the offset of the next one.
	cursor uint64
	// remainingCounts has the number of tiles still to read, for each region with a loss.
	remainingCounts map[int]uint64
	// unreadTiles could not be fetched in their turn. Later rounds try again.
	unreadTiles []uint64
}

func newScan(cursor uint64) scan {
	return scan{cursor: cursor >> 1, remainingCounts: map[int]uint64{}}
}

// listRegions returns the regions whose cycle is unfinished, in ascending order.
func (s *scan) listRegions() []int {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.remainingCounts)), func(region int) bool {
		return s.remainingCounts[region] == 0 && len(s.unreadTiles) == 0
	})
}

// countNextTiles returns how far the next round advances. During a scan, that is as far as it can challenge.
func (s *scan) countNextTiles(tiles extent, regions grid) uint64 {
	tileCount := max(regions.countRegions()/regionsPerTile, minTileCount)
	if scannedCount := len(s.listRegions()); scannedCount > 0 {
		tileCount = max(tileCount, maxInspectedCount/2*regions.countRegions()/scannedCount/commitment.TileSize)
	}
	return min(uint64(tileCount), maxTileCount, tiles.getSize())
}

// selectTiles returns the next tileCount of tiles, and the earliest unread ones.
func (s *scan) selectTiles(tiles extent, tileCount uint64) []uint64 {
	indexes := slices.Clone(s.unreadTiles[:min(len(s.unreadTiles), maxRetriedTileCount)])
	for offset := range tileCount {
		indexes = append(indexes, tiles.first+(s.cursor%tiles.getSize()+offset)%tiles.getSize())
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// scanStep is what one round has contributed.
type scanStep struct {
	// tileCount of totalCount tiles were due. The round attempted those and some retries, and could not read failed.
	tileCount, totalCount uint64
	attempted, failed     []uint64
	// All candidates of the regions in isInspected were challenged.
	isInspected map[int]bool
	// hasLoss is keyed by region. hasNewLoss means that earlier rounds did not know some of its lost records.
	hasLoss, hasNewLoss map[int]bool
}

func (s *scan) applyStep(step scanStep) {
	if step.totalCount > 0 {
		s.cursor = s.cursor%step.totalCount + step.tileCount
	}
	for region := range step.hasLoss {
		remainingCount, exists := s.remainingCounts[region]
		if !exists || remainingCount == 0 && step.hasNewLoss[region] {
			// The 1 makes a round inspect the region also if the ledger has no old tile.
			s.remainingCounts[region] = max(step.totalCount, 1)
		}
	}
	s.unreadTiles = slices.DeleteFunc(s.unreadTiles, func(index uint64) bool {
		_, isAttempted := slices.BinarySearch(step.attempted, index)
		return isAttempted
	})
	s.unreadTiles = append(s.unreadTiles, step.failed...)
	for region, remainingCount := range s.remainingCounts {
		if step.isInspected[region] {
			remainingCount -= min(remainingCount, max(step.tileCount, 1))
		} else if remainingCount > 0 {
			remainingCount = max(step.totalCount, 1)
		}
		s.remainingCounts[region] = remainingCount
		if remainingCount == 0 && !step.hasLoss[region] && len(s.unreadTiles) == 0 {
			delete(s.remainingCounts, region)
		}
	}
}
