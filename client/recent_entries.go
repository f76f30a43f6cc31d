package client

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// maxClaimedPositionCount bounds the item reads that false claims of nodes add to one search.
const maxClaimedPositionCount = 3

// searchClaims asks each slot where the transaction is. That takes a 30th of the bytes of the proofs, which a hit does
// not need. It returns errNotInRange for every failure, which therefore shows nothing.
func (s *transactionSearch) searchClaims(ctx context.Context) (*content.Piece, error) {
	fingerprint := index.ComputeFingerprint(s.hash[:])
	// The stored runs end here, unless the newest one is still being placed.
	first := max(s.recentStart, s.checkpoint.Size>>index.MinStoredLevel<<index.MinStoredLevel)
	if s.client.index.getCache().Contains(bucketKey{s.policy.GetGeneration(), fingerprint[0], first}) {
		return nil, errNotInRange // A repeated search lacks only the proofs of the new blocks.
	}
	ctx, endReads := context.WithCancel(ctx)
	defer endReads()
	var found atomic.Pointer[content.Piece]
	var claimed sync.Map
	var claimedCount atomic.Int32
	var reads sync.WaitGroup
	readClaims := func(entries []index.Entry) {
		for _, position := range index.SelectPositions(entries, fingerprint) {
			if _, isKnown := claimed.LoadOrStore(position, true); isKnown ||
				claimedCount.Add(1) > maxClaimedPositionCount {
				continue
			}
			reads.Go(func() {
				reference := content.ByNumber(position.BlockNumber)
				if piece, err := s.client.FetchTransaction(ctx, s.hash, reference, position.TransactionIndex); err == nil {
					found.Store(piece)
					endReads()
				}
			})
		}
	}
	request := wire.FindEntries{FirstNumber: first, Prefix: fingerprint[:wire.EntryPrefixSize]}
	for slot := range wire.SlotCount {
		reads.Go(func() { s.client.askSlot(ctx, slot, request, readClaims) })
	}
	reads.Wait()
	if piece := found.Load(); piece != nil {
		return piece, nil
	}
	return nil, errNotInRange
}
