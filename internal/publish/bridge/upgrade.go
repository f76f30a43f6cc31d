package bridge

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/internal/cli/units"
)

const (
	// A block that may need an upgrade is read again after a delay that doubles from readRetryDelay, because
	// a reorganization or a faulty server gives the same error. maxUpgradeDelay keeps a day of them at 2 reads per second.
	maxUpgradeDelay = time.Hour
	// rangeUpgradeDelay is the delay from which a finite range fails, once only such blocks remain.
	rangeUpgradeDelay = 16 * time.Second
)

// upgradeBacklog has the blocks that this version cannot verify. The zero value is empty. It is safe for concurrent use.
type upgradeBacklog struct {
	mutex          sync.Mutex
	delaysByNumber map[uint64]time.Duration
	warnings       *rate.Sometimes
}

// addFailure returns the delay before the next read of block number, and the number of waiting blocks.
func (u *upgradeBacklog) addFailure(number uint64) (delay time.Duration, waitingCount int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.delaysByNumber == nil {
		u.delaysByNumber = map[uint64]time.Duration{}
		u.warnings = newWarningLimiter()
	}
	delay = min(max(2*u.delaysByNumber[number], readRetryDelay), maxUpgradeDelay)
	u.delaysByNumber[number] = delay
	return delay, len(u.delaysByNumber)
}

func (u *upgradeBacklog) removeBlock(number uint64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	delete(u.delaysByNumber, number)
}

func (u *upgradeBacklog) containsKey(key recordKey) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return !key.isTile && u.delaysByNumber[key.number] > 0
}

// isRestSaved reports whether only the waitingCount blocks of the backlog remain: in the range, or in the
// active units of a shared one.
func (b *bridge) isRestSaved(waitingCount int) bool {
	if b.shared == nil {
		return b.tracker.getStatus().SavedCount+uint64(waitingCount) > b.Last-b.First
	}
	var keys []recordKey
	b.shared.updatePlan(func(plan *sharedPlan) {
		for _, unit := range plan.active {
			keys = append(keys, unit.keys...)
		}
	})
	return len(keys) > 0 && b.tracker.areKeysSaved(slices.DeleteFunc(keys, b.upgradeBacklog.containsKey))
}

// postponeUnknownFork keeps the claim of a block until its next read is due, so that other blocks continue.
// It returns an error if a finite range can make no further progress.
func (b *bridge) postponeUnknownFork(claimed *claim, cause error) error {
	delay, waitingCount := b.upgradeBacklog.addFailure(claimed.number)
	if b.Last != units.NoLastBlock && (delay >= rangeUpgradeDelay && b.isRestSaved(waitingCount) || delay == maxUpgradeDelay) {
		return fmt.Errorf("%d blocks of range %v cannot be published: %w", waitingCount, b.getRange(), cause)
	}
	b.upgradeBacklog.warnings.Do(func() {
		b.Logger.Warn("blocks are waiting for an upgrade of this program", "block_count", waitingCount, "error", cause)
	})
	time.AfterFunc(delay, func() { b.tracker.finishClaim(claimed) })
	return nil
}
