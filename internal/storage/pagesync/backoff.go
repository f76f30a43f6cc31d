package pagesync

import (
	"maps"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// A failed offer counts as lasting at least minFailureDuration. The first backoff is then shorter than a restart.
	minFailureDuration = time.Second
	// maxOfferBackoff leaves a peer that never confirms a page under 1 kB/s of a neighbor's uplink.
	maxOfferBackoff = 30 * time.Minute
)

// offerBackoffs has the peers whose latest offer has failed. The zero value is ready to use, and it is safe for
// concurrent use.
type offerBackoffs struct {
	mutex sync.Mutex
	peers map[wire.Contact]offerBackoff
}

type offerBackoff struct {
	duration time.Duration
	endTime  time.Time
}

// recordOffer starts a backoff after a failure: twice the longer of the offer and the previous backoff.
func (b *offerBackoffs) recordOffer(peer wire.Contact, startTime, now time.Time, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err == nil {
		delete(b.peers, peer)
		return
	}
	if b.peers == nil {
		b.peers = map[wire.Contact]offerBackoff{}
	}
	maps.DeleteFunc(b.peers, func(_ wire.Contact, old offerBackoff) bool { return now.Sub(old.endTime) > maxOfferBackoff })
	duration := min(2*max(now.Sub(startTime), minFailureDuration, b.peers[peer].duration), maxOfferBackoff)
	b.peers[peer] = offerBackoff{duration, now.Add(duration)}
}

func (b *offerBackoffs) isInBackoff(peer wire.Contact, now time.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return now.Before(b.peers[peer].endTime)
}
