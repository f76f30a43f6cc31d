package runfile

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// generateEntries gives each block one entry of a common fingerprint, and 0 to 2 of its own.
func generateEntries(number uint64) []index.Entry {
	entries := []index.Entry{index.NewEntry(index.Fingerprint{0x80}, index.Position{BlockNumber: number})}
	for transactionIndex := range number % 3 {
		fingerprint := index.ComputeFingerprint([]byte{byte(number), byte(number >> 9), byte(transactionIndex)})
		entries = append(entries, index.NewEntry(fingerprint, index.Position{
			BlockNumber:      number,
			TransactionIndex: transactionIndex,
		}))
	}
	return entries
}

func scanEntries(run index.RunID) (sorted []byte) {
	var entries []index.Entry
	for number := run.FirstNumber; number < run.GetEndNumber(); number++ {
		entries = append(entries, generateEntries(number)...)
	}
	entries, _ = index.NewRun(entries).ReadEntries(index.Prefix{})
	for _, entry := range entries {
		sorted = append(sorted, entry[:]...)
	}
	return sorted
}

// openBuilder returns a builder without memory of earlier ones, as after a crash.
func openBuilder(directory string, readCount *atomic.Int64) *Builder {
	getTile := func(uint64) ([]commitment.Hash, error) { return make([]commitment.Hash, commitment.TileSize), nil }
	return NewBuilder(directory, getTile, func(_ context.Context, number uint64, _ ledger.Hash) ([]index.Entry, error) {
		readCount.Add(1)
		return generateEntries(number), nil
	})
}

// buildRun restarts the builder for each step, calls beforeStep, and returns the run's entries and the failed steps.
func buildRun(
	t *testing.T, directory string, run index.RunID, readCount *atomic.Int64, beforeStep func(stepIndex int),
) (sorted []byte, failureCount int) {
	for stepIndex := range 1000 {
		beforeStep(stepIndex)
		file, err := openBuilder(directory, readCount).RunStep(t.Context(), run)
		if file != nil {
			if sorted, err = io.ReadAll(file.NewReader(t.Context())); err == nil {
				_ = file.Close()
				return sorted, failureCount
			}
			file.Discard()
		}
		if err != nil {
			failureCount++
		}
	}
	t.Fatalf("run %v is incomplete after %d failures", run, failureCount)
	return nil, 0
}

func listFiles(directory string) (names []string) {
	files, _ := os.ReadDir(filepath.Join(directory, directoryName))
	for _, file := range files {
		names = append(names, file.Name())
	}
	return names
}

func TestCrashAtEachStepRepeatsNoRead(t *testing.T) {
	run := index.RunID{Level: 12, FirstNumber: 4096}
	directory := t.TempDir()
	var readCount atomic.Int64
	sorted, failureCount := buildRun(t, directory, run, &readCount, func(stepIndex int) {
		// Each step is first interrupted, and leaves an unfinished file.
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		if _, err := openBuilder(directory, &readCount).RunStep(canceled, run); !errors.Is(err, context.Canceled) {
			t.Fatalf("canceled step %d: error is %v", stepIndex, err)
		}
		_ = os.WriteFile(filepath.Join(directory, directoryName, "12-4096.entries.tmp"), []byte("unfinished"), 0o600)
	})
	if !bytes.Equal(sorted, scanEntries(run)) || failureCount > 0 || readCount.Load() != 4096 {
		t.Fatalf("the run has %d bytes after %d failures and %d reads", len(sorted), failureCount, readCount.Load())
	}
	if names := listFiles(directory); !slices.Equal(names, []string{"12-4096.entries", "8-7936.entries"}) {
		t.Fatalf("files are %v", names)
	}
}

func TestDamageAtEachStepIsRebuilt(t *testing.T) {
	run := index.RunID{Level: 8, FirstNumber: 256}
	for name, damage := range map[string]func(data []byte) []byte{
		"empty":                 func([]byte) []byte { return nil },
		"truncated by an entry": func(data []byte) []byte { return data[index.EntrySize:] },
		"truncated by a byte":   func(data []byte) []byte { return data[:len(data)-1] },
		"zeroed":                func(data []byte) []byte { return make([]byte, len(data)) },
		"one bit":               func(data []byte) []byte { return append([]byte{data[0] ^ 1}, data[1:]...) },
	} {
		for damagedStep := 1; damagedStep <= 16; damagedStep++ {
			directory := t.TempDir()
			var readCount atomic.Int64
			sorted, failureCount := buildRun(t, directory, run, &readCount, func(stepIndex int) {
				if stepIndex == damagedStep {
					path := filepath.Join(directory, directoryName, listFiles(directory)[stepIndex-1])
					data, _ := os.ReadFile(path)
					_ = os.WriteFile(path, damage(data), 0o600)
				}
			})
			if !bytes.Equal(sorted, scanEntries(run)) || failureCount != 1 || readCount.Load() != 256+16 {
				t.Fatalf("%s at step %d: %d bytes after %d failures and %d reads",
					name, damagedStep, len(sorted), failureCount, readCount.Load())
			}
		}
	}
}

