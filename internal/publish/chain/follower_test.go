package chain

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain/chaintest"
)

var (
	signers     = commitmenttest.NewSigners(1)
	hashes      = commitmenttest.GenerateHashes(1, 20_000)
	otherHashes = commitmenttest.GenerateHashes(2, 20_000)
	longChain   = chaintest.Chain{Hashes: hashes[:10_020], FinalCount: 10_000}
)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openFollower(t testing.TB, directory string, source *chaintest.Source) *Follower {
	follower, err := Open(Config{Directory: directory, Source: source, Logger: slog.New(slog.DiscardHandler)})
	requireSuccess(t, err)
	t.Cleanup(func() { follower.Close() })
	return follower
}

// storeChain returns a directory that holds the final hashes of chain.
func storeChain(t testing.TB, chain chaintest.Chain) string {
	directory := t.TempDir()
	follower := openFollower(t, directory, chaintest.NewSource(chain))
	requireSuccess(t, errors.Join(follower.Poll(t.Context()), follower.Close()))
	return directory
}

// expectChain compares the follower's proposal with an independently built one.
func expectChain(t *testing.T, follower *Follower, chain chaintest.Chain) {
	t.Helper()
	committedCount := max(int(chain.FinalCount), len(chain.Hashes)-5)
	expected := signers.BuildCheckpoint(chain.Hashes[:chain.FinalCount], chain.Hashes[chain.FinalCount:committedCount], chain.Hashes[committedCount:]...)
	proposal, err := follower.BuildCheckpoint(follower.GetSnapshot(), follower.GetExtent(), expected.Time)
	requireSuccess(t, err)
	proposal.Signatures = expected.Signatures
	_, err = follower.BuildState(signers.Network.Policy(), proposal)
	requireSuccess(t, err)
}

func TestRandomGrowthReorganizationsAndRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var chain chaintest.Chain
		random, directory, source := rand.New(rand.NewPCG(3, 4)), t.TempDir(), chaintest.NewSource(chain)
		follower := openFollower(t, directory, source)
		for step := range uint64(150) {
			if random.IntN(3) == 0 {
				chain.Hashes = chain.Hashes[:max(int(chain.FinalCount), len(chain.Hashes)-random.IntN(12))]
			}
			chain.Hashes = slices.Concat(chain.Hashes, commitmenttest.GenerateHashes(step, random.IntN(12)))
			if random.IntN(4) == 0 {
				chain.FinalCount += random.Uint64N(uint64(len(chain.Hashes)) - chain.FinalCount + 1)
			}
			if random.IntN(10) == 0 {
				requireSuccess(t, follower.Close())
				follower = openFollower(t, directory, source)
			}
			source.SetChain(chain)
			time.Sleep(headCheckInterval)
			requireSuccess(t, follower.Poll(t.Context()))
			expectChain(t, follower, chain)
		}
	})
}

func TestLookupsAfterRestartNeedNoSource(t *testing.T) {
	follower := openFollower(t, storeChain(t, longChain), chaintest.NewSource(chaintest.Chain{}))
	for _, size := range []uint64{1, 256, 300, 9999, 10_000, 700} {
		hash, hashErr := follower.readHash(follower.GetSnapshot(), size-1)
		root, rootErr := follower.ComputeRoot(size)
		_, stateErr := follower.BuildState(signers.Network.Policy(), signers.BuildCheckpoint(hashes[:size-1], hashes[size-1:size]))
		requireSuccess(t, errors.Join(hashErr, rootErr, stateErr))
		if hash != hashes[size-1] || root != commitment.ComputeRoot(hashes[:size]) {
			t.Errorf("size %d: last hash is %s, root is %s", size, hash, root)
		}
	}
	_, hashErr := follower.readHash(follower.GetSnapshot(), 10_000)
	_, tileErr := follower.GetTile(39)
	_, rootErr := follower.ComputeRoot(10_001)
	_, stateErr := follower.BuildState(signers.Network.Policy(), signers.BuildCheckpoint(hashes, nil))
	for index, err := range []error{hashErr, tileErr, rootErr, stateErr} {
		if !errors.Is(err, ErrUnknownBlock) {
			t.Errorf("lookup %d beyond the chain: error is %v, expected ErrUnknownBlock", index, err)
		}
	}
}

func TestInvalidSourceStopsFollower(t *testing.T) {
	for _, test := range []struct {
		chain    chaintest.Chain
		expected string
	}{
		{chaintest.Chain{Hashes: otherHashes[:10_020], FinalCount: 10_000}, "contradicts final block 9999"},
		{chaintest.Chain{Hashes: otherHashes[:10_000], FinalCount: 10_000}, "contradicts final block 9999"},
		{chaintest.Chain{Hashes: otherHashes, FinalCount: 20_000}, "contradicts final block 9999"},
		{chaintest.Chain{Hashes: otherHashes[:10_020], FinalCount: 10_010, FinalHash: otherHashes[10_009]}, "contradicts final block 9999"},
		{chaintest.Chain{Hashes: otherHashes, FinalCount: 20_000, FinalHash: otherHashes[19_999]}, "contradicts final block 9999"},
		{chaintest.Chain{Hashes: otherHashes[:50], FinalCount: 50}, "contradicts final block 49"},
		{chaintest.Chain{Hashes: hashes, FinalCount: 20_000, BrokenLinkNumber: 12_345}, "broken parent link: block 12345"},
		{chaintest.Chain{Hashes: hashes, FinalCount: 20_001, MissingCount: 1}, "gap"},
		{chaintest.Chain{Hashes: hashes, FinalCount: 20_001}, "20001 final blocks of 20000"},
	} {
		for _, isRestarted := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				source := chaintest.NewSource(longChain)
				follower := openFollower(t, storeChain(t, longChain), source)
				if !isRestarted {
					requireSuccess(t, follower.Poll(t.Context()))
				}
				source.SetChain(test.chain)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				if err := follower.Run(ctx); !errors.Is(err, ErrInvalidChain) || !strings.Contains(err.Error(), test.expected) {
					t.Errorf("restarted=%t: error is %v, expected %q", isRestarted, err, test.expected)
				}
				source.SetChain(longChain)
				if err := follower.Poll(ctx); !errors.Is(err, ErrInvalidChain) {
					t.Errorf("error of the next poll is %v, expected the failure to be permanent", err)
				}
			})
		}
	}
}

