package lookup

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
)

// The outcomes of a lookup that yields no piece.
var (
	ErrNotYetAvailable = errors.New("not yet available")
	ErrUnavailable     = errors.New("unavailable")
	ErrNotFound        = errors.New("no block has this hash")
)

// AbsenceError ends a fetch whose hash no block of a checkpoint has. If the checkpoint is fresh,
// it matches ErrNotFound and ErrNotYetAvailable. Otherwise it matches ErrUnavailable.
type AbsenceError struct {
	// Envelope has the checkpoint and the proof.
	Envelope content.Envelope
	Cause    error
}

func (e *AbsenceError) Error() string { return e.Cause.Error() }
func (e *AbsenceError) Unwrap() error { return e.Cause }

var errUnplaced = fmt.Errorf("%w: the block is committed but has not reached its owners", ErrNotYetAvailable)

// CheckpointKey names a block that cannot exist. Every reply carries a checkpoint, so a lookup for it collects those alone.
var CheckpointKey = content.Key{Kind: content.KindHeader, Reference: content.ByNumber(math.MaxUint64)}

const (
	// QuorumSize peers must show a valid checkpoint before the newest of
	// them is taken as the mesh's.
	QuorumSize = 3
	// maxPendingLag is how far behind the newest checkpoint the proof of a
	// pending block may be. It exceeds the 15 s at which checkpoints are renewed.
	maxPendingLag = 20 * time.Second
	// The first round ignores the holders of an aging checkpoint, so only conclusiveRoundCount rounds show that there is none.
	conclusiveRoundCount = 2
)

// verdict decides when a fetch ends without a piece.
type verdict struct {
	key content.Key
	// absence is the newest evidence with an absence proof, or nil.
	absence *content.Evidence
	// witnesses are the first peers that showed a valid checkpoint.
	witnesses []uint64
	// waivedWitnessCount lowers QuorumSize.
	waivedWitnessCount int
	// hasAskedAll is true once a whole round is over. The fastest peers may all
	// replay an old checkpoint, so only then is one that is not fresh believed.
	hasAskedAll bool
	// hasMajority is true once most of a client's gateways have shown their checkpoints.
	hasMajority     bool
	hasHolder       bool
	isOutsideAnchor bool
}

// addWitness notes evidence, which has a checkpoint, of the peer or gateway with the given ID.
func (v *verdict) addWitness(id uint64, evidence *content.Evidence) {
	if !v.hasWitnesses() && !slices.Contains(v.witnesses, id) {
		v.witnesses = append(v.witnesses, id)
	}
	if evidence.AbsenceProof != nil && (v.absence == nil || cmp.Or(
		cmp.Compare(evidence.SignerGeneration, v.absence.SignerGeneration), evidence.Checkpoint.Version().Compare(v.absence.Checkpoint.Version())) > 0) {
		v.absence = evidence
	}
}

func (v *verdict) hasWitnesses() bool {
	return len(v.witnesses)+v.waivedWitnessCount >= QuorumSize
}

// isRecent reports whether every node can resolve the block's number itself.
func isRecent(evidence *content.Evidence) bool {
	return evidence.Checkpoint != nil &&
		evidence.Number+recentBlockCount >= evidence.Checkpoint.Size+commitment.TileSize
}

// isCurrent reports whether evidence may be used. The proof of a pending block expires, because a
// later checkpoint may have replaced the block. Only a fresh checkpoint can tell which block has a number.
func (v *verdict) isCurrent(evidence *content.Evidence, newest view) bool {
	switch _, isByNumber := v.key.Reference.Number(); {
	case evidence.IsFinalized():
		return true
	case newest.getLag(evidence.Checkpoint) > maxPendingLag || isRevoked(evidence, newest.Checkpoint):
		return false
	case newest.isFresh():
		return newest.isWithinAge(evidence.Checkpoint, maxPendingLag) || v.hasWitnesses() && (v.hasAskedAll || v.hasMajority)
	default:
		return !isByNumber && v.hasWitnesses() && v.hasAskedAll
	}
}

// isRevoked reports whether newest may have replaced the non-final block of evidence, or some of its confirmations.
func isRevoked(evidence *content.Evidence, newest *commitment.Checkpoint) bool {
	switch older := evidence.Checkpoint; {
	case evidence.Number >= older.CountSharedBlocks(newest):
		return true
	case evidence.IsUnconfirmed():
		return older.BlockCount() > newest.BlockCount()
	default:
		return evidence.Number >= newest.CommittedCount()
	}
}

