//go:build unix

// Package harness runs the project's executables for end-to-end tests. It uses
// only what an outside script has: arguments, output, exit codes, signals and
// the manifest.
package harness

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	// hangTimeout ends a test that hangs. It is no bound on speed.
	hangTimeout  = 10 * time.Minute
	pollInterval = 50 * time.Millisecond
	// conditionTimeout is hangTimeout for states that take about a second to reach.
	conditionTimeout = 2 * time.Minute
)

var (
	buildDirectory string
	// builds maps a command's name to a func() error that builds it once.
	builds sync.Map
)

// RunTests is the body of TestMain. parallelCount is the default of -parallel.
func RunTests(m *testing.M, parallelCount int) {
	err := flag.Set("test.parallel", strconv.Itoa(parallelCount))
	if err != nil {
		panic(err)
	}
	if buildDirectory, err = os.MkdirTemp("", "nuvola-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDirectory)
	m.Run()
}

// BuildExecutable returns the path of the executable of cmd/NAME.
func BuildExecutable(t testing.TB, name string) string {
	t.Helper()
	path := filepath.Join(buildDirectory, name)
	build, _ := builds.LoadOrStore(name, sync.OnceValue(func() error {
		if output, err := exec.Command("go", "build", "-o", path, "github.com/nuvola-mesh/nuvola/cmd/"+name).CombinedOutput(); err != nil {
			return fmt.Errorf("build %s: %w\n%s", name, err, output)
		}
		return nil
	}))
	if err := build.(func() error)(); err != nil {
		t.Fatal(err)
	}
	return path
}

// Result is the outcome of a command.
type Result struct {
	Stdout, Stderr string
	ExitCode       int
}

// DecodeJSON decodes the standard output into value.
func (r Result) DecodeJSON(t testing.TB, value any) {
	t.Helper()
	if err := json.Unmarshal([]byte(r.Stdout), value); err != nil {
		t.Fatalf("decode output %q: %v; standard error:\n%s", r.Stdout, err, r.Stderr)
	}
}

// Command is a started process.
type Command struct {
	process        *exec.Cmd
	stdout, stderr outputBuffer
	exited         chan struct{}
}

// outputBuffer can be read while its process runs.
type outputBuffer struct {
	mutex sync.Mutex
	data  []byte
}

func (b *outputBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.data = append(b.data, data...)
	return len(data), nil
}

func (b *outputBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return string(b.data)
}

// StartArgv starts any program, and stops it at the end of the test.
func StartArgv(t testing.TB, argv ...string) *Command {
	t.Helper()
	c := &Command{process: exec.Command(argv[0], argv[1:]...), exited: make(chan struct{})}
	// Neither the user's default devnet nor their network is within reach.
	c.process.Env = append(os.Environ(), "HOME="+buildDirectory, "NUVOLA_NETWORK=")
	c.process.Dir = buildDirectory
	c.process.Stdout, c.process.Stderr = &c.stdout, &c.stderr
	if err := c.process.Start(); err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = c.process.Wait() // Wait reports the exit code.
		close(c.exited)
	}()
	t.Cleanup(func() {
		c.Signal(syscall.SIGTERM)
		c.Signal(syscall.SIGCONT)
		c.Wait(t)
	})
	return c
}

// GetStdout returns the output so far.
func (c *Command) GetStdout() string { return c.stdout.String() }

// PID returns the process ID.
func (c *Command) PID() int { return c.process.Process.Pid }

// Signal signals the process unless it has exited.
func (c *Command) Signal(signal os.Signal) { _ = c.process.Process.Signal(signal) }

// HasExited reports whether the process has exited.
func (c *Command) HasExited() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}

// Wait waits for the process to exit.
func (c *Command) Wait(t testing.TB) Result {
	t.Helper()
	select {
	case <-c.exited:
	case <-time.After(hangTimeout):
		c.Signal(syscall.SIGKILL)
		<-c.exited
		t.Fatalf("%v did not exit within %s:\n%s", c.process.Args, hangTimeout, &c.stderr)
	}
	return Result{Stdout: c.stdout.String(), Stderr: c.stderr.String(), ExitCode: c.process.ProcessState.ExitCode()}
}

// Start starts nuvola, and stops it at the end of the test.
func Start(t testing.TB, arguments ...string) *Command {
	t.Helper()
	return StartArgv(t, append([]string{BuildExecutable(t, "nuvola")}, arguments...)...)
}

// Run runs nuvola to completion.
func Run(t testing.TB, arguments ...string) Result {
	t.Helper()
	return Start(t, arguments...).Wait(t)
}

// MustRun runs nuvola and requires exit code 0.
func MustRun(t testing.TB, arguments ...string) Result {
	t.Helper()
	result := Run(t, arguments...)
	if result.ExitCode != 0 {
		t.Fatalf("nuvola %s exited with code %d:\n%s%s", strings.Join(arguments, " "), result.ExitCode, result.Stdout, result.Stderr)
	}
	return result
}

// WaitUntil polls isDone, and fails the test with description if it stays false.
func WaitUntil(t testing.TB, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(conditionTimeout); !isDone(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}
