package fetch

import (
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// minWitnessCount peers must show a valid checkpoint before the newest of
	// them is taken as the mesh's.
	minWitnessCount = 3
	// maxCheckpointAge keeps "not yet available" true for blocks under 2 minutes
	// old only: a block waits 60 s for its confirmations, and a signer may sign
	// a view that is commitment.MaxSignerLag old.
	maxCheckpointAge = time.Minute - commitment.MaxSignerLag
	// maxPendingLag is how far behind the newest checkpoint the proof of a
	// pending block may be. It exceeds the 15 s at which checkpoints are renewed.
	maxPendingLag = 20 * time.Second
	// The newest youngBlockCount committed blocks of a growing ledger are under
	// 2 minutes old, and may still be on their way to their owners.
	youngBlockCount = 2
	// checkpointDelay is how long a new block's hash takes to reach every node in a checkpoint.
	checkpointDelay = 2 * time.Second
	// An unknown hash is judged by its absenceOwnerCount closest peers, after
	// absenceRoundCount rounds have also asked the peers beyond them.
	absenceOwnerCount = 2 * network.SavedCopies
	absenceRoundCount = 2
)

// verdict decides when a fetch ends without a piece. It does no I/O.
type verdict struct {
	key   content.Key
	start time.Time
	// witnesses are the first peers that showed a valid checkpoint.
	witnesses []uint64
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
	return len(v.witnesses) >= minWitnessCount
}

func getAge(checkpoint *commitment.Checkpoint, now time.Time) time.Duration {
	return now.Sub(time.UnixMilli(checkpoint.Time))
}

// isRecent reports whether every node can resolve the block's number itself.
func isRecent(evidence *content.Evidence) bool {
	return evidence.Checkpoint != nil &&
		evidence.Number+recentBlockCount >= evidence.Checkpoint.Size+commitment.TileSize
}

// isCurrent reports whether evidence may be used. The proof of a pending block
// expires, because a later checkpoint may have replaced the block.
func (v *verdict) isCurrent(evidence *content.Evidence, newest *commitment.Checkpoint, now time.Time) bool {
	if evidence.IsFinalized() {
		return true
	}
	return getAge(evidence.Checkpoint, time.UnixMilli(newest.Time)) <= maxPendingLag &&
		(getAge(evidence.Checkpoint, now) <= maxPendingLag || v.hasWitnesses() && v.hasAskedAll)
}

// isBeyond reports whether checkpoint shows that the key is not committed yet.
func (v *verdict) isBeyond(checkpoint *commitment.Checkpoint) bool {
	if hash, ok := v.key.Reference.Hash(); ok {
		return checkpoint.IsUnconfirmed(hash)
	}
	number, _ := v.key.Reference.Number()
	if v.key.Kind == content.KindTile {
		return number >= checkpoint.Size/commitment.TileSize
	}
	return number >= checkpoint.CommittedCount()
}

func (v *verdict) isFresh(newest *commitment.Checkpoint, now time.Time) bool {
	return v.hasWitnesses() && getAge(newest, now) <= maxCheckpointAge
}

// checkCommitment returns ErrNotYetAvailable if a fresh checkpoint precedes the key.
func (v *verdict) checkCommitment(newest *commitment.Checkpoint, now time.Time) error {
	if v.isFresh(newest, now) && v.isBeyond(newest) || v.hasWitnesses() && v.hasAskedAll && v.key == checkpointKey {
		return fmt.Errorf("%w: the newest checkpoint commits to %d blocks", ErrNotYetAvailable, newest.CommittedCount())
	}
	return nil
}

// checkExhaustedRound returns the error that ends a fetch after roundCount
// rounds found no holder, or nil if the fetch should continue.
func (v *verdict) checkExhaustedRound(roundCount int, exhausted *Search, resolution *content.Evidence, newest *commitment.Checkpoint, now time.Time) error {
	v.hasAskedAll = true
	if v.hasHolder || !v.hasWitnesses() || v.key == checkpointKey {
		return nil
	}
	isGrowing := v.isFresh(newest, now) && len(newest.Unconfirmed) > 0
	if resolution != nil {
		if isGrowing && v.key.Kind != content.KindTile && resolution.Number+youngBlockCount >= newest.CommittedCount() {
			return fmt.Errorf("%w: the block is committed but has not reached its owners", ErrNotYetAvailable)
		}
		return nil
	}
	hash, isByHash := v.key.Reference.Hash()
	switch {
	case roundCount < absenceRoundCount:
		return nil
	case v.isBeyond(newest):
		return fmt.Errorf("%w: %s", ErrUnavailable, v.explainFailure(newest, now))
	case !isByHash || isGrowing && now.Sub(v.start) < checkpointDelay:
		return nil
	case exhausted.isAbsentAtOwners(content.BlockID(hash).Position(), absenceOwnerCount, network.SavedCopies):
		return fmt.Errorf("%w: %w", ErrUnavailable, ErrNotFound)
	default:
		return nil
	}
}

// explainFailure names the most likely reason why the piece is unavailable.
func (v *verdict) explainFailure(newest *commitment.Checkpoint, now time.Time) string {
	switch {
	case v.hasHolder:
		return "no holder delivered a payload that verifies"
	case v.isOutsideAnchor:
		return content.ErrOutsideAnchor.Error()
	case len(v.witnesses) == 0:
		return "no node answered with a valid checkpoint or proof"
	case v.isBeyond(newest):
		return fmt.Sprintf("the newest checkpoint commits to %d blocks and is %v old, so it cannot tell whether the block exists by now",
			newest.CommittedCount(), getAge(newest, now).Round(time.Second))
	default:
		return "no node that answered holds it"
	}
}
