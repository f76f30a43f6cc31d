package fetch

import (
	"cmp"
	"context"
	"sync"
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
	// checkInterval is short beside a round trip.
	checkInterval = 10 * time.Millisecond
)

// startPacer delays a fetch while the client's other fetches occupy its link. There its
// requests would be lost or late, which looks like dead peers. The zero value is ready to use.
type startPacer struct {
	mutex         sync.Mutex
	finishedCount int
	// debt is the bytes of the running lookups that the link has not had time for, as of updateTime.
	debt       float64
	updateTime time.Time
	// turns admit one header and one other fetch at a time, each in order of arrival.
	turns map[bool]chan struct{}
}

func getLookupSize(kind content.Kind) float64 {
	if kind == content.KindHeader {
		return lookupSize / 4
	}
	return lookupSize
}

// waitForTurn reports whether the fetch may start before ctx has ended. If so, call finishFetch after it.
func (p *startPacer) waitForTurn(ctx context.Context, engine *sharedEngine, kind content.Kind) bool {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		// In a lasting queue, every fetch would otherwise start just too late to finish.
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-min(time.Until(deadline)/2, 3*maxBacklogTime)))
		defer cancel()
	}
	p.mutex.Lock()
	if p.turns == nil {
		p.turns = map[bool]chan struct{}{false: make(chan struct{}, 1), true: make(chan struct{}, 1)}
	}
	turn := p.turns[kind == content.KindHeader]
	p.mutex.Unlock()
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return false
	}
	for !p.tryStart(engine, kind) {
		if !timing.Sleep(ctx, checkInterval) {
			return false
		}
	}
	return true
}

func (p *startPacer) tryStart(engine *sharedEngine, kind content.Kind) bool {
	rate, backlogTime := engine.getLoad()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	rate, now := cmp.Or(rate, unmeasuredRate*float64(1+p.finishedCount)), time.Now()
	p.debt, p.updateTime = max(0, p.debt-rate*max(now.Sub(p.updateTime), time.Nanosecond).Seconds()), now
	if p.debt > burstSize || kind != content.KindHeader && backlogTime > maxBacklogTime {
		return false
	}
	p.debt += getLookupSize(kind)
	return true
}

// finishFetch lets two fetches follow one that has ended, as in slow start, so an estimate that is too low cannot limit the client.
func (p *startPacer) finishFetch(kind content.Kind) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.debt, p.finishedCount = max(0, p.debt-2*getLookupSize(kind)), p.finishedCount+1
}

func (s *sharedEngine) getLoad() (rate float64, backlogTime time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.engine == nil {
		return 0, 0
	}
	return s.engine.GetLoad()
}
