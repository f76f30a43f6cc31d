package repair

import (
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/replication"
)

const (
	// maxRepairPhase keeps the nodes from sending their first batches after an outage together.
	maxRepairPhase = 15 * time.Second
	// A round trip that exceeds the path's shortest by congestionDelay shows that a
	// link or a processor is saturated. The pause after a batch is then congestionFactor times as long.
	congestionDelay  = 100 * time.Millisecond
	congestionFactor = 4
)

// pacer spaces the batches of saved records. It is safe for concurrent use.
type pacer struct {
	// phase delays this node's offers of a record that lacks several copies.
	phase time.Duration
	// nextBatchTime is nil before the first batch.
	nextBatchTime atomic.Pointer[time.Time]
}

func (p *pacer) getNextBatchTime() time.Time {
	if next := p.nextBatchTime.Load(); next != nil {
		return *next
	}
	return time.Time{}
}

// chargeBatch starts the pause that holds a batch of size bytes to bytesPerSecond.
func (p *pacer) chargeBatch(size int64, bytesPerSecond float64, isCongested bool, now time.Time) {
	seconds := float64(min(size, replication.MaxBatchSize)) / max(bytesPerSecond, placement.MinRepairRate)
	if isCongested {
		seconds *= congestionFactor
	}
	p.nextBatchTime.Store(new(now.Add(time.Duration(seconds * float64(time.Second)))))
}

// pathDelay holds the shortest and the latest round trip to a peer.
type pathDelay struct {
	shortest, latest time.Duration
}

func (d *pathDelay) observeRoundTrip(roundTrip time.Duration) {
	if d.shortest == 0 || roundTrip < d.shortest {
		d.shortest = roundTrip
	}
	d.latest = roundTrip
}

func (d *pathDelay) isCongested() bool {
	return d.latest > d.shortest+congestionDelay
}
