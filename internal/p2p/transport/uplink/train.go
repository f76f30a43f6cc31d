package uplink

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// Readers pace a slow node at the rate that they measure, so its uplink is never full, and probes teach it nothing.
// It would go on reporting initialRate. A train of datagrams after the start shows such an uplink.
const (
	// trainLength datagrams fit a queue of 50 ms at 5 Mbit/s.
	trainLength = 24
	// Jitter makes a link look slower, so only a train below maxSlowShare of the rate counts,
	// and only to slowTrainCount peers.
	maxSlowShare   = 0.6
	slowTrainCount = 2
	// A measurement without a result is repeated after firstTrainDelay, and then at doubling intervals.
	firstTrainDelay = 2 * time.Second
	maxTrainDelay   = time.Hour
)

// MeasureCapacity lowers the rate if the link is much slower than assumed. It returns once it knows, or ctx has ended.
func (u *Uplink) MeasureCapacity(ctx context.Context) {
	for delay := firstTrainDelay; timing.Sleep(ctx, delay); delay = min(2*delay, maxTrainDelay) {
		var candidates reflectorSet
		candidates.addMembers(u.prober.listPeers())
		var slowRates []float64
		for _, peer := range candidates.members {
			rate, isMeasured := u.prober.measureTrain(ctx, peer.contact)
			if !isMeasured {
				continue
			}
			if rate > maxSlowShare*u.GetRate() {
				return
			}
			if slowRates = append(slowRates, rate); len(slowRates) == slowTrainCount {
				u.mutex.Lock()
				defer u.mutex.Unlock()
				u.estimator.limitInitialRate(slices.Max(slowRates))
				return
			}
		}
	}
}

// measureTrain returns the rate at which trainLength datagrams, sent at once, reach peer.
func (p *prober) measureTrain(ctx context.Context, peer wire.Contact) (rate float64, isMeasured bool) {
	var mutex sync.Mutex
	var arrivalTimes []time.Time
	startTime := time.Now()
	for range trainLength {
		call, err := p.endpoint.RequestTimeAtFullSize(peer, func(arrivalTime time.Time) {
			mutex.Lock()
			defer mutex.Unlock()
			arrivalTimes = append(arrivalTimes, arrivalTime)
		})
		if err != nil {
			return 0, false
		}
		defer call.Close()
	}
	sendDuration := time.Since(startTime)
	timing.Sleep(ctx, probeTimeout)
	mutex.Lock()
	defer mutex.Unlock()
	if len(arrivalTimes) < trainLength/3 {
		return 0, false
	}
	slices.SortFunc(arrivalTimes, time.Time.Compare)
	duration := max(arrivalTimes[len(arrivalTimes)-1].Sub(arrivalTimes[0]), time.Microsecond)
	rate = float64((len(arrivalTimes)-1)*transport.CountReplyBytes(transport.FragmentSize)) / duration.Seconds()
	// A host that lacks CPU spreads the train itself.
	return rate, rate >= initialRate || sendDuration < duration/4
}
