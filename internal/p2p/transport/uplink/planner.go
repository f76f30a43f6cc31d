package uplink

import (
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	// probeInterval is the least time between probes. They then take 5% of minRate.
	probeInterval = 50 * time.Millisecond
	// minProbedBytes within historyTime can congest a link of 2 Mbit/s. Less traffic is not probed.
	minProbedBytes = 8 << 10
	historyTime    = 200 * time.Millisecond
	// A short transfer delays its owner's traffic little, and the rate rarely changes. Its probes therefore come
	// from a budget, which suffices to learn the rate after a start. After sustainedTime at full rate they are free.
	probeBudget       = 60
	probeBudgetPeriod = 10 * time.Second
	sustainedTime     = 500 * time.Millisecond
	// Once per baselineLifetime, a burst begins with a probe, while the queue is empty.
	// A transfer below minBaselineSize, such as a pong, is not worth one.
	baselineLifetime = 30 * time.Second
	minBaselineSize  = 3 << 10
	// A queue that is always full has a constant delay, and so looks empty. To expose it, a burst at full rate
	// stops for pauseTime after maxBurstTime, or when its rate has grown by the factor maxBurstGrowth.
	pauseTime      = 2 * delayThreshold
	maxBurstTime   = 2 * time.Second
	maxBurstGrowth = 2
	// saturationRatio of the rate, over probeInterval, counts as sending at full rate.
	saturationRatio = 0.75
	// markResolution bounds the length of the history.
	markResolution = time.Millisecond
)

// mark is the number of bytes that were sent before a time.
type mark struct {
	time      time.Time
	sentBytes int64
}

// computeRateSince returns the rate of a link that needed extraTime longer than the sender for the bytes since earlier.
func (m mark) computeRateSince(earlier mark, extraTime time.Duration) float64 {
	return float64(m.sentBytes-earlier.sentBytes) / max(m.time.Sub(earlier.time)+extraTime, markResolution).Seconds()
}

// probe is the sender's state when it asked for a sample of the queue delay.
type probe struct {
	mark
	history []mark
	rate    float64
	// followsPause is true if the sender was idle for pauseTime or longer.
	followsPause bool
}

func (p *probe) countRecentBytes(window time.Duration) int64 {
	if index := slices.IndexFunc(p.history, func(earlier mark) bool { return p.time.Sub(earlier.time) <= window }); index >= 0 {
		return p.sentBytes - p.history[index].sentBytes
	}
	return 0
}

func (p *probe) isSaturated() bool {
	return float64(p.countRecentBytes(probeInterval)) >= saturationRatio*p.rate*probeInterval.Seconds()
}

// probePlanner decides when to probe. An idle node sends no probes.
type probePlanner struct {
	// budget has the probes of short transfers. isUrgent makes them free, and also probes traffic below the full rate.
	budget   *rate.Limiter
	isUrgent bool
	// needsPause asks for a probe after a pause, as soon as possible.
	needsPause bool

	sentBytes                   int64
	history                     []mark
	lastProbe                   mark
	lastBatchTime, baselineTime time.Time
	// The rate has been in full use since saturationStart, apart from gaps under historyTime.
	saturationStart, lastSaturation time.Time
	// A burst is the batches since the last gap of pauseTime.
	burstStart     time.Time
	burstStartRate float64
	// pauseEnd is zero outside a pause.
	pauseEnd time.Time
}

func newProbePlanner() probePlanner {
	return probePlanner{budget: rate.NewLimiter(rate.Every(probeBudgetPeriod), probeBudget)}
}

// addBatch counts byteCount bytes of a transfer that had transferSize left. It returns
// a probe to send before them, or nil, and whether to send nothing for pauseTime after them.
func (p *probePlanner) addBatch(now time.Time, rate float64, byteCount, transferSize int) (due *probe, needsPause bool) {
	p.updateHistory(now)
	current := probe{mark: mark{now, p.sentBytes}, history: p.history, rate: rate}
	isPauseEnd := !p.pauseEnd.IsZero() && !now.Before(p.pauseEnd) // Short replies may have left during the pause.
	isBurstStart := isPauseEnd || now.Sub(p.lastBatchTime) >= pauseTime
	p.sentBytes, p.lastBatchTime = p.sentBytes+int64(byteCount), now
	burstTime := now.Sub(p.burstStart)
	needsPause = !isBurstStart && (p.needsPause || burstTime >= maxBurstTime || rate >= maxBurstGrowth*p.burstStartRate) && current.isSaturated()
	if isBurstStart || needsPause {
		p.burstStart, p.burstStartRate = now, rate
	}
	switch {
	case needsPause:
		p.pauseEnd, p.needsPause = now.Add(pauseTime), false
		return nil, true
	case isPauseEnd || isBurstStart && transferSize >= minBaselineSize && (p.needsPause || now.Sub(p.baselineTime) >= baselineLifetime):
		p.baselineTime, p.pauseEnd, p.needsPause = now, time.Time{}, false
	case now.Sub(p.lastProbe.time) < probeInterval || current.countRecentBytes(historyTime) < minProbedBytes ||
		!p.isSampleUseful(&current):
		return nil, false
	}
	p.lastProbe = current.mark
	return &probe{current.mark, slices.Clone(p.history), rate, isBurstStart}, false
}

// isSampleUseful charges the budget if it needs that. Only traffic at full rate can change the estimate.
func (p *probePlanner) isSampleUseful(current *probe) bool {
	if !current.isSaturated() {
		return p.isUrgent
	}
	if current.time.Sub(p.lastSaturation) > historyTime {
		p.saturationStart = current.time
	}
	p.lastSaturation = current.time
	return p.isUrgent || current.time.Sub(p.saturationStart) >= sustainedTime || p.budget.AllowN(current.time, 1)
}

func (p *probePlanner) updateHistory(now time.Time) {
	for len(p.history) > 0 && now.Sub(p.history[0].time) > historyTime {
		p.history = p.history[1:]
	}
	if len(p.history) == 0 || now.Sub(p.history[len(p.history)-1].time) >= markResolution {
		p.history = append(p.history, mark{now, p.sentBytes})
	}
}
