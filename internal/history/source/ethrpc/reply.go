package ethrpc

import (
	"bytes"
	"encoding"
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

// headerReply is the header of a JSON header or block. Decoding checks that its
// fields hash to the reported hash, which detects a field of an unknown fork.
type headerReply struct {
	header types.Header
	hash   ledger.Hash
}

func (r *headerReply) UnmarshalJSON(data []byte) error {
	var reported struct{ Hash ledger.Hash }
	if err := errors.Join(r.header.UnmarshalJSON(data), json.Unmarshal(data, &reported)); err != nil {
		return err
	}
	r.hash = r.header.Hash()
	if r.hash != reported.Hash {
		return fmt.Errorf("the header fields hash to %s, but the reported hash is %s", r.hash, reported.Hash)
	}
	return nil
}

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

// decodeEnvelope decodes a transaction or receipt of EIP-2718 from a hexadecimal
// JSON string. Some clients wrap a typed one in an RLP string, as in a block.
func decodeEnvelope(data []byte, value encoding.BinaryUnmarshaler) error {
	return decodeHexString(data, func(encoded []byte) error {
		if content, rest, err := rlp.SplitString(encoded); err == nil && len(rest) == 0 {
			encoded = content
		}
		return value.UnmarshalBinary(encoded)
	})
}

// rawBlockReply is a block as a string of hexadecimal RLP.
type rawBlockReply struct{ block types.Block }

func (r *rawBlockReply) UnmarshalJSON(data []byte) error {
	return decodeHexString(data, func(encoded []byte) error { return rlp.DecodeBytes(encoded, &r.block) })
}

// rawTransactionReply is a transaction as a hexadecimal string.
type rawTransactionReply struct{ transaction types.Transaction }

func (r *rawTransactionReply) UnmarshalJSON(data []byte) error {
	return decodeEnvelope(data, &r.transaction)
}

// receiptReply is a receipt as a JSON object or as a hexadecimal string. Of an
// object it reads only consensus fields, and not the type, which is the transaction's.
type receiptReply struct{ receipt types.Receipt }

func (r *receiptReply) UnmarshalJSON(data []byte) error {
	if bytes.HasPrefix(data, []byte(`"`)) {
		return decodeEnvelope(data, &r.receipt)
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
