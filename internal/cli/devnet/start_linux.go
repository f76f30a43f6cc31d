package devnet

import (
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may fire a child's timers. The Go runtime's
// monitor thread polls every 20 µs while a process is runnable, and with
// hundreds of processes on a host those wakeups are 40% of all context switches.
const timerSlack = time.Millisecond

// startCommand starts a child that inherits timerSlack from the forking thread.
func startCommand(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }() // 0 restores the default.
	return command.Start()
}
