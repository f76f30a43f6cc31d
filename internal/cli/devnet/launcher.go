package devnet

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
)

const (
	// An error message quotes this much of a failed process's log, which is
	// enough for its last error and what led to it.
	logTailLineCount = 5
	logTailSize      = 4096
)

// child is a process that this process started.
type child struct {
	Process
	handle *os.Process
	// logOffset is where this run's output starts in the log file.
	logOffset int64
	// exitCode is nil while the child runs, and -1 if a signal ended it.
	exitCode atomic.Pointer[int]
}

// launcher tracks the children of one operation, so that the operation can
// report their failures and stop them if it fails.
type launcher struct {
	children []*child
	progress io.Writer
	failures *nodeFailures
	// expectedNodeCount is Options.ExpectedNodeCount. It applies to one start, so the manifest omits it.
	expectedNodeCount int
}

// start starts each of processes that has the given role and no PID, and sets
// its PID.
func (l *launcher) start(ctx context.Context, processes []Process, role string) error {
	started := make([]*child, len(processes))
	reporter := createReporter()
	err := runConcurrently(ctx, len(processes), func(index int) (err error) {
		process := &processes[index]
		if process.Role != role || process.PID != 0 || l.failures.hasFailed(*process) {
			return nil
		}
		reporter.Do(func() { fmt.Fprintf(l.progress, "starting %s\n", process.Name()) })
		if started[index], err = l.startChild(*process); err != nil {
			return l.failures.isolateError(process.Name(), fmt.Errorf("start %s: %w", process.Name(), err))
		}
		process.PID = started[index].PID
		return nil
	})
	started = slices.DeleteFunc(started, func(c *child) bool { return c == nil })
	l.children = append(l.children, started...)
	go reapChildren(started)
	return err
}

func (l *launcher) startChild(process Process) (*child, error) {
	if err := os.MkdirAll(filepath.Dir(process.LogFile), 0o755); err != nil {
		return nil, err
	}
	logFile, err := os.OpenFile(process.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	logOffset, err := logFile.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	command := exec.Command(process.Argv[0], process.Argv[1:]...)
	if l.expectedNodeCount > 0 && (process.Role == RoleNode || process.Role == RoleBridge) {
		command.Args = append(command.Args, "--expected-nodes", strconv.Itoa(l.expectedNodeCount))
	}
	command.Stdout, command.Stderr = logFile, logFile
	if process.Role == RoleNode {
		// The node command sets this too, but only after the runtime has allocated for every core.
		command.Env = append([]string{"GOMAXPROCS=1"}, os.Environ()...)
	}
	command.SysProcAttr = createDetachedAttributes()
	if err := startCommand(command); err != nil {
		return nil, err
	}
	process.PID = command.Process.Pid
	return &child{Process: process, handle: command.Process, logOffset: logOffset}, nil
}

// checkChildren returns an error if a child has failed. A child that a user
// killed or stopped counts only if isStopFatal; otherwise it is reported once.
func (l *launcher) checkChildren(isStopFatal bool) (err error) {
	l.children = slices.DeleteFunc(l.children, func(c *child) bool {
		exitCode := c.exitCode.Load()
		switch {
		case exitCode == nil || err != nil:
			return false
		case *exitCode > 0:
			err = fmt.Errorf("%s exited with code %d; %s", c.Name(), *exitCode, quoteLog(c.LogFile, c.logOffset))
		case isStopFatal:
			err = fmt.Errorf("%s was stopped by a signal; its log is %s", c.Name(), c.LogFile)
		default:
			fmt.Fprintf(l.progress, "%s was stopped by a signal\n", c.Name())
		}
		err = l.failures.isolateError(c.Name(), err)
		return true
	})
	return err
}

func (l *launcher) stopChildren() error {
	var handles []*os.Process
	for _, c := range l.children {
		if c.exitCode.Load() == nil {
			handles = append(handles, c.handle)
		}
	}
	return stopProcesses(handles)
}

// quoteLog describes the last lines of the log file at path after minOffset.
func quoteLog(path string, minOffset int64) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	// A read error only shortens the quotation.
	size, _ := file.Seek(0, io.SeekEnd)
	tail, _ := io.ReadAll(io.NewSectionReader(file, max(minOffset, size-logTailSize), logTailSize))
	lines := strings.Split(strings.TrimSpace(string(tail)), "\n")
	return path + " ends with:\n  " + strings.Join(lines[max(0, len(lines)-logTailLineCount):], "\n  ")
}
