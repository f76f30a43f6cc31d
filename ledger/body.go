package ledger

import (
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/ledger/internal/keccak"
)

// maxTransactionType is the largest type of EIP-2718. Larger first bytes are
// RLP prefixes, which would make typed and legacy encodings ambiguous.
const maxTransactionType = 0x7f

// isUnknownType reports whether a later fork may define the transaction and receipt type.
func isUnknownType(transactionType uint64) bool {
	return transactionType > types.SetCodeTxType && transactionType <= maxTransactionType
}

// BodyRoots holds the header fields that commit to a body.
type BodyRoots struct {
	Transactions, Ommers Hash
	// Withdrawals is meaningful only if HasWithdrawals is true.
	Withdrawals Hash
	// HasWithdrawals is true if the body has a withdrawal list, even an empty one.
	HasWithdrawals bool
}

// VerifyBody checks that body is the canonical body of header. The error
// matches ErrMalformed or ErrMismatch.
func VerifyBody(header *types.Header, body []byte) error {
	roots, err := ComputeBodyRoots(body)
	if err != nil {
		return err
	}
	if err := checkRoot("transactions root", roots.Transactions, header.TxHash); err != nil {
		return err
	}
	return roots.checkTrailer(header)
}

// checkTrailer compares the roots of the fields after the transactions with header.
func (roots *BodyRoots) checkTrailer(header *types.Header) error {
	if err := checkRoot("ommers hash", roots.Ommers, header.UncleHash); err != nil {
		return err
	}
	switch {
	case header.WithdrawalsHash == nil && roots.HasWithdrawals:
		return fmt.Errorf("%w: body has a withdrawal list, header has no withdrawals root", ErrMismatch)
	case header.WithdrawalsHash == nil:
		return nil
	case !roots.HasWithdrawals:
		return fmt.Errorf("%w: body has no withdrawal list, header has a withdrawals root", ErrMismatch)
	}
	return checkRoot("withdrawals root", roots.Withdrawals, *header.WithdrawalsHash)
}

// ComputeBodyRoots returns the values that a header must have for body to
// verify. The error matches ErrMalformed.
func ComputeBodyRoots(body []byte) (BodyRoots, error) {
	h := hasherPool.Get().(*hasher)
	defer releaseHasher(h)
	roots, err := h.hashBody(body)
	if err != nil {
		return BodyRoots{}, wrapMalformed("body", err)
	}
	return roots, nil
}

func (h *hasher) hashBody(body []byte) (roots BodyRoots, err error) {
	transactions, trailer, err := Transactions.unwrapItems(body)
	if err != nil {
		return roots, err
	}
	if roots, err = h.hashTrailer(trailer); err != nil {
		return roots, err
	}
	if roots.Transactions, err = h.hashList(transactions, splitTransaction, nil); err != nil {
		return roots, fmt.Errorf("transactions: %w", err)
	}
	return roots, nil
}

// hashTrailer returns the roots of the fields after the transactions.
func (h *hasher) hashTrailer(trailer []byte) (roots BodyRoots, err error) {
	ommers, withdrawals, err := splitEncodedList(trailer)
	if err != nil {
		return roots, fmt.Errorf("ommers: %w", err)
	}
	roots.HasWithdrawals = len(withdrawals) > 0
	if roots.HasWithdrawals {
		if roots.Withdrawals, err = h.hashWithdrawals(withdrawals); err != nil {
			return roots, fmt.Errorf("withdrawals: %w", err)
		}
	}
	roots.Ommers = h.keccak.HashMessage(keccak.Message{Suffix: ommers})
	return roots, nil
}

func (h *hasher) hashWithdrawals(encoded []byte) (Hash, error) {
	withdrawals, err := unwrapList(encoded)
	if err != nil {
		return Hash{}, err
	}
	return h.hashList(withdrawals, splitWithdrawal, nil)
}

// splitTransaction implements splitFunc. The trie does not commit to the string
// prefix around a typed transaction, so a legacy transaction wrapped in a string
// has the same root and must be rejected here.
func splitTransaction(items []byte) (keccak.Message, []byte, error) {
	kind, content, rest, err := rlp.Split(items)
	switch {
	case err != nil:
		return keccak.Message{}, nil, err
	case kind == rlp.List:
		return keccak.Message{Suffix: items[:len(items)-len(rest)]}, rest, nil
	case len(content) < 2:
		return keccak.Message{}, nil, errors.New("typed transaction has no payload")
	case content[0] == types.LegacyTxType || content[0] > maxTransactionType:
		return keccak.Message{}, nil, fmt.Errorf("transaction type is %#x, expected 0x1 to %#x", content[0], maxTransactionType)
	}
	return keccak.Message{Suffix: content}, rest, nil
}

// splitWithdrawal implements splitFunc.
func splitWithdrawal(items []byte) (keccak.Message, []byte, error) {
	encoded, rest, err := splitEncodedList(items)
	return keccak.Message{Suffix: encoded}, rest, err
}
