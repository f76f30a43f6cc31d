//go:build unix

package fetch

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
)

// pauseProcess stops the test's own process, because the virtual clock has no late timers. Its callers must not be parallel.
func pauseProcess(t *testing.T) {
	if err := exec.CommandContext(t.Context(), "sh", "-c", "kill -STOP $PPID; sleep 2; kill -CONT $PPID").Run(); err != nil {
		t.Fatalf("pausing the process: %v", err)
	}
}

func TestPauseDoesNotEndTheWaitForALease(t *testing.T) {
	policy := commitmenttest.NewSigners(1).Network.Policy()
	fetcher := &Fetcher{Signers: commitment.NewPolicyTracker(policy, nil), Lifetime: t.Context()}
	fetcher.RetainEndpoint = func() func() { return func() {} }
	fetcher.observeClaim(leaseClaim{version: 2}, MaxLeaseTimeout, func(ctx context.Context, _ uint32) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	pauseProcess(t)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if fetcher.waitForLeases(ctx, true); ctx.Err() == nil {
		t.Error("the wait ended with the pause")
	}
}

func TestWaitForAQuorumIsRepeatedAfterAtMostTwoPauses(t *testing.T) {
	requestCount := 0
	err := waitForQuorum(func(Request) (*Result, error) {
		requestCount++
		pauseProcess(t)
		return nil, context.DeadlineExceeded
	}, Request{})
	if err != nil || requestCount != 3 {
		t.Errorf("the wait ended with error %v after %d requests that timed out during a pause, expected 3", err, requestCount)
	}
}
