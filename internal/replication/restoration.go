package replication

import (
	"sync"
	"time"
)

const (
	// restorationQuietTime exceeds the time that neighbors take to notice a failed holder, and the pauses between their batches.
	restorationQuietTime = 40 * time.Second
	// minRestorationRate, in bytes per second, keeps a sender from prolonging a Restoration with a few small records.
	minRestorationRate = 4000
)

// Restoration reserves the space of a new node for the copies that make saved records saved again.
// Other copies could take it permanently: no node trims its core, or a record with 8 copies.
type Restoration struct {
	mutex   sync.Mutex
	endTime time.Time
}

// Start begins the reservation.
func (r *Restoration) Start(now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.endTime = now.Add(restorationQuietTime)
}

// IsRunning reports whether all copies without wire.OfferItem.IsRestoring must wait.
func (r *Restoration) IsRunning(now time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return now.Before(r.endTime)
}

// recordProgress prolongs a running reservation for byteCount stored bytes.
func (r *Restoration) recordProgress(byteCount int, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now.Before(r.endTime) {
		r.endTime = now.Add(min(r.endTime.Sub(now)+time.Duration(byteCount)*time.Second/minRestorationRate, restorationQuietTime))
	}
}
