package headerbatch

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func FuzzUnpackHeaders(f *testing.F) {
	block := Block{Number: 1, TileHashes: make([]ledger.Hash, commitment.TileSize)}
	block.TileHashes[0] = ledger.Hash{7}
	expected := append([]byte{0xc0 + 33, 0x80 + 32}, block.TileHashes[0][:]...)
	block.TileHashes[1] = ledger.HashHeader(expected)
	f.Add(PackHeaders([]*record.Record{{Number: 1, Header: expected}, nil}))
	f.Add(PackHeaders([]*record.Record{{Header: make([]byte, 1<<20)}, nil}))
	f.Add(PackHeaders(nil))
	f.Fuzz(func(t *testing.T, compressed []byte) {
		headers, err := unpackHeaders(compressed, 2)
		if errors.Is(err, wire.ErrMalformed) {
			return
		}
		if size := len(headers[0]) + len(headers[1]); size > 2*(maxHeaderSize+maxPrefixSize) {
			t.Fatalf("2 headers have %d bytes", size)
		}
		for _, header := range headers {
			if err := block.restoreHeader(header); errors.Is(err, content.ErrForged) == bytes.Equal(header, expected) {
				t.Fatalf("header %x has error %v", header, err)
			}
		}
	})
}

// newFullScheduler has queryCount queries for each of peerCount peers.
func newFullScheduler(peerCount, queryCount uint64) *scheduler {
	s := newScheduler()
	for number := range peerCount * queryCount {
		s.addQuery(&query{Block: Block{Number: number}, peer: wire.Contact{Position: number % peerCount}})
	}
	return &s
}

// runRound sends what the window allows, and ends each request after duration.
func (s *scheduler) runRound(now *time.Time, duration time.Duration, result outcome) (requestCount int) {
	var peers []wire.Contact
	for batch := s.takeBatch(); batch != nil; batch = s.takeBatch() {
		peers = append(peers, batch[0].peer)
	}
	for _, peer := range peers {
		s.finishRequest(peer, result, *now, now.Add(duration))
	}
	*now = now.Add(duration)
	return len(peers)
}

func TestWindowShrinksOncePerRoundWithLossOrDelay(t *testing.T) {
	const roundTrip = 80 * time.Millisecond
	s, now := newFullScheduler(4, 400), time.Now()
	for index, round := range []struct {
		duration      time.Duration
		result        outcome
		expectedCount int
	}{
		{roundTrip, outcomeAnswered, 4}, // Each unknown peer gets one request.
		{roundTrip, outcomeAnswered, 9},
		{roundTrip, outcomeAnswered, 13},
		{roundTrip + 2*maxQueueDelay, outcomeAnswered, 18},
		{minFirstTimeout, outcomeIncomplete, 12},
		{roundTrip, outcomeAnswered, 4},
		{roundTrip, outcomeAnswered, 8},
	} {
		if count := s.runRound(&now, round.duration, round.result); count != round.expectedCount {
			t.Errorf("round %d has %d requests, expected %d", index, count, round.expectedCount)
		}
	}
}

func TestSilentMeshSuspendsBatches(t *testing.T) {
	s, now := newFullScheduler(100, 2), time.Now()
	s.runRound(&now, minFirstTimeout, outcomeSilent)
	unasked := wire.Contact{Position: 99}
	if len(s.queue) > 0 || !s.isExcluded(unasked, now) || s.isExcluded(unasked, now.Add(exclusionTime)) {
		t.Errorf("%d queries remain, and peers are excluded for %v", len(s.queue), s.excludedUntil.Sub(now))
	}
}
