package rpc

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// debugAPI has the methods that return consensus encodings. Their replies for
// an absent block differ by method and selector, as geth's do.
type debugAPI struct{ backend *backend }

func (a *debugAPI) GetRawHeader(ctx context.Context, selected selector) (json.RawMessage, error) {
	return a.fetchEncoding(ctx, content.KindHeader, "header", selected, func(block ledger.Block) (hexutil.Bytes, error) {
		return block.Header, nil
	})
}

func (a *debugAPI) GetRawBlock(ctx context.Context, selected selector) (json.RawMessage, error) {
	return a.fetchEncoding(ctx, content.KindBody, "block", selected, encodeBlock)
}

func (a *debugAPI) GetRawReceipts(ctx context.Context, selected selector) (json.RawMessage, error) {
	receipts, err := findAndEncode(ctx, a.backend, content.KindReceipts, selected, encodeReceipts)
	if receipts == nil && err == nil && selected.BlockHash != nil {
		return json.RawMessage("[]"), nil
	}
	return receipts, err
}

func (a *debugAPI) GetRawTransaction(ignored) error { return errNeedsTransactionIndex }

func (a *debugAPI) fetchEncoding(ctx context.Context, kind content.Kind, name string, selected selector, encode func(ledger.Block) (hexutil.Bytes, error)) (json.RawMessage, error) {
	encoded, err := findAndEncode(ctx, a.backend, kind, selected, encode)
	if encoded != nil || err != nil {
		return encoded, err
	}
	if selected.BlockHash != nil {
		return nil, fmt.Errorf("%s #%d not found", name, *selected.BlockHash)
	}
	return json.RawMessage(`"0x"`), nil
}

func encodeBlock(block ledger.Block) (hexutil.Bytes, error) {
	decoded, err := ethjson.DecodeBlock(block)
	if err != nil {
		return nil, err
	}
	return rlp.EncodeToBytes(decoded)
}

func encodeReceipts(block ledger.Block) ([]hexutil.Bytes, error) {
	receipts, err := ledger.DecodeReceipts(block.Receipts)
	if err != nil {
		return nil, err
	}
	encoded := make([]hexutil.Bytes, len(receipts))
	for i, receipt := range receipts {
		if encoded[i], err = receipt.MarshalBinary(); err != nil {
			return nil, err
		}
	}
	return encoded, nil
}
