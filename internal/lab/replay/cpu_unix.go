//go:build linux || darwin

package replay

import (
	"time"

	"golang.org/x/sys/unix"
)

func readThreadCPU() time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &value) // It fails only for an invalid clock ID.
	return time.Duration(value.Nano())
}
