package signer

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain"
)

// maxOmittedAge and a client's limit of 46 s on a checkpoint's age add up to 2 minutes.
const maxOmittedAge = 74 * time.Second

// openSpacedLedger returns 10 final blocks, and one more per interval, each of which appears lag late.
func openSpacedLedger(t *testing.T, start time.Time, interval, lag time.Duration) *synthetic.Source {
	opened, err := synthetic.Open(synthetic.Config{
		BlockCount: 10, BlockSize: 2000, LiveBlockSize: 2000, BlockInterval: interval, StartTime: start, ReorgPeriod: 4,
		Now: func() time.Time { return time.Now().Add(-lag) },
	})
	expectError(t, err, nil)
	return opened
}

func openFollower(t *testing.T, source *synthetic.Source) *chain.Follower {
	follower, err := chain.Open(chain.Config{Directory: t.TempDir(), Source: source, Logger: logger})
	expectError(t, err, nil)
	t.Cleanup(func() { follower.Close() })
	expectError(t, follower.Poll(t.Context()), nil)
	return follower
}

// The ledger has reorganizations, all processes start when it is already 10 minutes
// old, and the sources of the three signers lag by different times.
func TestCheckpointsOmitNoOldBlockAtAnySpacing(t *testing.T) {
	for _, interval := range []time.Duration{12 * time.Second, 15 * time.Second, 36 * time.Second, 100 * time.Second, 9 * time.Minute} {
		t.Run(fmt.Sprint(interval), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now().Add(-10 * time.Minute)
				followWithLag := func(lag time.Duration) signerFactory {
					return func(t *testing.T, config Config) http.Handler {
						config.Source = openSpacedLedger(t, start, interval, lag)
						s, _ := startService(t, config)
						return newHandler(s)
					}
				}
				source := openSpacedLedger(t, start, interval, 0)
				collector := connectSigners(t, followWithLag(0), followWithLag(time.Second), followWithLag(4*time.Second))
				collector.follower = openFollower(t, source)
				for signedTime := time.Now(); time.Since(start) < 30*time.Minute; time.Sleep(3 * time.Second) {
					expectError(t, collector.follower.Poll(t.Context()), nil)
					checkpoint, err := collector.CollectCheckpoint(t.Context())
					if err != nil && time.Since(signedTime) < commitment.MaxSignerLag {
						continue // A reorganization of a pending block has not reached every signer.
					}
					expectError(t, err, nil)
					signedTime = time.UnixMilli(checkpoint.Time)
					if age := signedTime.Sub(source.GetPublishTime(checkpoint.CommittedCount())); age > maxOmittedAge {
						t.Fatalf("the checkpoint omits block %d of age %v, expected at most %v", checkpoint.CommittedCount(), age, maxOmittedAge)
					}
				}
			})
		})
	}
}

func TestSignerBoundsAgeAtWhichBlockBecomesPending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, configs := createConfigs(t)
		source := openSpacedLedger(t, time.Now().Add(-time.Hour), time.Hour, 0)
		_, list, err := source.ReadHashes(t.Context(), 0, 11)
		expectError(t, err, nil)
		configs[0].Source = source
		s, _ := startService(t, configs[0])
		for _, step := range []struct {
			age                      time.Duration
			asPending, asUnconfirmed error
		}{
			{59 * time.Second, errBehind, nil},
			{61 * time.Second, nil, nil},
			{maxOmittedAge - time.Second, nil, nil},
			{maxOmittedAge + time.Millisecond, nil, errOutdated},
		} {
			time.Sleep(time.Until(source.GetPublishTime(10).Add(step.age)))
			expectDecision(t, s, buildProposal(list[:10], list[10:]), step.asPending)
			expectDecision(t, s, buildProposal(list[:10], nil, list[10]), step.asUnconfirmed)
		}
	})
}
