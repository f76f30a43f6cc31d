package mobile

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// HasIndex reports whether the client can use the network's transaction index.
func (c *Client) HasIndex() bool { return c.mesh.HasIndex() }

func parseTransactionHash(text string) (ledger.Hash, error) {
	reference, _ := content.ParseReference(text) // An invalid reference is not a hash.
	hash, isHash := reference.Hash()
	if !isHash {
		return hash, fmt.Errorf("transactionHash is %.80q, expected 64 hexadecimal digits", text)
	}
	return hash, nil
}

func checkBlockNumber(name string, number int64) error {
	if number < 0 {
		return fmt.Errorf("%s is %d, expected at least 0", name, number)
	}
	return nil
}

// NewFindRequest prepares the lookup of a transaction in the index. The result is that of NewItemRequest.
func NewFindRequest(owner *Client, transactionHash string, timeoutMilliseconds int64) (*Request, error) {
	hash, err := parseTransactionHash(transactionHash)
	return createRequest(owner, timeoutMilliseconds, err, func(ctx context.Context) (*content.Piece, error) {
		return owner.mesh.FindTransaction(ctx, hash)
	})
}

// NewWaitRequest is like NewFindRequest, but waits until the transaction is in a block with the client's
// confirmations. It does not search before firstBlock, which should be a block from before the transaction was sent.
// The code is CodeOutsideIndex if no run of the index covers one of those blocks.
func NewWaitRequest(owner *Client, transactionHash string, firstBlock, timeoutMilliseconds int64) (*Request, error) {
	hash, err := parseTransactionHash(transactionHash)
	err = errors.Join(err, checkBlockNumber("firstBlock", firstBlock))
	return createRequest(owner, timeoutMilliseconds, err, func(ctx context.Context) (*content.Piece, error) {
		return owner.mesh.WaitForTransaction(ctx, hash, uint64(firstBlock))
	})
}

// AddressBlock is all transactions of one block that touch an address.
type AddressBlock struct{ block *client.AddressBlock }

// GetNumber returns the block's number.
func (b *AddressBlock) GetNumber() int64 { return int64(b.block.Number) }

// GetHash returns the block's hash in hexadecimal.
func (b *AddressBlock) GetHash() string { return b.block.Hash.Hex() }

// GetResumeNumber returns the first block of a later subscription that continues the one that reported this block.
// It is the oldest block that a reorganization can still replace, or else the next.
func (b *AddressBlock) GetResumeNumber() int64 { return int64(b.block.ResumeNumber) }

// CountTransactions returns the number of transactions that touch the address.
func (b *AddressBlock) CountTransactions() int64 { return int64(len(b.block.Transactions)) }

// GetTransaction returns one of those, in the order of the block, or null if offset is out of range.
func (b *AddressBlock) GetTransaction(offset int64) *AddressTransaction {
	if offset < 0 || offset >= b.CountTransactions() {
		return nil
	}
	listed := b.block.Transactions[offset]
	return &AddressTransaction{Index: int64(listed.Index), Hash: listed.Transaction.Hash().Hex()}
}

// AddressTransaction has the arguments with which FetchItem returns a transaction of an AddressBlock.
type AddressTransaction struct {
	Index int64
	Hash  string
}

// History is the complete list of an address's transactions in a range of blocks.
type History struct{ history *client.History }

// GetLast returns the header of the range's last block.
func (h *History) GetLast() *Piece { return &Piece{piece: h.history.Last} }

// CountBlocks returns the number of blocks with a transaction.
func (h *History) CountBlocks() int64 { return int64(len(h.history.Blocks)) }

// GetBlock returns one of those, oldest first, or null if offset is out of range.
func (h *History) GetBlock(offset int64) *AddressBlock {
	if offset < 0 || offset >= h.CountBlocks() {
		return nil
	}
	return &AddressBlock{&h.history.Blocks[offset]}
}

// FetchHistory returns the transactions that touch address, from block first up to last, which is a number, a hash
// or "latest". The list is complete, or else the result is an error. Each of its fetches has the timeout of Fetch.
func (c *Client) FetchHistory(address string, first int64, last string) (*History, error) {
	parsedAddress, addressErr := index.ParseAddress(address)
	lastReference, lastErr := content.ParseReference(last)
	if number, isNumber := lastReference.Number(); lastErr == nil && isNumber && first >= 0 && number < uint64(first) {
		lastErr = fmt.Errorf("first is %d and last is %d, expected first <= last", first, number)
	}
	if err := errors.Join(addressErr, checkBlockNumber("first", first), lastErr); err != nil {
		return nil, fmt.Errorf("%s: %w", CodeInvalidArgument, err)
	}
	history, err := c.mesh.FetchHistory(context.Background(), parsedAddress, uint64(first), lastReference)
	if err != nil {
		return nil, addErrorCode(err)
	}
	return &History{history}, nil
}

// AddressListener receives the results of SubscribeAddress on a background thread.
type AddressListener interface {
	// OnBlock gets every block. One whose number does not exceed an earlier one's replaces that block and all after it.
	OnBlock(block *AddressBlock)
	// OnError reports a failure. The subscription continues with the same block, unless the code is CodeOutsideIndex
	// or CodeTooManyTransactions.
	OnError(message string)
}

// SubscribeAddress passes listener each block from first on, which is a number or "latest", with those of its
// transactions that touch address. Over 512 blocks behind, it omits most final blocks without one.
func (c *Client) SubscribeAddress(address, first string, listener AddressListener) (*Subscription, error) {
	parsedAddress, addressErr := index.ParseAddress(address)
	firstReference, err := content.ParseReference(first)
	if _, isHash := firstReference.Hash(); isHash {
		err = errors.New(`first is a hash, expected a number or "latest"`)
	}
	if listener == nil {
		err = errors.New("the listener is null")
	}
	if err := errors.Join(addressErr, err); err != nil {
		return nil, fmt.Errorf("%s: %w", CodeInvalidArgument, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		for block, err := range c.mesh.SubscribeAddress(ctx, parsedAddress, firstReference) {
			if err != nil {
				listener.OnError(addErrorCode(err).Error())
			} else {
				listener.OnBlock(&AddressBlock{block})
			}
		}
	}()
	return &Subscription{cancel}, nil
}
