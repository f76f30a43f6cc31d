package replay

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/shirou/gopsutil/v4/process"
)

// cpuMeter runs a bounded number of functions at a time and sums their CPU time.
type cpuMeter struct {
	semaphore chan struct{}
	total     atomic.Int64
}

func (m *cpuMeter) measure(run func()) {
	m.semaphore <- struct{}{}
	runtime.LockOSThread()
	before := readThreadCPU()
	run()
	m.total.Add(int64(readThreadCPU() - before))
	runtime.UnlockOSThread()
	<-m.semaphore
}

// ReadProcessCPU returns the user and system CPU time of a process.
func ReadProcessCPU(pid int) (time.Duration, error) {
	times, err := (&process.Process{Pid: int32(pid)}).Times()
	if err != nil {
		return 0, fmt.Errorf("read the CPU time of process %d: %w", pid, err)
	}
	return time.Duration((times.User + times.System) * float64(time.Second)), nil
}
