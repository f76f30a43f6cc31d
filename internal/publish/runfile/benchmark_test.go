package runfile

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// generateLargeBlock returns the entries of 1,200 transactions, as in a block of 1.1 MB: their hashes, and three
// addresses each, of which a few are far busier than the rest.
func generateLargeBlock(_ context.Context, number uint64, _ ledger.Hash) ([]index.Entry, error) {
	random := rand.New(rand.NewPCG(number, 0))
	addresses := rand.NewZipf(random, 1.1, 1, 100e6)
	var entries []index.Entry
	for transactionIndex := range uint64(1200) {
		for _, key := range []uint64{random.Uint64(), addresses.Uint64(), addresses.Uint64(), addresses.Uint64()} {
			fingerprint := index.ComputeFingerprint(binary.BigEndian.AppendUint64(nil, key))
			position := index.Position{BlockNumber: number, TransactionIndex: transactionIndex}
			entries = append(entries, index.NewEntry(fingerprint, position))
		}
	}
	return index.NewRun(entries).ReadEntries(index.Prefix{})
}

func measureLiveHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkRunOf4096Blocks reports what a run costs after its blocks' entries have been computed, per entry.
func BenchmarkRunOf4096Blocks(b *testing.B) {
	getTile := func(uint64) ([]commitment.Hash, error) { return make([]commitment.Hash, commitment.TileSize), nil }
	requireSuccess := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	for b.Loop() {
		builder := NewBuilder(b.TempDir(), getTile, generateLargeBlock)
		var file *File
		var err error
		var startTime time.Time
		for file == nil {
			startTime = time.Now()
			file, err = builder.RunStep(b.Context(), index.RunID{Level: 12})
			requireSuccess(err)
		}
		entryCount := float64(file.CountEntries())
		b.ReportMetric(entryCount, "entries")
		b.ReportMetric(float64(time.Since(startTime))/entryCount, "merge-ns/entry")
		heapSize := measureLiveHeap()
		startTime = time.Now()
		trie, err := index.BuildStoredTrie(file.NewReader(b.Context()), file.CountEntries())
		requireSuccess(err)
		b.ReportMetric(float64(time.Since(startTime))/entryCount, "hash-ns/entry")
		pageCount := float64(len(trie.ListPages()))
		b.ReportMetric(pageCount, "pages")
		b.ReportMetric((measureLiveHeap()-heapSize)/pageCount, "heap-B/page")

		root := &commitment.RunRoot{Level: 12, TrieRoot: trie.GetRoot(), EntryCount: file.CountEntries()}
		var pageBytes, maxPageSize, proofBytes int
		var proofTime time.Duration
		for pageIndex, prefix := range trie.ListPages() {
			page, err := trie.ReadPage(file, root, prefix)
			requireSuccess(err)
			encoded := page.Encode()
			pageBytes += len(encoded)
			maxPageSize = max(maxPageSize, len(encoded))
			fingerprint := index.ComputeFingerprint([]byte{byte(pageIndex), byte(pageIndex >> 8)})
			request := index.NewBucketRequest(root, fingerprint)
			page, err = trie.ReadPage(file, root, request.Page)
			requireSuccess(err)
			encoded = page.Encode()
			startTime = time.Now()
			page, err = index.DecodePage(encoded)
			requireSuccess(err)
			proof, err := page.ProveBucket(request.Prefix)
			requireSuccess(err)
			proofTime += time.Since(startTime)
			proofBytes += len(proof)
		}
		b.ReportMetric(float64(pageBytes)/entryCount, "page-B/entry")
		b.ReportMetric(float64(maxPageSize), "max-page-B")
		b.ReportMetric(float64(proofBytes)/pageCount, "B/proof")
		b.ReportMetric(float64(proofTime.Microseconds())/pageCount, "µs/proof")
		requireSuccess(file.Close())
	}
}
