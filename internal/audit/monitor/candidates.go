package monitor

import (
	"math/rand/v2"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/audit"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// cellBits gives each region 4 cells of about 3 nodes. The sample has one block in each.
	cellBits = 2
	// minCellDepth gives a small mesh a sample of up to 256 blocks.
	minCellDepth = 8
)

// extent is the half-open range of block numbers or tile indexes from first to end.
type extent struct {
	first, end uint64
}

func (e extent) getSize() uint64 { return max(e.end, e.first) - e.first }

func (e extent) contains(number uint64) bool { return e.first <= number && number < e.end }

type recordKey struct {
	isTile bool
	number uint64
}

func getKey(keyed audit.Record) recordKey { return recordKey{keyed.IsTile, keyed.Number} }

type candidate struct {
	recordKey
	position uint64
}

// candidates are the records whose IDs a round knows: every full tile, the recent blocks, and the blocks of the
// tiles that it has read.
type candidates struct {
	state *commitment.State
	tiles map[uint64][]ledger.Hash
	// byRegion has each region's records in random order.
	byRegion [][]candidate
	grid     grid
}

func collectCandidates(
	state *commitment.State, blocks extent, tiles map[uint64][]ledger.Hash, regions grid, random *rand.Rand,
) *candidates {
	c := &candidates{state: state, tiles: tiles, grid: regions, byRegion: make([][]candidate, regions.countRegions())}
	fullTiles := getTileExtent(blocks, state.Version().Size)
	for index := fullTiles.first; index < fullTiles.end; index++ {
		c.addCandidate(recordKey{true, index}, content.TileID(index))
		for offset, hash := range tiles[index] {
			if number := index*commitment.TileSize + uint64(offset); blocks.contains(number) {
				c.addCandidate(recordKey{false, number}, content.BlockID(hash))
			}
		}
	}
	for number := max(blocks.first, state.FirstRecentNumber()); number < blocks.end; number++ {
		if hash, exists := state.GetHash(number); exists {
			c.addCandidate(recordKey{false, number}, content.BlockID(hash))
		}
	}
	for _, members := range c.byRegion {
		random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	}
	return c
}

// getTileExtent returns the tiles that have some of blocks, and only blocks below blockCount.
func getTileExtent(blocks extent, blockCount uint64) extent {
	end := min(blocks.end+commitment.TileSize-1, blockCount) / commitment.TileSize
	return extent{blocks.first / commitment.TileSize, end}
}

func (c *candidates) addCandidate(key recordKey, id content.ID) {
	region := c.grid.getRegion(id.Position())
	c.byRegion[region] = append(c.byRegion[region], candidate{key, id.Position()})
}

func (c *candidates) getRecord(key recordKey) audit.Record {
	resolved := audit.Record{IsTile: key.isTile, Number: key.number}
	if hashes := c.tiles[key.number/commitment.TileSize]; !key.isTile && hashes != nil {
		resolved.Hash = hashes[key.number%commitment.TileSize]
	} else if !key.isTile {
		resolved.Hash, _ = c.state.GetHash(key.number)
	}
	return resolved
}

// selectSample returns a random block of each cell, and a random tile of each region.
func (c *candidates) selectSample() (sample []audit.Record) {
	cells := grid{max(c.grid.depth+cellBits, minCellDepth)}
	hasBlock := make([]bool, cells.countRegions())
	for _, members := range c.byRegion {
		hasTile := false
		for _, member := range members {
			isCovered := &hasTile
			if !member.isTile {
				isCovered = &hasBlock[cells.getRegion(member.position)]
			}
			if !*isCovered {
				*isCovered = true
				sample = append(sample, c.getRecord(member.recordKey))
			}
		}
	}
	return sample
}

// listRegion returns all known records of region.
func (c *candidates) listRegion(region int) (records []audit.Record) {
	for _, member := range c.byRegion[region] {
		records = append(records, c.getRecord(member.recordKey))
	}
	return records
}
