package devnet

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// maxConcurrency exceeds a usual core count, because the per-process tasks
// mostly wait: for an fsync, for a new process to be scheduled, or for a reply.
const maxConcurrency = 32

// runConcurrently calls run for each index below count. After an error, or once
// ctx ends, it skips the remaining ones.
func runConcurrently(ctx context.Context, count int, run func(index int) error) error {
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.SetLimit(maxConcurrency)
	for index := range count {
		tasks.Go(func() error {
			if err := taskContext.Err(); err != nil {
				return err
			}
			return run(index)
		})
	}
	return tasks.Wait()
}
