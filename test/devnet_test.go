//go:build unix

package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testgeth"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

func TestManifestHasDocumentedFields(t *testing.T) {
	t.Parallel()
	mesh := harness.CreateDevnet(t)
	harness.MustRun(t, append([]string{"devnet", "up", "--detach", "--dir", mesh.Directory}, formatStaticFlags(8, 10)...)...)
	data, err := os.ReadFile(filepath.Join(mesh.Directory, "devnet.json"))
	requireNoError(t, err)
	var manifest struct {
		RPCURL    string           `json:"rpc_url"`
		Processes []map[string]any `json:"processes"`
	}
	requireNoError(t, json.Unmarshal(data, &manifest))
	roleCounts := make(map[any]int)
	for _, entry := range manifest.Processes {
		for _, field := range strings.Fields("role node_id pid address is_bootnode data_dir cap_bytes metrics_url argv") {
			if entry[field] == nil {
				t.Fatalf("entry %v lacks %s", entry, field)
			}
		}
		roleCounts[entry["role"]]++
		response, err := http.Get(entry["metrics_url"].(string))
		requireNoError(t, err)
		response.Body.Close()
		if response.StatusCode != http.StatusOK {
			t.Errorf("%s answered %s", entry["metrics_url"], response.Status)
		}
	}
	if actual := fmt.Sprint(roleCounts); actual != "map[bridge:1 monitor:1 node:8 rpc:1 signer:4]" {
		t.Errorf("got roles %s", actual)
	}
	endpoint, err := rpc.Dial(manifest.RPCURL)
	requireNoError(t, err)
	defer endpoint.Close()
	var head string
	if err := endpoint.Call(&head, "eth_blockNumber"); err != nil || head != "0x9" {
		t.Errorf("eth_blockNumber: got %q, %v; expected 0x9", head, err)
	}
}

func TestDownStopsPausedAndRestartedProcessesOnly(t *testing.T) {
	t.Parallel()
	mesh, otherMesh := harness.StartDevnet(t, formatStaticFlags(8, 10)...), harness.StartDevnet(t, formatStaticFlags(8, 10)...)
	nodes := mesh.LoadManifest(t).SelectRole(devnet.RoleNode)
	requireNoError(t, syscall.Kill(nodes[0].PID, syscall.SIGSTOP))
	harness.Kill(t, nodes[1], nodes[2])
	restarted := harness.StartArgv(t, nodes[1].Argv...)
	waitUntilJoined(t, nodes[1:2], 1)

	// Model PID reuse: the entry of a dead node has an unrelated process's PID.
	unrelated := harness.StartArgv(t, "sleep", "600")
	manifestFile := filepath.Join(mesh.Directory, "devnet.json")
	data, err := os.ReadFile(manifestFile)
	requireNoError(t, err)
	data = bytes.Replace(data, fmt.Appendf(nil, `"pid": %d,`, nodes[2].PID), fmt.Appendf(nil, `"pid": %d,`, unrelated.PID()), 1)
	requireNoError(t, os.WriteFile(manifestFile, data, 0o644))

	status := harness.MustRun(t, "devnet", "status", "--dir", mesh.Directory).Stdout
	if !strings.Contains(status, "13 of 14 processes") || !strings.Contains(status, fmt.Sprintf(" %d ", restarted.PID())) {
		t.Errorf("status lacks the count or PID %d:\n%s", restarted.PID(), status)
	}
	harness.MustRun(t, "devnet", "down", "--dir", mesh.Directory)
	assertNoProcessesIn(t, mesh.Directory)
	if unrelated.HasExited() || len(listProcessesIn(t, otherMesh.Directory)) != 14 {
		t.Error("down stopped a process that is not the devnet's")
	}
	harness.MustRun(t, "devnet", "down", "--dir", mesh.Directory)
}

