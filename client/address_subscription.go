package client

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// SubscribeAddress yields every block from first on, in order, with those of its transactions that touch address.
// first is a number or content.Latest. A block whose number does not exceed an earlier one's replaces that block and
// all after it. The subscription reads one bucket for each block, and never skips one: it yields an error and tries
// again with the next checkpoint. If it is over index.RecentBlockCount blocks behind, it yields of the final ones
// only the first, the last and those with a transaction. It ends with ctx or the client, and after ErrNoIndex,
// ErrOutsideIndex or ErrTooManyTransactions.
// It reports no replacement of a block before first, so a wallet resumes at the last block's ResumeNumber.
func (c *Client) SubscribeAddress(
	ctx context.Context,
	address common.Address,
	first content.Reference,
) iter.Seq2[*AddressBlock, error] {
	return func(yield func(*AddressBlock, error) bool) {
		err := c.requireIndex()
		if _, isByHash := first.Hash(); isByHash {
			err = errors.New("the first block is a hash, expected a number or latest")
		}
		if err != nil {
			yield(nil, err)
			return
		}
		var cursor *addressCursor
		if number, isByNumber := first.Number(); isByNumber {
			cursor = newAddressCursor(number)
		}
		for latest, err := range c.followFinality(ctx) {
			var blocks []AddressBlock
			if err == nil {
				if cursor == nil {
					cursor = newAddressCursor(latest.Number)
				}
				blocks, err = c.readNewBlocks(ctx, address, cursor, latest.Piece)
			}
			for _, block := range blocks {
				block.ResumeNumber = max(cursor.first, min(block.Number+1, latest.finalCount))
				if cursor.addBlock(block); ctx.Err() != nil || !yield(&block, nil) {
					return
				}
			}
			if ctx.Err() != nil || errors.Is(err, ErrClosed) {
				return
			}
			isLasting := errors.Is(err, ErrOutsideIndex) || errors.Is(err, ErrTooManyTransactions)
			if err != nil && !errors.Is(err, errReplaced) && (!yield(nil, err) || isLasting) {
				return
			}
		}
	}
}

// addressCursor is the blocks that a subscription has yielded.
type addressCursor struct {
	first, next uint64
	// resumeNumber is that of the last one.
	resumeNumber uint64
	// hashes has the newest index.RecentBlockCount of them.
	hashes map[uint64]ledger.Hash
}

func newAddressCursor(first uint64) *addressCursor {
	return &addressCursor{first: first, next: first, resumeNumber: first, hashes: map[uint64]ledger.Hash{}}
}

func (c *addressCursor) addBlock(block AddressBlock) {
	maps.DeleteFunc(c.hashes, func(number uint64, _ ledger.Hash) bool {
		return number > block.Number || number+index.RecentBlockCount < block.Number
	})
	c.hashes[block.Number] = block.Hash
	c.next = block.Number + 1
	c.resumeNumber = block.ResumeNumber
}

// readNewBlocks returns latest, after those of its ancestors that cursor lacks.
func (c *Client) readNewBlocks(
	ctx context.Context, address common.Address, cursor *addressCursor, latest *content.Piece,
) ([]AddressBlock, error) {
	if latest.Number < cursor.first || cursor.hashes[latest.Number] == latest.Hash {
		return nil, nil
	}
	view, err := c.getIndexView()
	if err != nil {
		return nil, err
	}
	waitForSlot(ctx, latest)
	// Each pass adds one ancestor, and finds the other buckets in the cache.
	for first := min(cursor.next, latest.Number); first >= view.recentStart; first-- {
		buckets, err := c.readAddressBuckets(ctx, address, first, latest)
		if err != nil {
			return nil, err
		}
		if first == cursor.first || buckets[0].Root.ParentHash == cursor.hashes[first-1] {
			return c.readAddressBlocks(ctx, address, convertBuckets(buckets, address))
		}
	}
	return view.catchUp(ctx, address, cursor.resumeNumber, latest)
}

// catchUp is readNewBlocks from block first, which has no run of its own. It returns that block even without a
// transaction, because it replaces the subscriber's blocks that were not final.
func (v indexView) catchUp(
	ctx context.Context, address common.Address, first uint64, latest *content.Piece,
) ([]AddressBlock, error) {
	c := v.client
	finalEnd := min(v.checkpoint.Size, latest.Number)
	switch {
	case first < c.index.setting.FromBlock: // FetchHistory explains it.
	case latest.Number < v.recentStart:
		return nil, errReplaced // The device has slept since latest arrived.
	case finalEnd < v.recentStart:
		return nil, describeGaps([]index.Range{{First: max(first, finalEnd), End: v.recentStart}})
	}
	history, err := c.FetchHistory(ctx, address, first, content.ByNumber(max(finalEnd, first+1)-1))
	if err != nil {
		return nil, err
	}
	firstHeader, err := c.Fetch(ctx, content.KindHeader, content.ByNumber(first))
	if err != nil {
		return nil, err
	}
	buckets, err := c.readAddressBuckets(ctx, address, finalEnd, latest)
	if err != nil {
		return nil, err
	}
	if buckets[0].Root.ParentHash != history.Last.Hash {
		return nil, errReplaced
	}
	recent, err := c.readAddressBlocks(ctx, address, convertBuckets(buckets, address))
	if err != nil {
		return nil, err
	}
	blocks := history.Blocks
	if len(blocks) == 0 || blocks[0].Number > first {
		blocks = slices.Insert(blocks, 0, AddressBlock{Number: first, Hash: firstHeader.Hash})
	}
	if blocks[len(blocks)-1].Number < history.Last.Number {
		blocks = append(blocks, AddressBlock{Number: history.Last.Number, Hash: history.Last.Hash})
	}
	return append(blocks, recent...), nil
}
