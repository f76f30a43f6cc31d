package store

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/internal/storage/store/vfs"
)

// runRandomOperation returns only the errors that concurrent use cannot explain.
func runRandomOperation(f *fixture, random *rand.Rand) error {
	const idCount = 200
	number := random.IntN(idCount)
	id := makeRecord(number, 0).ID
	var results []error
	switch random.IntN(12) {
	case 0:
		return f.WriteMetadata("state", make([]byte, 380_000))
	case 1:
		return errors.Join(f.WriteMetadata("peers", make([]byte, 100_000)), f.SetRadius(math.MaxUint64>>random.IntN(2)))
	case 2, 3, 4:
		results = []error{f.Evict(id), f.Discard(makeRecord(random.IntN(idCount), 0).ID)}
	case 5, 6, 7, 8:
		data, err := f.Get(id)
		if err == nil && !bytes.Equal(data, makeRecord(number, len(data)).Data) {
			return fmt.Errorf("record %d has wrong data", number)
		}
		results = []error{err}
	default:
		records := make([]Record, 1+random.IntN(8))
		for i := range records {
			records[i] = makeRecord(random.IntN(idCount), 600<<random.IntN(10))
		}
		results = f.Put(records)
	}
	return errors.Join(slices.DeleteFunc(results, func(err error) bool {
		return slices.Contains([]error{ErrFull, ErrNotFound, ErrInsideRadius, ErrOutsideRadius}, err)
	})...)
}

// sampledFS frees no space during a sample. Otherwise a walk of the directory could count
// a file that is then removed or renamed, and also the one that takes its space.
type sampledFS struct {
	vfs.OS
	mutex sync.RWMutex
}

func (f *sampledFS) Rename(oldPath, newPath string) error {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.OS.Rename(oldPath, newPath)
}

func (f *sampledFS) Remove(path string) error {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.OS.Remove(path)
}

func (f *sampledFS) sampleSize(directory string) int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return measureDirectory(directory, 1)
}

func TestCapHoldsDuringConcurrentChurn(t *testing.T) {
	t.Parallel()
	f, fileSystem := openFixture(t, 2*MinCap), new(sampledFS)
	f.options.FS = fileSystem
	requireSuccess(t, f.reopenStore())
	var isFinished atomic.Bool
	var peakSize, sampleCount int64
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for ; !isFinished.Load(); sampleCount++ {
			peakSize = max(peakSize, fileSystem.sampleSize(f.directory))
		}
	})
	var workers errgroup.Group
	for seed := range uint64(8) {
		workers.Go(func() (err error) {
			random := rand.New(rand.NewPCG(seed, 0))
			for i := 0; i < 250 && err == nil; i++ {
				err = runRandomOperation(f, random)
			}
			return err
		})
	}
	err := workers.Wait()
	isFinished.Store(true)
	sampler.Wait()
	requireSuccess(t, err)
	t.Logf("peak of %d samples: %d bytes, cap %d", sampleCount, peakSize, f.options.Cap)
	if peakSize > f.options.Cap || peakSize < f.options.Cap*3/4 {
		t.Fatalf("peak size is %d bytes, expected 75%% to 100%% of %d", peakSize, f.options.Cap)
	}
	requireEqual(t, "CorruptCount", f.GetUsage().CorruptCount, 0)
	entries := f.List()
	requireSuccess(t, f.reopenStore())
	requireEqual(t, "index equality after restart", slices.Equal(f.List(), entries), true)
}

// blockOperation suspends each such operation until the returned channel is closed.
func (f *fixture) blockOperation(name string) (release chan struct{}, callCount *atomic.Int64) {
	release, callCount = make(chan struct{}), new(atomic.Int64)
	f.faults.injectError = func(operation, _ string) error {
		if operation == name {
			callCount.Add(1)
			<-release
		}
		return nil
	}
	return release, callCount
}

func TestWaitingCallersShareOneCommitAndReadsDoNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := openFixture(t, MinCap)
		stored := makeRecord(100, 600)
		requireSuccess(t, f.putRecord(stored))
		release, syncCount := f.blockOperation("syncdir")
		var callers errgroup.Group
		for number := range 10 {
			callers.Go(func() error { return f.putRecord(makeRecord(number, 600)) })
			synctest.Wait()
		}
		renamedID := makeRecord(0, 0).ID
		_, found := f.Find(renamedID.Position())
		requireEqual(t, "visibility before the directory fsync", found || f.Has(renamedID), false)
		requireEqual(t, "RecordCount", f.GetUsage().RecordCount, 1)
		f.requireRecords(t, stored)
		close(release)
		requireSuccess(t, callers.Wait())
		requireEqual(t, "directory fsync count", syncCount.Load(), 2)
	})
}

func TestRadiusAppliesOnlyOnceDurable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := openFixture(t, MinCap)
		record := makeRecord(0, 600)
		requireSuccess(t, f.putRecord(record))
		release, _ := f.blockOperation("syncdir")
		var caller errgroup.Group
		caller.Go(func() error { return f.SetRadius(0) })
		synctest.Wait()
		requireEqual(t, "radius", f.Radius(), math.MaxUint64)
		requireError(t, f.Evict(record.ID), ErrInsideRadius)
		close(release)
		requireSuccess(t, caller.Wait(), f.Evict(record.ID))
	})
}

func TestReplacementDoesNotRestoreEvictedRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := openFixture(t, MinCap)
		replacement := makeRecord(0, unpackedSize+300)
		requireSuccess(t, f.putRecord(makeRecord(0, unpackedSize)), f.SetRadius(0))
		release, _ := f.blockOperation("sync")
		result := make(chan error)
		go func() { result <- f.putRecord(replacement) }()
		synctest.Wait()
		requireSuccess(t, f.Evict(replacement.ID))
		close(release)
		requireError(t, <-result, ErrOutsideRadius)
		f.requireExactUsage(t)
	})
}

func TestRemovalDuringReplacementFreesNoCapacity(t *testing.T) {
	const size = 300_000
	f := openFixture(t, MinCap)
	state := make([]byte, 380_000)
	requireSuccess(t, f.WriteMetadata("state", state), f.WriteMetadata("peers", make([]byte, 100_000)))
	replaced := f.fillStore(t, size, unpackedSize)[0]
	discardOnce := sync.OnceValue(func() error { return f.Discard(replaced.ID) })
	f.faults.injectError = func(operation, _ string) error {
		if operation == "create" {
			return discardOnce()
		}
		return nil
	}
	results := f.Put([]Record{replaced, makeRecord(0, size)})
	requireSuccess(t, results[0], f.WriteMetadata("state", state))
	requireError(t, results[1], ErrFull)
	f.requireExactUsage(t)
}
