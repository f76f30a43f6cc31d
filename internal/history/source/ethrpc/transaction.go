package ethrpc

import (
	"cmp"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// transactionReply is a JSON transaction of any type. go-ethereum's decoder
// refuses values that consensus allows, such as an authorization's yParity above
// 1. Here no value is judged and an absent field is zero: only the hash decides.
type transactionReply struct {
	Hash                                                           ledger.Hash
	Type, ChainID, Nonce, Gas, Value                               quantity
	GasPrice, MaxPriorityFeePerGas, MaxFeePerGas, MaxFeePerBlobGas quantity
	To                                                             *common.Address
	Input                                                          hexutil.Bytes
	AccessList                                                     types.AccessList
	BlobVersionedHashes                                            []ledger.Hash
	AuthorizationList                                              []authorizationReply
	signatureReply
}

// authorizationReply is an authorization of EIP-7702.
type authorizationReply struct {
	ChainID, Nonce quantity
	Address        common.Address
	signatureReply
}

type signatureReply struct {
	YParity *quantity
	V, R, S quantity
}

// appendTypedSignature prefers yParity, because clients disagree on the v of a
// typed transaction.
func (s *signatureReply) appendTypedSignature(fields ...any) []any {
	return append(fields, cmp.Or(s.YParity, &s.V), &s.R, &s.S)
}

// listFields returns the fields of the consensus encoding.
func (r *transactionReply) listFields() ([]any, error) {
	dynamicFeeFields := []any{&r.ChainID, &r.Nonce, &r.MaxPriorityFeePerGas, &r.MaxFeePerGas, &r.Gas, r.To, &r.Value, r.Input, r.AccessList}
	switch r.Type.value.Uint64() {
	case types.LegacyTxType:
		return []any{&r.Nonce, &r.GasPrice, &r.Gas, r.To, &r.Value, r.Input, &r.V, &r.R, &r.S}, nil
	case types.AccessListTxType:
		return r.appendTypedSignature(&r.ChainID, &r.Nonce, &r.GasPrice, &r.Gas, r.To, &r.Value, r.Input, r.AccessList), nil
	case types.DynamicFeeTxType:
		return r.appendTypedSignature(dynamicFeeFields...), nil
	case types.BlobTxType:
		return r.appendTypedSignature(append(dynamicFeeFields, &r.MaxFeePerBlobGas, r.BlobVersionedHashes)...), nil
	case types.SetCodeTxType:
		authorizations := make([]any, len(r.AuthorizationList))
		for i, authorization := range r.AuthorizationList {
			authorizations[i] = authorization.appendTypedSignature(&authorization.ChainID, authorization.Address, &authorization.Nonce)
		}
		return r.appendTypedSignature(append(dynamicFeeFields, authorizations)...), nil
	}
	return nil, fmt.Errorf("%w: type %#x is unknown to this version", ledger.ErrUpgradeRequired, &r.Type.value)
}

// buildTransaction returns the consensus encoding only if it has the reported hash.
func (r *transactionReply) buildTransaction() ([]byte, error) {
	fields, err := r.listFields()
	if err != nil {
		return nil, err
	}
	encoded, err := rlp.EncodeToBytes(fields)
	if err != nil {
		return nil, err
	}
	if transactionType := byte(r.Type.value.Uint64()); transactionType != types.LegacyTxType {
		encoded = append([]byte{transactionType}, encoded...)
	}
	if hash := crypto.Keccak256Hash(encoded); hash != r.Hash {
		return nil, fmt.Errorf("its fields hash to %s, but the reported hash is %s", hash, r.Hash)
	}
	return encoded, nil
}
