package ethrpc

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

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

// blockReply is a JSON block with full transactions.
type blockReply struct {
	headerReply
	body struct {
		Transactions types.Transactions
		Uncles       []ledger.Hash
		Withdrawals  types.Withdrawals
	}
}

func (r *blockReply) UnmarshalJSON(data []byte) error {
	if err := errors.Join(r.headerReply.UnmarshalJSON(data), json.Unmarshal(data, &r.body)); err != nil {
		return err
	}
	if slices.Contains(r.body.Transactions, nil) || slices.Contains(r.body.Withdrawals, nil) {
		return errors.New("a transaction or withdrawal is null")
	}
	return nil
}

// rawBlockReply is a block as a string of hexadecimal RLP.
type rawBlockReply struct{ block types.Block }

func (r *rawBlockReply) UnmarshalJSON(data []byte) error {
	var encoded hexutil.Bytes
	if err := encoded.UnmarshalJSON(data); err != nil {
		return err
	}
	if len(encoded) == 0 {
		return errNullResult
	}
	return rlp.DecodeBytes(encoded, &r.block)
}

// receiptReply is a receipt as a JSON object or as a hexadecimal string.
type receiptReply struct{ receipt types.Receipt }

func (r *receiptReply) UnmarshalJSON(data []byte) error {
	if bytes.HasPrefix(data, []byte(`"`)) {
		var encoded hexutil.Bytes
		if err := encoded.UnmarshalJSON(data); err != nil {
			return err
		}
		return r.receipt.UnmarshalBinary(encoded)
	}
	if err := r.receipt.UnmarshalJSON(data); err != nil {
		return err
	}
	if slices.Contains(r.receipt.Logs, nil) {
		return errors.New("a log is null")
	}
	return nil
}