func TestUpRestartsExistingDirectory(t *testing.T) {
	t.Parallel()
	mesh := harness.StartDevnet(t, formatStaticFlags(9, 20)...)
	expected := mesh.LoadManifest(t)
	assertFailure(t, harness.Run(t, mesh.FormatUpArguments("--detach")...), 1, "already running")
	harness.MustRun(t, "devnet", "down", "--dir", mesh.Directory)
	assertFailure(t, harness.Run(t, mesh.FormatUpArguments("--seed", "2")...), 1, "--seed is 2, but was 1")
	assertFailure(t, harness.Run(t, mesh.FormatUpArguments("--nodes", "8")...), 1, "it has 9 nodes")

	harness.MustRun(t, mesh.FormatUpArguments("--nodes", "10", "--detach")...)
	actual := mesh.LoadManifest(t)
	if len(actual.Processes) != len(expected.Processes)+1 {
		t.Fatalf("got %d processes after adding a node to %d", len(actual.Processes), len(expected.Processes))
	}
	for index, entry := range expected.Processes {
		entry.PID = actual.Processes[index].PID
		if fmt.Sprint(actual.Processes[index]) != fmt.Sprint(entry) {
			t.Errorf("got %v, expected %v", actual.Processes[index], entry)
		}
	}
	assertRetrievable(t, mesh.NetworkFile, openDevnetSource(t, mesh), 19)
}

func TestAddNodesAndRestartProcess(t *testing.T) {
	t.Parallel()
	mesh := harness.StartDevnet(t, formatStaticFlags(8, 10)...)
	lastIndex := len(mesh.LoadManifest(t).Processes) - 1
	requireNoError(t, syscall.Kill(mesh.LoadManifest(t).Processes[lastIndex].PID, syscall.SIGKILL))
	_, err := devnet.RestartProcess(mesh.Directory, lastIndex)
	requireNoError(t, err)
	_, err = devnet.AddNodes(t.Context(), mesh.Directory, 2)
	requireNoError(t, err)
	waitUntilJoined(t, mesh.LoadManifest(t).SelectRole(devnet.RoleNode), 9)
}

func TestInterruptLeavesNoProcess(t *testing.T) {
	t.Parallel()
	for name, awaitedFile := range map[string]string{"starting": "logs/node-0.log", "publishing": "devnet.json"} {
		t.Run(name, func(t *testing.T) {
			mesh := harness.CreateDevnet(t)
			supervisor := harness.Start(t, append(mesh.FormatUpArguments(formatStaticFlags(16, 5000)...), "--detach")...)
			waitForFile(t, filepath.Join(mesh.Directory, awaitedFile))
			supervisor.Signal(os.Interrupt)
			assertFailure(t, supervisor.Wait(t), 1, "interrupted")
			assertNoProcessesIn(t, mesh.Directory)
		})
	}
}

func TestForegroundDevnetPublishesNewBlocksUntilInterrupted(t *testing.T) {
	t.Parallel()
	mesh := harness.CreateDevnet(t)
	flags := strings.Fields("--nodes 8 --blocks 10 --block-size 3kB --live-block-size 3kB --block-interval 300ms --finality-depth 10000")
	supervisor := harness.Start(t, mesh.FormatUpArguments(flags...)...)
	waitForFile(t, filepath.Join(mesh.Directory, "devnet.json"))
	var result harness.Result
	harness.WaitUntil(t, "a new block is retrievable", func() bool {
		result = harness.Run(t, "get", "header", "20", "--network", mesh.NetworkFile)
		return result.ExitCode == 0
	})
	if !strings.Contains(result.Stdout, `"finalized": false`) || !strings.Contains(result.Stderr, "not finalized") {
		t.Errorf("a pending block has no label: %+v", result)
	}
	assertFailure(t, harness.Run(t, "get", "header", "1000000", "--network", mesh.NetworkFile), 3, "not yet available")
	// New blocks overtake the initial ones, and an interrupt before those are saved is a failure.
	harness.WaitUntil(t, "the devnet has started", func() bool { return strings.Contains(supervisor.GetStdout(), "RPC endpoint") })
	supervisor.Signal(os.Interrupt)
	if result := supervisor.Wait(t); result.ExitCode != 0 {
		t.Errorf("got %+v, expected exit code 0", result)
	}
	assertNoProcessesIn(t, mesh.Directory)
}

