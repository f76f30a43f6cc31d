package replay

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/source/sourceconfig"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

const initialBlockCount = 20

type fetchFunction func(context.Context, *oracle.Oracle, content.Key) (*content.Piece, error)

// fakeClient counts one rejection and 100 bytes for each fetch.
type fakeClient struct {
	source                 *oracle.Oracle
	fetch                  fetchFunction
	fetchCount, closeCount atomic.Uint64
}

func (c *fakeClient) Fetch(ctx context.Context, kind content.Kind, reference content.Reference) (*content.Piece, error) {
	return c.fetchKey(ctx, content.Key{Kind: kind, Reference: reference})
}

func (c *fakeClient) FetchItem(ctx context.Context, reference content.Reference, index uint64) (*content.Piece, error) {
	return c.fetchKey(ctx, content.Key{Kind: content.KindItem, Reference: reference, Index: index})
}

func (c *fakeClient) fetchKey(ctx context.Context, key content.Key) (*content.Piece, error) {
	piece, err := c.fetch(ctx, c.source, key)
	c.fetchCount.Add(1)
	if c.closeCount.Load() > 0 {
		return nil, client.ErrClosed
	}
	return piece, err
}

func (c *fakeClient) GetStats() client.Stats {
	count := c.fetchCount.Load()
	return client.Stats{RejectedCount: count, SentBytes: 10 * count, ReceivedBytes: 90 * count}
}

func (c *fakeClient) Close() error {
	c.closeCount.Add(1)
	return nil
}

// runFakeReplay replays on a simulated clock, and returns the entries by at_ms.
func runFakeReplay(t *testing.T, fetch fetchFunction, requests ...workload.Request) map[float64]history.Entry {
	var output, progress bytes.Buffer
	var clients sync.Map
	synctest.Test(t, func(t *testing.T) {
		source, err := oracle.Open(t.Context(), sourceconfig.Config{BlockCount: initialBlockCount, BlockSize: 5000, LiveBlockSize: 5000, BlockInterval: 12 * time.Second})
		if err != nil {
			t.Fatal(err)
		}
		defer source.Close()
		newClient := func(value int64) (Client, error) {
			created := &fakeClient{source: source, fetch: fetch}
			if _, exists := clients.LoadOrStore(value, created); exists {
				t.Errorf("client %d was created twice", value)
			}
			return created, nil
		}
		report, err := Run(t.Context(), Config{Requests: requests, Oracle: source, NewClient: newClient, Timeout: time.Minute, History: &output, Progress: &progress})
		if err != nil || report.RequestCount != len(requests) || progress.String() != "replay started\n" {
			t.Fatalf("Run reported %d requests, error %v, progress %q", report.RequestCount, err, progress.String())
		}
	})
	for value, created := range clients.Range {
		if closeCount := created.(*fakeClient).closeCount.Load(); closeCount != 1 {
			t.Errorf("client %d was closed %d times", value, closeCount)
		}
	}
	entries := map[float64]history.Entry{}
	for line := range bytes.Lines(output.Bytes()) {
		var entry history.Entry
		if err := json.Unmarshal(line, &entry); err != nil || entry.Validate() != nil {
			t.Fatalf("invalid history line %s", line)
		}
		entries[entry.AtMs] = entry
	}
	return entries
}

func newRequest(atMs float64, number uint64) workload.Request {
	return workload.Request{AtMs: atMs, Kind: workload.KindBody, By: workload.ByNumber, Number: &number}
}

// readAtOffset answers with the source's block at the current time plus offset.
func readAtOffset(ctx context.Context, source *oracle.Oracle, key content.Key, offset time.Duration) (*content.Piece, error) {
	number, _ := key.Reference.Number()
	return source.ReadPiece(ctx, key.Kind, number, time.Now().Add(offset))
}

func TestLoadIsOpenLoop(t *testing.T) {
	behindHead := workload.Request{AtMs: 25000, Client: 1, Kind: workload.KindBlock, By: workload.ByNumber, BehindHead: new(uint64(3))}
	entries := runFakeReplay(t, func(ctx context.Context, source *oracle.Oracle, key content.Key) (*content.Piece, error) {
		if key.Reference == content.ByNumber(0) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		time.Sleep(300 * time.Millisecond)
		return readAtOffset(ctx, source, key, 0)
	}, newRequest(0, 0), newRequest(10, 1), behindHead)

	if entry := entries[0]; entry.Outcome != history.Unavailable || entry.LatencyMs != 60000 || !entry.IsNewClient {
		t.Errorf("request that times out: %s", entry)
	}
	if entry := entries[10]; entry.Outcome != history.OK || entry.LatencyMs != 300 || entry.IsNewClient {
		t.Errorf("concurrent request of the same client: %s", entry)
	}
	if rejectedCount := entries[0].RejectedCount + entries[10].RejectedCount; rejectedCount != 2 {
		t.Errorf("client 0 has %d rejections, expected 2", rejectedCount)
	}
	// After 25 s the head is block 21, and block 18 is one interval older than the start.
	if entry := entries[25000]; *entry.Number != 18 || *entry.BlockAgeMs != 37000 || entry.TransferredBytes != 100 || entry.Outcome != history.OK {
		t.Errorf("%s has age %g ms and %d transferred bytes", entry, *entry.BlockAgeMs, entry.TransferredBytes)
	}
}

