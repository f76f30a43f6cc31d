package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// maxItemsPerBlock item reads of 12 kB cost about a third of a large block. Beyond that, the whole block is faster.
const maxItemsPerBlock = 32

// AddressBlock is all transactions of one block that touch an address: as sender, recipient, created contract, emitter
// of a log, or topic. A transfer inside a contract call that emits no log is not among them.
type AddressBlock struct {
	Number uint64
	Hash   ledger.Hash
	// Transactions are in order.
	Transactions []AddressTransaction
	// ResumeNumber is set by a subscription. It is the first block of a later subscription that continues this one:
	// the oldest block that a reorganization can still replace, or else the next.
	ResumeNumber uint64
}

// AddressTransaction is a verified transaction, and the consensus fields of its receipt.
type AddressTransaction struct {
	Index       uint64
	Transaction *types.Transaction
	Receipt     *types.Receipt
}

// History is the complete list of an address's transactions in a range of blocks.
type History struct {
	// Last is the header of the range's last block, from which the others descend.
	Last *content.Piece
	// Blocks are in order, and each has a transaction.
	Blocks []AddressBlock
}

// FetchHistory returns the transactions that touch address, from block first up to last. The list is
// complete, or else the result is an error. A range that starts before the index gives ErrOutsideIndex.
func (c *Client) FetchHistory(
	ctx context.Context,
	address common.Address,
	first uint64,
	last content.Reference,
) (*History, error) {
	history, err := queryRange(ctx, c, first, last, func(header *content.Piece) (*History, error) {
		candidates, err := c.readCandidates(ctx, address, first, header)
		if err != nil {
			return nil, err
		}
		blocks, err := c.readAddressBlocks(ctx, address, candidates)
		isEmpty := func(block AddressBlock) bool { return len(block.Transactions) == 0 }
		return &History{Last: header, Blocks: slices.DeleteFunc(blocks, isEmpty)}, err
	})
	if err != nil {
		return nil, fmt.Errorf("history of %v: %w", address, err)
	}
	return history, nil
}

func (c *Client) readAddressBuckets(
	ctx context.Context, address common.Address, first, last uint64, lastHash ledger.Hash,
) ([]content.Bucket, error) {
	if c.fetcher.IsLeaseExpired() || c.fetcher.GetNewestCheckpoint() == nil {
		return nil, fmt.Errorf("%w: the index needs a checkpoint of signers with a current lease", ErrUnavailable)
	}
	if start := c.getIndexStart(); first < start {
		return nil, fmt.Errorf(
			"%w: the range starts at block %d, and the index at block %d",
			ErrOutsideIndex,
			first,
			start,
		)
	}
	prefix := index.ComputeFingerprint(address[:])[0]
	return c.readBuckets(ctx, bucketRange{prefix: prefix, first: first, last: last, lastHash: lastHash})
}

