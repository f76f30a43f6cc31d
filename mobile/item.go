package mobile

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
)

// The results of Piece.GetStatus.
const (
	StatusFailed    = 0
	StatusSucceeded = 1
	// StatusUnknown is that of a receipt from before Byzantium, which has a state root instead.
	StatusUnknown = -1
)

var errNoItem = errors.New("the piece has no transaction: use FetchItem or NewItemRequest")

// FetchItem runs a result of NewItemRequest, with the timeout of Fetch.
func (c *Client) FetchItem(transactionHash, reference string, index int64) (*Piece, error) {
	request, err := NewItemRequest(c, transactionHash, reference, index, client.DefaultTimeout.Milliseconds())
	if err != nil {
		return nil, err
	}
	return request.fetchPiece(request.ctx)
}

// NewItemRequest prepares the fetch of the transaction at index of a block, with its receipt. That takes a few
// kilobytes.
// Unless transactionHash is empty, the result has that hash, so the position may come from an untrusted source.
func NewItemRequest(
	owner *Client,
	transactionHash, reference string,
	index, timeoutMilliseconds int64,
) (*Request, error) {
	block, err := content.ParseReference(reference)
	hasHash := transactionHash != ""
	hash, hashErr := parseTransactionHash(transactionHash)
	if hasHash && hashErr != nil {
		err = fmt.Errorf("%w or none", hashErr)
	}
	if index < 0 {
		err = fmt.Errorf("index is %d, expected at least 0", index)
	}
	return createRequest(owner, timeoutMilliseconds, err, func(ctx context.Context) (*content.Piece, error) {
		if hasHash {
			return owner.mesh.FetchTransaction(ctx, hash, block, uint64(index))
		}
		return owner.mesh.FetchItem(ctx, block, uint64(index))
	})
}

// GetStatus returns the outcome of an item's transaction. It fetches nothing.
func (p *Piece) GetStatus() (int64, error) {
	if p.piece.Item == nil {
		return StatusUnknown, errNoItem
	}
	_, receipt, err := p.piece.Item.Decode()
	if err != nil || len(receipt.PostState) > 0 {
		return StatusUnknown, addErrorCode(err)
	}
	return int64(receipt.Status), nil
}

// GetGasUsed returns the gas of an item's transaction, or 0 if the proofs do not show it. It fetches nothing.
func (p *Piece) GetGasUsed() int64 {
	if p.piece.Item == nil {
		return 0
	}
	return int64(p.piece.Item.GasUsed)
}

// FormatTransaction returns the JSON result of eth_getTransactionByHash for an item.
func (p *Piece) FormatTransaction() (string, error) {
	if p.piece.Item == nil {
		return "", errNoItem
	}
	return encodeJSON(ethjson.FormatItemTransaction(p.piece))
}

// FormatReceipt returns the JSON result of eth_getTransactionReceipt for an item. It
// blocks: for logIndex, a receipt with logs needs a fetch of the block's other receipts.
func (p *Piece) FormatReceipt() (string, error) {
	if p.piece.Item == nil {
		return "", errNoItem
	}
	ctx := context.Background()
	completed, err := ethjson.CompleteItem(ctx, p.owner.mesh, p.piece)
	if err != nil {
		return "", addErrorCode(err)
	}
	return encodeJSON(ethjson.FormatItemReceipt(ctx, p.owner.mesh, completed, p.owner.chainConfig, nil))
}

// addErrorCode returns nil for nil.
func addErrorCode(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", classifyError(err), err)
}
