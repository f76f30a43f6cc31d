package index_test

import (
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/index/indextest"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func findPositions(t *testing.T, run *index.Run, key []byte) []index.Position {
	fingerprint := index.ComputeFingerprint(key)
	prefix := index.NewPrefix(fingerprint[:], index.BlockPrefixLength)
	proof, _ := index.ProveBucket(run, prefix)
	entries, err := index.CheckBucket(run.GetRoot(), prefix, proof)
	if err != nil {
		t.Fatal(err)
	}
	return index.SelectPositions(entries, fingerprint)
}

func TestRunsOfMainnetBlocksEqualAScan(t *testing.T) {
	for _, block := range testfixture.LoadMainnetBlocks(t) {
		header, _ := ledger.DecodeHeader(block.Header)
		run := indextest.BuildRun(t, header.Number.Uint64(), block)
		scan := indextest.ScanBlocks(t, block)
		entryCount := len(scan.Hashes)
		for hash, expected := range scan.Hashes {
			if actual := findPositions(t, run, hash[:]); !slices.Equal(actual, []index.Position{expected}) {
				t.Errorf("hash %v has positions %v, expected %v", hash, actual, expected)
			}
		}
		for address, expected := range scan.Addresses {
			entryCount += len(expected)
			if actual := findPositions(t, run, address[:]); !slices.Equal(actual, expected) {
				t.Errorf("address %v has positions %v, expected %v", address, actual, expected)
			}
		}
		if run.CountEntries() != entryCount {
			t.Errorf("block %v has %d entries, expected %d", header.Number, run.CountEntries(), entryCount)
		}
		t.Logf(
			"block %v: %d bytes, %d transactions, %d entries",
			header.Number,
			block.Size(),
			len(scan.Hashes),
			entryCount,
		)
	}
}

func TestCollidingAddressesShareAFingerprint(t *testing.T) {
	addresses := indextest.CollidingAddresses
	if index.ComputeFingerprint(addresses[0][:]) != index.ComputeFingerprint(addresses[1][:]) {
		t.Errorf("the fingerprints of %v differ", addresses)
	}
}

func BenchmarkBuildMainnetRuns(b *testing.B) {
	blocks := testfixture.LoadMainnetBlocks(b)
	for b.Loop() {
		for _, block := range blocks {
			indextest.BuildRun(b, 0, block)
		}
	}
}

func BenchmarkBuildRunOfALargeBlock(b *testing.B) {
	origin, err := synthetic.Open(synthetic.Config{BlockCount: 64, BlockSize: 1_100_000, HasTransfers: true})
	if err != nil {
		b.Fatal(err)
	}
	// The sizes vary widely around their mean.
	var block ledger.Block
	for number := uint64(0); block.Size() < 1_000_000 || block.Size() > 1_400_000; number++ {
		if block, err = origin.ReadBlock(b.Context(), number); err != nil {
			b.Fatal(err)
		}
	}
	var run *index.Run
	for b.Loop() {
		run = indextest.BuildRun(b, 1, block)
	}
	b.ReportMetric(float64(block.Size()), "block-bytes")
	b.ReportMetric(float64(run.CountTransactions()), "transactions")
	b.ReportMetric(float64(run.CountEntries()), "entries")
}
