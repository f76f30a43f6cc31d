package rpc

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/params"
	gethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// maxFeeHistoryCount is geth's limit, to which it truncates a longer history.
	maxFeeHistoryCount = 1024
	// decodedHeaderSize bounds the memory of one header of a fee history.
	decodedHeaderSize = 2 << 10
)

var errNeedsBlocks = codedError{
	codeInvalidParams,
	"reward percentiles need whole blocks: pass an empty list, or use a full node",
}

// feeAPI has the eth methods that derive fees from headers.
type feeAPI struct{ backend *backend }

func (a *feeAPI) BlobBaseFee(ctx context.Context) (*hexutil.Big, error) {
	head, err := a.backend.requirePiece(ctx, content.KindHeader, content.Latest())
	if err != nil {
		return nil, err
	}
	header, err := ledger.DecodeHeader(head.Header)
	if err != nil {
		return nil, err
	}
	fee, err := ethjson.FindBlobBaseFee(ctx, a.backend, header, a.findVerifiedConfig(ctx), a.backend.getCurrentFork())
	return (*hexutil.Big)(fee), err
}

func (a *feeAPI) FeeHistory(
	ctx context.Context,
	count math.HexOrDecimal64,
	newest gethrpc.BlockNumber,
	percentiles *[]float64,
) (*ethjson.FeeHistory, error) {
	if percentiles != nil && len(*percentiles) > 0 {
		return nil, errNeedsBlocks
	}
	if count = min(count, maxFeeHistoryCount); newest == gethrpc.PendingBlockNumber && count > 0 {
		count, newest = count-1, gethrpc.LatestBlockNumber // So does geth without a pending block.
	}
	if count == 0 {
		return new(ethjson.FeeHistory), nil
	}
	last, err := a.backend.resolveTag(ctx, newest)
	if err != nil {
		return nil, err
	}
	end := last
	if newest != gethrpc.LatestBlockNumber {
		if end, err = a.backend.clampToHead(ctx, last+1); err != nil {
			return nil, err
		}
	}
	if end < last {
		return nil, fmt.Errorf(
			"request beyond head block: requested %d, head %d",
			last,
			end,
		) // This is geth's message.
	}
	fees, err := a.fetchFeeRange(ctx, last+1-min(uint64(count), last+1), last, end)
	if err != nil {
		return nil, err
	}
	return ethjson.FormatFeeHistory(fees, a.findVerifiedConfig(ctx), a.backend.getCurrentFork()), nil
}

// fetchFeeRange returns the headers from first to last, with their parent. end is last, or the next block if that
// exists.
func (a *feeAPI) fetchFeeRange(ctx context.Context, first, last, end uint64) (fees ethjson.FeeRange, err error) {
	if err := createReservation(ctx).setSize(ctx, int(end-first+2)*decodedHeaderSize); err != nil {
		return fees, err
	}
	for piece, err := range a.backend.fetcher.FetchRange(ctx, content.KindHeader, max(first, 1)-1, end) {
		if err != nil {
			return fees, wrapFetchError(err)
		}
		switch header, err := ledger.DecodeHeader(piece.Header); {
		case err != nil:
			return fees, err
		case piece.Number < first:
			fees.Parent = header
		case piece.Number > last:
			fees.Next = header
		default:
			fees.Headers = append(fees.Headers, header)
		}
	}
	return fees, nil
}

// findVerifiedConfig returns nil unless the config is that of the ledger. A header has no chain ID that would show it.
func (a *feeAPI) findVerifiedConfig(ctx context.Context) *params.ChainConfig {
	if _, err := a.backend.findChainID(ctx); err != nil {
		return nil
	}
	return a.backend.chainConfig.Load()
}
