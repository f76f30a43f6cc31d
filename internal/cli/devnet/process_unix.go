//go:build unix

package devnet

import (
	"errors"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/shirou/gopsutil/v4/process"
)

// createDetachedAttributes keeps the signals of the caller's terminal from a child.
// The child stays in the caller's session: Linux gives each session an equal share
// of the CPU, so a session for each node would starve every multithreaded process.
func createDetachedAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}

// requestExit also resumes the process: a paused one cannot handle SIGTERM.
func requestExit(handle *os.Process) {
	_ = handle.Signal(syscall.SIGTERM)
	_ = handle.Signal(syscall.SIGCONT)
}

// hasExited counts a zombie as exited, because its parent may never reap it.
// The main thread can be a zombie while other threads still hold open files.
func hasExited(handle *os.Process) bool {
	if errors.Is(handle.Signal(syscall.Signal(0)), os.ErrProcessDone) {
		return true
	}
	inspected := &process.Process{Pid: int32(handle.Pid)}
	states, _ := inspected.Status()
	threadCount, _ := inspected.NumThreads()
	return slices.Contains(states, process.Zombie) && threadCount <= 1
}

// reapChildren records the exit of each child. It waits for SIGCHLD because
// os.Process.Wait would block one thread per child.
func reapChildren(children []*child) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGCHLD)
	defer signal.Stop(signals)
	for {
		if children = slices.DeleteFunc(children, reapChild); len(children) == 0 {
			return
		}
		<-signals
	}
}

func reapChild(c *child) bool {
	var status syscall.WaitStatus
	if pid, _ := syscall.Wait4(c.PID, &status, syscall.WNOHANG, nil); pid == 0 {
		return false
	}
	c.exitCode.Store(new(status.ExitStatus()))
	return true
}
