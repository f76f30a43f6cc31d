package client

import (
	"maps"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// maxBackfillCount is the longest gap, and the deepest reorganization, that a subscription fills. It covers two epochs.
const maxBackfillCount = 64

// headChain is the chain that a subscriber takes to be canonical: its heads, and the ancestors of the first one.
type headChain struct {
	// hashes has the known blocks up to lastNumber. It is empty before the first head.
	hashes     map[uint64]ledger.Hash
	lastNumber uint64
	// finalCount leading blocks of the chain cannot be replaced.
	finalCount uint64
}

func getParentHash(piece *content.Piece) ledger.Hash {
	header, _ := ledger.DecodeCommittedHeader(piece.Header) // Verification has decoded it.
	return header.ParentHash
}

// isNewHead reports whether latest extends or contradicts the chain. It is an
// earlier block for as long as a checkpoint omits unconfirmed hashes.
func (h *headChain) isNewHead(latest *content.Piece) bool {
	hash, isKnown := h.hashes[latest.Number]
	return len(h.hashes) == 0 || latest.Number > h.lastNumber || isKnown && hash != latest.Hash
}

// needsParent reports whether the subscriber may lack the parent of piece.
func (h *headChain) needsParent(piece *content.Piece) bool {
	isInRange := piece.Number <= h.lastNumber+maxBackfillCount && piece.Number+maxBackfillCount > h.lastNumber
	return len(h.hashes) > 0 && isInRange && piece.Number > h.finalCount && h.hashes[piece.Number-1] != getParentHash(piece)
}

// addHead makes head, a block of checkpoint, the end of the chain. checkpoint is nil with a pinned root.
func (h *headChain) addHead(head *content.Piece, checkpoint *commitment.Checkpoint) {
	maps.DeleteFunc(h.hashes, func(number uint64, _ ledger.Hash) bool {
		return number > head.Number || number+maxBackfillCount < head.Number
	})
	if h.hashes[head.Number], h.lastNumber = head.Hash, head.Number; head.Number > 0 {
		h.hashes[head.Number-1] = getParentHash(head)
	}
	if checkpoint == nil {
		return
	}
	h.finalCount = min(checkpoint.Size, head.Number+1)
	for number := checkpoint.CommittedCount(); number < head.Number && checkpoint.IsUnconfirmed(head.Hash); number++ {
		h.hashes[number], _ = checkpoint.GetUnconfirmedHash(number)
	}
}
