package txindex

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// applyDamage returns a copy of data with a flipped bit, a missing end, a zeroed sector or a misplaced page.
func applyDamage(data []byte, seed uint64) []byte {
	random := rand.New(rand.NewPCG(seed, 0))
	damaged, offset := slices.Clone(data), random.IntN(len(data))
	switch seed % 4 {
	case 0:
		damaged[offset] ^= 1 << random.IntN(8)
	case 1:
		damaged = damaged[:offset]
	case 2:
		clear(damaged[offset&^511 : min(offset|511+1, len(data))])
	default:
		copy(damaged[offset&^(pageSize-1):], data[random.IntN(len(data)/pageSize)*pageSize:][:pageSize])
	}
	return damaged
}

func reopenIndex(t *testing.T, index *Index) *Index {
	return openIndex(t, filepath.Join(filepath.Dir(index.directory), "index"))
}

func TestDamageIsDetectedAndLosesOneRun(t *testing.T) {
	const transactionCount, runSize = 40_000, 1000
	index, _ := buildIndex(t, transactionCount, runSize)
	for seed := range uint64(100) {
		target := index.runs[seed/4%uint64(len(index.runs))]
		original, err := os.ReadFile(target.getPath())
		requireNoError(t, err)
		damaged := applyDamage(original, seed)
		requireNoError(t, os.WriteFile(target.getPath(), damaged, 0o600))
		reopened := reopenIndex(t, index)
		for i := seed; i < transactionCount; i += 199 {
			numbers, blockCount, err := reopened.FindCandidates(deriveHash(i))
			if number := i / runSize; err != nil || !slices.Contains(numbers, number) && (number < blockCount || number < target.first || number >= target.end) {
				t.Fatalf("seed %d: got %v, %v with %d indexed blocks, expected block %d", seed, numbers, err, blockCount, number)
			}
		}
		reopened.verifyRuns(t.Context())
		if state, _ := reopened.GetState(); !slices.Equal(damaged, original) && state != (State{target.first, transactionCount - target.entryCount}) {
			t.Fatalf("seed %d: the state is %+v after damage to %s", seed, state, target.formatName())
		}
		requireNoError(t, os.WriteFile(target.getPath(), original, 0o600))
	}
}

func TestOnlyDamagedRunIsRebuilt(t *testing.T) {
	blocks := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 14})
	body, err := ledger.DecodeBody(blocks[11].Body)
	requireNoError(t, err)
	hash := body.Transactions[0].Hash()
	for _, isFoundByLookup := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			fetcher, index := rpctest.NewFetcher(blocks), openIndex(t, filepath.Join(t.TempDir(), "index"))
			for _, fetcher.FinalCount = range []uint64{10, 13, 14} {
				requireNoError(t, index.indexFinalBlocks(t.Context(), fetcher, func(_, _ uint64) {}))
			}
			path, fetched := index.runs[1].getPath(), make(chan content.Reference, len(blocks))
			fetcher.InterceptFetch = func(_ context.Context, _ content.Kind, reference content.Reference) error {
				fetched <- reference
				return nil
			}
			go index.FollowMesh(t.Context(), fetcher, slog.New(slog.DiscardHandler))
			synctest.Wait()
			if isFoundByLookup {
				requireNoError(t, os.Truncate(path, pageHeaderSize))
				if _, blockCount, err := index.FindCandidates(hash); blockCount != 10 || err != nil {
					t.Errorf("got %d indexed blocks, %v, expected 10", blockCount, err)
				}
			} else {
				requireNoError(t, os.Remove(path))
				time.Sleep(verificationInterval)
			}
			time.Sleep(2 * pollInterval)
			assertCandidates(t, index, hash, 11)
			if state, err := index.GetState(); err != nil || state != (State{14, 14}) || len(fetched) != 3 {
				t.Errorf("got %+v, %v after %d fetches, expected 14 blocks after 3", state, err, len(fetched))
			}
		})
	}
}

func TestRunWithDamagedInodeIsRebuilt(t *testing.T) {
	fetcher, index := rpctest.NewFetcher(eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 10})), openIndex(t, filepath.Join(t.TempDir(), "index"))
	requireNoError(t, index.indexFinalBlocks(t.Context(), fetcher, func(_, _ uint64) {}))
	// Like such a file, a directory with an entry can be neither deleted nor replaced.
	damagedPath := index.runs[0].getPath()
	requireNoError(t, errors.Join(os.Remove(damagedPath), os.MkdirAll(filepath.Join(damagedPath, "entry"), 0o700)))
	t.Cleanup(func() { openFile = os.Open })
	openFile = func(path string) (*os.File, error) {
		if path == damagedPath {
			return nil, syscall.EBADMSG
		}
		return os.Open(path)
	}
	if _, blockCount, err := index.FindCandidates(ledger.Hash{}); blockCount != 0 || err != nil {
		t.Errorf("got %d indexed blocks, %v, expected 0 and no error", blockCount, err)
	}
	if index.removeDamagedRuns(slog.New(slog.DiscardHandler)) == nil {
		t.Error("expected an error from the deletion of the damaged file")
	}
	requireNoError(t, index.indexFinalBlocks(t.Context(), fetcher, func(_, _ uint64) {}))
	for _, current := range []*Index{index, reopenIndex(t, index)} {
		current.verifyRuns(t.Context())
		if state, err := current.GetState(); err != nil || state != (State{10, 10}) {
			t.Errorf("got %+v, %v, expected 10 blocks", state, err)
		}
	}
}

func TestInterruptedMergeLeavesNoDuplicates(t *testing.T) {
	index, _ := buildIndex(t, 2, 1)
	for number := range uint64(2) {
		_, err := writeRun(index.directory, number, number+1, []entry{encodeEntry(deriveHash(number), number)})
		requireNoError(t, err)
	}
	assertCandidates(t, reopenIndex(t, index), deriveHash(1), 1)
	if files, err := os.ReadDir(index.directory); len(files) != 1 {
		t.Errorf("got files %v, %v, expected only the merged run", files, err)
	}
}
