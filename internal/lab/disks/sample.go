// Package disks samples the nodes' data directories from outside: their
// allocated size, and the number of copies of each saved block and tile. It asks
// the nodes nothing.
package disks

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/network"
)

// Node is the disk of one node.
type Node struct {
	Directory string
	CapBytes  int64
	// IsLive is false for a stopped or paused node.
	IsLive bool
	// LostDirectories hold what Directory contained before a fault destroyed it.
	LostDirectories []string
}

// Minimum is the smallest number of copies of any saved piece.
type Minimum struct {
	Copies int `json:"copies"`
	// Piece names one piece with that number.
	Piece string `json:"piece"`
}

// Sample describes all disks at one moment.
type Sample struct {
	Time      time.Time `json:"time"`
	UsedBytes int64     `json:"used_bytes"`
	CapBytes  int64     `json:"cap_bytes"`
	// MaxCapRatio is the allocated size of FullestDirectory divided by its cap.
	MaxCapRatio      float64 `json:"max_cap_ratio"`
	FullestDirectory string  `json:"fullest_directory"`
	// PieceCount is the number of saved blocks and tiles.
	PieceCount int `json:"piece_count"`
	// PieceBytes is the size of one copy of each.
	PieceBytes int64 `json:"piece_bytes"`
	// Live counts the copies on live nodes.
	Live Minimum `json:"live"`
	// MeanLiveCopies and MaxLiveCopies are over the same pieces.
	MeanLiveCopies float64 `json:"mean_live_copies"`
	MaxLiveCopies  int     `json:"max_live_copies"`
	// Stored also counts the copies that a fault has made unreachable or has
	// destroyed. Only the mesh itself can lower it.
	Stored Minimum `json:"stored"`
}

// Validate reports a decoded line that is not a sample.
func (s Sample) Validate() error {
	if s.Time.IsZero() {
		return errors.New("time is missing")
	}
	return nil
}

// Sampler takes samples of one mesh. It is not safe for concurrent use.
type Sampler struct {
	Source    source.Source
	ListNodes func() []Node
	// HiddenIDs are the pieces that a fault beyond P2 has left no live copy. Sample.Live omits them.
	HiddenIDs []content.ID

	blockCount uint64
	pieces     []content.Key
	// pieceIndexes maps an ID to its index in pieces.
	pieceIndexes map[content.ID]int
}

// AddSavedBlocks extends later samples to the final blocks below savedCount and
// their full tiles. A piece that has been saved stays so.
func (s *Sampler) AddSavedBlocks(ctx context.Context, savedCount uint64) error {
	extent, err := s.Source.GetExtent(ctx)
	savedCount = min(savedCount, extent.FinalCount)
	if err != nil || savedCount <= s.blockCount {
		return err
	}
	_, hashes, err := s.Source.ReadHashes(ctx, s.blockCount, int(savedCount-s.blockCount))
	if err != nil {
		return err
	}
	for _, hash := range hashes {
		s.addPiece(content.BlockID(hash), content.KindBlock, s.blockCount)
		s.blockCount++
		if s.blockCount%commitment.TileSize == 0 {
			tileIndex := s.blockCount/commitment.TileSize - 1
			s.addPiece(content.TileID(tileIndex), content.KindTile, tileIndex)
		}
	}
	return nil
}

func (s *Sampler) addPiece(id content.ID, kind content.Kind, number uint64) {
	if s.pieceIndexes == nil {
		s.pieceIndexes = map[content.ID]int{}
	}
	s.pieceIndexes[id] = len(s.pieces)
	s.pieces = append(s.pieces, content.Key{Kind: kind, Reference: content.ByNumber(number)})
}

