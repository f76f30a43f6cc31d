//go:build unix

package harness

import (
	"errors"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
)

// Devnet is a devnet's directory. Its processes end with the test.
type Devnet struct {
	Directory, NetworkFile string
}

// CreateDevnet returns a devnet that has not started.
func CreateDevnet(t testing.TB) *Devnet {
	directory := t.TempDir()
	t.Cleanup(func() {
		if err := devnet.Down(directory); err != nil {
			t.Error(err)
		}
	})
	return &Devnet{Directory: directory, NetworkFile: filepath.Join(directory, devnet.NetworkFileName)}
}

// StartDevnet runs "nuvola devnet up --detach" with flags in a new directory.
func StartDevnet(t testing.TB, flags ...string) *Devnet {
	t.Helper()
	d := CreateDevnet(t)
	MustRun(t, append(d.FormatUpArguments(flags...), "--detach")...)
	return d
}

// FormatUpArguments returns the arguments that start the devnet with flags. It has no transaction
// index unless they ask for one, because four signers would each recover every sender.
// It has no monitor unless they include --monitor.
func (d *Devnet) FormatUpArguments(flags ...string) []string {
	return append([]string{"devnet", "up", "--dir", d.Directory, "--index-from", "off", "--monitor=false"}, flags...)
}

// LoadManifest reads the current manifest.
func (d *Devnet) LoadManifest(t testing.TB) *devnet.Manifest {
	t.Helper()
	manifest, err := devnet.LoadManifest(d.Directory)
	if err != nil {
		t.Fatal(err)
	}
	return manifest
}

// Kill sends SIGKILL to all processes, and then waits for their exit.
func Kill(t testing.TB, processes ...devnet.Process) {
	t.Helper()
	for _, entry := range processes {
		if err := syscall.Kill(entry.PID, syscall.SIGKILL); err != nil {
			t.Fatalf("kill %s: %v", entry.Name(), err)
		}
	}
	for _, entry := range processes {
		WaitUntil(t, entry.Name()+" exits", func() bool { return !IsAlive(entry.PID) })
	}
}

// IsAlive reports whether the process exists and has a thread that is no zombie.
func IsAlive(pid int) bool {
	inspected := process.Process{Pid: int32(pid)}
	states, statusError := inspected.Status()
	threadCount, threadError := inspected.NumThreads()
	return errors.Join(statusError, threadError) == nil && (threadCount > 1 || !slices.Contains(states, process.Zombie))
}
