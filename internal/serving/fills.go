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
	busyUntil time.Time
	caches    *simplelru.LRU[content.ID, []wire.Contact]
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
	backlog := max(0, t.busyUntil.Sub(now))
	if backlog > wire.BusyBacklog {
		return false
	}
	t.busyUntil = now.Add(backlog + min(sendTime, maxReservation))
	return true
}

// continueFill notes that a node has requested a range of the record id.
func (t *fillTracker) continueFill(id content.ID, added wire.Contact, sendTime time.Duration, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.busyUntil = now.Add(max(t.busyUntil.Sub(now), min(sendTime, maxReservation)))
	caches, _ := t.caches.Get(id)
	caches = slices.DeleteFunc(caches, func(known wire.Contact) bool {
		return wire.GetSenderKey(known.Address) == wire.GetSenderKey(added.Address)
	})
	t.caches.Add(id, append(caches[max(0, len(caches)+1-maxCachesPerRecord):], added))
}

// sampleCaches returns up to count random nodes that cache the record id.
func (t *fillTracker) sampleCaches(id content.ID, count int) []wire.Contact {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	caches, _ := t.caches.Get(id)
	return routing.SampleSlice(slices.Clone(caches), count)
}
