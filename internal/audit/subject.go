package audit

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// fetchTimeouts are those of the attempts to fetch a record before the audit gives
// up. The second lets a large block arrive on a busy downlink.
var fetchTimeouts = []time.Duration{5 * time.Second, 20 * time.Second}

// holding is what a census knows about one member's copy of one subject.
type holding uint8

const (
	holdingUnasked holding = iota
	holdingPending
	holdingMissing
	// holdingHeld means that the member has signed a storage proof, which has not been found wrong.
	holdingHeld
)

// subject is a block or a tile under audit.
type subject struct {
	isTile bool
	// number is the block number or the tile index.
	number uint64
	// hash is zero for a tile, and for a block whose tile is missing.
	hash ledger.Hash
	id   content.ID
	// canonical is set if the bytes are known before the challenges, as for a tile.
	canonical record.Canonical
	// holdings is keyed by index into the view's members.
	holdings map[int]holding
	// isUnverified means that the bytes could not be read, so that copyCount counts unverified proofs.
	isUnverified bool
	// copyCount is the holders that are independent.
	copyCount int
	// unansweredCount is the possible holders that have not answered, but are not known to be down.
	unansweredCount int
	// hasDependentCopies means that further confirmed holders are not independent.
	hasDependentCopies bool
	// isCrowded means that nodes of a crowd are among the record's closest.
	isCrowded bool
	// isCoreIncomplete means that too many nodes whose core covers the record lack it.
	isCoreIncomplete bool
	// isReduced means that no node within reach has room for a further copy.
	isReduced bool
}

func newBlockSubject(number uint64, hash ledger.Hash) *subject {
	return &subject{number: number, hash: hash, id: content.BlockID(hash)}
}

func newTileSubject(index uint64, hashes []ledger.Hash) *subject {
	tile := &subject{isTile: true, number: index, id: content.TileID(index)}
	if hashes != nil {
		tile.canonical = record.Canonical{commitment.AppendHashes(nil, hashes)}
	}
	return tile
}

// isIdentified is false for a block whose tile could not be fetched.
func (s *subject) isIdentified() bool { return s.isTile || s.hash != ledger.Hash{} }

func measureCanonical(canonical record.Canonical) (size int) {
	for _, piece := range canonical {
		size += len(piece)
	}
	return size
}

// fetchPiece returns nil if the piece is not retrievable. It makes no further
// attempt if nearly every request was answered and no answer came from a holder.
// Its only error is client.ErrUpgradeRequired.
func (a *Auditor) fetchPiece(ctx context.Context, kind content.Kind, reference content.Reference) (*content.Piece, error) {
	for _, timeout := range fetchTimeouts {
		stepCounts := map[fetch.Step]int{}
		attemptContext, cancel := context.WithTimeout(client.WithTrace(ctx, func(event client.TraceEvent) { stepCounts[event.Step]++ }), timeout)
		piece, err := a.mesh.Fetch(attemptContext, kind, reference)
		cancel()
		if errors.Is(err, client.ErrUpgradeRequired) {
			return nil, err
		}
		if err == nil || errors.Is(err, client.ErrNotFound) || isSearchConclusive(stepCounts) {
			return piece, nil
		}
	}
	return nil, nil
}

// fetchCanonical is the blockReader that reads the mesh.
func (a *Auditor) fetchCanonical(ctx context.Context, block *subject) (record.Canonical, error) {
	piece, err := a.fetchPiece(ctx, content.KindBlock, content.ByHash(block.hash))
	if piece == nil {
		return nil, err
	}
	return record.GetCanonicalBlock(piece.Block), nil
}

func isSearchConclusive(stepCounts map[fetch.Step]int) bool {
	// Fewer answers than these suggest a saturated link rather than a missing record.
	const minAnswerCount, minAnswerPercent = 32, 90
	answerCount := stepCounts[client.StepReferred]
	return stepCounts[client.StepHolds]+stepCounts[client.StepBusy] == 0 &&
		answerCount >= minAnswerCount && 100*answerCount >= minAnswerPercent*stepCounts[client.StepAsked]
}