func TestRunOutlastsSourceOutages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := chaintest.NewSource(longChain)
		follower := openFollower(t, t.TempDir(), source)
		go func() {
			if err := follower.Run(t.Context()); err != nil {
				t.Error(err)
			}
		}()
		synctest.Wait()
		changed := follower.WatchChanges()
		for _, outage := range []chaintest.Chain{{Err: os.ErrDeadlineExceeded}, {Hashes: hashes[:9], FinalCount: 9}, {Hashes: longChain.Hashes}} {
			source.SetChain(outage)
			select {
			case <-changed:
				t.Fatalf("extent changed to %+v during an outage", follower.GetExtent())
			case <-time.After(time.Second + time.Millisecond):
			}
		}
		recovered := chaintest.Chain{Hashes: hashes[:10_021], FinalCount: 10_001}
		source.SetChain(recovered)
		<-changed
		expectChain(t, follower, recovered)
	})
}

func TestCorruptFilesAreRepairedFromSource(t *testing.T) {
	for _, fileName := range []string{hashesFileName, rootsFileName, prefixFileName} {
		for name, corrupt := range map[string]func([]byte) []byte{
			"first byte":     func(data []byte) []byte { data[0] ^= 1; return data },
			"last byte":      func(data []byte) []byte { data[len(data)-1] ^= 1; return data },
			"truncation":     func(data []byte) []byte { return data[:40] },
			"partial append": func(data []byte) []byte { return append(data, data[:45]...) },
		} {
			t.Run(fileName+"/"+name, func(t *testing.T) {
				path := filepath.Join(storeChain(t, longChain), fileName)
				data, err := os.ReadFile(path)
				requireSuccess(t, errors.Join(err, os.WriteFile(path, corrupt(data), 0o600)))
				extended := chaintest.Chain{Hashes: hashes, FinalCount: 20_000}
				follower := openFollower(t, filepath.Dir(path), chaintest.NewSource(extended))
				requireSuccess(t, follower.Poll(t.Context()))
				expectChain(t, follower, extended)
				if tile, err := follower.GetTile(0); !slices.Equal(tile, hashes[:commitment.TileSize]) {
					t.Errorf("tile 0 is wrong (error %v)", err)
				}
			})
		}
	}
}

func TestOnlyLaterFormatVersionPreventsRebuild(t *testing.T) {
	for field, isCorrupt := range map[string]bool{`"version":0`: true, `"wersion":1`: true, `"version":2`: false} {
		files, err := openStore(storeChain(t, longChain))
		requireSuccess(t, err)
		data, err := os.ReadFile(files.prefixPath)
		requireSuccess(t, errors.Join(err, os.WriteFile(files.prefixPath, bytes.Replace(data, []byte(`"version":1`), []byte(field), 1), 0o600)))
		if _, err := files.loadTree(); err == nil || errors.Is(err, errCorrupt) != isCorrupt {
			t.Errorf("%s: error is %v, expected one for which errCorrupt is %t", field, err, isCorrupt)
		}
		requireSuccess(t, errors.Join(files.hashes.Close(), files.roots.Close()))
	}
}

func TestStalledFinalityIsNotCurrent(t *testing.T) {
	follower := openFollower(t, t.TempDir(), chaintest.NewSource(chaintest.Chain{Hashes: hashes, FinalCount: 10}))
	requireSuccess(t, follower.Poll(t.Context()))
	extent := follower.GetExtent()
	if extent.CommittedCount != 10+commitment.MaxPendingCount || follower.GetSnapshot().WasCurrentSince(extent, time.Unix(0, 0)) {
		t.Errorf("extent %+v: expected it to be truncated and not current", extent)
	}
}

func TestReplacementOfBlockConfirmedByAgeStartsUnconfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 7 * time.Second
		blockTimes := map[commitment.Hash]time.Time{hashes[3]: time.Now(), otherHashes[3]: time.Now().Add(time.Minute)}
		source := chaintest.NewSource(chaintest.Chain{Hashes: hashes[:4], FinalCount: 3, BlockTimes: blockTimes})
		follower, err := Open(Config{Directory: t.TempDir(), Source: source, PendingDelay: delay})
		requireSuccess(t, err)
		defer follower.Close()
		expectCommittedCountAfter := func(duration time.Duration, expected uint64) {
			t.Helper()
			time.Sleep(duration)
			requireSuccess(t, follower.Poll(t.Context()))
			if actual := follower.GetExtent().CommittedCount; actual != expected {
				t.Fatalf("committed count is %d, expected %d", actual, expected)
			}
		}
		expectCommittedCountAfter(commitment.PendingAge, 3)
		expectCommittedCountAfter(delay, 4)
		source.SetChain(chaintest.Chain{Hashes: slices.Concat(hashes[:3], otherHashes[3:4]), FinalCount: 3, BlockTimes: blockTimes})
		expectCommittedCountAfter(headCheckInterval, 3)
		expectCommittedCountAfter(time.Minute, 4)
	})
}
