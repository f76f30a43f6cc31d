//go:build unix

package fetch

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/testutil/knownissue"
)

// pauseProcess stops the test's own process, because the virtual clock has no late timers. Its callers must not be parallel.
func pauseProcess(t *testing.T) {
	if err := exec.CommandContext(t.Context(), "sh", "-c", "kill -STOP $PPID; sleep 2; kill -CONT $PPID").Run(); err != nil {
		t.Fatalf("pausing the process: %v", err)
	}
}

func TestPauseDoesNotEndTheHoldOfAnInquiry(t *testing.T) {
	_, use := new(Fetcher).startUse(t.Context())
	defer use.cancel()
	outcomeTime, holdTimer := time.Now(), timing.StartRenewableTimer(maxInquiryDelay, func() {})
	defer holdTimer.Stop()
	use.inquiries = []*inquiry{{deadline: outcomeTime.Add(maxInquiryDelay), holdTimer: holdTimer}}
	pauseProcess(t)
	if duration, err := use.getHoldDuration(outcomeTime); err != nil || duration <= 0 {
		t.Errorf("hold duration %v and error %v, expected a positive duration", duration, err)
	}
}

func TestPauseDoesNotEndTheWaitForCheckpointWitnesses(t *testing.T) {
	fetcher := &Fetcher{Signers: commitment.NewPolicyTracker(commitment.Policy{}, nil), Verifier: &VerifierConfig{}}
	result := &Result{Piece: &content.Piece{}, startTime: time.Now()}
	result.Evidence = &content.Evidence{}
	requestCount := 0
	isAccepted, _ := fetcher.askCheckpointWitnesses(func(Request) (*Result, error) {
		if requestCount++; requestCount == 1 {
			pauseProcess(t)
		}
		return nil, context.DeadlineExceeded
	}, result)
	knownissue.ExpectFailure(t, "F265", func(t testing.TB) {
		if isAccepted && requestCount == 1 {
			t.Error("the result was accepted after one request that timed out during a pause")
		}
	})
}
