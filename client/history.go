package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// maxItemsPerBlock item reads of 12 kB cost about a third of a large block. Beyond that, the whole block is faster.
	maxItemsPerBlock = 32
	// An interactive read asks several holders, each of which sends the item, at twice the bytes of a bulk read. That
	// is worth its time only for up to maxInteractiveItemCount items.
	maxInteractiveItemCount = 8
	// maxConcurrentItemReads lookups, most of which wait for a round trip, about fill a cellular link.
	maxConcurrentItemReads = 64
	// The items of up to maxEarlyItemCount stored transactions are read before the list is known to be complete.
	maxEarlyItemCount = 1000
)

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
// complete, or else the result is an error. A range that the index does not cover gives ErrOutsideIndex, and one
// with over MaxHistoryLength transactions ErrTooManyTransactions.
func (c *Client) FetchHistory(
	ctx context.Context,
	address common.Address,
	first uint64,
	last content.Reference,
) (*History, error) {
	history, err := queryRange(ctx, c, first, last, func(header *content.Piece) (*History, error) {
		blocks, err := c.readHistory(ctx, address, first, header)
		isEmpty := func(block AddressBlock) bool { return len(block.Transactions) == 0 }
		return &History{Last: header, Blocks: slices.DeleteFunc(blocks, isEmpty)}, err
	})
	if err != nil {
		return nil, fmt.Errorf("history of %v: %w", address, err)
	}
	return history, nil
}

// readHistory reads the items of the stored runs while the single blocks, which take longer, are still being listed.
func (c *Client) readHistory(
	ctx context.Context, address common.Address, first uint64, last *content.Piece,
) ([]AddressBlock, error) {
	var early, late []AddressBlock
	earlyCount := 0
	group, ctx := errgroup.WithContext(ctx)
	readEarly := func(stored []CandidateBlock) {
		if countTransactions(stored) <= maxEarlyItemCount {
			earlyCount = len(stored)
			group.Go(func() (err error) {
				early, err = c.readAddressBlocks(ctx, address, stored)
				return err
			})
		}
	}
	group.Go(func() error {
		candidates, err := c.readCandidates(ctx, address, first, last, readEarly)
		if err == nil {
			late, err = c.readAddressBlocks(ctx, address, candidates[earlyCount:])
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return append(early, late...), nil
}

// readAddressBlocks returns one element for each of candidates.
func (c *Client) readAddressBlocks(
	ctx context.Context,
	address common.Address,
	candidates []CandidateBlock,
) ([]AddressBlock, error) {
	blocks := make([]AddressBlock, len(candidates))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentItemReads)
	var request fetch.Request
	if countTransactions(candidates) > maxInteractiveItemCount {
		request = fetch.Request{Purpose: wire.PurposeBulk, MinHedgeDelay: farPeerTimeout}
	}
	for offset, candidate := range candidates {
		block := AddressBlock{Number: candidate.Number, Hash: candidate.hash}
		for _, transactionIndex := range candidate.transactionIndexes {
			block.Transactions = append(block.Transactions, AddressTransaction{Index: transactionIndex})
		}
		blocks[offset] = block
		// A stored run does not name the hash, so the first read of each block supplies it.
		if len(block.Transactions) > maxItemsPerBlock {
			group.Go(func() (err error) {
				blocks[offset].Hash, err = c.fillFromBlock(ctx, block)
				return err
			})
			continue
		}
		for listed := range block.Transactions {
			group.Go(func() error {
				hash, err := c.fillFromItem(ctx, block, &block.Transactions[listed], request)
				if listed == 0 {
					blocks[offset].Hash = hash
				}
				return err
			})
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

// fillFromItem sets the key of request, and returns the hash of block.
func (c *Client) fillFromItem(
	ctx context.Context, block AddressBlock, candidate *AddressTransaction, request fetch.Request,
) (hash ledger.Hash, err error) {
	request.Key = content.Key{Kind: content.KindItem, Index: candidate.Index}
	piece, err := c.fetchResultOfBlock(ctx, request, block.Number, block.Hash)
	if err != nil {
		return hash, err
	}
	if piece.Item.Transaction == nil {
		return hash, describeFalsePosition(block, candidate.Index)
	}
	candidate.Transaction, candidate.Receipt, err = piece.Item.Decode()
	return piece.Hash, err
}

// fillFromBlock returns the hash of block.
func (c *Client) fillFromBlock(ctx context.Context, block AddressBlock) (hash ledger.Hash, err error) {
	piece, err := c.fetchOfBlock(ctx, content.Key{Kind: content.KindBlock}, block.Number, block.Hash)
	if err != nil {
		return hash, err
	}
	body, bodyErr := ledger.DecodeBody(piece.Body)
	receipts, receiptsErr := ledger.DecodeReceipts(piece.Receipts)
	if err := errors.Join(bodyErr, receiptsErr); err != nil {
		return hash, err
	}
	for offset := range block.Transactions {
		candidate := &block.Transactions[offset]
		if candidate.Index >= uint64(min(len(body.Transactions), len(receipts))) {
			return hash, describeFalsePosition(block, candidate.Index)
		}
		candidate.Transaction = body.Transactions[candidate.Index]
		candidate.Receipt = receipts[candidate.Index]
	}
	return piece.Hash, nil
}