// TakeSample reads every data directory. With verifiesChecksums, it also reads
// every record and counts only the intact ones.
func (s *Sampler) TakeSample(verifiesChecksums bool) (Sample, error) {
	sample := Sample{Time: time.Now(), PieceCount: len(s.pieces)}
	liveCounts, storedCounts, err := s.countCopies(&sample, verifiesChecksums)
	if err != nil || len(s.pieces) == 0 {
		return sample, err
	}
	if slices.Min(storedCounts) < network.SavedCopies {
		// A pass is not atomic: it misses a copy that is handed off from a
		// directory that it has yet to read to one that it has read.
		_, secondCounts, err := s.countCopies(&sample, verifiesChecksums)
		if err != nil {
			return sample, err
		}
		for index, count := range secondCounts {
			storedCounts[index] = max(storedCounts[index], count)
		}
	}
	sample.MaxLiveCopies = slices.Max(liveCounts)
	for _, count := range liveCounts {
		sample.MeanLiveCopies += float64(count) / float64(len(liveCounts))
	}
	for _, id := range s.HiddenIDs {
		if index, isSaved := s.pieceIndexes[id]; isSaved {
			liveCounts[index] = sample.MaxLiveCopies
		}
	}
	sample.Live, sample.Stored = s.findMinimum(liveCounts), s.findMinimum(storedCounts)
	return sample, nil
}

func (s *Sampler) findMinimum(counts []int) Minimum {
	copies := slices.Min(counts)
	return Minimum{Copies: copies, Piece: s.pieces[slices.Index(counts, copies)].String()}
}

// countCopies makes one pass over all directories, and records their sizes in
// sample. A node counts once for each piece.
func (s *Sampler) countCopies(sample *Sample, verifiesChecksums bool) (liveCounts, storedCounts []int, err error) {
	nodes := s.ListNodes()
	listings, err := listNodes(nodes, verifiesChecksums)
	if err != nil {
		return nil, nil, fmt.Errorf("sample disks: %w", err)
	}
	liveCounts, storedCounts = make([]int, len(s.pieces)), make([]int, len(s.pieces))
	lastHolders := slices.Repeat([]int{-1}, len(s.pieces))
	sample.UsedBytes, sample.CapBytes, sample.PieceBytes = 0, 0, 0
	for nodeIndex, node := range nodes {
		sample.addUsage(node, listings[nodeIndex][0].AllocatedBytes)
		for directoryIndex, listing := range listings[nodeIndex] {
			for _, record := range listing.Records {
				index, isSaved := s.pieceIndexes[record.ID]
				if !isSaved || lastHolders[index] == nodeIndex {
					continue
				}
				lastHolders[index] = nodeIndex
				storedCounts[index]++
				if storedCounts[index] == 1 {
					sample.PieceBytes += record.Size
				}
				if node.IsLive && directoryIndex == 0 {
					liveCounts[index]++
				}
			}
		}
	}
	return liveCounts, storedCounts, nil
}

func (s *Sample) addUsage(node Node, allocatedBytes int64) {
	if ratio := float64(allocatedBytes) / float64(node.CapBytes); ratio > s.MaxCapRatio {
		s.MaxCapRatio, s.FullestDirectory = ratio, node.Directory
	}
	if node.IsLive {
		s.UsedBytes += allocatedBytes
		s.CapBytes += node.CapBytes
	}
}

// listNodes returns, for each node, the listing of its directory followed by
// those of its lost directories.
func listNodes(nodes []Node, verifiesChecksums bool) ([][]Listing, error) {
	listings := make([][]Listing, len(nodes))
	var group errgroup.Group
	// The mesh under measurement needs most of the processors.
	group.SetLimit(max(1, runtime.GOMAXPROCS(0)/8))
	for nodeIndex, node := range nodes {
		directories := append([]string{node.Directory}, node.LostDirectories...)
		listings[nodeIndex] = make([]Listing, len(directories))
		for directoryIndex, directory := range directories {
			group.Go(func() (err error) {
				listings[nodeIndex][directoryIndex], err = ListDirectory(directory, verifiesChecksums)
				return err
			})
		}
	}
	return listings, group.Wait()
}
