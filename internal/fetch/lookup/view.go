package lookup

import (
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
)

const (
	// maxOmittedAge is the age of the oldest block that a checkpoint can omit at its own time.
	maxOmittedAge = commitment.PendingAge + commitment.MaxSignerLag
	// maxCheckpointAge is the age up to which a checkpoint omits only blocks under 2 minutes old.
	maxCheckpointAge = 2*time.Minute - maxOmittedAge
	// maxClockLag is how far a checkpoint may be dated after the wall clock: 30 s for
	// a slow clock, and 10 s by which signers let a bridge postdate it.
	maxClockLag = 40 * time.Second
	// The monotonic clock may gain one part in driftDivisor on the signers' clocks.
	driftDivisor = 100
)

// view is the newest checkpoint of a Memory, with the evidence of its
// age at one instant. Its methods require a checkpoint.
type view struct {
	*commitment.Checkpoint
	// now is the wall clock, which can be wrong.
	now time.Time
	// minAge is a lower bound of the age that does not depend on the wall clock.
	minAge time.Duration
	// peerAge is the age by the median of the peers' clocks, or 0.
	peerAge time.Duration
	// signerGeneration is that of the checkpoint's evidence.
	signerGeneration int
}

// getLag returns how long before the newest checkpoint another was signed.
func (v view) getLag(checkpoint *commitment.Checkpoint) time.Duration {
	return time.UnixMilli(v.Time).Sub(time.UnixMilli(checkpoint.Time))
}

func (v view) getWallClockAge() time.Duration { return v.now.Sub(time.UnixMilli(v.Time)) }

// isWithinAge reports whether checkpoint is known to be at most maxAge old.
func (v view) isWithinAge(checkpoint *commitment.Checkpoint, maxAge time.Duration) bool {
	return v.getWallClockAge() >= -maxClockLag && max(v.getWallClockAge(), v.minAge, v.peerAge) <= maxAge-v.getLag(checkpoint)
}

// isFresh reports whether the view can tell which blocks exist.
func (v view) isFresh() bool { return v.isWithinAge(v.Checkpoint, maxCheckpointAge) }

// explainStaleness says why the view is not fresh.
func (v view) explainStaleness() string {
	age := v.getWallClockAge()
	switch {
	case age < -maxClockLag:
		return fmt.Sprintf("this device's clock is slow: the newest checkpoint is dated %.0f s after it, so its age is unknown", -age.Seconds())
	case v.minAge > maxCheckpointAge:
		return fmt.Sprintf("the newest checkpoint is %.0f s old, above the limit of %.0f s: publishing has stopped after %d blocks",
			max(age, v.minAge).Seconds(), maxCheckpointAge.Seconds(), v.CommittedCount())
	case age <= maxCheckpointAge:
		return fmt.Sprintf("the newest checkpoint is %.0f s old by the nodes' clocks, above the limit of %.0f s: publishing has stopped after %d blocks, and this device's clock is slow",
			v.peerAge.Seconds(), maxCheckpointAge.Seconds(), v.CommittedCount())
	default:
		return fmt.Sprintf("the newest checkpoint is %.0f s old, above the limit of %.0f s: publishing has stopped after %d blocks, or this device's clock is fast",
			age.Seconds(), maxCheckpointAge.Seconds(), v.CommittedCount())
	}
}
