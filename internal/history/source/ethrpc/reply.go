package ethrpc

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// syncReply is the result of eth_syncing: an object, or false.
type syncReply struct {
	HighestBlock quantity
	isObject     bool
}

func (r *syncReply) UnmarshalJSON(data []byte) error {
	r.isObject = string(data) != "false"
	if !bytes.HasPrefix(data, []byte("{")) {
		return nil
	}
	type fields syncReply
	return json.Unmarshal(data, (*fields)(r))
}

// blockReply is a JSON block with full transactions.
type blockReply struct {
	headerReply
	body struct {
		Transactions []transactionReply
		Uncles       []ledger.Hash
		Withdrawals  types.Withdrawals
	}
}

func (r *blockReply) UnmarshalJSON(data []byte) error {
	if err := errors.Join(r.headerReply.UnmarshalJSON(data), json.Unmarshal(data, &r.body)); err != nil {
		return err
	}
	if r.formatErr != nil {
		return r.formatErr
	}
	if slices.Contains(r.body.Withdrawals, nil) {
		return errors.New("a withdrawal is null")
	}
	return nil
}

// decodeHexString passes the bytes of a hexadecimal JSON string to decode.
func decodeHexString(data []byte, decode func([]byte) error) error {
	var encoded hexutil.Bytes
	if err := encoded.UnmarshalJSON(data); err != nil {
		return err
	}
	if len(encoded) == 0 {
		return errNullResult
	}
	return decode(encoded)
}

// decodeEnvelope passes a transaction or receipt of EIP-2718 in a hexadecimal JSON string
// to decode. Some clients wrap a typed one in an RLP string, as in a block.
func decodeEnvelope(data []byte, decode func([]byte) error) error {
	return decodeHexString(data, func(encoded []byte) error {
		if content, rest, err := rlp.SplitString(encoded); err == nil && len(rest) == 0 && len(content) > 0 {
			encoded = content
		}
		return decode(encoded)
	})
}

// rawBlockReply is a block as a string of hexadecimal RLP. Its transactions stay encoded, so they can have any type.
type rawBlockReply struct {
	header []byte
	// body has the transactions, the ommers and any later lists.
	body []rlp.RawValue
}

func (r *rawBlockReply) UnmarshalJSON(data []byte) error {
	return decodeHexString(data, func(encoded []byte) error {
		var fields struct {
			Header rlp.RawValue
			Body   []rlp.RawValue `rlp:"tail"`
		}
		if err := rlp.DecodeBytes(encoded, &fields); err != nil {
			return err
		}
		r.header, r.body = fields.Header, fields.Body
		link, err := ledger.DecodeHeaderLink(r.header)
		if err == nil {
			_, err = ledger.DecodeHeader(r.header)
		}
		return ledger.ExplainSourceError(link.Time, err)
	})
}

// rawTransactionReply is a transaction as a hexadecimal string.
type rawTransactionReply struct{ encoded []byte }

func (r *rawTransactionReply) UnmarshalJSON(data []byte) error {
	return decodeEnvelope(data, func(encoded []byte) error {
		r.encoded = encoded
		return nil
	})
}

// receiptReply is a receipt as a JSON object or as a hexadecimal string. Of an
// object it reads only consensus fields, and not the type, which is the transaction's.
type receiptReply struct{ receipt types.Receipt }

func (r *receiptReply) UnmarshalJSON(data []byte) error {
	if bytes.HasPrefix(data, []byte(`"`)) {
		return decodeEnvelope(data, r.decodeConsensusEncoding)
	}
	var fields struct {
		Root                      *hexutil.Bytes
		Status, CumulativeGasUsed quantity
		Logs                      []struct {
			Address common.Address
			Topics  []ledger.Hash
			Data    hexutil.Bytes
		}
	}
	if err := json.Unmarshal(data, &fields); err != nil {
		return err
	}
	r.receipt = types.Receipt{Status: fields.Status.value.Uint64(), CumulativeGasUsed: fields.CumulativeGasUsed.value.Uint64()}
	// Some clients send both a root and a status, of which one is a placeholder.
	if root := fields.Root; root != nil && len(*root) == common.HashLength && ledger.Hash(*root) != (ledger.Hash{}) {
		r.receipt.PostState = *root
	}
	for _, log := range fields.Logs {
		r.receipt.Logs = append(r.receipt.Logs, &types.Log{Address: log.Address, Topics: log.Topics, Data: log.Data})
	}
	return nil
}

// decodeConsensusEncoding reads a receipt of any type that has the fields of the known types.
func (r *receiptReply) decodeConsensusEncoding(encoded []byte) error {
	receiptType := getEnvelopeType(encoded)
	if receiptType != types.LegacyTxType {
		encoded = encoded[1:]
	}
	err := r.receipt.UnmarshalBinary(encoded)
	if err != nil && receiptType > types.SetCodeTxType {
		return fmt.Errorf("%w: a receipt has the unknown type %#x, and other fields: %w", ledger.ErrUpgradeRequired, receiptType, err)
	}
	return err
}

// getEnvelopeType returns the type of a consensus encoding, which must not be empty.
func getEnvelopeType(encoded []byte) byte {
	const maxType = 0x7f
	if encoded[0] > maxType {
		return types.LegacyTxType
	}
	return encoded[0]
}
