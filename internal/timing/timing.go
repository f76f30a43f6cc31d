// Package timing has waits that end with a context.
package timing

import (
	"context"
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

// Repeat waits for interval and calls action, until ctx ends.
func Repeat(ctx context.Context, interval time.Duration, action func()) {
	for Sleep(ctx, interval) {
		action()
	}
}
