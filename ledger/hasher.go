package ledger

import (
	"sync"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
)

// hasher holds the reusable buffers of one verification. Their sizes do not
// depend on the size of the input.
type hasher struct {
	state  crypto.KeccakState
	digest Hash
	// nodeStack holds the content of the unfinished trie nodes, root first.
	nodeStack     []byte
	nodePrefix    []byte
	receiptPrefix []byte
	blockBloom    types.Bloom
}

var hasherPool = sync.Pool{New: func() any { return &hasher{state: crypto.NewKeccakState()} }}

// hashBytes returns the Keccak-256 of the concatenation of parts.
func (h *hasher) hashBytes(parts ...[]byte) Hash {
	h.state.Reset()
	for _, part := range parts {
		_, _ = h.state.Write(part) // A hash.Hash never returns an error.
	}
	_, _ = h.state.Read(h.digest[:])
	return h.digest
}
