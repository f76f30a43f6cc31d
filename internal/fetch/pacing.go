package fetch

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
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
	// A header has no transfer that would pace it, so a window limits those without an answer. It has at least minHeaderWindow.
	minHeaderWindow = 8
	// A header is late if its first answer takes lateHeaderDelay longer than lateHeaderFactor times the fastest. That shrinks the window by lateHeaderPenalty.
	lateHeaderDelay   = 500 * time.Millisecond
	lateHeaderFactor  = 3
	lateHeaderPenalty = 4
	// After maxWindowTime without any answer, the link is not full but down, and the window does not apply.
	maxWindowTime = 2 * time.Second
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
	// headerCount headers are in a window of minHeaderWindow + extraWindow.
	headerCount, extraWindow int
	// windowTime is when a header last entered an empty window, or had its first answer.
	windowTime        time.Time
	minHeaderDuration time.Duration
	// fullWindowTime is when a header last had its first answer while the window was full.
	fullWindowTime time.Time
	// backlogTime is when the downloads ahead of a fetch last delayed its start.
	backlogTime time.Time
	// turns admit one header and one other fetch at a time, each in order of arrival.
	turns map[bool]chan struct{}
}

func getLookupSize(kind content.Kind) float64 {
	if kind == content.KindHeader {
		return lookupSize / 4
	}
	return lookupSize
}

// waitForTurn returns the functions to call at each answer and after the fetch, or nil if it may not start before ctx has ended.
func (p *startPacer) waitForTurn(ctx context.Context, engine *sharedEngine, kind content.Kind) (onAnswer, finishFetch func()) {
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
		return nil, nil
	}
	for !p.tryStart(engine, kind) {
		if !timing.Sleep(ctx, checkInterval) {
			return nil, nil
		}
	}
	if kind != content.KindHeader {
		return func() {}, func() { p.finishFetch(kind) }
	}
	startTime, isInWindow := time.Now(), true
	leaveWindow := func(hasAnswer bool) {
		if isInWindow {
			isInWindow = false
			p.adaptWindow(time.Since(startTime), hasAnswer)
		}
	}
	return func() { leaveWindow(true) }, func() {
		leaveWindow(false)
		p.finishFetch(kind)
	}
}

// adaptWindow takes a header out of the window, which grows only while it is in use.
func (p *startPacer) adaptWindow(duration time.Duration, hasAnswer bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if hasAnswer {
		p.windowTime, p.minHeaderDuration = time.Now(), min(cmp.Or(p.minHeaderDuration, duration), duration)
		if p.headerCount >= minHeaderWindow+p.extraWindow {
			p.fullWindowTime = p.windowTime
		}
	}
	if duration > lateHeaderFactor*p.minHeaderDuration+lateHeaderDelay {
		p.extraWindow = max(0, p.extraWindow-lateHeaderPenalty)
	} else if hasAnswer && 2*p.headerCount >= minHeaderWindow+p.extraWindow {
		p.extraWindow++
	}
	if p.headerCount--; p.headerCount == 0 {
		p.minHeaderDuration = 0 // The next burst may be on another link.
	}
}

// wasLinkFullSince reports whether headers have filled the link after instant.
func (p *startPacer) wasLinkFullSince(instant time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.fullWindowTime.After(instant)
}

// hadBacklogSince reports whether downloads have filled the link after instant.
func (p *startPacer) hadBacklogSince(instant time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.backlogTime.After(instant)
}

func (p *startPacer) tryStart(engine *sharedEngine, kind content.Kind) bool {
	rate, backlogTime := engine.getLoad()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	rate, now := cmp.Or(rate, unmeasuredRate*float64(1+p.finishedCount)), time.Now()
	p.debt, p.updateTime = max(0, p.debt-rate*max(now.Sub(p.updateTime), time.Nanosecond).Seconds()), now
	if kind != content.KindHeader && backlogTime > maxBacklogTime {
		p.backlogTime = now
		return false
	}
	if p.debt > burstSize {
		return false
	}
	if kind == content.KindHeader {
		if p.headerCount == 0 {
			p.windowTime = now
		}
		if p.headerCount >= minHeaderWindow+p.extraWindow && now.Sub(p.windowTime) < maxWindowTime {
			return false
		}
		p.headerCount++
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
