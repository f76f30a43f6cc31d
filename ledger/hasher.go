package ledger

import (
	"sync"

	"github.com/nuvola-mesh/nuvola/ledger/internal/keccak"
)

// hasher holds the reusable buffers of one verification. Items are processed in
// batches, so the buffers stay under 300 kB for any input.
type hasher struct {
	keccak *keccak.Hasher
	leaves leafBatch
	blooms bloomBatch
	// nodeStack holds the content of the unfinished trie nodes, root first.
	nodeStack   []byte
	encodedNode []byte
}

var hasherPool = sync.Pool{New: func() any { return &hasher{keccak: keccak.NewHasher()} }}

// releaseHasher returns h to the pool without references to the caller's input.
func releaseHasher(h *hasher) {
	h.nodeStack = h.nodeStack[:0]
	h.leaves.resetBatch()
	h.blooms.resetBatch()
	hasherPool.Put(h)
}
