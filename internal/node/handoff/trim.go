package handoff

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/placement"
)

const (
	// surplusDelay lets surplus accumulate, because each trim costs an exchange with every neighbor.
	surplusDelay = 2 * time.Minute
	// The wait after a trim that deleted nothing doubles up to maxTrimBackoff,
	// which is below the lifetime of a remote region's lookup.
	maxTrimBackoff = 40 * time.Second
)

// trim is the state of the node's deletions inside its radius.
type trim struct {
	// surplusTime is when the current surplus was first seen, or zero.
	surplusTime time.Time
	retryTime   time.Time
	backoff     time.Duration
}

// trimCopies deletes one batch of the copies that are surplus, or least needed
// in a full store. It reports whether that is freeing space.
func (c *Controller) trimCopies(ctx context.Context, trimmer placement.Trimmer) bool {
	state, now := &c.trim, time.Now()
	distances := c.selectTrims(trimmer, now)
	if len(distances) == 0 {
		return false
	}
	if now.Before(state.retryTime) {
		return state.backoff < maxTrimBackoff
	}
	if c.deleteRecords(ctx, distances, !trimmer.Fill.NeedsSpace()) > 0 {
		state.backoff = 0
	} else {
		state.backoff = min(max(2*state.backoff, stepInterval), maxTrimBackoff)
		state.retryTime = time.Now().Add(rand.N(state.backoff))
	}
	return state.backoff < maxTrimBackoff
}

func (c *Controller) selectTrims(trimmer placement.Trimmer, now time.Time) []uint64 {
	if trimmer.Fill.NeedsSpace() {
		return takeDeletions(trimmer.SelectForSpace(c.handOff.isBlocked || trimmer.View.IsSpaceScarce()))
	}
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
