package timing

import (
	"sync"
	"time"
)

const (
	// A check that is late by pauseLateness shows a pause of the process, so every pause of 0.5 s is detected.
	pauseCheckInterval, pauseLateness = 200 * time.Millisecond, 300 * time.Millisecond
	// maxRenewalCount bounds the duration of a RenewableTimer on a host that is always late.
	maxRenewalCount = 2
)

// RenewableTimer is a timeout for replies, which a paused process cannot handle.
// It restarts after a pause, up to maxRenewalCount times.
type RenewableTimer struct {
	onExpiry func()
	mutex    sync.Mutex
	timer    *time.Timer
	duration time.Duration
	// startTime is that of the latest renewal, if any. The next check is due at checkTime.
	startTime, checkTime time.Time
	postponement         time.Duration
	renewalCount         int
	isStopped            bool
}

// StartRenewableTimer calls onExpiry in its own goroutine after duration.
func StartRenewableTimer(duration time.Duration, onExpiry func()) *RenewableTimer {
	now, delay := time.Now(), min(duration, pauseCheckInterval)
	t := &RenewableTimer{onExpiry: onExpiry, duration: duration, startTime: now, checkTime: now.Add(delay)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.timer = time.AfterFunc(delay, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.checkExpiry()
	})
	return t
}

// SetDuration replaces the duration, which counts from the start or the latest renewal. It has no effect after expiry or Stop.
func (t *RenewableTimer) SetDuration(duration time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.duration = duration
	t.checkExpiry()
}

// GetPostponement returns by how much renewals have postponed the expiry. It checks for a pause, because its caller may precede the late timer.
func (t *RenewableTimer) GetPostponement() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.checkExpiry()
	return t.postponement
}

// Stop cancels the timer, unless it has expired.
func (t *RenewableTimer) Stop() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isStopped = true
	t.timer.Stop()
}

// checkExpiry requires the mutex.
func (t *RenewableTimer) checkExpiry() {
	if t.isStopped {
		return
	}
	now := time.Now()
	if now.Sub(t.checkTime) >= pauseLateness && t.renewalCount < maxRenewalCount {
		t.startTime, t.postponement = now, t.postponement+now.Sub(t.startTime)
		t.renewalCount++
	}
	delay := min(t.duration-now.Sub(t.startTime), pauseCheckInterval)
	if t.isStopped = delay <= 0; t.isStopped {
		go t.onExpiry()
		return
	}
	t.checkTime = now.Add(delay)
	t.timer.Reset(delay)
}
