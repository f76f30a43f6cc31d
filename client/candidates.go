package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// MaxHistoryLength is the most transactions that the index may list for one address in one query. A history of that
// length takes about 200 MB.
const MaxHistoryLength = 100_000

// ErrTooManyTransactions means that the range of a query has over MaxHistoryLength transactions of one address.
var ErrTooManyTransactions = fmt.Errorf("the range has over %d transactions of the address: split it", MaxHistoryLength)

// CandidateBlock is a block in which the index lists the fingerprint of an address. Fingerprints can collide, so the
// block may not touch the address.
type CandidateBlock struct {
	Number uint64
	// hash is zero if the block is final, and the index does not name it.
	hash ledger.Hash
	// transactionIndexes are in order.
	transactionIndexes []uint64
}

// GetReference returns a reference that selects the block even after a reorganization.
func (b CandidateBlock) GetReference() content.Reference { return selectReference(b.Number, b.hash) }

// ListCandidateBlocks returns the blocks from first up to last that may touch one of addresses, in order. No other
// block of the range does, and all are of one chain. It reads no transaction. Its errors are those of FetchHistory.
func (c *Client) ListCandidateBlocks(
	ctx context.Context, addresses []common.Address, first uint64, last content.Reference,
) ([]CandidateBlock, error) {
	return queryRange(ctx, c, first, last, func(header *content.Piece) ([]CandidateBlock, error) {
		lists := make([][]CandidateBlock, len(addresses))
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(maxConcurrentAddressCount)
		for offset, address := range addresses {
			group.Go(func() (err error) {
				lists[offset], err = c.readCandidates(ctx, address, first, header, func([]CandidateBlock) {})
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		return mergeCandidates(lists), nil
	})
}

// maxConcurrentAddressCount queries, each with maxConcurrentIndexReads, fill a cellular link.
const maxConcurrentAddressCount = 2

func mergeCandidates(lists [][]CandidateBlock) []CandidateBlock {
	merged := slices.Concat(lists...)
	slices.SortFunc(merged, func(a, b CandidateBlock) int { return cmp.Compare(a.Number, b.Number) })
	return slices.CompactFunc(merged, func(a, b CandidateBlock) bool { return a.Number == b.Number })
}

// queryRange calls query with the header of block last, and again if a reorganization has replaced a block meanwhile.
func queryRange[T any](
	ctx context.Context, c *Client, first uint64, last content.Reference, query func(*content.Piece) (T, error),
) (none T, _ error) {
	if err := c.requireIndex(); err != nil {
		return none, err
	}
	if number, isByNumber := last.Number(); isByNumber && number < first {
		return none, fmt.Errorf("first block %d is above last block %d", first, number)
	}
	defer c.startResponderSearch(ctx)()
	return repeatAfterReorganization(func() (T, error) {
		var header *content.Piece
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return c.requireSigners(ctx) })
		group.Go(func() (err error) {
			header, err = c.Fetch(ctx, content.KindHeader, last)
			return err
		})
		if err := group.Wait(); err != nil {
			return none, err
		}
		if first > header.Number {
			return none, fmt.Errorf("%w: first block %d is above block %d", ErrNotYetAvailable, first, header.Number)
		}
		return query(header)
	})
}

// readCandidates returns the candidates of address from block first up to last, in order. onStored gets the first of
// them, which are in stored runs, as soon as they are known. It must not block or change them.
func (c *Client) readCandidates(
	ctx context.Context, address common.Address, first uint64, last *content.Piece, onStored func([]CandidateBlock),
) ([]CandidateBlock, error) {
	view, err := c.getIndexView()
	if err != nil {
		return nil, err
	}
	if start := c.index.setting.FromBlock; first < start {
		return nil, fmt.Errorf(
			"%w: the range starts at block %d, and the index at block %d", ErrOutsideIndex, first, start)
	}
	blocks := index.Range{First: first, End: last.Number + 1}
	plan, err := view.planReads(ctx, blocks)
	if err != nil {
		return nil, err
	}
	if len(plan.Gaps) > 0 {
		return nil, describeGaps(plan.Gaps)
	}
	var stored []CandidateBlock
	var buckets []content.Bucket
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		if stored, err = view.readStoredCandidates(ctx, address, plan.Runs, blocks); err == nil {
			onStored(stored)
		}
		return err
	})
	if !plan.Blocks.IsEmpty() {
		group.Go(func() (err error) {
			buckets, err = c.readAddressBuckets(ctx, address, plan.Blocks.First, last)
			return err
		})
	}
	if err := cmp.Or(group.Wait(), view.checkSigners()); err != nil {
		return nil, err
	}
	if !descendsFromRuns(last, buckets, plan.Runs) {
		return nil, errReplaced
	}
	return limitCandidates(slices.Concat(stored, convertBuckets(buckets, address)))
}

