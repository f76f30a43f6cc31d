package bridge

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// pacedSource reads one block at a time, each in delay, and counts them.
type pacedSource struct {
	source.Source
	delay     time.Duration
	turn      chan struct{}
	readCount int
}

func (s *pacedSource) ReadBlock(ctx context.Context, number uint64) (ledger.Block, error) {
	s.turn <- struct{}{}
	defer func() { <-s.turn }()
	if !timing.Sleep(ctx, s.delay) {
		return ledger.Block{}, ctx.Err()
	}
	s.readCount++
	return s.Source.ReadBlock(ctx, number)
}

// bridgeGroup connects bridges that share the range of a fixture.
type bridgeGroup struct {
	*fixture
	size int
	// running has a *bridge for each URL.
	running sync.Map
	sources []*pacedSource
	// memberSource, if set, replaces the fixture's source.
	memberSource source.Source
}

func (g *bridgeGroup) startMember(index int, readDelay, timeout time.Duration) func() error {
	g.config.Part = units.Part{First: uint64(index), Last: uint64(index), Count: uint64(g.size)}
	g.config.PeerURLs = nil
	for peerIndex := range g.size {
		g.config.PeerURLs = append(g.config.PeerURLs, fmt.Sprintf("http://bridge-%d", peerIndex))
	}
	paced := &pacedSource{Source: cmp.Or[source.Source](g.memberSource, g.source), delay: readDelay, turn: make(chan struct{}, 1)}
	g.sources = append(g.sources, paced)
	g.config.Source = paced
	g.config.fetchJSON = g.fetchProgress
	started, waitForResult := g.startBridge(timeout)
	path := g.config.PeerURLs[index] + sharedProgressPath
	g.running.Store(path, started)
	var err error
	ended := make(chan struct{}) // A second caller of waitForResult would block on a mutex, which stops virtual time.
	go func() {
		defer close(ended)
		err = waitForResult()
		g.running.CompareAndDelete(path, started)
	}()
	g.t.Cleanup(func() { <-ended })
	return func() error {
		<-ended
		return err
	}
}

func (g *bridgeGroup) fetchProgress(ctx context.Context, url string, value any) error {
	peer, isRunning := g.running.Load(url)
	if !isRunning {
		<-ctx.Done()
		return ctx.Err()
	}
	encoded, _ := json.Marshal(peer.(*bridge).shared.getDocument())
	return json.Unmarshal(encoded, value)
}

func (g *bridgeGroup) countReads() (readCount int) {
	for _, paced := range g.sources {
		readCount += paced.readCount
	}
	return readCount
}

func TestBridgesShareARangeWithoutATail(t *testing.T) {
	const blockCount, readDelay = 1200, 20 * time.Millisecond // One bridge would need 24 s.
	type firstBridge struct {
		readDelay, lifetime time.Duration
		// maxDuration includes lingerTime.
		maxDuration  time.Duration
		maxReadCount int
	}
	runCases(t, map[string]firstBridge{
		"healthy": {readDelay, time.Minute, 15 * time.Second, blockCount},
		"slow":    {time.Second, time.Minute, 30 * time.Second, blockCount * 5 / 4},
		"dying":   {readDelay, 2 * time.Second, 30 * time.Second, blockCount * 5 / 4},
		"absent":  {readDelay, 0, 20 * time.Second, blockCount * 5 / 4},
	}, func(t *testing.T, first firstBridge) {
		g := &bridgeGroup{fixture: newFixture(t, 40, synthetic.Config{BlockCount: blockCount}), size: 4}
		g.config.Forwards = true
		startTime := time.Now()
		waitForFirst := g.startMember(0, first.readDelay, first.lifetime)
		var results []func() error
		for index := 1; index < g.size; index++ {
			results = append(results, g.startMember(index, readDelay, first.maxDuration))
		}
		for _, waitForResult := range results {
			if err := waitForResult(); err != nil {
				t.Fatal(err)
			}
			for number := range uint64(blockCount) {
				if ranks := g.listHolderRanks(g.getBlockID(number)); len(ranks) < 8 {
					t.Fatalf("a bridge has ended while block %d has the holders %v", number, ranks)
				}
			}
		}
		if err := waitForFirst(); (err == nil) != (first.lifetime == time.Minute) {
			t.Errorf("the first bridge ended with error %v after a lifetime of %v", err, first.lifetime)
		}
		t.Logf("%d reads in %v", g.countReads(), time.Since(startTime))
		if readCount := g.countReads(); readCount > first.maxReadCount {
			t.Errorf("the bridges read %d blocks, expected at most %d", readCount, first.maxReadCount)
		}
		if first.lifetime != 2*time.Second { // Repair completes the copies that a dead bridge has left between 8 and 16.
			g.checkCopies(blockCount, 16)
		}
	})
}

