package network

import (
	"fmt"

	"github.com/nuvola-mesh/nuvola/commitment"
)

// TransactionIndex is the setting with which the signers sign the roots of package index.
type TransactionIndex struct {
	// FromBlock is the first block that the index covers.
	FromBlock uint64 `json:"from_block"`
}

// Covers reports whether the index is on, and includes block number. t may be nil.
func (t *TransactionIndex) Covers(number uint64) bool { return t != nil && number >= t.FromBlock }

func (t *TransactionIndex) checkFields() error {
	if t != nil && t.FromBlock > commitment.MaxSize {
		return fmt.Errorf("transaction_index.from_block is %d, expected at most %d", t.FromBlock, commitment.MaxSize)
	}
	return nil
}
