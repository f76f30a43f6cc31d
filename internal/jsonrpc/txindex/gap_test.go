package txindex

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
)

func ignoreProgress(_, _ uint64) {}

func TestIndexContinuesAfterUnavailableBlocks(t *testing.T) {
	const blockCount, gapFirst = 500, 10
	for _, gapEnd := range []uint64{gapFirst + 1, 490} {
		fetcher, failureCount := rpctest.NewFetcher(eratest.GenerateBlocks(t, eratest.Chain{BlockCount: blockCount})), 0
		fetcher.InterceptFetch = func(_ context.Context, _ content.Kind, reference content.Reference) error {
			if number, _ := reference.Number(); number >= gapFirst && number < gapEnd {
				failureCount++
				return client.ErrUnavailable
			}
			return nil
		}
		index := openIndex(t, filepath.Join(t.TempDir(), "index"))
		// A pass indexes at least the last block of a gap, so 10 suffice for the last 10 blocks.
		for range 10 {
			failureCount = 0
			if err := index.indexFinalBlocks(t.Context(), fetcher, ignoreProgress); !errors.Is(err, client.ErrUnavailable) || failureCount > 60 {
				t.Fatalf("error = %v after %d failed fetches", err, failureCount)
			}
		}
		first, end := index.findGap(0)
		if next, _ := index.findGap(end); first != gapFirst || end != gapEnd || next != blockCount {
			t.Errorf("the gaps are [%d, %d) and from %d, expected [%d, %d) and from %d", first, end, next, gapFirst, gapEnd, blockCount)
		}
	}
}

func TestIndexCreatesRemovedDirectory(t *testing.T) {
	index := openIndex(t, filepath.Join(t.TempDir(), "index"))
	requireNoError(t, os.RemoveAll(index.directory))
	requireNoError(t, index.indexFinalBlocks(t.Context(), rpctest.NewFetcher(eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 5})), ignoreProgress))
	if _, blockCount, err := index.FindCandidates(deriveHash(0)); blockCount != 5 {
		t.Errorf("the index covers %d blocks with error %v, expected 5", blockCount, err)
	}
}
