package vfs

import (
	"errors"
	"fmt"
	"path/filepath"
	"runtime/pprof"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// ordering is one way to make a batch of files durable before their renames.
type ordering struct {
	name       string
	afterWrite func(File) error
	afterBatch func([]File) error
}

func skipFile(File) error    { return nil }
func skipBatch([]File) error { return nil }

func startWriteback(file File) error {
	file.StartWriteback()
	return nil
}

func syncSerially(files []File) (err error) {
	for _, file := range files {
		err = errors.Join(err, file.Sync())
	}
	return err
}

func syncConcurrently(files []File) error {
	var group errgroup.Group
	group.SetLimit(8)
	for _, file := range files {
		group.Go(file.Sync)
	}
	return group.Wait()
}

func syncFileSystem(files []File) error { return unix.Syncfs(int(files[0].(osFile).Fd())) }

var orderings = []ordering{
	{"interleaved", File.Sync, skipBatch},
	{"phased", skipFile, syncSerially},
	{"writeback", startWriteback, syncSerially},
	{"concurrent", startWriteback, syncConcurrently},
	{"syncfs", skipFile, syncFileSystem},
}

func (o ordering) writeBatch(directory string, firstNumber, batchSize int, data []byte) error {
	files := make([]File, batchSize)
	getTemporaryPath := func(i int) string { return filepath.Join(directory, fmt.Sprint("tmp-", firstNumber+i)) }
	for i := range files {
		file, err := OS{}.Create(getTemporaryPath(i))
		if err != nil {
			return err
		}
		defer file.Close()
		files[i] = file
		_, err = file.Write(data)
		if err := errors.Join(err, o.afterWrite(file)); err != nil {
			return err
		}
	}
	err := o.afterBatch(files)
	for i := range files {
		err = errors.Join(err, OS{}.Rename(getTemporaryPath(i), filepath.Join(directory, fmt.Sprintf("%064x", firstNumber+i))))
	}
	return errors.Join(err, OS{}.SyncDirectory(directory))
}

func (o ordering) runBenchmark(b *testing.B, writerCount, batchSize, recordSize int) {
	data := make([]byte, recordSize)
	directories := make([]string, writerCount)
	for i := range directories {
		directories[i] = b.TempDir()
	}
	b.ResetTimer()
	var group errgroup.Group
	for _, directory := range directories {
		group.Go(func() (err error) {
			for i := 0; i < b.N && err == nil; i++ {
				err = o.writeBatch(directory, i*batchSize, batchSize, data)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(float64(b.N*writerCount*batchSize)/b.Elapsed().Seconds(), "records/s")
	b.ReportMetric(float64(pprof.Lookup("threadcreate").Count()), "threads")
}

// BenchmarkOrdering compares fsync orderings. Each writer stands for one node.
func BenchmarkOrdering(b *testing.B) {
	for _, writerCount := range []int{1, 32} {
		for _, shape := range [][2]int{{1, 600}, {64, 600}, {16, 75_000}, {4, 1_000_000}} {
			for _, candidate := range orderings {
				b.Run(fmt.Sprintf("writers=%d/%dx%d/%s", writerCount, shape[0], shape[1], candidate.name), func(b *testing.B) {
					candidate.runBenchmark(b, writerCount, shape[0], shape[1])
				})
			}
		}
	}
}
