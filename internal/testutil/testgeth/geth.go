// Package testgeth gives tests the execution-apis chain of the public test
// data, and a real geth that serves it. geth is taken from PATH. Without it a
// test skips, or fails if the environment variable CI is "true".
package testgeth

import (
	"bufio"
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
)

const (
	// BlockCount is the length of the test chain, genesis included.
	BlockCount = 61
	// startTimeout ends a geth that never opens its port on a loaded machine.
	startTimeout = 2 * time.Minute
)

// listenPattern matches the log line with the port that the kernel assigned.
var listenPattern = regexp.MustCompile(`HTTP server started\s+endpoint=(127\.0\.0\.1:\d+)\s+auth=false`)

// Node is a geth data directory and, between Start and Stop, its process.
type Node struct {
	// DataDirectory is geth's --datadir.
	DataDirectory string
	// URL is the JSON-RPC endpoint, set by Start.
	URL string

	executable  string
	configPath  string
	command     *exec.Cmd
	stopProcess func()
}

// GetGenesisPath returns the path of the test chain's genesis file.
func GetGenesisPath(t testing.TB) string {
	return testfixture.GetPath(t, "execution-apis", "genesis.json")
}

// InitNode returns a stopped node that has only the genesis block.
func InitNode(t testing.TB) *Node {
	t.Helper()
	node := createNode(t)
	node.RunCommand(t, "init", GetGenesisPath(t))
	return node
}

func createNode(t testing.TB) *Node {
	t.Helper()
	executable := testfixture.FindProgram(t, "geth")
	node := &Node{DataDirectory: t.TempDir(), executable: executable, configPath: filepath.Join(t.TempDir(), "geth.toml")}
	// No flag disables the peer listener, which binds all interfaces.
	if err := os.WriteFile(node.configPath, []byte("[Node.P2P]\nListenAddr = \"\"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	return node
}

// StartNode returns a running node that has the whole test chain. It has no
// finalized block. Later flags override earlier ones, as in Start.
func StartNode(t testing.TB, flags ...string) *Node {
	t.Helper()
	node := InitNode(t)
	node.RunCommand(t, "import", testfixture.GetPath(t, "execution-apis", "chain.rlp"))
	node.Start(t, flags...)
	return node
}

// buildCommand disables discovery, NAT and the peer listener for every command.
func (n *Node) buildCommand(ctx context.Context, arguments []string) *exec.Cmd {
	return exec.CommandContext(ctx, n.executable, append([]string{
		"--datadir", n.DataDirectory, "--config", n.configPath, "--cache", "64",
		"--nodiscover", "--maxpeers", "0", "--nat", "none", "--ipcdisable",
	}, arguments...)...)
}

// RunCommand runs a geth subcommand on a stopped node.
func (n *Node) RunCommand(t testing.TB, arguments ...string) {
	t.Helper()
	if output, err := n.buildCommand(t.Context(), arguments).CombinedOutput(); err != nil {
		t.Fatalf("geth %v: %v\n%s", arguments, err, output)
	}
}

// Start serves the eth, debug, net and web3 APIs on loopback until Stop or the
// end of the test. flags override the defaults.
func (n *Node) Start(t testing.TB, flags ...string) {
	t.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(cancel)
	command := n.buildCommand(ctx, append([]string{
		"--authrpc.port", "0", "--datadir.minfreedisk", "0",
		"--http", "--http.addr", "127.0.0.1", "--http.port", "0", "--http.api", "eth,debug,net,web3",
	}, flags...))
	stderr, err := command.StderrPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	n.command = command
	n.stopProcess = sync.OnceFunc(func() {
		cancel()
		_ = command.Wait() // Reports the kill signal.
	})
	t.Cleanup(n.stopProcess)
	defer time.AfterFunc(startTimeout, cancel).Stop()

	var log strings.Builder
	for lines := bufio.NewScanner(stderr); lines.Scan(); {
		if match := listenPattern.FindStringSubmatch(lines.Text()); match != nil {
			n.URL = "http://" + match[1]
			go func() { _, _ = io.Copy(io.Discard, stderr) }()
			return
		}
		log.WriteString(lines.Text() + "\n")
	}
	t.Fatalf("geth exited before it opened its HTTP port:\n%s", log.String())
}

// Stop ends the process that Start started.
func (n *Node) Stop() { n.stopProcess() }

// Shutdown is like Stop, but lets geth write its buffered changes to the database.
func (n *Node) Shutdown(t testing.TB) {
	t.Helper()
	requireNoError(t, n.command.Process.Signal(os.Interrupt))
	requireNoError(t, n.command.Wait())
}