// isAbsent reports whether no block of newest has the key's hash. A proof under an
// earlier checkpoint shows that too, if newest lists every block that it adds.
func (v *verdict) isAbsent(newest view) bool {
	return v.absence != nil && v.absence.SignerGeneration == newest.signerGeneration &&
		v.absence.Checkpoint.CountSharedBlocks(newest.Checkpoint) >= newest.CommittedCount() && !v.isUnconfirmed(newest.Checkpoint)
}

// isBeyond reports whether checkpoint shows that the key is not committed yet.
func (v *verdict) isBeyond(checkpoint *commitment.Checkpoint) bool {
	number, isByNumber := v.key.Reference.Number()
	if v.key.Kind == content.KindTile {
		return number >= checkpoint.Size/commitment.TileSize
	}
	return isByNumber && number >= checkpoint.CommittedCount()
}

// isNonFinal reports whether the key is a number that checkpoint does not finalize.
func (v *verdict) isNonFinal(checkpoint *commitment.Checkpoint) bool {
	number, isByNumber := v.key.Reference.Number()
	return v.isBeyond(checkpoint) || isByNumber && number >= checkpoint.Size
}

// isUnconfirmed reports whether the key is a hash that checkpoint lists as unconfirmed.
func (v *verdict) isUnconfirmed(checkpoint *commitment.Checkpoint) bool {
	hash, isByHash := v.key.Reference.Hash()
	return isByHash && checkpoint.IsUnconfirmed(hash)
}

// explainUnplaced returns the error for an unconfirmed block that no owner has.
func (v *verdict) explainUnplaced(newest view) error {
	if newest.isFresh() {
		return errUnplaced
	}
	return fmt.Errorf("%w: %s", ErrUnavailable, v.explainFailure(newest))
}

// checkCommitment returns ErrNotYetAvailable if a fresh checkpoint does not have the key.
func (v *verdict) checkCommitment(newest view) error {
	switch {
	case !v.hasWitnesses():
		return nil
	case newest.isFresh() && v.isAbsent(newest):
		return v.attachProof(fmt.Errorf("%w: %w as of %s", ErrNotYetAvailable, ErrNotFound, time.UnixMilli(newest.Time).UTC().Format(time.RFC3339)))
	case newest.isFresh() && v.isBeyond(newest.Checkpoint) || v.hasAskedAll && v.key == CheckpointKey:
		return fmt.Errorf("%w: the newest checkpoint commits to %d blocks", ErrNotYetAvailable, newest.CommittedCount())
	default:
		return nil
	}
}

func (v *verdict) attachProof(err error) error {
	if v.absence == nil {
		return err
	}
	return &AbsenceError{content.Envelope{Checkpoint: v.absence.Checkpoint.Encode(), AbsenceProof: v.absence.AbsenceProof}, err}
}

// checkExhaustedRound returns the error that ends a fetch after roundCount rounds found no
// holder, or nil if the fetch should continue.
func (v *verdict) checkExhaustedRound(roundCount int, newest view) error {
	v.hasAskedAll = true
	if v.hasHolder || !v.hasWitnesses() || v.key == CheckpointKey {
		return nil
	}
	switch isConclusive := roundCount >= conclusiveRoundCount || newest.isWithinAge(newest.Checkpoint, maxPendingLag); {
	case !isConclusive:
		return nil
	case v.isUnconfirmed(newest.Checkpoint):
		return v.explainUnplaced(newest)
	case !newest.isFresh() && (v.isAbsent(newest) || v.isNonFinal(newest.Checkpoint)):
		return v.attachProof(fmt.Errorf("%w: %s", ErrUnavailable, v.explainFailure(newest)))
	default:
		return nil
	}
}

// explainFailure names the most likely reason why the piece is unavailable.
func (v *verdict) explainFailure(newest view) string {
	_, isByHash := v.key.Reference.Hash()
	switch {
	case v.hasHolder:
		return "no holder delivered a payload that verifies"
	case v.isOutsideAnchor:
		return content.ErrOutsideAnchor.Error()
	case len(v.witnesses) == 0:
		return "no node answered with a valid checkpoint or proof"
	case !newest.isFresh() && (isByHash || v.isBeyond(newest.Checkpoint)):
		return "the block may exist: " + newest.explainStaleness()
	case !newest.isFresh() && v.isNonFinal(newest.Checkpoint):
		return "the block is not final and may have been replaced: " + newest.explainStaleness()
	case v.isBeyond(newest.Checkpoint) || v.isAbsent(newest):
		return fmt.Sprintf("%d nodes showed a valid checkpoint, expected at least %d", len(v.witnesses), QuorumSize)
	case isByHash:
		return "no node that answered holds it or proved its absence"
	default:
		return "no node that answered holds it"
	}
}
