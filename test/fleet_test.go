//go:build linux

package test

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

func TestFleetAvoidsMetricsAddressOfAnotherFleet(t *testing.T) {
	t.Parallel()
	// This server has the role of a node with the same UDP port on another IP address.
	otherNode := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, `{"node_id": "other"}`) }))
	otherNode.Listener.Close()
	otherNode.Listener = listenOnStaticPort(t)
	otherNode.Start()
	defer otherNode.Close()
	port := netip.MustParseAddrPort(otherNode.Listener.Addr().String()).Port()
	networkFile := strings.TrimSpace(harness.MustRun(t, "network", "init", "--dir", t.TempDir()).Stdout)
	fleet := harness.CreateDevnet(t)
	identity := harness.MustRun(t, "fleet", "init", "--dir", fleet.Directory, "--network", networkFile,
		"--nodes", "1", "--listen-ip", "127.0.0.1", "--first-port", fmt.Sprint(port)).Stdout
	harness.MustRun(t, "network", "add-bootnodes", "--network", networkFile, strings.TrimSpace(identity))

	startFleet := func() (metricsURL string) {
		harness.MustRun(t, "fleet", "up", "--dir", fleet.Directory)
		entry := fleet.LoadManifest(t).Processes[0]
		var status node.Status
		harness.MustRun(t, "status", entry.MetricsURL, "--json").DecodeJSON(t, &status)
		if status.NodeID != entry.NodeID {
			t.Fatalf("node %s answers at %s, expected %s", status.NodeID, entry.MetricsURL, entry.NodeID)
		}
		return entry.MetricsURL
	}
	firstURL := startFleet()
	harness.MustRun(t, "fleet", "down", "--dir", fleet.Directory)
	otherNode.Close()
	if secondURL := startFleet(); secondURL != firstURL {
		t.Errorf("a restart moved the metrics from %s to %s", firstURL, secondURL)
	}
}

func initSingleNodeFleet(t *testing.T) *harness.Devnet {
	reservation := listenOnStaticPort(t)
	t.Cleanup(func() { reservation.Close() })
	port := netip.MustParseAddrPort(reservation.Addr().String()).Port()
	networkFile := strings.TrimSpace(harness.MustRun(t, "network", "init", "--dir", t.TempDir()).Stdout)
	fleet := harness.CreateDevnet(t)
	identity := harness.MustRun(t, "fleet", "init", "--dir", fleet.Directory, "--network", networkFile,
		"--nodes", "1", "--listen-ip", "127.0.0.1", "--first-port", fmt.Sprint(port)).Stdout
	harness.MustRun(t, "network", "add-bootnodes", "--network", networkFile, strings.TrimSpace(identity))
	return fleet
}

func TestFleetPassesExpectedNodesForOneStart(t *testing.T) {
	t.Parallel()
	fleet := initSingleNodeFleet(t)
	for _, flags := range [][]string{{"--expected-nodes", "12"}, nil} {
		harness.MustRun(t, append([]string{"fleet", "up", "--dir", fleet.Directory}, flags...)...)
		argv, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", fleet.LoadManifest(t).Processes[0].PID))
		if err != nil || strings.Contains(string(argv), "--expected-nodes\x0012") != (flags != nil) {
			t.Errorf("with flags %q, the node's argv is %q with error %v", flags, argv, err)
		}
		harness.MustRun(t, "fleet", "down", "--dir", fleet.Directory)
	}
}

func TestRefusedFleetStartKeepsStoredFlags(t *testing.T) {
	t.Parallel()
	fleet := initSingleNodeFleet(t)
	harness.MustRun(t, "fleet", "up", "--dir", fleet.Directory)
	readSettings := func() string {
		data, err := os.ReadFile(filepath.Join(fleet.Directory, "settings.json"))
		if err != nil {
			t.Fatal(err)
		}
		return string(data)
	}
	expected := readSettings()
	for _, flag := range []string{"--first-port=9100", "--listen-ip=127.0.0.2", "--upload-limit=1Mbit"} {
		if result := harness.Run(t, "fleet", "up", "--dir", fleet.Directory, flag); result.ExitCode != 1 || !strings.Contains(result.Stderr, "already running") {
			t.Errorf("fleet up %s gave %+v, expected a refusal", flag, result)
		}
		if actual := readSettings(); actual != expected {
			t.Errorf("the refused %s changed settings.json to %s", flag, actual)
		}
	}
}