// readAddressBlocks returns one element for each of candidates.
func (c *Client) readAddressBlocks(
	ctx context.Context,
	address common.Address,
	candidates []CandidateBlock,
) ([]AddressBlock, error) {
	blocks := make([]AddressBlock, len(candidates))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentIndexReads)
	for offset, candidate := range candidates {
		block := AddressBlock{Number: candidate.Number, Hash: candidate.hash}
		for _, transactionIndex := range candidate.transactionIndexes {
			block.Transactions = append(block.Transactions, AddressTransaction{Index: transactionIndex})
		}
		blocks[offset] = block
		if len(block.Transactions) > maxItemsPerBlock {
			group.Go(func() error { return c.fillFromBlock(ctx, block) })
			continue
		}
		for candidate := range block.Transactions {
			group.Go(func() error { return c.fillFromItem(ctx, block, &block.Transactions[candidate]) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for offset := range blocks {
		// Another key can have the same fingerprint.
		blocks[offset].Transactions = slices.DeleteFunc(
			blocks[offset].Transactions,
			func(candidate AddressTransaction) bool {
				return !index.TouchesAddress(candidate.Transaction, candidate.Receipt, address)
			},
		)
	}
	return blocks, nil
}

func describeFalsePosition(block AddressBlock, transactionIndex uint64) error {
	return fmt.Errorf("%w: the signed index lists transaction %d of block %d, which does not exist",
		ErrUnavailable, transactionIndex, block.Number)
}

func (c *Client) fillFromItem(ctx context.Context, block AddressBlock, candidate *AddressTransaction) error {
	piece, err := c.fetchOfBlock(
		ctx,
		content.Key{Kind: content.KindItem, Index: candidate.Index},
		block.Number,
		block.Hash,
	)
	if err != nil {
		return err
	}
	if piece.Item.Transaction == nil {
		return describeFalsePosition(block, candidate.Index)
	}
	candidate.Transaction, candidate.Receipt, err = piece.Item.Decode()
	return err
}

func (c *Client) fillFromBlock(ctx context.Context, block AddressBlock) error {
	piece, err := c.fetchOfBlock(ctx, content.Key{Kind: content.KindBlock}, block.Number, block.Hash)
	if err != nil {
		return err
	}
	body, bodyErr := ledger.DecodeBody(piece.Body)
	receipts, receiptsErr := ledger.DecodeReceipts(piece.Receipts)
	if err := errors.Join(bodyErr, receiptsErr); err != nil {
		return err
	}
	for offset := range block.Transactions {
		candidate := &block.Transactions[offset]
		if candidate.Index >= uint64(min(len(body.Transactions), len(receipts))) {
			return describeFalsePosition(block, candidate.Index)
		}
		candidate.Transaction = body.Transactions[candidate.Index]
		candidate.Receipt = receipts[candidate.Index]
	}
	return nil
}

// SubscribeAddress yields every block from first on, in order, with those of its transactions that touch address.
// first is a number or content.Latest. A block whose number does not exceed an earlier one's replaces that block and
// all after it. The subscription reads one bucket for each block, and never skips one: it yields an error and tries
// again with the next checkpoint. It ends with ctx or the client, and after ErrNoIndex or ErrOutsideIndex.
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
			if err != nil && !errors.Is(err, errReplaced) && (!yield(nil, err) || errors.Is(err, ErrOutsideIndex)) {
				return
			}
		}
	}
}

// addressCursor is the blocks that a subscription has yielded.
type addressCursor struct {
	first, next uint64
	// hashes has the newest index.RecentBlockCount of them.
	hashes map[uint64]ledger.Hash
}

func newAddressCursor(first uint64) *addressCursor {
	return &addressCursor{first: first, next: first, hashes: map[uint64]ledger.Hash{}}
}

func (c *addressCursor) addBlock(block AddressBlock) {
	maps.DeleteFunc(c.hashes, func(number uint64, _ ledger.Hash) bool {
		return number > block.Number || number+index.RecentBlockCount < block.Number
	})
	c.hashes[block.Number] = block.Hash
	c.next = block.Number + 1
}

// readNewBlocks returns latest, after those of its ancestors that cursor lacks.
func (c *Client) readNewBlocks(
	ctx context.Context, address common.Address, cursor *addressCursor, latest *content.Piece,
) ([]AddressBlock, error) {
	if latest.Number < cursor.first || cursor.hashes[latest.Number] == latest.Hash {
		return nil, nil
	}
	waitForSlot(ctx, latest)
	// Each pass adds one ancestor, and finds the other buckets in the cache.
	for first := min(cursor.next, latest.Number); ; first-- {
		buckets, err := c.readAddressBuckets(ctx, address, first, latest.Number, latest.Hash)
		if err != nil {
			return nil, err
		}
		if first == cursor.first || buckets[0].Root.ParentHash == cursor.hashes[first-1] {
			return c.readAddressBlocks(ctx, address, convertBuckets(buckets, address))
		}
	}
}
