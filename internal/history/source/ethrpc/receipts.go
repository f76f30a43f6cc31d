package ethrpc

import (
	"encoding/json"

	"github.com/ethereum/go-ethereum/core/types"
)

// ReceiptList decodes the consensus fields of a result of eth_getBlockReceipts.
type ReceiptList types.Receipts

// UnmarshalJSON takes the type of each receipt from its "type" member.
func (l *ReceiptList) UnmarshalJSON(data []byte) error {
	var replies []receiptReply
	var envelopes []struct{ Type quantity }
	for _, target := range []any{&replies, &envelopes} {
		if err := json.Unmarshal(data, target); err != nil {
			return err
		}
	}
	*l = make(ReceiptList, len(replies))
	for i := range replies {
		replies[i].receipt.Type = uint8(envelopes[i].Type.value.Uint64())
		(*l)[i] = &replies[i].receipt
	}
	return nil
}
