package handoff

import (
	"math/rand/v2"
	"time"
)

// The wait after a batch that deleted nothing doubles up to maxDeletionBackoff,
// which is below the lifetime of a remote region's lookup.
const maxDeletionBackoff = 40 * time.Second

// deletionBackoff spaces failing batches, each of which costs the neighbors up to 12 reads per record.
type deletionBackoff struct {
	retryTime time.Time
	maxDelay  time.Duration
}

func (b *deletionBackoff) isDue() bool { return !time.Now().Before(b.retryTime) }

func (b *deletionBackoff) isAtMaximum() bool { return b.maxDelay == maxDeletionBackoff }

func (b *deletionBackoff) recordBatch(deletedCount int) {
	if deletedCount > 0 {
		*b = deletionBackoff{}
		return
	}
	b.maxDelay = min(max(2*b.maxDelay, stepInterval), maxDeletionBackoff)
	b.retryTime = time.Now().Add(rand.N(b.maxDelay))
}
