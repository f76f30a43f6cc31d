package repair

import (
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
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

	mutex         sync.Mutex
	nextBatchTime time.Time
	// congestedPath is the path of the previous batch if it was congested, or nil.
	congestedPath *pathDelay
}

func (p *pacer) getNextBatchTime() time.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.nextBatchTime
}

// chargeBatch starts the pause that holds a batch of size bytes to bytesPerSecond.
// Congestion counts only on two paths in a row, so one peer cannot feign it.
// The result cancels the pause.
func (p *pacer) chargeBatch(size int64, bytesPerSecond float64, path *pathDelay, now time.Time) (refund func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	seconds := float64(min(size, replication.MaxBatchSize)) / max(bytesPerSecond, placement.MinRepairRate)
	if !path.isCongested() {
		path = nil
	} else if p.congestedPath != nil && p.congestedPath != path {
		seconds *= congestionFactor
	}
	start := now
	if p.nextBatchTime.After(now) {
		start = p.nextBatchTime
	}
	end := start.Add(time.Duration(seconds * float64(time.Second)))
	p.nextBatchTime, p.congestedPath = end, path
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.nextBatchTime.Equal(end) {
			p.nextBatchTime = start
		}
	}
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
