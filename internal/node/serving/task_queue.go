package serving

import "sync"

// maxQueuedTasks exceeds the credits that a reader has in flight.
const maxQueuedTasks = 64

// taskQueue runs tasks in the background, one at a time and in order. It has a goroutine only while it has tasks.
// The zero value is ready to use, and it is safe for concurrent use.
type taskQueue struct {
	mutex sync.Mutex
	// tasks starts with the running one.
	tasks []func()
}

// addTask reports whether the queue had room for task.
func (q *taskQueue) addTask(task func()) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.tasks) == maxQueuedTasks {
		return false
	}
	q.tasks = append(q.tasks, task)
	if len(q.tasks) == 1 {
		go q.runTasks(task)
	}
	return true
}

func (q *taskQueue) runTasks(task func()) {
	for ; task != nil; task = q.finishTask() {
		task()
	}
}

// finishTask returns the next task, or nil.
func (q *taskQueue) finishTask() func() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.tasks = q.tasks[1:]
	if len(q.tasks) == 0 {
		q.tasks = nil
		return nil
	}
	return q.tasks[0]
}