func TestFailedNodesDoNotStopFleet(t *testing.T) {
	t.Parallel()
	// Only this test uses the address, so its ports are free.
	const listenIP, firstPort = "127.0.99.1", 19990
	networkFile := strings.TrimSpace(harness.MustRun(t, "network", "init", "--dir", t.TempDir()).Stdout)
	fleet := harness.CreateDevnet(t)
	identities := harness.MustRun(t, "fleet", "init", "--dir", fleet.Directory, "--network", networkFile,
		"--nodes", "3", "--listen-ip", listenIP, "--first-port", fmt.Sprint(firstPort)).Stdout
	harness.MustRun(t, append([]string{"network", "add-bootnodes", "--network", networkFile}, strings.Fields(identities)...)...)

	// Node 0 fails before its start, and node 1 after it.
	badDirectory := filepath.Join(fleet.Directory, "data", "node-0")
	if err := errors.Join(os.Rename(badDirectory, badDirectory+".moved"), os.WriteFile(badDirectory, nil, 0o644)); err != nil {
		t.Fatal(err)
	}
	socket, err := net.ListenPacket("udp", fmt.Sprintf("%s:%d", listenIP, firstPort+1))
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	result := harness.Run(t, "fleet", "up", "--dir", fleet.Directory)
	for _, expected := range []string{"2 of 3 nodes failed", "node-0", "node-1 exited"} {
		if result.ExitCode != 1 || !strings.Contains(result.Stderr, expected) {
			t.Fatalf("fleet up gave %+v, expected exit code 1 and %q", result, expected)
		}
	}
	harness.MustRun(t, "status", fleet.LoadManifest(t).Processes[2].MetricsURL)

	if err := errors.Join(socket.Close(), os.Remove(badDirectory), os.Rename(badDirectory+".moved", badDirectory)); err != nil {
		t.Fatal(err)
	}
	harness.MustRun(t, "fleet", "up", "--dir", fleet.Directory)
}

func TestDownStopsProcessesOfMovedDirectory(t *testing.T) {
	t.Parallel()
	networkFile := strings.TrimSpace(harness.MustRun(t, "network", "init", "--dir", t.TempDir()).Stdout)
	fleet, movedPath, copyPath := harness.CreateDevnet(t), filepath.Join(t.TempDir(), "moved"), filepath.Join(t.TempDir(), "copy")
	identity := harness.MustRun(t, "fleet", "init", "--dir", fleet.Directory, "--network", networkFile,
		"--nodes", "1", "--listen-ip", "127.0.99.2", "--first-port", "19995").Stdout
	harness.MustRun(t, "network", "add-bootnodes", "--network", networkFile, strings.TrimSpace(identity))
	if err := os.CopyFS(copyPath, os.DirFS(fleet.Directory)); err != nil {
		t.Fatal(err)
	}
	stopFleet := func(directory string, expectedCount int) {
		t.Helper()
		if result := harness.MustRun(t, "fleet", "down", "--dir", directory); !strings.Contains(result.Stderr, fmt.Sprintf("stopping %d processes", expectedCount)) {
			t.Errorf("fleet down --dir %s gave %+v, expected %d processes", directory, result, expectedCount)
		}
	}
	for _, directory := range []string{movedPath, fleet.Directory} {
		harness.MustRun(t, "fleet", "up", "--dir", fleet.Directory)
		metricsURL := fleet.LoadManifest(t).Processes[0].MetricsURL
		manifest, err := os.ReadFile(filepath.Join(fleet.Directory, "devnet.json"))
		if err = errors.Join(err, os.WriteFile(filepath.Join(copyPath, "devnet.json"), manifest, 0o644)); err != nil {
			t.Fatal(err)
		}
		stopFleet(copyPath, 0)
		if err := os.Rename(fleet.Directory, movedPath); err != nil {
			t.Fatal(err)
		}
		assertFailure(t, harness.Run(t, "fleet", "up", "--dir", movedPath), 1, "was moved")
		stopFleet(directory, 1)
		assertFailure(t, harness.Run(t, "status", metricsURL), 1, "no node answers")
		if err := os.Rename(movedPath, fleet.Directory); err != nil {
			t.Fatal(err)
		}
	}
}
