//go:build linux

package test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/history/source/archive"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/network"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

// TestMultiHostDeployment follows docs/deployment.md. Each host is a directory
// and a loopback address outside those that devnets use.
func TestMultiHostDeployment(t *testing.T) {
	t.Parallel()
	const hostCount, nodesPerHost, blockCount = 4, 5, 300
	const nodeCount = hostCount*nodesPerHost + 1
	subnet, port := fmt.Sprintf("127.0.%d", 1+rand.IntN(254)), 10000+rand.IntN(20000)
	formatIP := func(hostIndex int) string { return fmt.Sprintf("%s.%d", subnet, hostIndex+1) }
	sourceFlags := strings.Fields(fmt.Sprintf("--source synthetic --blocks %d --block-size 3kB --block-interval 0", blockCount))

	operatorDirectory := t.TempDir()
	initArguments := []string{"network", "init", "--dir", operatorDirectory}
	for index := range hostCount {
		initArguments = append(initArguments, "--signer-url", fmt.Sprintf("http://%s:%d", formatIP(index), port-1))
	}
	networkFile := strings.TrimSpace(harness.MustRun(t, initArguments...).Stdout)
	addNetwork := func(arguments ...string) []string { return append(arguments, "--network", networkFile) }

	singleAddress := fmt.Sprintf("%s:%d", formatIP(hostCount), port)
	singleFlags := addNetwork("--data-dir", t.TempDir(), "--advertise", singleAddress)
	identities := harness.MustRun(t, append([]string{"node", "init"}, singleFlags...)...).Stdout
	var fleets []*harness.Devnet
	for index := range hostCount {
		fleets = append(fleets, harness.CreateDevnet(t))
		identities += harness.MustRun(t, addNetwork("fleet", "init", "--dir", fleets[index].Directory, "--nodes", fmt.Sprint(nodesPerHost),
			"--cap", "100MB-500MB", "--listen-ip", formatIP(index), "--first-port", fmt.Sprint(port))...).Stdout
	}
	harness.MustRun(t, append(addNetwork("network", "add-bootnodes", "--bootnodes", "4"), strings.Fields(identities)...)...)

	var nodes []devnet.Process
	for index, fleet := range fleets {
		harness.MustRun(t, "fleet", "up", "--dir", fleet.Directory)
		nodes = append(nodes, fleet.LoadManifest(t).Processes...)
		harness.Start(t, append(addNetwork("signer", "--data-dir", filepath.Join(operatorDirectory, fmt.Sprint("signer-", index))), sourceFlags...)...)
	}
	singleFlags = append(singleFlags, "--listen", singleAddress)
	singleNode := harness.Start(t, append([]string{"node", "--cap", "100MB", "--nat", "none"}, singleFlags...)...)
	waitUntilJoined(t, nodes, nodeCount-1)

	blockRange := fmt.Sprintf("0-%d", blockCount-1)
	auditArguments := append(addNetwork("audit", "--for-deletion", "--rehearsal", "--range", blockRange), sourceFlags...)
	harness.MustRun(t, append(addNetwork("bridge", "--range", blockRange), sourceFlags...)...)
	assertFailure(t, harness.Run(t, auditArguments...), 2, "expected_node_count")
	sizedArguments := slices.Concat(auditArguments, []string{"--expected-nodes", fmt.Sprint(nodeCount)})
	assertFailure(t, harness.Run(t, sizedArguments...), 1, "lease 1 covers only the first 0 blocks")
	harness.MustRun(t, append(addNetwork("network", "renew"), listRootFlags(networkFile, 0, 1)...)...)
	harness.MustRun(t, sizedArguments...)
	harness.MustRun(t, addNetwork("network", "refresh")...)
	assertFailure(t, harness.Run(t, auditArguments...), 2, "expected_node_count")
	harness.MustRun(t, addNetwork("network", "refresh", "--expected-nodes", fmt.Sprint(nodeCount))...)
	harness.MustRun(t, auditArguments...)
	config, err := network.Load(networkFile)
	requireNoError(t, err)
	if len(config.Bootnodes) != nodeCount || config.BlockCountHint != blockCount {
		t.Errorf("refresh gave %d bootnodes and the hint %d, expected %d and %d", len(config.Bootnodes), config.BlockCountHint, nodeCount, blockCount)
	}

	singleNode.Signal(os.Interrupt)
	if result := singleNode.Wait(t); result.ExitCode != 0 {
		t.Errorf("got %+v from an interrupted node, expected exit code 0", result)
	}
	harness.MustRun(t, append([]string{"drain"}, singleFlags...)...)
	harness.MustRun(t, auditArguments...)
	harness.MustRun(t, "fleet", "down", "--dir", fleets[0].Directory)
	assertNoProcessesIn(t, fleets[0].Directory)

	origin, err := synthetic.Open(synthetic.Config{Seed: 1, BlockCount: blockCount, BlockSize: 3000})
	requireNoError(t, err)
	defer origin.Close()
	assertRetrievable(t, networkFile, origin, blockCount-1)
	exportDirectory := t.TempDir()
	harness.MustRun(t, addNetwork("export", "--range", blockRange, "--format", "ere", "--output-dir", exportDirectory)...)
	exported, err := archive.Open(exportDirectory)
	requireNoError(t, err)
	assertRetrievable(t, networkFile, exported, blockCount/2)
}
