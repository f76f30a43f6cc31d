package replication

import (
	"sync"
	"time"
)

const (
	// restorationQuietTime exceeds the time that neighbors take to notice a failed holder, and the pauses between their batches.
	restorationQuietTime = 40 * time.Second
	// A longer gap than maxCheckInterval between calls of IsRunning means that the node was paused or cut off.
	maxCheckInterval = 5 * time.Second
	// minRestorationRate, in bytes per second, keeps a sender from prolonging a Restoration with a few small records.
	minRestorationRate = 4000
	// The mean size of all blocks is taken as sizeMargin times that of the restored records.
	sizeMargin = 2
	// sampleMarginBytes is added to their sum, because a few samples can miss the large blocks.
	sampleMarginBytes = 1 << 20
)

// Restoration reserves the space of a new node for the copies that make saved records saved again.
// Other copies could take it permanently: no node trims its core, or a record with 8 copies.
type Restoration struct {
	mutex   sync.Mutex
	endTime time.Time
	// checkTime is that of the latest IsRunning.
	checkTime time.Time
	// maxOwnedShare is the result of placement.View.ComputeMaxOwnedShare.
	maxOwnedShare                float64
	restoredCount, restoredBytes int64
}

// Start begins the reservation on a node that can own at most maxOwnedShare of all records.
func (r *Restoration) Start(maxOwnedShare float64, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.maxOwnedShare, r.endTime = maxOwnedShare, now.Add(restorationQuietTime)
}

// IsRunning reports whether the reservation has started and not expired. Call it each second in
// which repair can arrive: the reservation outlasts a gap between two calls, and then begins again.
func (r *Restoration) IsRunning(now time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isInterrupted(now) {
		r.endTime = now.Add(restorationQuietTime)
	}
	r.checkTime = now
	return now.Before(r.endTime)
}

func (r *Restoration) isInterrupted(now time.Time) bool {
	return r.checkTime.Before(r.endTime) && now.Sub(r.checkTime) > maxCheckInterval
}

// isReserved reports whether the repair of a ledger of blockCount blocks may still need freeBytes.
func (r *Restoration) isReserved(freeBytes int64, blockCount uint64, now time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !now.Before(r.endTime) && (r.checkTime.IsZero() || !r.isInterrupted(now)) {
		return false
	}
	if r.restoredCount == 0 {
		return true
	}
	meanSize := float64(r.restoredBytes+sampleMarginBytes) / float64(r.restoredCount)
	return float64(freeBytes) < sizeMargin*meanSize*float64(blockCount)*r.maxOwnedShare
}

// recordProgress prolongs a running reservation for a restored record of byteCount bytes.
func (r *Restoration) recordProgress(byteCount int, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now.Before(r.endTime) {
		r.restoredCount++
		r.restoredBytes += int64(byteCount)
		r.endTime = now.Add(min(r.endTime.Sub(now)+time.Duration(byteCount)*time.Second/minRestorationRate, restorationQuietTime))
	}
}

// IsSpaceReserved reports whether all copies without wire.OfferItem.IsRestoring must wait.
func (a *Archive) IsSpaceReserved(now time.Time) bool {
	fill := a.GetFill()
	return a.Restoration.isReserved(fill.Capacity-fill.Used, a.GetState().Version().Size, now)
}
