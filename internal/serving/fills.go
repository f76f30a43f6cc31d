package serving

import (
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// The latest maxCachesPerRecord fills of trackedRecordCount records are remembered.
	trackedRecordCount = 64
	maxCachesPerRecord = 6
	// maxReservation outlasts the gap between two ranges of a fill. The fill may read
	// most of its payload elsewhere, so no more is reserved at once.
	maxReservation = 2 * wire.BusyBacklog
)

// fillTracker follows the nodes that fill their caches from this one. It does
// no I/O and is safe for concurrent use.
type fillTracker struct {
	mutex sync.Mutex
	// busyUntil is when the admitted fills will have ended.
	busyUntil           time.Time
	nextAdmissionCharge time.Time
	caches              *simplelru.LRU[content.ID, []wire.Contact]
}

func newFillTracker() *fillTracker {
	caches, _ := simplelru.NewLRU[content.ID, []wire.Contact](trackedRecordCount, nil)
	return &fillTracker{caches: caches}
}

// admitFill reports whether to serve a fill whose payload occupies the uplink
// for sendTime. A few fills that complete soon become sources for the others, so
// the copies double. Many at once would all complete late.
func (t *fillTracker) admitFill(sendTime time.Duration, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.busyUntil.Sub(now) > wire.BusyBacklog {
		return false
	}
	// The request may be forged, so admissions alone reserve at most half of the time.
	if reserved := min(sendTime, maxReservation); !now.Before(t.nextAdmissionCharge) {
		t.nextAdmissionCharge = now.Add(2 * reserved)
		t.reserveTime(reserved, now)
	}
	return true
}

// reserveTime requires t.mutex.
func (t *fillTracker) reserveTime(duration time.Duration, now time.Time) {
	t.busyUntil = now.Add(min(max(0, t.busyUntil.Sub(now))+duration, maxReservation))
}

// continueFill notes that a node has requested a range of the record id, which occupies the uplink for sendTime.
func (t *fillTracker) continueFill(id content.ID, cacheContact wire.Contact, sendTime time.Duration, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.reserveTime(2*sendTime, now) // Other traffic may take half of the uplink.
	caches, _ := t.caches.Get(id)
	caches = slices.DeleteFunc(caches, func(known wire.Contact) bool {
		return wire.GetSenderKey(known.Address) == wire.GetSenderKey(cacheContact.Address)
	})
	t.caches.Add(id, append(caches[max(0, len(caches)+1-maxCachesPerRecord):], cacheContact))
}

// sampleCaches returns up to count random nodes that cache the record id.
func (t *fillTracker) sampleCaches(id content.ID, count int) []wire.Contact {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	caches, _ := t.caches.Get(id)
	return routing.SampleSlice(slices.Clone(caches), count)
}
