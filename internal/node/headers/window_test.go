package headers

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// testChain is a list of headers, which need not decode.
type testChain struct {
	headers [][]byte
	hashes  []ledger.Hash
	// forkCount makes a header differ from those that it replaces.
	forkCount int
}

func (c *testChain) replaceBlocks(firstNumber, blockCount int) {
	c.forkCount++
	c.headers = c.headers[:firstNumber]
	c.hashes = c.hashes[:firstNumber]
	for number := firstNumber; number < blockCount; number++ {
		header := fmt.Appendf(nil, "%d of fork %d", number, c.forkCount)
		c.headers = append(c.headers, header)
		c.hashes = append(c.hashes, ledger.HashHeader(header))
	}
}

func TestWindowFollowsGrowthReorganizationsAndDiscardedStates(t *testing.T) {
	signers, random := commitmenttest.NewSigners(1), rand.New(rand.NewPCG(1, 2))
	var chain testChain
	var tested window
	finalCount := 0
	for step := range 60 {
		draw := func(limit int) int { return random.IntN(limit + 1) }
		previous := testChain{headers: slices.Clone(chain.headers), hashes: slices.Clone(chain.hashes)}
		previousFirst := int(tested.firstNumber)
		keptCount := finalCount + draw(len(chain.hashes)-finalCount)
		if step%20 == 19 {
			keptCount = draw(finalCount) // A rotation discards final blocks.
		}
		chain.replaceBlocks(keptCount, keptCount+1+draw([]int{0, 40, 9000}[step%10/4]))
		blockCount := len(chain.hashes)
		finalCount = max(min(finalCount, keptCount), blockCount-1-draw(60))
		tested.applyState(signers.BuildState(t, chain.hashes[:finalCount], chain.hashes[finalCount:blockCount-1], chain.hashes[blockCount-1]))

		if tested.getBlockCount() != uint64(blockCount) || len(tested.entries) > wire.RecentHeaderCount || len(tested.numbers) != len(tested.entries) {
			t.Fatalf("step %d: %d entries and %d numbers end at %d, expected %d", step, len(tested.entries), len(tested.numbers), tested.getBlockCount(), blockCount)
		}
		for number := keptCount; number < len(previous.hashes); number++ {
			if _, header := tested.findHeader(content.BlockID(previous.hashes[number])); header != nil || tested.addHeader(uint64(number), previous.headers[number]) {
				t.Fatalf("step %d: the window has replaced header %d", step, number)
			}
		}
		for number := int(tested.firstNumber); number < blockCount; number++ {
			wasHeld := number >= previousFirst && number < keptCount
			if tested.addHeader(uint64(number), chain.headers[number]) == wasHeld {
				t.Fatalf("step %d: presence of header %d is %v, expected %v", step, number, !wasHeld, wasHeld)
			}
		}
		if request, _ := tested.buildRequest(0, wire.RecentHeaderCount); request != nil || tested.missingCount != 0 {
			t.Fatalf("step %d: %d headers are missing, expected 0", step, tested.missingCount)
		}
	}
}

func TestRequestsCopyAWindowNewestFirstAndRejectForgeries(t *testing.T) {
	var chain testChain
	chain.replaceBlocks(0, wire.RecentHeaderCount+100)
	state := commitmenttest.NewSigners(1).BuildState(t, chain.hashes, nil)
	var full, empty window
	full.applyState(state)
	empty.applyState(state)
	for number, header := range chain.headers {
		full.addHeader(uint64(number), header)
	}
	nextNumber := uint64(len(chain.headers))
	for request, _ := empty.buildRequest(0, math.MaxUint64); request != nil; request, _ = empty.buildRequest(0, math.MaxUint64) {
		if _, err := wire.DecodeRequest(wire.Encode(request)); err != nil {
			t.Fatal(err)
		}
		const maxSize = 1000
		reply := wire.RecentHeaders{Headers: full.selectHeaders(request, wire.MaxRecentHeaderCount, maxSize)}
		if size := len(wire.Encode(&reply)); size > maxSize || len(reply.Headers) == 0 {
			t.Fatalf("reply has %d headers and %d bytes, expected some within %d", len(reply.Headers), size, maxSize)
		}
		for _, received := range reply.Headers {
			nextNumber--
			isForgeryAccepted := empty.addHeader(received.Number, append([]byte{0}, received.Header...)) || empty.addHeader(received.Number-1, received.Header)
			if received.Number != nextNumber || isForgeryAccepted || !empty.addHeader(received.Number, received.Header) {
				t.Fatalf("header %d arrived, expected %d; acceptance of a forgery: %v", received.Number, nextNumber, isForgeryAccepted)
			}
		}
	}
	if nextNumber != 100 {
		t.Errorf("the oldest header is %d, expected 100", nextNumber)
	}
}

func TestBacklogBacksOffWithoutResultsAndPausesDuringAnImport(t *testing.T) {
	pacer, start := backlogPacer{interval: minBacklogInterval}, time.Unix(1, 0)
	pacer.observeBlockCount(100, start)
	requestCount, now := 0, start
	for ; now.Sub(start) < time.Hour; now = pacer.dueTime {
		pacer.observeReply(0, now)
		requestCount++
	}
	if requestCount > 80 {
		t.Errorf("%d requests in an hour without a result, expected at most 80", requestCount)
	}
	pacer.observeReply(0, now)
	for _, step := range []struct {
		blockCount uint64
		delay      time.Duration
	}{{101, pacer.dueTime.Sub(now)}, {200, 0}, {200 + importBlockCount, importPause}} {
		if pacer.observeBlockCount(step.blockCount, now); pacer.dueTime.Sub(now) != step.delay {
			t.Errorf("delay at %d blocks is %v, expected %v", step.blockCount, pacer.dueTime.Sub(now), step.delay)
		}
	}
}
