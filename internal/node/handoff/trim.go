package handoff

import (
	"context"
	"iter"
	"maps"
	"math"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

const (
	// surplusDelay lets surplus accumulate, because each trim costs an exchange with every neighbor.
	surplusDelay = 2 * time.Minute
	// A trimmed copy that returns within returnWindow, and is surplus again at an age under
	// maxReturnAge, has a sender that cannot reach all holders. It stays, or the sender would repeat it forever.
	returnWindow = time.Hour
	maxReturnAge = time.Minute
)

// trim is the state of the node's deletions inside its radius.
type trim struct {
	// surplusTime is when the current surplus was first seen, or zero.
	surplusTime time.Time
	backoff     deletionBackoff
	// history has the copies that were trimmed as surplus within returnWindow, by distance.
	history map[uint64]trimmedCopy
}

type trimmedCopy struct {
	time        time.Time
	hasReturned bool
}

// markReturned yields copies, and makes spares of those that have returned.
func (t *trim) markReturned(copies iter.Seq[placement.Copy], targetCopies int, now time.Time) iter.Seq[placement.Copy] {
	maps.DeleteFunc(t.history, func(_ uint64, trimmed trimmedCopy) bool { return now.Sub(trimmed.time) > returnWindow })
	return func(yield func(placement.Copy) bool) {
		for held := range copies {
			trimmed, isListed := t.history[held.Distance]
			if isListed && !trimmed.hasReturned && held.Rank >= targetCopies && held.Age < min(maxReturnAge, now.Sub(trimmed.time)) {
				trimmed = trimmedCopy{now, true}
				t.history[held.Distance] = trimmed
			}
			if trimmed.hasReturned {
				held.Age = math.MaxInt64
			}
			if !yield(held) {
				return
			}
		}
	}
}

// trimCopies deletes one batch of the copies that are surplus, or least needed
// in a full store. It reports whether that is freeing space.
func (c *Controller) trimCopies(ctx context.Context, trimmer placement.Trimmer) bool {
	state, now := &c.trim, time.Now()
	requestedBytes := c.Archive.GetRequestedBytes(now)
	trimmer.Fill.Used += requestedBytes
	distances := c.selectTrims(trimmer, c.handOff.isBlocked || requestedBytes > 0, now)
	if len(distances) == 0 {
		return false
	}
	if state.backoff.isDue() {
		isSurplus := !trimmer.Fill.NeedsSpace()
		state.backoff.recordBatch(c.deleteRecords(ctx, distances, isSurplus))
		if isSurplus {
			c.recordTrims(distances)
		}
	}
	return !state.backoff.isAtMaximum()
}

// recordTrims adds those of distances that are no longer stored to the history.
func (c *Controller) recordTrims(distances []uint64) {
	if c.trim.history == nil {
		c.trim.history = make(map[uint64]trimmedCopy)
	}
	for _, distance := range distances {
		if _, isStored := c.Archive.Find(c.Repairer.Self.Position ^ distance); !isStored {
			c.trim.history[distance] = trimmedCopy{time: time.Now()}
		}
	}
}

func (c *Controller) selectTrims(trimmer placement.Trimmer, isBlocked bool, now time.Time) []uint64 {
	if trimmer.Fill.NeedsSpace() {
		return takeDeletions(trimmer.SelectForSpace(isBlocked || trimmer.View.IsSpaceScarce()))
	}
	trimmer.Copies = c.trim.markReturned(trimmer.Copies, trimmer.View.TargetCopies, now)
	distances := takeDeletions(trimmer.SelectSurplus())
	if len(distances) == 0 {
		c.trim.surplusTime = time.Time{}
		return nil
	}
	if c.trim.surplusTime.IsZero() {
		c.trim.surplusTime = now
	}
	if now.Sub(c.trim.surplusTime) < surplusDelay {
		return nil
	}
	return distances
}