func TestSlowMeshMakesNoBridgeRepeatAUnit(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const blockCount = 300
		g := &bridgeGroup{fixture: newFixture(t, 20, synthetic.Config{BlockCount: blockCount}), size: 3}
		g.resumeTime = time.Now().Add(20 * time.Second)
		var results []func() error
		for index := range g.size {
			results = append(results, g.startMember(index, 0, time.Minute))
		}
		for _, waitForResult := range results {
			if err := waitForResult(); err != nil {
				t.Fatal(err)
			}
		}
		if readCount := g.countReads(); readCount != blockCount {
			t.Errorf("the bridges read %d blocks, expected %d", readCount, blockCount)
		}
	})
}

func TestSharedRangeResumesAndThenForgetsItsProgress(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const blockCount = 600
		g := &bridgeGroup{fixture: newFixture(t, 20, synthetic.Config{BlockCount: blockCount}), size: 1}
		g.config.DataDirectory = t.TempDir()
		if err := g.startMember(0, 20*time.Millisecond, 8*time.Second)(); err == nil {
			t.Fatal("the range was complete before the restart")
		}
		if err := g.startMember(0, 20*time.Millisecond, time.Minute)(); err != nil {
			t.Fatal(err)
		}
		g.checkCopies(blockCount, 16)
		if readCount := g.countReads(); readCount > blockCount*5/4 {
			t.Errorf("both runs read %d blocks, expected about %d", readCount, blockCount)
		}
		entries, _ := os.ReadDir(g.config.DataDirectory)
		for _, entry := range entries {
			if strings.HasPrefix(entry.Name(), "shared-") || strings.HasPrefix(entry.Name(), "cursor-") {
				t.Errorf("%s remains, so the next run would skip blocks", entry.Name())
			}
		}
	})
}

func TestProgressOfAnotherRangeSavesNothing(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		g := &bridgeGroup{fixture: newFixture(t, 20, synthetic.Config{BlockCount: 400}), size: 2}
		g.config.SetRanges(units.RangeList{{First: 0, Last: 9}, {First: 390, Last: 399}})
		g.startMember(0, 0, time.Minute)
		g.config.SetRanges(units.RangeList{{First: 0, Last: 399}})
		if err := g.startMember(1, 20*time.Millisecond, time.Minute)(); err != nil {
			t.Fatal(err)
		}
		g.checkCopies(400, 16)
	})
}

func FuzzUnitsCoverEachBlockOnce(f *testing.F) {
	f.Add(uint32(0), uint32(0))
	f.Add(uint32(5), uint32(maxWindowSize))
	f.Add(uint32(8191), uint32(21_000_000))
	f.Fuzz(func(t *testing.T, first, length uint32) {
		layout := unitLayout{First: uint64(first), Last: uint64(first) + uint64(length%maxSharedBlockCount)}
		nextNumbers := make([]uint64, sliceCount)
		for index := range layout.countUnits() {
			blocks, slice := layout.getUnit(index)
			if blocks.First != max(nextNumbers[slice.First], layout.First) || blocks.Last-blocks.First >= maxWindowSize {
				t.Fatalf("unit %d has blocks %v, expected a window from %d", index, blocks, nextNumbers[slice.First])
			}
			nextNumbers[slice.First] = blocks.Last + 1
		}
		for slice, nextNumber := range nextNumbers {
			if nextNumber != layout.Last+1 {
				t.Fatalf("slice %d ends before block %d, expected %d", slice, nextNumber, layout.Last+1)
			}
		}
	})
}
