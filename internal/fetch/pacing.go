package fetch

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/timing"
)

const (
	// The replies to a lookup have about lookupSize bytes, or a quarter of that for a header.
	lookupSize = 20_000
	// burstSize lets a wallet start a few fetches at once on any link.
	burstSize = 3 * lookupSize
	// Until the downlink is measured, each finished fetch is evidence of unmeasuredRate bytes per second, a weak phone link.
	unmeasuredRate = 200_000
	// A lookup starts once the downloads ahead of it need less than maxBacklogTime, which exceeds its own duration.
	maxBacklogTime = time.Second
)

// startPacer delays a fetch while the client's other fetches occupy its link. There its
// requests would be lost or late, which looks like dead peers. The zero value is ready to use.
type startPacer struct {
	finishedCount atomic.Int64

	initializing sync.Once
	// turn admits one fetch at a time, in order of arrival, and guards pacedUntil.
	turn       chan struct{}
	pacedUntil time.Time
}

// waitForTurn returns early if ctx ends.
func (p *startPacer) waitForTurn(ctx context.Context, engine *sharedEngine, kind content.Kind) {
	p.initializing.Do(func() { p.turn = make(chan struct{}, 1) })
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return
	}
	for {
		rate, backlogTime := engine.getLoad()
		if rate == 0 {
			rate = unmeasuredRate * float64(1+p.finishedCount.Load())
		}
		computeDuration := func(size float64) time.Duration { return time.Duration(size / rate * float64(time.Second)) }
		cost := computeDuration(lookupSize)
		if kind == content.KindHeader {
			cost, backlogTime = cost/4, 0
		}
		debt := min(max(0, time.Until(p.pacedUntil)), computeDuration(burstSize+lookupSize)) // The rate may have risen.
		p.pacedUntil = time.Now().Add(debt)
		delay := max(debt-computeDuration(burstSize), backlogTime-maxBacklogTime)
		if delay <= 0 {
			p.pacedUntil = p.pacedUntil.Add(cost)
			return
		}
		if !timing.Sleep(ctx, min(delay+time.Millisecond, maxBacklogTime/20)) {
			return
		}
	}
}

func (s *sharedEngine) getLoad() (rate float64, backlogTime time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.engine == nil {
		return 0, 0
	}
	return s.engine.GetLoad()
}
