package store

import (
	"errors"
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"
)

const benchmarkCap = 1 << 40

// openBenchmarkStore returns a store on the real file system with recordCount records.
func openBenchmarkStore(b *testing.B, recordCount, recordSize int) *fixture {
	f := openFixture(b, benchmarkCap)
	f.options.FS = nil
	requireSuccess(b, f.reopenStore())
	requireSuccess(b, putBatch(f, 0, recordCount, make([]byte, recordSize)))
	return f
}

func putBatch(f *fixture, firstNumber, recordCount int, data []byte) error {
	records := make([]Record, recordCount)
	for i := range records {
		records[i] = Record{ID: makeRecord(firstNumber+i, 0).ID, Data: data}
	}
	return errors.Join(f.Put(records)...)
}

func runPutBenchmark(b *testing.B, storeCount, batchSize, recordSize int) {
	data := makeRecord(0, recordSize).Data
	stores := make([]*fixture, storeCount)
	for i := range stores {
		stores[i] = openBenchmarkStore(b, 0, 0)
	}
	b.SetBytes(int64(storeCount * batchSize * recordSize))
	b.ResetTimer()
	var writers errgroup.Group
	for _, f := range stores {
		writers.Go(func() (err error) {
			for i := 0; i < b.N && err == nil; i++ {
				err = putBatch(f, i*batchSize, batchSize, data)
			}
			return err
		})
	}
	requireSuccess(b, writers.Wait())
	b.ReportMetric(float64(b.N*storeCount*batchSize)/b.Elapsed().Seconds(), "records/s")
}

func BenchmarkPut(b *testing.B) {
	for _, storeCount := range []int{1, 32} {
		for _, shape := range [][2]int{{1, 600}, {64, 600}, {16, 75_000}, {4, 1_000_000}} {
			b.Run(fmt.Sprintf("stores=%d/%dx%d", storeCount, shape[0], shape[1]), func(b *testing.B) {
				runPutBenchmark(b, storeCount, shape[0], shape[1])
			})
		}
	}
}

func BenchmarkGet(b *testing.B) {
	for _, size := range []int{600, 75_000, 1_000_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			f, id := openBenchmarkStore(b, 32, size), makeRecord(16, 0).ID
			for b.Loop() {
				_, err := f.Get(id)
				requireSuccess(b, err)
			}
		})
	}
}

func BenchmarkDiscard(b *testing.B) {
	for _, size := range []int{600, 20_000, 75_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			f := openBenchmarkStore(b, b.N, size)
			b.ResetTimer()
			for _, entry := range f.List() {
				requireSuccess(b, f.Discard(entry.ID))
			}
		})
	}
}

func BenchmarkIndex(b *testing.B) {
	f, id := openBenchmarkStore(b, 20_000, 600), makeRecord(0, 0).ID
	for name, operation := range map[string]func(){
		"Open":     func() { requireSuccess(b, f.reopenStore()) },
		"List":     func() { f.List() },
		"Has":      func() { f.Has(id) },
		"GetUsage": func() { f.GetUsage() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
}
