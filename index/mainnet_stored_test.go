package index_test

import (
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/index/indextest"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestStoredRunsOfMainnetBlocksEqualAScan(t *testing.T) {
	for _, block := range testfixture.LoadMainnetBlocks(t) {
		header, _ := ledger.DecodeHeader(block.Header)
		number := header.Number.Uint64()
		entries, _ := indextest.BuildRun(t, number, block).ReadEntries(index.Prefix{})
		root := commitment.RunRoot{Level: index.MaxStoredLevel, FirstNumber: number - number%(1<<index.MaxStoredLevel)}
		run := indextest.BuildRunOfEntries(t, fixtureSigners, root, entries)
		checkPositions := func(key []byte, expected []index.Position) {
			actual := indextest.ReadPositions(t, run.Root, index.ComputeFingerprint(key),
				func(request index.BucketRequest) []byte { return run.ProveBucket(t, request) })
			if !slices.Equal(actual, expected) {
				t.Errorf("%x has positions %v in block %d, expected %v", key, actual, number, expected)
			}
		}
		scan := indextest.ScanBlocks(t, block)
		for hash, position := range scan.Hashes {
			checkPositions(hash[:], []index.Position{position})
		}
		for address, positions := range scan.Addresses {
			// One block has 10,000 addresses, each of which takes 0.5 ms.
			if len(scan.Addresses) < 1000 || len(positions) > 1 || address[19]%32 == 0 {
				checkPositions(address[:], positions)
			}
		}
	}
}