func TestFullMeshFailsStartUntilNodesAreAdded(t *testing.T) {
	t.Parallel()
	mesh := harness.CreateDevnet(t)
	flags := strings.Fields("--nodes 8 --cap 20MB --blocks 200 --block-size 150kB --block-interval 0 --detach")
	assertFailure(t, harness.Run(t, mesh.FormatUpArguments(flags...)...), 1, "(bridge: mesh full); run the command again with a higher --nodes")
	assertNoProcessesIn(t, mesh.Directory)
	harness.MustRun(t, mesh.FormatUpArguments("--nodes", "20", "--cap", "100MB", "--detach")...)
	assertAllSaved(t, mesh.NetworkFile, 200)
}

func TestVolunteerNodesAvoidUsedMetricsPort(t *testing.T) {
	t.Parallel()
	mesh := harness.StartDevnet(t, formatStaticFlags(8, 10)...)
	// The RPC endpoint occupies the TCP port that these metrics would default to.
	listen := netip.MustParseAddrPort(mesh.LoadManifest(t).SelectRole(devnet.RoleRPC)[0].Address)
	if listen.Addr().String() == "127.0.0.1" {
		t.Skip("this system has one loopback address, so the following ports are the devnet's")
	}
	formatAddress := func(offset uint16) string { return netip.AddrPortFrom(listen.Addr(), listen.Port()+offset).String() }
	for offset := range uint16(2) {
		harness.Start(t, "node", "--network", mesh.NetworkFile, "--data-dir", t.TempDir(), "--cap", "0.1 gb", "--nat", "none", "--listen", formatAddress(offset))
	}
	for offset := range uint16(2) {
		harness.WaitUntil(t, "a volunteer node reports its cap", func() bool {
			return strings.Contains(harness.Run(t, "status", formatAddress(offset+1)).Stdout, "of 100 MB")
		})
	}
	waitUntilJoined(t, mesh.LoadManifest(t).SelectRole(devnet.RoleNode), 9)
}

func TestSecretsAreOnlyInPrivateFiles(t *testing.T) {
	t.Parallel()
	const password = "hunter2-password"
	url := strings.Replace(testgeth.StartNode(t).URL, "://", "://user:"+password+"@", 1)
	mesh := harness.CreateDevnet(t)
	result := harness.MustRun(t, mesh.FormatUpArguments("--nodes", "8", "--source", "rpc:"+url, "--confirmations", "0", "--detach")...)
	assertAllSaved(t, mesh.NetworkFile, testgeth.BlockCount)
	if visible := fmt.Sprint(result, listProcessesIn(t, mesh.Directory)); strings.Contains(visible, password) {
		t.Errorf("the output or a command line has the password: %s", visible)
	}
	harness.MustRun(t, "devnet", "down", "--dir", mesh.Directory)

	secretFileCount := 0
	requireNoError(t, filepath.Walk(mesh.Directory, func(path string, info fs.FileInfo, err error) error {
		if err != nil || info.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if strings.Contains(info.Name(), "key") || bytes.Contains(data, []byte(password)) {
			secretFileCount++
			if info.Mode().Perm() != 0o600 {
				t.Errorf("%s holds a secret and has mode %o", path, info.Mode())
			}
		}
		return err
	}))
	if secretFileCount != 8*2+4+3+1 {
		t.Errorf("got %d secret files, expected 8 node keys with their backups, 4 signer keys, 3 root keys and the URL", secretFileCount)
	}
}
