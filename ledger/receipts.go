package ledger

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/internal/base/rlpcodec"
	"github.com/nuvola-mesh/nuvola/ledger/internal/keccak"
)

// VerifyReceipts checks that receipts is the canonical receipt list of header.
// The error matches ErrMalformed or ErrMismatch.
func VerifyReceipts(header *types.Header, receipts []byte) error {
	if err := checkSize(receipts, Receipts.GetMaxSize(header)); err != nil {
		return wrapMalformed("receipts", err)
	}
	root, _, err := ComputeReceiptsRoot(receipts)
	if err != nil {
		return err
	}
	return checkRoot("receipts root", root, header.ReceiptHash)
}

// ComputeReceiptsRoot returns the receipts root and the logs bloom of a header
// that commits to receipts. The error matches ErrMalformed.
func ComputeReceiptsRoot(receipts []byte) (Hash, types.Bloom, error) {
	items, err := unwrapPiece(receipts, MaxBlockSize)
	if err != nil {
		return Hash{}, types.Bloom{}, wrapMalformed("receipts", err)
	}
	h := hasherPool.Get().(*hasher)
	defer releaseHasher(h)
	h.blooms.union = types.Bloom{}
	root, err := h.hashList(items, h.splitReceipt, nil)
	if err != nil {
		return Hash{}, types.Bloom{}, wrapMalformed("receipts", err)
	}
	return root, h.blooms.union, nil
}

// splitReceipt implements splitFunc.
func (h *hasher) splitReceipt(items []byte) (keccak.Message, []byte, error) {
	value, rest, err := h.expandReceipt(items)
	if err != nil {
		fields, _, _ := rlp.SplitList(items)
		if receiptType, _, _ := rlp.SplitUint64(fields); isUnknownType(receiptType) { // Invalid RLP yields type 0.
			err = fmt.Errorf("type %#x: %w: %w", receiptType, ErrUnknownLayout, err)
		}
	}
	return value, rest, err
}

// expandReceipt returns the consensus encoding of the first receipt of items:
// the type unless it is 0, then [status, cumulative-gas, bloom, logs]. Its
// bloom is complete after the next flushBlooms.
func (h *hasher) expandReceipt(items []byte) (keccak.Message, []byte, error) {
	fields, rest, err := rlp.SplitList(items)
	if err != nil {
		return keccak.Message{}, nil, err
	}
	receiptType, statusAndGas, logs, err := splitReceiptFields(fields)
	if err != nil {
		return keccak.Message{}, nil, err
	}
	output := h.leaves.valuePrefixes
	start := len(output)
	if receiptType != types.LegacyTxType {
		output = append(output, receiptType)
	}
	var emptyBloom types.Bloom
	output = rlpcodec.AppendPrefix(output, listTag, len(statusAndGas)+int(rlp.BytesSize(emptyBloom[:]))+len(logs))
	output = append(output, statusAndGas...)
	output = append(rlpcodec.AppendPrefix(output, stringTag, len(emptyBloom)), emptyBloom[:]...)
	h.leaves.valuePrefixes = output
	bloom := (*types.Bloom)(output[len(output)-len(emptyBloom):])
	return keccak.Message{Prefix: output[start:], Suffix: logs}, rest, h.addLogsToBloom(bloom, logs)
}

// splitReceiptFields checks the first three fields of a receipt. statusAndGas
// and logs remain encoded; logs is everything after the third field.
func splitReceiptFields(fields []byte) (receiptType byte, statusAndGas, logs []byte, err error) {
	typeValue, fields, err := rlp.SplitUint64(fields)
	if err != nil {
		return 0, nil, nil, fmt.Errorf("type: %w", err)
	}
	if typeValue > maxTransactionType {
		return 0, nil, nil, fmt.Errorf("type is %#x, limit is %#x", typeValue, maxTransactionType)
	}
	status, rest, err := rlp.SplitString(fields)
	if err != nil {
		return 0, nil, nil, fmt.Errorf("status: %w", err)
	}
	if len(status) != 0 && string(status) != "\x01" && len(status) != common.HashLength {
		return 0, nil, nil, fmt.Errorf("status is %#.8x (%d bytes), expected 0, 1 or a 32-byte state root", status, len(status))
	}
	if _, logs, err = rlp.SplitUint64(rest); err != nil {
		return 0, nil, nil, fmt.Errorf("cumulative gas: %w", err)
	}
	return byte(typeValue), fields[:len(fields)-len(logs)], logs, nil
}
