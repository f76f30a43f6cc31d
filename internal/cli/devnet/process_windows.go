package devnet

import (
	"os"
	"syscall"

	"github.com/shirou/gopsutil/v4/process"
	"golang.org/x/sys/windows"
)

// createDetachedAttributes makes a child independent of the caller's console.
func createDetachedAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: windows.CREATE_NEW_PROCESS_GROUP | windows.DETACHED_PROCESS}
}

// requestExit kills the process: without a console it receives no signals.
func requestExit(handle *os.Process) {
	_ = handle.Kill()
}

func hasExited(handle *os.Process) bool {
	exists, err := process.PidExists(int32(handle.Pid))
	return err == nil && !exists
}

// reapChildren records the exit of each child.
func reapChildren(children []*child) {
	for _, c := range children {
		go func() {
			state, _ := c.handle.Wait() // A nil state has exit code -1.
			c.exitCode.Store(new(state.ExitCode()))
		}()
	}
}
