package devnet

import (
	"fmt"
	"os"
	"slices"
	"time"
)

const (
	// terminateTimeout lets a process save its state before it is killed.
	terminateTimeout = 10 * time.Second
	// killTimeout allows for a killed process that waits for a busy disk.
	killTimeout = time.Minute
	// exitPollInterval is short because most processes exit within milliseconds.
	exitPollInterval = 20 * time.Millisecond
)

// Down stops every process of the devnet or fleet in directory, including paused
// ones and ones restarted from their argv, and returns once they have released
// their ports and locks. It deletes nothing.
func Down(directory string) error {
	directory, err := resolveDirectory(directory)
	if err != nil {
		return err
	}
	members, err := findMembers(directory)
	if err != nil {
		return err
	}
	var handles []*os.Process
	for _, found := range members {
		// On Linux and Windows a handle refers to one process even if its ID is
		// reused, so checking argv again after opening it leaves no race.
		handle, err := os.FindProcess(found.pid)
		if err != nil {
			continue
		}
		defer handle.Release() //nolint:errcheck // It only closes the handle.
		if _, ok := inspectProcess(found.directory, found.pid); ok {
			handles = append(handles, handle)
		}
	}
	return stopProcesses(handles)
}

// stopProcesses ignores signal errors: a process either has exited already, or
// is reported as still running.
func stopProcesses(handles []*os.Process) error {
	for _, handle := range handles {
		requestExit(handle)
	}
	handles = waitForExit(handles, terminateTimeout)
	for _, handle := range handles {
		_ = handle.Kill()
	}
	if handles = waitForExit(handles, killTimeout); len(handles) > 0 {
		return fmt.Errorf("%d processes, PID %d among them, still run %s after being killed", len(handles), handles[0].Pid, killTimeout)
	}
	return nil
}

// waitForExit returns the processes that still run after timeout.
func waitForExit(handles []*os.Process, timeout time.Duration) []*os.Process {
	deadline := time.Now().Add(timeout)
	for {
		handles = slices.DeleteFunc(handles, hasExited)
		if len(handles) == 0 || time.Now().After(deadline) {
			return handles
		}
		time.Sleep(exitPollInterval)
	}
}

// waitUntilStopped waits for the exit of the process that entry records. An
// exiting process has no argv but may still hold its port and lock.
func waitUntilStopped(directory string, entry Process) error {
	handle, err := os.FindProcess(entry.PID)
	if err != nil {
		return nil //nolint:nilerr // The process no longer exists.
	}
	defer handle.Release() //nolint:errcheck // It only closes the handle.
	found, _ := inspectProcess(directory, entry.PID)
	isPIDReused := len(found.argv) > 0 && found.name != entry.Name()
	if !isPIDReused && len(waitForExit([]*os.Process{handle}, terminateTimeout)) > 0 {
		return fmt.Errorf("%s is still running with PID %d", entry.Name(), entry.PID)
	}
	return nil
}
