// Package timing has waits that end with a context, and sums that decay over time.
package timing

import (
	"context"
	"math/rand/v2"
	"time"
)

// Sleep waits for duration. It returns false if ctx ended first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return ctx.Err() == nil
	}
}

// phase keeps the processes of one host from waking together.
var phase = rand.Int64N(int64(time.Hour))

// Repeat waits for interval and calls action, until ctx ends.
func Repeat(ctx context.Context, interval time.Duration, action func()) {
	for Sleep(ctx, interval) {
		action()
	}
}

// SleepAligned is like Sleep, but waits until the next multiple of interval, so
// that the periodic tasks of a process share their wakeups.
func SleepAligned(ctx context.Context, interval time.Duration) bool {
	return Sleep(ctx, interval-GetLateness(interval))
}

// GetLateness returns the time since SleepAligned last was due to return.
func GetLateness(interval time.Duration) time.Duration {
	return time.Duration(time.Now().UnixNano()+phase) % interval
}

// RepeatAligned is like Repeat, but waits with SleepAligned.
func RepeatAligned(ctx context.Context, interval time.Duration, action func()) {
	for SleepAligned(ctx, interval) {
		action()
	}
}

// GetEarlier returns the earlier of two deadlines, where the zero time means never.
func GetEarlier(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}
