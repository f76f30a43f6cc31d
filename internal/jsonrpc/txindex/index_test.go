package txindex

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openIndex(t testing.TB, path string) *Index {
	index, err := Open(path)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, index.Close()) })
	return index
}

func deriveHash(seed uint64) ledger.Hash {
	return sha256.Sum256(binary.BigEndian.AppendUint64(nil, seed))
}

// buildIndex commits one block of runSize transactions at a time, and returns the allocated bytes per transaction.
func buildIndex(t testing.TB, transactionCount, runSize uint64) (*Index, float64) {
	index := openIndex(t, filepath.Join(t.TempDir(), "index"))
	entries := make([]entry, runSize)
	for number := range transactionCount / runSize {
		for i := range runSize {
			entries[i] = encodeEntry(deriveHash(number*runSize+i), number)
		}
		requireNoError(t, index.addRun(number, number+1, entries))
	}
	size := int64(pageSize) // The directory.
	for _, r := range index.runs {
		info, err := os.Stat(r.getPath())
		requireNoError(t, err)
		size += (info.Size() + pageSize - 1) / pageSize * pageSize
	}
	return index, float64(size) / float64(transactionCount)
}

func assertCandidates(t testing.TB, index *Index, hash ledger.Hash, expected ...uint64) {
	t.Helper()
	if actual, _, err := index.FindCandidates(hash); err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("FindCandidates(%s) = %v, %v, expected %v", hash, actual, err, expected)
	}
}

func TestEveryTransactionIsFoundAfterMerges(t *testing.T) {
	for _, runSize := range []uint64{1, meanPageLoad / 4, 100, pageCapacity} {
		count := 60 * runSize
		index, _ := buildIndex(t, count, runSize)
		for i := range count {
			assertCandidates(t, index, deriveHash(i), i/runSize)
		}
		assertCandidates(t, index, deriveHash(count))
	}
}

func TestFileHasAtMost16BytesPerTransaction(t *testing.T) {
	if _, size := buildIndex(t, 200_000, 2000); size > 16 {
		t.Errorf("the file has %.1f bytes per transaction", size)
	}
}

func TestEqualPrefixesAcrossPages(t *testing.T) {
	index := openIndex(t, filepath.Join(t.TempDir(), "index"))
	var entries []entry
	var expected []uint64
	for i := range uint64(3 * pageCapacity) {
		number := 1<<39 + i
		entries, expected = append(entries, encodeEntry(deriveHash(0), number), encodeEntry(deriveHash(i+1), number)), append(expected, number)
	}
	requireNoError(t, index.addRun(0, 1<<40, entries))
	assertCandidates(t, index, deriveHash(0), expected...)
}

func TestIndexingResumesAfterReopening(t *testing.T) {
	blocks := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 10})
	fetcher, fetchCount := rpctest.NewFetcher(blocks), 0
	fetcher.FinalCount = 9
	fetcher.InterceptFetch = func(context.Context, content.Kind, content.Reference) error {
		if fetchCount++; fetchCount == 5 {
			return client.ErrUnavailable
		}
		return nil
	}
	path := filepath.Join(t.TempDir(), "index")
	index := openIndex(t, path)
	if err := index.indexFinalBlocks(t.Context(), fetcher, func(_, _ uint64) {}); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("got error %v, expected %v", err, client.ErrUnavailable)
	}
	requireNoError(t, index.Close())
	index = openIndex(t, path)
	requireNoError(t, index.indexFinalBlocks(t.Context(), fetcher, func(_, _ uint64) {}))
	if state, err := index.GetState(); err != nil || state.BlockCount != 9 || state.TransactionCount != 9 || fetchCount != 10 {
		t.Errorf("got %+v, %v after %d fetches, expected 9 blocks after 10", state, err, fetchCount)
	}
	for number := range fetcher.FinalCount {
		body, err := ledger.DecodeBody(blocks[number].Body)
		requireNoError(t, err)
		assertCandidates(t, index, body.Transactions[0].Hash(), number)
	}
}

// BenchmarkLookup commits 5,000 transactions at a time, about one mainnet epoch.
func BenchmarkLookup(b *testing.B) {
	const runSize = 5000
	for _, count := range []uint64{100_000, 2_000_000, 20_000_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			start := time.Now()
			index, size := buildIndex(b, count, runSize)
			buildTime := time.Since(start)
			for i := uint64(0); b.Loop(); i = (i + 104_729) % count {
				assertCandidates(b, index, deriveHash(i), i/runSize)
			}
			b.ReportMetric(size, "bytes/transaction")
			b.ReportMetric(buildTime.Seconds(), "build-s")
		})
	}
}
