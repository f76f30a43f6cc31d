package ledger

import (
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
)

// KnownForkTime is 2026-10-23, the release date of go-ethereum 1.17.10. This version knows every fork that
// was active by then. Raise it with each upgrade of go-ethereum, here and in sdk/js/src/verify/header.ts.
const KnownForkTime = 1792713600

// MayHaveUnknownFork reports whether header is new enough to follow rules that this version lacks.
// A fork need not add a header field: EIP-7892, EIP-8116 and EIP-8141 do not.
func MayHaveUnknownFork(header *types.Header) bool {
	return header.Time > KnownForkTime
}

// HeaderLink has the leading fields of a header that a chain of hashes needs. No fork has moved them.
type HeaderLink struct {
	ParentHash   Hash
	Difficulty   *big.Int
	Number, Time uint64
}

// DecodeHeaderLink decodes those fields of a header of any fork, known or not. The error matches ErrMalformed.
func DecodeHeaderLink(encoded []byte) (HeaderLink, error) {
	var fields struct {
		ParentHash                                            Hash
		UncleHash, Coinbase, Root, TxHash, ReceiptHash, Bloom rlp.RawValue
		Difficulty                                            *big.Int
		Number                                                uint64
		GasLimit, GasUsed                                     rlp.RawValue
		Time                                                  uint64
		Rest                                                  []rlp.RawValue `rlp:"tail"`
	}
	if err := decodeWithLimit(encoded, MaxHeaderSize, &fields); err != nil {
		return HeaderLink{}, wrapMalformed("header", err)
	}
	return HeaderLink{fields.ParentHash, fields.Difficulty, fields.Number, fields.Time}, nil
}

// ExplainSourceError returns the error for a block that a full node or an archive has supplied, and that has failed with
// err. If a later fork can be the cause, the result matches ErrUpgradeRequired. Do not use it for a peer's data.
func ExplainSourceError(blockTime uint64, err error) error {
	if err == nil || blockTime <= KnownForkTime || errors.Is(err, ErrUpgradeRequired) {
		return err
	}
	return fmt.Errorf("%w, unless the source is faulty: %w", ErrUpgradeRequired, err)
}

// VerifySourceBlock is VerifyBlock with the errors of ExplainSourceError.
func VerifySourceBlock(block Block) (*types.Header, error) {
	header, err := VerifyBlock(block)
	if err != nil {
		link, _ := DecodeHeaderLink(block.Header) // Without a time, err remains.
		return nil, ExplainSourceError(link.Time, err)
	}
	return header, nil
}
