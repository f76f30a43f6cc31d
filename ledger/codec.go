package ledger

import (
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
)

// EncodeBlock returns the canonical encoding of a block and its receipts. It
// does not compare roots: call VerifyBlock on the result of untrusted input.
func EncodeBlock(block *types.Block, receipts types.Receipts) (Block, error) {
	header, body := block.Header(), block.Body()
	if len(receipts) != len(body.Transactions) {
		return Block{}, fmt.Errorf("block %d has %d transactions and %d receipts", header.Number, len(body.Transactions), len(receipts))
	}
	// The header decides between an absent and an empty withdrawal list.
	if len(body.Withdrawals) == 0 {
		body.Withdrawals = nil
		if header.WithdrawalsHash != nil {
			body.Withdrawals = types.Withdrawals{}
		}
	}
	var encoded Block
	var err error
	if encoded.Header, err = rlp.EncodeToBytes(header); err != nil {
		return Block{}, fmt.Errorf("encode header of block %d: %w", header.Number, err)
	}
	if encoded.Body, err = rlp.EncodeToBytes(body); err != nil {
		return Block{}, fmt.Errorf("encode body of block %d: %w", header.Number, err)
	}
	if encoded.Receipts, err = EncodeReceipts(receipts); err != nil {
		return Block{}, fmt.Errorf("encode receipts of block %d: %w", header.Number, err)
	}
	return encoded, nil
}

// EncodeReceipts returns the canonical encoding of a receipt list.
func EncodeReceipts(receipts types.Receipts) ([]byte, error) {
	slimReceipts := make([]*types.SlimReceipt, len(receipts))
	for index, receipt := range receipts {
		if receipt == nil {
			return nil, fmt.Errorf("receipt %d is nil", index)
		}
		slimReceipts[index] = (*types.SlimReceipt)(receipt)
	}
	return rlp.EncodeToBytes(slimReceipts)
}

// DecodeBody decodes a body. Verify untrusted input first: the decoded form can
// be many times larger than the encoding.
func DecodeBody(encoded []byte) (*types.Body, error) {
	body := new(types.Body)
	err := decodeWithLimit(encoded, MaxPieceSize, body)
	if errors.Is(err, types.ErrTxTypeNotSupported) {
		return nil, fmt.Errorf("%w: %w", ErrUpgradeRequired, err)
	}
	if err != nil {
		return nil, wrapMalformed("body", err)
	}
	return body, nil
}

// DecodeReceipts decodes a receipt list and computes each bloom. It sets only
// the consensus fields; types.Receipts.DeriveFields sets the others. Verify
// untrusted input first, as for DecodeBody.
func DecodeReceipts(encoded []byte) (types.Receipts, error) {
	var slimReceipts []*types.SlimReceipt
	if err := decodeWithLimit(encoded, MaxBlockSize, &slimReceipts); err != nil {
		return nil, wrapMalformed("receipts", err)
	}
	receipts := make(types.Receipts, len(slimReceipts))
	for index, slimReceipt := range slimReceipts {
		if isUnknownType(uint64(slimReceipt.Type)) {
			return nil, fmt.Errorf("%w: receipt %d has the unknown type %#x", ErrUpgradeRequired, index, slimReceipt.Type)
		}
		receipts[index] = (*types.Receipt)(slimReceipt)
		receipts[index].Bloom = types.CreateBloom(receipts[index])
	}
	return receipts, nil
}
