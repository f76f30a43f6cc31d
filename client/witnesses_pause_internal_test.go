//go:build unix

package client

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
)

// The virtual clock has no late timers, so this test stops its own process. It must not be parallel.
func TestWitnessHoldIsRenewedAfterAtMostTwoPauses(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	pauseProcess := func() {
		if err := exec.CommandContext(t.Context(), "sh", "-c", "kill -STOP $PPID; sleep 1.5; kill -CONT $PPID").Run(); err != nil {
			t.Errorf("pausing the process: %v", err)
		}
	}
	s := &survey{startTime: time.Now(), cancel: cancel}
	s.scheduleRequest(ctx, &s.tasks, 0, nil, func(holdTimer *timing.RenewableTimer) {
		pauseProcess()
		holdTimer.SetDuration(sampleAnswerTime) // As after a handshake.
		if !timing.Sleep(ctx, 20*time.Millisecond) {
			t.Error("the hold ended with the first pause")
		}
		for range 2 {
			pauseProcess()
			holdTimer.SetDuration(sampleAnswerTime) // Forces a check, without which two pauses may count as one.
		}
		holdTimer.SetDuration(time.Hour)
		if timing.Sleep(ctx, 30*time.Second) {
			t.Error("the hold was renewed after the third pause")
		}
	})
	s.tasks.Wait()
}
