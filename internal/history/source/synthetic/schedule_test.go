package synthetic

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/ledger"
)

var startTime = time.Unix(1_800_000_000, 0)

// openLiveSource returns a source with 1 block per second, and its clock.
func openLiveSource(t *testing.T, config Config) (*Source, *time.Time) {
	now := startTime
	config.BlockSize, config.LiveBlockSize = 1000, 2000
	config.BlockInterval, config.StartTime = time.Second, startTime
	config.Now = func() time.Time { return now }
	return openSource(t, config), &now
}

func TestExtentFollowsClock(t *testing.T) {
	s, now := openLiveSource(t, Config{BlockCount: 10})
	for _, step := range []struct {
		elapsed                time.Duration
		blockCount, finalCount uint64
	}{
		{-time.Hour, 10, 10}, {time.Second - 1, 10, 10}, {time.Second, 11, 10}, {5 * time.Second, 15, 10}, {6 * time.Second, 16, 11},
		{2 * time.Second, 16, 11}, // The clock steps backward.
	} {
		*now = startTime.Add(step.elapsed)
		extent, err := s.GetExtent(t.Context())
		requireNoError(t, err)
		if expected := (source.Extent{BlockCount: step.blockCount, FinalCount: step.finalCount}); extent != expected {
			t.Errorf("extent after %s is %+v, expected %+v", step.elapsed, extent, expected)
		}
	}
}

func TestPublishTime(t *testing.T) {
	s, _ := openLiveSource(t, Config{BlockCount: 10})
	if age := startTime.Sub(s.GetPublishTime(0)); age != 9*time.Second {
		t.Errorf("block 0 precedes the start time by %s, expected 9s", age)
	}
	for number := uint64(10); number < 20; number++ {
		at := s.GetPublishTime(number)
		if s.GetExtentAt(at.Add(-1)).BlockCount != number || s.GetExtentAt(at).BlockCount != number+1 {
			t.Errorf("block %d does not appear at its publish time %s", number, at)
		}
	}
	if at := s.GetPublishTime(math.MaxUint64); at.Before(startTime.AddDate(100, 0, 0)) {
		t.Errorf("publish time of the largest number overflowed to %s", at)
	}
}

// readCheckedChain returns all current hashes, after checking the newest blocks
// against them and against the methods that take a time.
func readCheckedChain(t *testing.T, s *Source, now time.Time) []ledger.Hash {
	extent := s.GetExtentAt(now)
	_, hashes, err := s.ReadHashes(t.Context(), 0, int(extent.BlockCount))
	requireNoError(t, err)
	for number := extent.BlockCount - min(extent.BlockCount, 10); number < extent.BlockCount; number++ {
		block, err := s.ReadBlock(t.Context(), number)
		requireNoError(t, err)
		header, err := ledger.VerifyBlock(block)
		requireNoError(t, err)
		parent, _, err := s.ReadHashes(t.Context(), number, 1)
		requireNoError(t, err)
		hashAt, err := s.ReadHashAt(t.Context(), number, now)
		requireNoError(t, err)
		blockAt, err := s.ReadBlockAt(t.Context(), number, now, PartHeader)
		requireNoError(t, err)
		if hash := header.Hash(); hash != hashes[number] || hash != hashAt || hash != ledger.HashHeader(blockAt.Header) {
			t.Fatalf("read methods disagree on the hash of block %d", number)
		}
		if header.ParentHash != parent || number > 0 && parent != hashes[number-1] {
			t.Fatalf("block %d does not link to its parent", number)
		}
	}
	return hashes
}

// observeReorgDepths follows 300 live blocks and returns the distinct depths.
func observeReorgDepths(t *testing.T, config Config) []int {
	s, now := openLiveSource(t, config)
	depths := map[int]bool{}
	previous := readCheckedChain(t, s, *now)
	for range 300 {
		*now = now.Add(time.Second)
		hashes, depth := readCheckedChain(t, s, *now), 0
		for number, hash := range previous {
			if hash != hashes[number] {
				depth++
			}
		}
		if finalCount := s.GetExtentAt(*now).FinalCount; finalCount > 0 {
			finalHash, err := s.ReadFinalHash(t.Context(), finalCount-1)
			requireNoError(t, err)
			if hashes[finalCount-1] != finalHash {
				t.Fatalf("block %d is final but is not the final variant", finalCount-1)
			}
		}
		previous, depths[depth] = hashes, true
	}
	delete(depths, 0)
	return slices.Sorted(maps.Keys(depths))
}

