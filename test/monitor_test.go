//go:build unix

package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

type monitorReport struct {
	Status             string   `json:"status"`
	ReachableNodeCount int      `json:"reachable_node_count"`
	CapacityBytes      int64    `json:"capacity_bytes"`
	UsedBytes          int64    `json:"used_bytes"`
	MinCopies          *int     `json:"min_copies"`
	LostRanges         []string `json:"lost_ranges"`
}

func runMonitorOnce(t *testing.T, mesh *harness.Devnet, expectedExitCode int) (report monitorReport) {
	t.Helper()
	result := harness.Run(t, "monitor", "--once", "--json", "--network", mesh.NetworkFile)
	if result.ExitCode != expectedExitCode {
		t.Fatalf("exit code is %d, expected %d: %s%s", result.ExitCode, expectedExitCode, result.Stdout, result.Stderr)
	}
	result.DecodeJSON(t, &report)
	return report
}

func waitForMonitorStatus(t *testing.T, watcher devnet.Process, expected string) (report monitorReport) {
	t.Helper()
	harness.WaitUntil(t, "the monitor reports "+expected, func() bool {
		return devnet.FetchStatus(t.Context(), watcher.StatusURL(), &report) == nil && report.Status == expected
	})
	return report
}

// F316: nothing told the operator when all holders of a region were destroyed.
func TestMonitorNamesLostRangesUntilTheyAreRepublished(t *testing.T) {
	t.Parallel()
	const nodeCount, blockCount = 64, 300
	mesh := harness.StartDevnet(t, append(formatStaticFlags(nodeCount, blockCount), "--monitor")...)
	watcher := mesh.LoadManifest(t).SelectRole(devnet.RoleMonitor)[0]
	waitForMonitorStatus(t, watcher, "saved")
	report := runMonitorOnce(t, mesh, 0)
	if report.ReachableNodeCount != nodeCount || report.UsedBytes == 0 || report.UsedBytes > report.CapacityBytes {
		t.Errorf("got %+v for a healthy mesh of %d nodes", report, nodeCount)
	}

	// Without 26 nodes, the monitor could not tell a loss from a partition.
	const maxHolderCount = 22
	lostNumber := uint64(0)
	holders := locateHolders(t, mesh, int(lostNumber), 16)
	for len(holders) > maxHolderCount {
		lostNumber++
		holders = locateHolders(t, mesh, int(lostNumber), 16)
	}
	harness.Kill(t, append(holders, watcher)...)
	for _, holder := range holders {
		requireNoError(t, os.RemoveAll(holder.DataDirectory))
	}
	restarted := harness.StartArgv(t, append(watcher.Argv, "--interval", "1s")...)
	t.Cleanup(func() { t.Logf("the latest report is %+v", report) })
	report = runMonitorOnce(t, mesh, 1)
	isNamed := false
	for _, text := range report.LostRanges {
		first, last, err := units.ParseBlockRange(text)
		requireNoError(t, err)
		isNamed = isNamed || first <= lostNumber && lostNumber <= last
	}
	if !isNamed || *report.MinCopies != 0 {
		t.Fatalf("got %+v, expected the loss of block %d", report, lostNumber)
	}
	report = waitForMonitorStatus(t, watcher, "lost")
	t.Run("page", func(t *testing.T) {
		page := harness.StartArgv(t, testfixture.FindProgram(t, "chromium"), "--headless", "--no-sandbox", "--dump-dom",
			"--user-data-dir="+filepath.Join(t.TempDir(), "profile"), "http://"+watcher.Address).Wait(t).Stdout
		firstRange := "<span>" + report.LostRanges[0] + "</span>"
		for _, expected := range []string{"Lost blocks and tiles: ", firstRange, `<i class="lost"`} {
			if !strings.Contains(page, expected) {
				t.Errorf("the page lacks %q:\n%s", expected, page)
			}
		}
	})

	// The bridge places the blocks also while it lacks the quorum to call them saved.
	harness.Start(t, "bridge", "--network", mesh.NetworkFile, "--range", strings.Join(report.LostRanges, ","))
	harness.WaitUntil(t, "the loss clears", func() bool {
		err := devnet.FetchStatus(t.Context(), watcher.StatusURL(), &report)
		return err == nil && report.MinCopies != nil && len(report.LostRanges) == 0
	})

	restarted.Signal(os.Interrupt)
	if result := restarted.Wait(t); result.ExitCode != 0 {
		t.Errorf("exit code after SIGINT is %d, expected 0: %s", result.ExitCode, result.Stderr)
	}
	requireNoError(t, devnet.Down(mesh.Directory))
	if report = runMonitorOnce(t, mesh, 4); report.Status != "cut_off" || report.MinCopies != nil {
		t.Errorf("got %+v without any node, expected the status cut_off and no count", report)
	}
}