func TestResultIsValidOnlyForItsRun(t *testing.T) {
	builder := openBuilder(t.TempDir(), nil)
	first := index.RunID{Level: 8}
	second := index.RunID{Level: 8, FirstNumber: 256}
	if err := builder.WriteResult(first, []byte("root")); err != nil || string(builder.ReadResult(first)) != "root" {
		t.Fatalf("result is %q with error %v", builder.ReadResult(first), err)
	}
	err := os.Rename(builder.getPath(first, resultSuffix), builder.getPath(second, resultSuffix))
	if err != nil || builder.ReadResult(second) != nil {
		t.Fatalf("renamed result is %q with error %v", builder.ReadResult(second), err)
	}
}

func TestRemoveUnneededKeepsWhatLaterRunsNeed(t *testing.T) {
	directory := t.TempDir()
	kept := []string{
		"12-262144.entries", "12-65536.entries", "16-0.result", "4-266496.entries", "8-261888.result", "notes.txt",
	}
	removed := []string{"16-0.entries", "12-0.entries", "8-265984.entries", "8-0.result", "8-266240.entries.tmp"}
	_ = os.Mkdir(filepath.Join(directory, directoryName), 0o700)
	for _, name := range slices.Concat(kept, removed) {
		_ = os.WriteFile(filepath.Join(directory, directoryName, name), nil, 0o600)
	}
	const finalCount = 266_752
	targets := ListTargets(new(network.TransactionIndex), finalCount)
	pending := []index.RunID{{Level: 16, FirstNumber: 65_536}}
	err := openBuilder(directory, nil).RemoveUnneeded(targets, pending, finalCount)
	if names := listFiles(directory); err != nil || !slices.Equal(names, kept) {
		t.Fatalf("files are %v with error %v, expected %v", names, err, kept)
	}
}

func TestTargetsStartWithTheNewestSmallRuns(t *testing.T) {
	format := func(fromBlock, finalCount uint64) (text string) {
		for _, run := range ListTargets(&network.TransactionIndex{FromBlock: fromBlock}, finalCount) {
			text += run.String() + " "
		}
		return text
	}
	for actual, expected := range map[string]string{
		format(0, 255):          "",
		format(300, 800):        "512-767 256-511 ",
		format(3900, 4096):      "3840-4095 ",
		format(0, 2<<16):        "130816-131071 126976-131071 65536-131071 0-65535 ",
		format(61_440, 65_800):  "65536-65791 61440-65535 ",
		format(1<<20, 1<<20-16): "",
	} {
		if actual != expected {
			t.Errorf("targets are %q, expected %q", actual, expected)
		}
	}
}

func TestFailedRunLetsOthersPass(t *testing.T) {
	var schedule Schedule
	pending := []index.RunID{{Level: 8, FirstNumber: 256}, {Level: 8}}
	start := time.Now()
	schedule.RecordFailure(pending[0], start)
	schedule.RecordFailure(pending[0], start.Add(80*time.Second))
	expectedRuns := map[time.Duration]index.RunID{89 * time.Second: pending[1], 90 * time.Second: pending[0]}
	for elapsed, expected := range expectedRuns {
		if run, _ := schedule.SelectRun(pending, start.Add(elapsed)); run != expected {
			t.Errorf("run after %v is %v, expected %v", elapsed, run, expected)
		}
	}
}

// An operator whose source has finalized a wrong fork deletes the chain's files, and may keep those of the runs.
func TestEntriesOfAnotherChainAreRebuilt(t *testing.T) {
	run := index.RunID{Level: 8}
	for _, stepCount := range []int{3, 17} {
		directory := t.TempDir()
		getTile := func(uint64) ([]commitment.Hash, error) {
			return slices.Repeat([]commitment.Hash{{1}}, commitment.TileSize), nil
		}
		forked := NewBuilder(directory, getTile, func(context.Context, uint64, ledger.Hash) ([]index.Entry, error) {
			return nil, nil
		})
		for range stepCount {
			if file, err := forked.RunStep(t.Context(), run); err != nil {
				t.Fatal(err)
			} else if file != nil {
				_ = file.Close()
			}
		}
		sorted, _ := buildRun(t, directory, run, new(atomic.Int64), func(int) {})
		if expected := scanEntries(run); !bytes.Equal(sorted, expected) {
			t.Errorf("after %d steps on another chain, the run has %d bytes, expected %d",
				stepCount, len(sorted), len(expected))
		}
	}
}
