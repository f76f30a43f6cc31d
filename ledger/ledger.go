// Package ledger verifies Ethereum headers, bodies and receipts of every fork,
// and converts them from and to go-ethereum's types.
//
// A block consists of three RLP values:
//
//	header   = the consensus encoding; its Keccak-256 is the block hash
//	body     = [[transaction, ...], [ommer, ...]]
//	         | [[transaction, ...], [ommer, ...], [withdrawal, ...]]
//	receipts = [[type, status-or-post-state, cumulative-gas, [log, ...]], ...]
//	log      = [address, [topic, ...], data]
//
// A legacy transaction is an RLP list. A typed transaction is an RLP string
// that starts with its type, 0x01 to 0x7f. A body has a withdrawal list if and
// only if its header has a withdrawals root. Receipts carry no bloom; the
// verifier recomputes it.
//
// Exactly one byte string verifies as the body of a header, and exactly one as
// its receipts. Verification proves that the header commits to the bytes. It
// does not execute transactions, and the caller must authenticate the header's
// hash. Roots are computed from the encoded items, so transactions and receipts
// of unknown types verify. Decoding them gives ErrUpgradeRequired.
//
// A Layout verifies a piece one segment at a time, and VerifyItems one item at a time.
//
// All functions are safe for concurrent use, and none modifies its arguments or,
// unless it says so, retains them.
package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
)

const (
	// MaxPieceSize limits a body, in bytes, and receipts unless their block has used enough gas
	// for more. It is 4 times the block size limit of EIP-7934.
	MaxPieceSize = 32 << 20
	// MaxBlockSize limits a body and its receipts together. It bounds the memory that
	// one reply or record can take. Logs of this size cost 536 million gas.
	MaxBlockSize = 2 * MaxPieceSize
	// MaxHeaderSize limits a header, in bytes. Mainnet headers are under 1 KiB;
	// proof-of-authority chains also list their validators in the header.
	MaxHeaderSize = 16 << 10
	// MaxItemCount limits the transactions, withdrawals or receipts of a block.
	// It bounds the time spent on a forged list of millions of tiny items. This
	// many transactions of 21,000 gas need 5.5 billion gas.
	MaxItemCount = 1 << 18
)

var (
	// ErrMalformed reports bytes that are not a canonical encoding or that
	// exceed a limit.
	ErrMalformed = errors.New("malformed")
	// ErrMismatch reports well-formed bytes to which the header does not commit.
	ErrMismatch = errors.New("header mismatch")
	// ErrUpgradeRequired reports a block of a fork that this version does not
	// know: it has an unknown header field, transaction type or receipt type.
	ErrUpgradeRequired = errors.New("upgrade required")
	// ErrUnknownLayout reports a receipt of an unknown type whose fields are not
	// those of the known types, so that its root cannot be computed. A later fork
	// and a forger can both produce one. Such an error also matches ErrMalformed.
	ErrUnknownLayout = errors.New("unknown receipt layout, which may need an upgrade")
)

// Hash is a 32-byte digest.
type Hash = common.Hash

// Block holds the canonical encodings of the three pieces of a block.
type Block struct {
	Header, Body, Receipts []byte
}

// Size returns the total length of the three pieces, in bytes.
func (b Block) Size() int {
	return len(b.Header) + len(b.Body) + len(b.Receipts)
}

// HashHeader returns the block hash of an encoded header.
func HashHeader(header []byte) Hash {
	return crypto.Keccak256Hash(header)
}

// DecodeHeader decodes a canonical header. The result's Number fits in uint64.
func DecodeHeader(encoded []byte) (*types.Header, error) {
	header := new(types.Header)
	if err := decodeWithLimit(encoded, MaxHeaderSize, header); err != nil {
		return nil, cmp.Or(checkHeaderFieldCount(encoded), wrapMalformed("header", err))
	}
	if !header.Number.IsUint64() {
		return nil, wrapMalformed("header", fmt.Errorf("block number has %d bits, limit is 64", header.Number.BitLen()))
	}
	return header, nil
}

func checkHeaderFieldCount(encoded []byte) error {
	fields, _ := unwrapList(encoded) // Invalid RLP has no fields.
	knownCount := reflect.TypeFor[types.Header]().NumField()
	if count, err := rlp.CountValues(fields); err == nil && count > knownCount {
		return fmt.Errorf("%w: header has %d fields, this version knows %d", ErrUpgradeRequired, count, knownCount)
	}
	return nil
}

// DecodeCommittedHeader is DecodeHeader for a header whose hash the caller has
// authenticated. Consensus accepted those bytes, so every error matches ErrUpgradeRequired.
func DecodeCommittedHeader(encoded []byte) (*types.Header, error) {
	header, err := DecodeHeader(encoded)
	if errors.Is(err, ErrMalformed) {
		return nil, fmt.Errorf("%w: header has an unknown format: %s", ErrUpgradeRequired, err.Error())
	}
	return header, err
}

// VerifyBlock decodes block.Header and verifies the body and the receipts
// against it.
func VerifyBlock(block Block) (*types.Header, error) {
	header, err := DecodeHeader(block.Header)
	if err != nil {
		return nil, err
	}
	if err := VerifyBodyAndReceipts(header, block); err != nil {
		return nil, err
	}
	return header, nil
}

// VerifyBodyAndReceipts verifies both pieces against header. ErrUnknownLayout
// becomes ErrUpgradeRequired if the verified body shows an unknown fork too.
func VerifyBodyAndReceipts(header *types.Header, block Block) error {
	if size := len(block.Body) + len(block.Receipts); size > MaxBlockSize {
		return wrapMalformed("block", fmt.Errorf("body and receipts have %d bytes, limit is %d", size, MaxBlockSize))
	}
	if err := VerifyBody(header, block.Body); err != nil {
		return err
	}
	err := VerifyReceipts(header, block.Receipts)
	if errors.Is(err, ErrUnknownLayout) {
		if _, bodyErr := DecodeBody(block.Body); errors.Is(bodyErr, ErrUpgradeRequired) {
			return bodyErr
		}
	}
	return err
}

func decodeWithLimit(encoded []byte, limit int, value any) error {
	if err := checkSize(encoded, limit); err != nil {
		return err
	}
	return rlp.DecodeBytes(encoded, value)
}

func checkSize(encoded []byte, limit int) error {
	if len(encoded) > limit {
		return fmt.Errorf("size is %d bytes, limit is %d", len(encoded), limit)
	}
	return nil
}

func wrapMalformed(pieceName string, err error) error {
	return fmt.Errorf("%w %s: %w", ErrMalformed, pieceName, err)
}

func checkRoot(rootName string, computed, expected Hash) error {
	if computed != expected {
		return fmt.Errorf("%w: %s is %s, expected %s", ErrMismatch, rootName, computed, expected)
	}
	return nil
}
