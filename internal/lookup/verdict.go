package lookup

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

// The outcomes of a lookup that yields no piece.
var (
	ErrNotYetAvailable = errors.New("not yet available")
	ErrUnavailable     = errors.New("unavailable")
	ErrNotFound        = errors.New("the owners of the hash answered and none has the block; absence cannot be proven")
)

var errUnplaced = fmt.Errorf("%w: the block is committed but has not reached its owners", ErrNotYetAvailable)

// CheckpointKey names a block that cannot exist. Every reply carries a checkpoint, so a lookup for it collects those alone.
var CheckpointKey = content.Key{Kind: content.KindHeader, Reference: content.ByNumber(math.MaxUint64)}

const (
	// minWitnessCount peers must show a valid checkpoint before the newest of
	// them is taken as the mesh's.
	minWitnessCount = 3
	// maxPendingLag is how far behind the newest checkpoint the proof of a
	// pending block may be. It exceeds the 15 s at which checkpoints are renewed.
	maxPendingLag = 20 * time.Second
	// checkpointDelay is how long a new block's hash takes to reach every node in a checkpoint.
	checkpointDelay = 2 * time.Second
	// An unknown hash is judged by its absenceOwnerCount closest peers, after
	// absenceRoundCount rounds have also asked the peers beyond them.
	absenceOwnerCount = 2 * network.SavedCopies
	absenceRoundCount = 2
)

// verdict decides when a fetch ends without a piece.
type verdict struct {
	key   content.Key
	start time.Time
	// witnesses are the first peers that showed a valid checkpoint.
	witnesses []uint64
	// waivedWitnessCount lowers minWitnessCount.
	waivedWitnessCount int
	// hasAskedAll is true once a whole round is over. The fastest peers may all
	// replay an old checkpoint, so only then is one that is not fresh believed.
	hasAskedAll     bool
	hasHolder       bool
	isOutsideAnchor bool
}

func (v *verdict) addWitness(peer wire.Contact) {
	if !v.hasWitnesses() && !slices.Contains(v.witnesses, peer.Position) {
		v.witnesses = append(v.witnesses, peer.Position)
	}
}

func (v *verdict) hasWitnesses() bool {
	return len(v.witnesses)+v.waivedWitnessCount >= minWitnessCount
}

// isRecent reports whether every node can resolve the block's number itself.
func isRecent(evidence *content.Evidence) bool {
	return evidence.Checkpoint != nil &&
		evidence.Number+recentBlockCount >= evidence.Checkpoint.Size+commitment.TileSize
}

// isCurrent reports whether evidence may be used. The proof of a pending block
// expires, because a later checkpoint may have replaced the block.
func (v *verdict) isCurrent(evidence *content.Evidence, newest view) bool {
	if evidence.IsFinalized() {
		return true
	}
	return newest.getLag(evidence.Checkpoint) <= maxPendingLag && !isRevoked(evidence, newest.Checkpoint) &&
		(newest.isWithinAge(evidence.Checkpoint, maxPendingLag) || v.hasWitnesses() && v.hasAskedAll)
}

// isRevoked reports whether newest shows a reorganization of the non-final block of evidence.
func isRevoked(evidence *content.Evidence, newest *commitment.Checkpoint) bool {
	older := evidence.Checkpoint
	if evidence.IsUnconfirmed() {
		// The hash of a descendant proves the block too. After a reorganization to a shorter chain, older overstates the confirmations.
		return older.BlockCount() > newest.BlockCount() ||
			!slices.ContainsFunc(older.Unconfirmed[evidence.Number-older.CommittedCount():], newest.IsUnconfirmed)
	}
	return evidence.Number >= newest.CommittedCount() ||
		older.Size == newest.Size && older.PendingCount == newest.PendingCount && older.PendingRoot != newest.PendingRoot
}

// isBeyond reports whether checkpoint shows that the key is not committed yet.
func (v *verdict) isBeyond(checkpoint *commitment.Checkpoint) bool {
	number, isByNumber := v.key.Reference.Number()
	if v.key.Kind == content.KindTile {
		return number >= checkpoint.Size/commitment.TileSize
	}
	return isByNumber && number >= checkpoint.CommittedCount()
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

// checkCommitment returns ErrNotYetAvailable if a fresh checkpoint precedes the key.
func (v *verdict) checkCommitment(newest view) error {
	if v.hasWitnesses() && (newest.isFresh() && v.isBeyond(newest.Checkpoint) || v.hasAskedAll && v.key == CheckpointKey) {
		return fmt.Errorf("%w: the newest checkpoint commits to %d blocks", ErrNotYetAvailable, newest.CommittedCount())
	}
	return nil
}

// checkExhaustedRound returns the error that ends a fetch after roundCount
// rounds found no holder, or nil if the fetch should continue.
func (v *verdict) checkExhaustedRound(roundCount int, exhausted *search, resolution *content.Evidence, newest view) error {
	v.hasAskedAll = true
	if v.hasHolder || !v.hasWitnesses() || v.key == CheckpointKey {
		return nil
	}
	// The first round ignores the holders of an aging checkpoint.
	if v.isUnconfirmed(newest.Checkpoint) && (roundCount > 1 || newest.isWithinAge(newest.Checkpoint, maxPendingLag)) {
		return v.explainUnplaced(newest)
	}
	if resolution != nil && (resolution.IsFinalized() || !isRevoked(resolution, newest.Checkpoint)) {
		if v.key.Kind != content.KindTile && newest.isYoung(resolution.Number) {
			return errUnplaced
		}
		return nil
	}
	if roundCount < absenceRoundCount {
		return nil
	}
	return v.checkAbsence(exhausted, newest)
}

// checkAbsence returns the error for a key that no peer has proven, or nil if the fetch should continue.
func (v *verdict) checkAbsence(exhausted *search, newest view) error {
	hash, isByHash := v.key.Reference.Hash()
	// An owner with a stale checkpoint may never have been offered the block, so its
	// denial can end a fetch only as unavailable.
	isCounted := func(shown *commitment.Checkpoint) bool {
		return !newest.isFresh() || newest.isWithinAge(shown, maxCheckpointAge)
	}
	isDenied := isByHash && exhausted.isAbsentAtOwners(content.BlockID(hash).Position(), absenceOwnerCount, network.SavedCopies, isCounted)
	switch {
	case !newest.isFresh() && (isDenied || v.isBeyond(newest.Checkpoint)):
		return fmt.Errorf("%w: %s", ErrUnavailable, v.explainFailure(newest))
	// The delay also lets a client whose contacts all collude reach its seeds.
	case isDenied && newest.now.Sub(v.start) >= checkpointDelay:
		return fmt.Errorf("%w: %w", ErrUnavailable, ErrNotFound)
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
	case v.isBeyond(newest.Checkpoint):
		return fmt.Sprintf("%d nodes showed a valid checkpoint, expected at least %d", len(v.witnesses), minWitnessCount)
	default:
		return "no node that answered holds it"
	}
}
