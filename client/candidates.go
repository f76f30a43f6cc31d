package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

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
				lists[offset], err = c.readCandidates(ctx, address, first, header)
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
	return repeatAfterReorganization(func() (T, error) {
		header, err := c.Fetch(ctx, content.KindHeader, last)
		if err != nil {
			return none, err
		}
		if first > header.Number {
			return none, fmt.Errorf("%w: first block %d is above block %d", ErrNotYetAvailable, first, header.Number)
		}
		return query(header)
	})
}

// readCandidates returns the candidates of address from block first up to last, in order.
func (c *Client) readCandidates(
	ctx context.Context, address common.Address, first uint64, last *content.Piece,
) ([]CandidateBlock, error) {
	buckets, err := c.readAddressBuckets(ctx, address, first, last.Number, last.Hash)
	if err != nil {
		return nil, err
	}
	candidates := slices.DeleteFunc(convertBuckets(buckets, address), func(candidate CandidateBlock) bool {
		return len(candidate.transactionIndexes) == 0
	})
	return candidates, nil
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
