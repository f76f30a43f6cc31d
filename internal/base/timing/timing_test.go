package timing

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestRepeatEndsWithContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 3500 * time.Millisecond
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		start, callCount := time.Now(), 0
		Repeat(ctx, time.Second, func() { callCount++ })
		if callCount != 3 || time.Since(start) != timeout {
			t.Errorf("%d calls in %v, expected 3 in %v", callCount, time.Since(start), timeout)
		}
		if Sleep(ctx, 0) {
			t.Error("Sleep returned true for an ended context")
		}
	})
}
