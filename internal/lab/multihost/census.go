package multihost

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/lab/disks"
)

// Census lists the copies on one host. Pieces are indexed with the blocks
// first, then the full tiles. Each list has one entry per copy: the difference
// between its piece's index and the previous entry's, which compresses to under
// a byte.
type Census struct {
	PieceCount int   `json:"piece_count"`
	LiveDeltas []int `json:"live_deltas"`
	// LostDeltas covers paused and killed nodes.
	LostDeltas []int `json:"lost_deltas"`
}

// TakeCensus lists the record files of the first blockCount blocks and their
// tiles in a fleet. With verifiesChecksums, it leaves out corrupt ones.
func TakeCensus(ctx context.Context, directory string, ledger source.Source, blockCount uint64, verifiesChecksums bool) (Census, error) {
	nodes, err := listNodes(directory)
	if err != nil {
		return Census{}, err
	}
	pieceIndexes, err := indexPieces(ctx, ledger, blockCount)
	if err != nil {
		return Census{}, err
	}
	indexesByLiveness := map[bool][]int{}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, node := range nodes {
		group.Go(func() error {
			listing, err := disks.ListDirectory(node.DataDirectory, verifiesChecksums)
			mutex.Lock()
			defer mutex.Unlock()
			isLive := node.Handle != nil
			for _, record := range listing.Records {
				if index, isCounted := pieceIndexes[record.ID]; isCounted {
					indexesByLiveness[isLive] = append(indexesByLiveness[isLive], index)
				}
			}
			return err
		})
	}
	err = group.Wait()
	return Census{len(pieceIndexes), encodeDeltas(indexesByLiveness[true]), encodeDeltas(indexesByLiveness[false])}, err
}

func indexPieces(ctx context.Context, ledger source.Source, blockCount uint64) (map[content.ID]int, error) {
	_, hashes, err := ledger.ReadHashes(ctx, 0, int(blockCount))
	indexes := make(map[content.ID]int, len(hashes))
	for number, hash := range hashes {
		indexes[content.BlockID(hash)] = number
	}
	for tileIndex := range len(hashes) / commitment.TileSize {
		indexes[content.TileID(uint64(tileIndex))] = len(hashes) + tileIndex
	}
	return indexes, err
}

// encodeDeltas overwrites indexes.
func encodeDeltas(indexes []int) []int {
	slices.Sort(indexes)
	for position := len(indexes) - 1; position > 0; position-- {
		indexes[position] -= indexes[position-1]
	}
	return indexes
}

func addCopies(copyCounts []int, deltas []int) error {
	index := 0
	for _, delta := range deltas {
		index += delta
		if index < 0 || index >= len(copyCounts) {
			return fmt.Errorf("piece index %d is outside the %d pieces", index, len(copyCounts))
		}
		copyCounts[index]++
	}
	return nil
}

// countPiecesByCopies maps each number of copies to the pieces that have it.
func countPiecesByCopies(copyCounts []int) map[int]int {
	pieceCounts := map[int]int{}
	for _, copyCount := range copyCounts {
		pieceCounts[copyCount]++
	}
	return pieceCounts
}
