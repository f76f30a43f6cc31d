package client

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// likelyBlockCount newest blocks, a day on Ethereum, have most of the transactions that wallets look up.
const likelyBlockCount = 7200

// transactionSearch is the search of one range for one hash.
type transactionSearch struct {
	indexView
	hash   ledger.Hash
	blocks index.Range
	// lastHash is that of the last of blocks, or zero for the canonical block.
	lastHash ledger.Hash
	// triesClaims is set if blocks ends with the newest signed block, and the result may be in any canonical block.
	triesClaims bool

	// likelyPlan is nil until the stored runs of the likely blocks are known.
	likelyPlan atomic.Pointer[index.ReadPlan]
	// likelyGaps and olderGaps are in no run, as several nodes confirm. Each is set by one stage.
	likelyGaps, olderGaps []index.Range
}

// run returns the transaction. After a complete search of all runs, it returns errNotInRange and the blocks that have
// none, oldest first. The stages are in the order of their hits per byte.
func (s *transactionSearch) run(ctx context.Context) (_ *content.Piece, gaps []index.Range, _ error) {
	end := s.blocks.End
	likely := s.blocks.Intersect(index.Range{First: end - min(end, likelyBlockCount), End: end})
	firstStages := []searchStage{func(ctx context.Context) (*content.Piece, error) {
		plan, listErr := s.planReads(ctx, likely)
		s.likelyPlan.Store(&plan)
		s.likelyGaps = plan.Gaps
		return s.searchRuns(ctx, plan, likely, listErr)
	}}
	if s.triesClaims {
		firstStages = append(firstStages, s.searchClaims)
	}
	piece, err := runStages(ctx, maxStageDelay,
		func(ctx context.Context) (*content.Piece, error) { return runStages(ctx, 0, firstStages...) },
		s.searchRecentBlocks,
		func(ctx context.Context) (*content.Piece, error) {
			older := index.Range{First: s.blocks.First, End: likely.First}
			plan, listErr := s.planReads(ctx, older)
			s.olderGaps = plan.Gaps
			return s.searchRuns(ctx, plan, older, listErr)
		},
	)
	if !errors.Is(err, errNotInRange) {
		return piece, nil, err
	}
	return nil, append(s.olderGaps, s.likelyGaps...), cmp.Or(s.checkSigners(), err)
}

// searchRuns searches blocks in the stored runs of plan. listErr is the error that came with plan.
func (s *transactionSearch) searchRuns(
	ctx context.Context, plan index.ReadPlan, blocks index.Range, listErr error,
) (*content.Piece, error) {
	ctx, endReads := context.WithCancel(ctx)
	defer endReads()
	var found atomic.Pointer[content.Piece]
	var itemErr atomic.Pointer[error]
	reader := s.newPositionReader(index.ComputeFingerprint(s.hash[:]), func(positions []index.Position) {
		for _, position := range positions {
			piece, err := s.client.readCandidateItem(ctx, s.hash, position, ledger.Hash{})
			if err != nil {
				itemErr.Store(&err)
			} else if piece != nil {
				found.Store(piece)
				endReads()
			}
		}
	})
	readErr := reader.readRuns(ctx, plan.Runs, blocks)
	if piece := found.Load(); piece != nil {
		return piece, nil
	}
	if err := itemErr.Load(); err != nil {
		return nil, *err
	}
	return nil, cmp.Or(readErr, listErr, errNotInRange)
}

// searchRecentBlocks searches the runs of single blocks that no stored run is known to contain.
func (s *transactionSearch) searchRecentBlocks(ctx context.Context) (*content.Piece, error) {
	recent := s.blocks.Intersect(index.Range{First: s.recentStart, End: s.blocks.End})
	if plan := s.likelyPlan.Load(); plan != nil {
		recent = plan.Blocks
	}
	if recent.IsEmpty() {
		return nil, errNotInRange
	}
	searched := bucketRange{first: recent.First, last: recent.End - 1, lastHash: s.lastHash}
	return s.client.searchBuckets(ctx, s.hash, searched)
}