func TestReorganizations(t *testing.T) {
	for name, test := range map[string]struct {
		config         Config
		expectedDepths []int
	}{
		"default":           {Config{BlockCount: 5}, []int{1, 2, 3}},
		"no initial blocks": {Config{ReorgPeriod: 2}, []int{1}},
		"finality depth 1":  {Config{BlockCount: 5, FinalityDepth: 1}, nil},
		"finality depth 3":  {Config{BlockCount: 5, FinalityDepth: 3}, []int{1, 2}},
		"pending replaced":  {Config{BlockCount: 5, FinalityDepth: 75, ReorgDepth: 8}, []int{8}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if depths := observeReorgDepths(t, test.config); !slices.Equal(depths, test.expectedDepths) {
				t.Errorf("reorganization depths are %v, expected %v", depths, test.expectedDepths)
			}
		})
	}
}

func TestFinalHashesDependOnlyOnSeedAndSizes(t *testing.T) {
	readHash := func(modify func(*Config)) ledger.Hash {
		config := Config{Seed: 1, BlockCount: 10, BlockSize: 2000, LiveBlockSize: 2000, BlockInterval: time.Second}
		modify(&config)
		hash, err := openSource(t, config).ReadFinalHash(t.Context(), 40)
		requireNoError(t, err)
		return hash
	}
	original := readHash(func(*Config) {})
	if original != readHash(func(c *Config) {
		c.StartTime, c.BlockInterval, c.FinalityDepth, c.ReorgDepth = time.Unix(1, 0), time.Hour, 75, 9
	}) {
		t.Error("the schedule changed a final hash")
	}
	if original == readHash(func(c *Config) { c.Seed++ }) || original == readHash(func(c *Config) { c.LiveBlockSize *= 2 }) {
		t.Error("the seed or the live block size did not change a final hash")
	}
}

func TestConcurrentReadsAgreeWithSequentialReads(t *testing.T) {
	reference, _ := openLiveSource(t, Config{BlockCount: 5})
	s, _ := openLiveSource(t, Config{BlockCount: 5})
	actual := make([]ledger.Hash, 400)
	var readers errgroup.Group
	for number := range uint64(len(actual)) {
		readers.Go(func() (err error) {
			actual[number], err = s.ReadHashAt(t.Context(), number, s.GetPublishTime(number))
			return err
		})
	}
	requireNoError(t, readers.Wait())
	for number := range uint64(len(actual)) {
		expected, err := reference.ReadHashAt(t.Context(), number, s.GetPublishTime(number))
		requireNoError(t, err)
		if actual[number] != expected {
			t.Fatalf("block %d has hash %s, expected %s", number, actual[number], expected)
		}
	}
}

func TestReadSucceedsAfterCanceledRead(t *testing.T) {
	s, _ := openLiveSource(t, Config{BlockCount: 5})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := s.ReadFinalHash(ctx, 100); !errors.Is(err, context.Canceled) {
		t.Fatalf("error is %v, expected context.Canceled", err)
	}
	_, err := ledger.VerifyBlock(readFinalBlock(t, s, 100))
	requireNoError(t, err)
}

func TestReadsOutOfRangeFail(t *testing.T) {
	s, _ := openLiveSource(t, Config{BlockCount: 5})
	results := map[string]error{}
	_, results["block above the head"] = s.ReadBlock(t.Context(), 5)
	_, results["largest number"] = s.ReadBlock(t.Context(), math.MaxUint64)
	_, _, results["range past the head"] = s.ReadHashes(t.Context(), 3, 3)
	_, _, results["negative count"] = s.ReadHashes(t.Context(), 3, -1)
	_, results["past the lookahead"] = s.ReadFinalHash(t.Context(), 5+maxLookahead)
	_, results["distant future"] = s.ReadHashAt(t.Context(), 1e6, s.GetPublishTime(1e6))
	_, results["static ledger"] = openSource(t, Config{BlockCount: 1}).ReadFinalHash(t.Context(), 1)
	for name, err := range results {
		if !errors.Is(err, ErrOutOfRange) {
			t.Errorf("%s: error is %v, expected ErrOutOfRange", name, err)
		}
	}
}

func TestOpenRejectsInvalidConfig(t *testing.T) {
	for expected, config := range map[string]Config{
		"block count is 100000001":    {BlockCount: MaxBlockCount + 1},
		"block size is -1 ":           {BlockSize: -1},
		"live block size is 10000001": {LiveBlockSize: MaxBlockSize + 1},
		"block interval is -1s":       {BlockInterval: -time.Second},
		"finality depth is 65537":     {FinalityDepth: MaxFinalityDepth + 1},
		"reorganization depth is 5":   {ReorgDepth: 5},
		"reorganization period is 3":  {ReorgDepth: 3, ReorgPeriod: 3},
	} {
		if _, err := Open(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}
