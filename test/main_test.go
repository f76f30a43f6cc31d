//go:build unix

// Package test holds end-to-end tests that run real processes.
package test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/shirou/gopsutil/v4/process"

	// The tests build the executable themselves. This import makes "go test"
	// discard cached results when its sources change.
	_ "github.com/nuvola-mesh/nuvola/internal/cli"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

func TestMain(m *testing.M) {
	// Each test runs a mesh that keeps 2 cores busy, and all meshes share one disk.
	const coresPerTest, maxParallelCount = 2, 4
	harness.RunTests(m, min(max(runtime.GOMAXPROCS(0)/coresPerTest, 1), maxParallelCount))
}

// formatStaticFlags returns the flags of a devnet with small blocks and no new ones.
func formatStaticFlags(nodeCount, blockCount int) []string {
	return strings.Fields(fmt.Sprintf("--nodes %d --blocks %d --block-size 3kB --block-interval 0", nodeCount, blockCount))
}

// listenOnStaticPort listens on a TCP port of 127.0.0.1 that is free for UDP too. It is below
// the ephemeral range, so the kernel does not assign it to another socket after it is closed.
func listenOnStaticPort(t *testing.T) (listener net.Listener) {
	t.Helper()
	harness.WaitUntil(t, "a port is free", func() bool {
		address := fmt.Sprintf("127.0.0.1:%d", 10000+rand.IntN(20000))
		socket, err := net.ListenPacket("udp", address)
		if err != nil {
			return false
		}
		defer socket.Close()
		listener, err = net.Listen("tcp", address)
		return err == nil
	})
	return listener
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func assertFailure(t *testing.T, result harness.Result, expectedExitCode int, expectedText string) {
	t.Helper()
	if result.ExitCode != expectedExitCode || !strings.Contains(result.Stderr, expectedText) {
		t.Errorf("got exit code %d, expected %d and %q in:\n%s", result.ExitCode, expectedExitCode, expectedText, result.Stderr)
	}
}

// listProcessesIn returns the command lines that name a path in directory.
func listProcessesIn(t *testing.T, directory string) []string {
	t.Helper()
	pids, err := process.Pids()
	requireNoError(t, err)
	var commandLines []string
	for _, pid := range pids {
		if commandLine, _ := (&process.Process{Pid: pid}).Cmdline(); strings.Contains(commandLine, directory+"/") {
			commandLines = append(commandLines, commandLine)
		}
	}
	return commandLines
}

func assertNoProcessesIn(t *testing.T, directory string) {
	t.Helper()
	if commandLines := listProcessesIn(t, directory); len(commandLines) > 0 {
		t.Errorf("processes remain:\n%s", strings.Join(commandLines, "\n"))
	}
}

func waitForFile(t *testing.T, path string) {
	t.Helper()
	harness.WaitUntil(t, path+" exists", func() bool {
		_, err := os.Stat(path)
		return err == nil
	})
}

func openDevnetSource(t *testing.T, mesh *harness.Devnet) source.Source {
	t.Helper()
	config, err := devnet.LoadSourceConfig(mesh.Directory)
	requireNoError(t, err)
	opened, err := config.Open(t.Context())
	requireNoError(t, err)
	t.Cleanup(func() { opened.Close() })
	return opened
}

// assertRetrievable fetches each piece of a block by number and by hash, with a
// new client each time, and compares it with the source's bytes.
func assertRetrievable(t *testing.T, networkFile string, origin source.Source, number uint64) {
	t.Helper()
	block, err := origin.ReadBlock(t.Context(), number)
	requireNoError(t, err)
	for kind, expected := range map[string][]byte{"header": block.Header, "body": block.Body, "receipts": block.Receipts} {
		for _, reference := range []string{strconv.FormatUint(number, 10), ledger.HashHeader(block.Header).Hex()} {
			if actual := harness.MustRun(t, "get", kind, reference, "--raw", "--network", networkFile).Stdout; actual != string(expected) {
				t.Errorf("%s %s: got %x, expected %x", kind, reference, actual, expected)
			}
		}
	}
}

type auditReport struct {
	BlocksChecked   int `json:"blocks_checked"`
	MinCopies       int `json:"min_copies"`
	BelowSavedCount int `json:"below_saved_count"`
	MissingCount    int `json:"missing_count"`
}

func assertAllSaved(t *testing.T, networkFile string, blockCount int) {
	t.Helper()
	var report auditReport
	harness.MustRun(t, "audit", "--range", fmt.Sprintf("0-%d", blockCount-1), "--json", "--network", networkFile).DecodeJSON(t, &report)
	if report.BlocksChecked != blockCount || report.MinCopies < 8 || report.BelowSavedCount != 0 || report.MissingCount != 0 {
		t.Errorf("got audit report %+v, expected %d saved blocks", report, blockCount)
	}
}

// waitUntilJoined waits until each node is ready and knows minPeerCount peers.
func waitUntilJoined(t *testing.T, nodes []devnet.Process, minPeerCount int) {
	t.Helper()
	for _, entry := range nodes {
		harness.WaitUntil(t, entry.Name()+" has joined", func() bool {
			var status node.Status
			return devnet.FetchStatus(t.Context(), entry.StatusURL(), &status) == nil && status.Ready && status.PeerCount >= minPeerCount
		})
	}
}