func TestAlteredAnswerIsWrong(t *testing.T) {
	for name, alter := range map[string]func(*content.Piece){
		"header":    func(p *content.Piece) { p.Header = append(bytes.Clone(p.Header), 0) },
		"body":      func(p *content.Piece) { p.Body = bytes.Clone(p.Body); p.Body[0] ^= 1 },
		"no body":   func(p *content.Piece) { p.Body = nil },
		"number":    func(p *content.Piece) { p.Number++ },
		"finalized": func(p *content.Piece) { p.Finalized = true },
	} {
		entries := runFakeReplay(t, func(ctx context.Context, source *oracle.Oracle, key content.Key) (*content.Piece, error) {
			piece, err := readAtOffset(ctx, source, key, 0)
			alter(piece)
			return piece, err
		}, newRequest(13000, initialBlockCount))
		if entry := entries[13000]; entry.Outcome != history.Wrong {
			t.Errorf("%s: %s", name, entry)
		}
	}
}

func TestReorganizedBlockIsRightOnlyIfCurrentAtRequestOrReply(t *testing.T) {
	var requests []workload.Request
	for index := range uint64(32) {
		requests = append(requests, newRequest(float64(index+1)*12000, initialBlockCount+index))
	}
	for name, test := range map[string]struct {
		latency, offset time.Duration
		hasWrongAnswer  bool
	}{
		"current at request": {50 * time.Second, -50 * time.Second, false},
		"current at reply":   {50 * time.Second, 0, false},
		"current at neither": {0, 50 * time.Second, true},
	} {
		wrongCount := 0
		for _, entry := range runFakeReplay(t, func(ctx context.Context, source *oracle.Oracle, key content.Key) (*content.Piece, error) {
			time.Sleep(test.latency)
			return readAtOffset(ctx, source, key, test.offset)
		}, requests...) {
			if entry.Outcome != history.OK {
				wrongCount++
			}
		}
		if (wrongCount > 0) != test.hasWrongAnswer || wrongCount == len(requests) {
			t.Errorf("%s: %d answers are not ok", name, wrongCount)
		}
	}
}

func TestReplacedBlockIsRightOnlyWithinReplacementDelay(t *testing.T) {
	for delay, hasWrongAnswer := range map[time.Duration]bool{12 * time.Second: false, 60 * time.Second: true} {
		var requests []workload.Request
		for index := range uint64(32) {
			requests = append(requests, newRequest(float64(index+1)*12000+workload.ToMilliseconds(delay), initialBlockCount+index))
		}
		replacedCount, wrongCount := 0, 0
		for _, entry := range runFakeReplay(t, func(ctx context.Context, source *oracle.Oracle, key content.Key) (*content.Piece, error) {
			return readAtOffset(ctx, source, key, -delay)
		}, requests...) {
			if entry.Outcome != history.OK {
				wrongCount++
			}
			if len(entry.SourceDigests) > 0 && entry.Digest != entry.SourceDigests[0] {
				replacedCount++
			}
		}
		if (replacedCount > 0) == hasWrongAnswer || (wrongCount > 0) != hasWrongAnswer {
			t.Errorf("a delay of %s: %d answers were recently replaced blocks, and %d are not ok", delay, replacedCount, wrongCount)
		}
	}
}

func TestBlockAboveHeadIsRequestedByDerivedHash(t *testing.T) {
	request := newRequest(0, 1234)
	request.By = workload.ByHash
	entry := runFakeReplay(t, func(_ context.Context, _ *oracle.Oracle, key content.Key) (*content.Piece, error) {
		if key.Reference != content.ByHash(sha256.Sum256([]byte("1234"))) {
			return nil, io.ErrUnexpectedEOF
		}
		return nil, client.ErrNotYetAvailable
	}, request)[0]
	if entry.Outcome != history.NotYetAvailable || entry.BlockAgeMs != nil {
		t.Errorf("%s has age %v", entry, entry.BlockAgeMs)
	}
}

// BenchmarkRun measures the load generator alone: 5,000 requests per second
// for 5 s, answered by a fake client after 200 ms.
func BenchmarkRun(b *testing.B) {
	source, err := oracle.Open(b.Context(), sourceconfig.Config{BlockCount: initialBlockCount})
	if err != nil {
		b.Fatal(err)
	}
	defer source.Close()
	piece, err := source.ReadPiece(b.Context(), content.KindBody, 10, time.Now())
	fetch := func(context.Context, *oracle.Oracle, content.Key) (*content.Piece, error) {
		time.Sleep(200 * time.Millisecond)
		return piece, err
	}
	config := Config{Oracle: source, Timeout: time.Minute, History: io.Discard, Progress: io.Discard}
	config.NewClient = func(int64) (Client, error) { return &fakeClient{fetch: fetch}, nil }
	for index := range 25000 {
		config.Requests = append(config.Requests, newRequest(float64(index)/5, 10))
		config.Requests[index].Client = int64(index % 5000)
	}
	for b.Loop() {
		report, err := Run(b.Context(), config)
		if err != nil || report.FailureCount > 0 {
			b.Fatalf("%d failures, error %v", report.FailureCount, err)
		}
		b.ReportMetric(report.ClientCPUMs, "cpu-ms/request")
		b.ReportMetric(float64(report.SchedulingLagMs.P99), "p99-lag-ms")
	}
}
