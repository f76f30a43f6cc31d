package chain

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain/chaintest"
)

// buildDatedChain dates the blocks of list 12 s apart, from the present on.
func buildDatedChain(list []commitment.Hash, finalCount uint64) chaintest.Chain {
	chain := chaintest.Chain{Hashes: list, FinalCount: finalCount, FinalHash: list[finalCount-1], BlockTimes: map[commitment.Hash]time.Time{}}
	for number, hash := range list {
		chain.BlockTimes[hash] = time.Now().Add(time.Duration(number) * 12 * time.Second)
	}
	return chain
}

// expectFailedPolls polls once a second for duration.
func expectFailedPolls(t *testing.T, follower *Follower, duration time.Duration) {
	t.Helper()
	for range duration / time.Second {
		time.Sleep(time.Second)
		if err := follower.Poll(t.Context()); !errors.Is(err, ErrSourceUnavailable) {
			t.Fatalf("error is %v at extent %+v, expected ErrSourceUnavailable", err, follower.GetExtent())
		}
	}
}

// The extent comes from a healthy server, and the hashes from one that stalled on a replaced block 100.
func TestReplacedBlockNeverBecomesFinal(t *testing.T) {
	stalled := slices.Concat(hashes[:100], otherHashes[100:101])
	for name, test := range map[string]struct{ storedCount, finalCount uint64 }{
		"finalized block at the stalled head": {40, 101},
		"finalized block beyond it":           {40, 120},
		"finalized block two batches away":    {40, 19_000},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source := chaintest.NewSource(chaintest.Chain{
					Hashes: stalled, FinalCount: test.finalCount, FinalHash: hashes[test.finalCount-1], MissingCount: test.finalCount - 101, RefusesGaps: true,
				})
				follower := openFollower(t, storeChain(t, buildDatedChain(hashes[:test.storedCount], test.storedCount)), source)
				expectFailedPolls(t, follower, time.Minute)
				healthy := buildDatedChain(hashes[:test.finalCount+64], test.finalCount)
				source.SetChain(healthy)
				_ = follower.Poll(t.Context()) // It may first have to discard the stalled server's hashes.
				requireSuccess(t, follower.Poll(t.Context()))
				expectChain(t, follower, healthy)
			})
		})
	}
}

func TestLaggingForkIsNoContradiction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lagging := buildDatedChain(slices.Concat(hashes[:100], otherHashes[100:102]), 40)
		expectFailedPolls(t, openFollower(t, storeChain(t, buildDatedChain(hashes[:110], 101)), chaintest.NewSource(lagging)), time.Minute)
	})
}

// With --confirmations, the finalized hash itself is read by number.
func TestFinalBlockMustLinkToHead(t *testing.T) {
	mixed := buildDatedChain(slices.Concat(hashes[:100], otherHashes[100:101], hashes[101:110]), 101)
	mixed.BrokenLinkNumber = 101
	source := chaintest.NewSource(mixed)
	follower := openFollower(t, t.TempDir(), source)
	if err := follower.Poll(t.Context()); !errors.Is(err, ErrSourceUnavailable) {
		t.Fatalf("error is %v, expected ErrSourceUnavailable", err)
	}
	healthy := buildDatedChain(hashes[:110], 101)
	source.SetChain(healthy)
	requireSuccess(t, follower.Poll(t.Context()))
	expectChain(t, follower, healthy)
}

func TestLaggingServerDoesNotShortenChain(t *testing.T) {
	for _, lagging := range [][]commitment.Hash{hashes[:170], hashes[:100], slices.Concat(hashes[:168], otherHashes[168:170])} {
		for _, isRestarted := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				current := buildDatedChain(hashes[:200], 100)
				source := chaintest.NewSource(current)
				follower := openFollower(t, storeChain(t, current), source)
				if !isRestarted {
					requireSuccess(t, follower.Poll(t.Context()))
				}
				source.SetChain(buildDatedChain(lagging, 100))
				expectFailedPolls(t, follower, 30*time.Second)

				reorganized := buildDatedChain(slices.Concat(hashes[:197], otherHashes[197:198]), 100)
				source.SetChain(reorganized)
				requireSuccess(t, follower.Poll(t.Context()))
				expectChain(t, follower, reorganized)
			})
		}
	}
}

func TestOlderForkOfEqualLengthNeedsConsistentPolls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fork := buildDatedChain(slices.Concat(hashes[:199], otherHashes[199:200]), 100)
		time.Sleep(time.Second)
		current := buildDatedChain(hashes[:200], 100)
		source := chaintest.NewSource(current)
		follower := openFollower(t, t.TempDir(), source)
		for range 2 {
			source.SetChain(current)
			requireSuccess(t, follower.Poll(t.Context()))
			source.SetChain(fork)
			expectFailedPolls(t, follower, commitment.MaxSignerLag)
		}
		time.Sleep(time.Second)
		requireSuccess(t, follower.Poll(t.Context()))
		expectChain(t, follower, fork)
	})
}

func TestFutureBlocksAgeFromFirstPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		follower := openFollower(t, t.TempDir(), chaintest.NewSource(buildDatedChain(hashes[:200], 100)))
		for _, expected := range []uint64{195, 195, 200} {
			requireSuccess(t, follower.Poll(t.Context()))
			if actual := follower.GetExtent().CommittedCount; actual != expected {
				t.Fatalf("committed count is %d, expected %d", actual, expected)
			}
			time.Sleep(commitment.PendingAge / 2)
		}
	})
}
