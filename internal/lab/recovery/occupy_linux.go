package recovery

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// occupationPeriod is below the kernel's time slice, so the core appears slow instead of paused.
const occupationPeriod = 2 * time.Millisecond

// OccupyCore leaves other processes freeShare of core until ctx ends. It needs the right to set a real-time priority.
func OccupyCore(ctx context.Context, core int, freeShare float64) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine, so that no other goroutine gets its priority.
		result <- occupyWithThread(ctx, core, freeShare)
	}()
	return <-result
}

func occupyWithThread(ctx context.Context, core int, freeShare float64) error {
	var set unix.CPUSet
	set.Set(core)
	if err := unix.SchedSetaffinity(0, &set); err != nil {
		return fmt.Errorf("pin a thread to core %d: %w", core, err)
	}
	attributes := unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}
	if err := unix.SchedSetAttr(0, &attributes, 0); err != nil {
		return fmt.Errorf("set a real-time priority, which needs CAP_SYS_NICE: %w", err)
	}
	freeTime := time.Duration(freeShare * float64(occupationPeriod))
	for ctx.Err() == nil {
		endTime := time.Now().Add(occupationPeriod - freeTime)
		for now := time.Now(); now.Before(endTime); {
			now = time.Now()
		}
		_ = unix.Nanosleep(new(unix.NsecToTimespec(freeTime.Nanoseconds())), nil) // A signal only shortens one period.
	}
	return nil
}
