package mobile

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// Piece is verified content.
type Piece struct {
	piece *content.Piece
	// owner fetches the headers that FormatReceipts needs. It is nil for a head.
	owner *Client
}

// GetNumber returns the block number.
func (p *Piece) GetNumber() int64 { return int64(p.piece.Number) }

// GetHash returns the block hash as 0x and 64 hexadecimal digits.
func (p *Piece) GetHash() string { return p.piece.Hash.Hex() }

// IsFinalized is false for a pending block, which a reorganization can still replace.
func (p *Piece) IsFinalized() bool { return p.piece.Finalized }

// IsUnconfirmed is true for a block that is too new to be returned by number by default.
func (p *Piece) IsUnconfirmed() bool { return p.piece.Unconfirmed }

// GetConfirmations returns the number of the block's signed descendants, which is 0 for the head.
func (p *Piece) GetConfirmations() int64 { return int64(p.piece.Confirmations) }

// GetHeader returns the canonical RLP of the header.
func (p *Piece) GetHeader() []byte { return p.piece.Header }

// GetBody returns the canonical RLP of the body, if it was requested.
func (p *Piece) GetBody() []byte { return p.piece.Body }

// GetReceipts returns the canonical RLP of the receipts, without blooms, if they were requested.
func (p *Piece) GetReceipts() []byte { return p.piece.Receipts }

// FormatHeader returns the JSON result of eth_getHeaderByNumber.
func (p *Piece) FormatHeader() (string, error) {
	return encodeJSON(ethjson.FormatHeader(p.piece.Block))
}

// FormatBlock returns the JSON result of eth_getBlockByNumber.
func (p *Piece) FormatBlock(fullTransactions bool) (string, error) {
	if p.piece.Body == nil {
		return "", errors.New(`the piece has no body: fetch kind "body" or "block"`)
	}
	return encodeJSON(ethjson.FormatBlock(p.piece.Block, fullTransactions))
}

// FormatReceipts returns the JSON result of eth_getBlockReceipts. For a block with blobs it
// blocks for up to 1 s, to fetch the parent's header for blobGasPrice.
func (p *Piece) FormatReceipts() (string, error) {
	if p.piece.Body == nil || p.piece.Receipts == nil {
		return "", errors.New(`the JSON of receipts needs the transactions too: fetch kind "block"`)
	}
	price, err := ethjson.FindBlobGasPrice(context.Background(), p.owner.mesh, p.piece.Block, p.owner.chainConfig, nil)
	if err != nil {
		return "", fmt.Errorf("%s: %w", classifyError(err), err)
	}
	return encodeJSON(ethjson.FormatReceipts(p.piece.Block, price))
}

func encodeJSON(value any, err error) (string, error) {
	if errors.Is(err, ledger.ErrUpgradeRequired) {
		return "", fmt.Errorf("%s: %w", CodeUpgradeRequired, err)
	}
	if err != nil {
		return "", err
	}
	encoded, err := json.Marshal(value)
	return string(encoded), err
}
