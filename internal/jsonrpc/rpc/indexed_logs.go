package rpc

import (
	"context"
	"errors"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// errNeedsScan means that the index does not answer a log query, so the headers of its range have to.
var errNeedsScan = errors.New("the transaction index does not answer the log query")

// scanCandidates reads only the blocks from first to last in which the index lists an address of the filter.
func (q *logQuery) scanCandidates(ctx context.Context, first, last uint64) error {
	finder := q.backend.getFinder()
	addresses := q.filter.SelectIndexedAddresses()
	if finder == nil || len(addresses) == 0 {
		return errNeedsScan
	}
	candidates, err := finder.ListCandidateBlocks(ctx, addresses, first, content.ByNumber(last))
	if err != nil {
		// The error of a scan that is too long suggests a range, which does not help against an outage.
		isLasting := errors.Is(err, client.ErrOutsideIndex) || errors.Is(err, client.ErrTooManyTransactions)
		if isLasting || CheckLogRangeSize(first, last) == nil {
			return errNeedsScan
		}
		return wrapFetchError(err)
	}
	if len(candidates) > maxLogRange {
		return CheckLogRangeSize(first, last)
	}
	numbers := make([]uint64, len(candidates))
	for offset, candidate := range candidates {
		numbers[offset] = candidate.Number
	}
	q.progress.startBlocks(first, last, numbers)
	for _, candidate := range candidates {
		q.group.Go(func() error { return q.scanCandidate(ctx, candidate) })
	}
	return nil
}

func (q *logQuery) scanCandidate(ctx context.Context, candidate client.CandidateBlock) error {
	piece, err := q.backend.requirePiece(ctx, content.KindHeader, candidate.GetReference())
	if err != nil {
		return err
	}
	header, err := ledger.DecodeHeader(piece.Header)
	if err != nil {
		return err
	}
	if !q.filter.MatchBloom(&header.Bloom) {
		q.progress.markComplete(piece.Number)
		return nil
	}
	return q.readLogs(ctx, piece.Hash, piece.Number)
}
