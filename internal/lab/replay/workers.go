package replay

import "golang.org/x/sync/errgroup"

// workerPool runs any number of tasks at once, and reuses their goroutines.
// Growing a new stack for each fetch would take 3% of the CPU.
type workerPool struct {
	group *errgroup.Group
	idle  chan func() error
}

// startTask never waits for another task.
func (p workerPool) startTask(task func() error) {
	select {
	case p.idle <- task:
	default:
		p.group.Go(func() error { return p.runTasks(task) })
	}
}

func (p workerPool) runTasks(first func() error) error {
	for task := first; task != nil; task = <-p.idle {
		if err := task(); err != nil {
			return err
		}
	}
	return nil
}

// waitForTasks returns the first error once all tasks have ended. No task may start afterwards.
func (p workerPool) waitForTasks() error {
	close(p.idle)
	return p.group.Wait()
}