// descendsFromRuns reports whether last, which ends buckets, is of the chain of runs. Those are final, so another
// chain has been replaced since last was fetched.
func descendsFromRuns(last *content.Piece, buckets []content.Bucket, runs []*commitment.RunRoot) bool {
	if len(runs) == 0 || last.Finalized {
		return true
	}
	newestHash := runs[len(runs)-1].LastHash
	return newestHash == last.Hash || len(buckets) > 0 && newestHash == buckets[0].Root.ParentHash
}

func countTransactions(candidates []CandidateBlock) (transactionCount int) {
	for _, candidate := range candidates {
		transactionCount += len(candidate.transactionIndexes)
	}
	return transactionCount
}

// limitCandidates removes the blocks without a transaction.
func limitCandidates(candidates []CandidateBlock) ([]CandidateBlock, error) {
	if countTransactions(candidates) > MaxHistoryLength {
		return nil, ErrTooManyTransactions
	}
	isEmpty := func(block CandidateBlock) bool { return len(block.transactionIndexes) == 0 }
	return slices.DeleteFunc(candidates, isEmpty), nil
}

// readStoredCandidates returns the candidates of address in those of blocks that are in runs, in order.
func (v indexView) readStoredCandidates(
	ctx context.Context, address common.Address, runs []*commitment.RunRoot, blocks index.Range,
) (candidates []CandidateBlock, err error) {
	var mutex sync.Mutex
	var positions []index.Position
	reader := v.newPositionReader(index.ComputeFingerprint(address[:]), func(found []index.Position) {
		mutex.Lock()
		defer mutex.Unlock()
		positions = append(positions, found...)
	})
	if err := reader.readRuns(ctx, runs, blocks); err != nil {
		return nil, err
	}
	slices.SortFunc(positions, func(a, b index.Position) int {
		return cmp.Or(cmp.Compare(a.BlockNumber, b.BlockNumber), cmp.Compare(a.TransactionIndex, b.TransactionIndex))
	})
	for _, position := range positions {
		if len(candidates) == 0 || candidates[len(candidates)-1].Number != position.BlockNumber {
			candidates = append(candidates, CandidateBlock{Number: position.BlockNumber})
		}
		block := &candidates[len(candidates)-1]
		block.transactionIndexes = append(block.transactionIndexes, position.TransactionIndex)
	}
	return candidates, nil
}

// readAddressBuckets returns the buckets of address in the runs of the single blocks from first up to last.
func (c *Client) readAddressBuckets(
	ctx context.Context, address common.Address, first uint64, last *content.Piece,
) ([]content.Bucket, error) {
	prefix := index.ComputeFingerprint(address[:])[0]
	return c.readBuckets(ctx, bucketRange{prefix: prefix, first: first, last: last.Number, lastHash: last.Hash})
}

// convertBuckets returns one element for each of buckets, which are those of single blocks.
func convertBuckets(buckets []content.Bucket, address common.Address) []CandidateBlock {
	fingerprint := index.ComputeFingerprint(address[:])
	candidates := make([]CandidateBlock, len(buckets))
	for offset, bucket := range buckets {
		candidate := CandidateBlock{Number: bucket.Root.FirstNumber, hash: bucket.Root.LastHash}
		for _, position := range index.SelectPositions(bucket.Entries, fingerprint) {
			candidate.transactionIndexes = append(candidate.transactionIndexes, position.TransactionIndex)
		}
		candidates[offset] = candidate
	}
	return candidates
}
