package monitor

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/audit"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// The ledger has 128 tiles that are not recent, of which a round without a loss reads 16.
const testNodeCount, testBlockCount = 600, 160 * commitment.TileSize

// runWithMesh calls test in virtual time.
func runWithMesh(t *testing.T, test func(*testing.T, *fakeMesh)) {
	testmesh.Run(t, func(t *testing.T, _ *testmesh.Mesh) { test(t, newFakeMesh(t, testNodeCount, testBlockCount)) })
}

// runRound also waits for the pings that a poll abandons, because they read the fakeMesh.
func runRound(t *testing.T, watcher *Monitor) *Report {
	defer synctest.Wait()
	return watcher.RunRound(t.Context())
}

func expectStatus(t *testing.T, watcher *Monitor, expected Status) *Report {
	t.Helper()
	report := runRound(t, watcher)
	if report.Status != expected {
		t.Fatalf("status is %s, expected %s:\n%v", report.Status, expected, report)
	}
	return report
}

func TestHealthyMeshIsSampledInEveryRegion(t *testing.T) {
	runWithMesh(t, func(t *testing.T, m *fakeMesh) {
		report := expectStatus(t, m.startMonitor(1), StatusSaved)
		for index, region := range report.Regions {
			if region.MinCopies == nil || *region.MinCopies != holderCount {
				t.Errorf("region %d has the copy count %v, expected %d", index, region.MinCopies, holderCount)
			}
		}
		testmesh.RequireEqual(t, "region count", len(report.Regions), 64)
		testmesh.RequireEqual(t, "reachable nodes", report.ReachableNodeCount, testNodeCount)
		testmesh.RequireEqual(t, "copies without a subnet", *report.MinCopiesWithoutSubnet, holderCount-1)
		testmesh.RequireEqual(t, "capacity", *report.CapacityBytes, testNodeCount*nodeCapacity)
		testmesh.RequireEqual(t, "tile count", report.TilesChecked > len(report.Regions)/2, true)
		// An empty block has a header of about 500 bytes, and a day has 7,200 blocks.
		if perCopy := *report.GrowthBytesPerDay / holderCount / 7200; perCopy < 500 || perCopy > 700 {
			t.Errorf("the growth implies blocks of %d bytes, expected 500 to 700", perCopy)
		}
		expectedDays := float64(*report.CapacityBytes-*report.UsedBytes) / float64(*report.GrowthBytesPerDay)
		testmesh.RequireEqual(t, "days until full", int(*report.DaysUntilFull), int(expectedDays))
	})
}

// After repair, only the blocks whose holders were exactly the failed nodes show the loss.
func TestLossIsFoundInOneRoundAfterRepair(t *testing.T) {
	runWithMesh(t, func(t *testing.T, m *fakeMesh) {
		for seed := range 12 {
			m.resetFaults()
			watcher := m.startMonitor(uint64(seed))
			expectStatus(t, watcher, StatusSaved)
			m.markHolders([]map[int]bool{m.isDown, m.isEmpty}[seed%2], m.getBlock(1000*seed))
			m.isRepaired = true
			testmesh.RequireEqual(t, "fewest copies", *expectStatus(t, watcher, StatusLost).MinCopies, 0)
		}
	})
}

func TestScanNamesEveryLostBlockAndRepublishingClearsIt(t *testing.T) {
	runWithMesh(t, func(t *testing.T, m *fakeMesh) {
		watcher := m.startMonitor(1)
		m.markHolders(m.isDown, m.getBlock(5))
		m.isRepaired = true
		testmesh.RequireEqual(t, "is a sample", expectStatus(t, watcher, StatusLost).IsSample, true)
		var report *Report
		for tileIndex := range uint64(testBlockCount / commitment.TileSize) {
			m.isRepublished[recordKey{true, tileIndex}] = true // A lost tile hides its blocks.
		}
		for roundCount := 0; roundCount == 0 || report.IsSample; roundCount++ {
			testmesh.RequireEqual(t, "the scan ends within 4 rounds", roundCount < 4, true)
			report = expectStatus(t, watcher, StatusLost)
		}
		testmesh.RequireEqual(t, "lost ranges", report.LostRanges, m.listLostRanges())
		m.republishRanges(t, report.LostRanges[1:])
		testmesh.RequireEqual(t, "lost ranges", expectStatus(t, watcher, StatusLost).LostRanges, report.LostRanges[:1])
		m.republishRanges(t, report.LostRanges[:1])
		testmesh.RequireEqual(t, "is a sample", expectStatus(t, watcher, StatusSaved).IsSample, false)
	})
}

func TestLostTileIsNamedByItsFirstBlock(t *testing.T) {
	runWithMesh(t, func(t *testing.T, m *fakeMesh) {
		watcher := m.startMonitor(1)
		expectStatus(t, watcher, StatusSaved)
		m.markHolders(m.isDown, audit.Record{IsTile: true, Number: 3})
		m.isRepaired = true
		report := expectStatus(t, watcher, StatusLost)
		testmesh.RequireEqual(t, "block 768 is named", slices.Contains(report.LostRanges, "768-768"), true)
	})
}

func TestFindingsSurviveRestartAndFollowTheRange(t *testing.T) {
	runWithMesh(t, func(t *testing.T, m *fakeMesh) {
		path := filepath.Join(t.TempDir(), "findings.json")
		m.markHolders(m.isDown, m.getBlock(5))
		m.isRepaired = true
		first := m.startMonitor(1)
		testmesh.RequireNoError(t, first.findings.loadFile(path))
		expectStatus(t, first, StatusLost)
		testmesh.RequireNoError(t, first.findings.saveFile(path))

		restarted := m.startMonitor(2)
		testmesh.RequireNoError(t, restarted.findings.loadFile(path))
		expectStatus(t, restarted, StatusLost)
		for key := range first.findings {
			testmesh.RequireEqual(t, "the finding remains", restarted.findings[key] != nil, true)
		}
		restarted.blocks = units.BlockRange{First: 20000, Last: 30000}
		for _, text := range expectStatus(t, restarted, StatusLost).LostRanges {
			if first, last, _ := units.ParseBlockRange(text); first < 20000 || last > 30000 {
				t.Errorf("range %s is outside 20000-30000", text)
			}
		}
		testmesh.RequireNoError(t, os.WriteFile(path, []byte(`[{"number": -`), 0o644))
		testmesh.RequireEqual(t, "a truncated file is an error", findings{}.loadFile(path) != nil, true)
	})
}

func TestRandomOutageIsNoLoss(t *testing.T) {
	runWithMesh(t, func(t *testing.T, m *fakeMesh) {
		watcher := m.startMonitor(1)
		expectStatus(t, watcher, StatusSaved)
		for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(testNodeCount)[:testNodeCount*3/10] {
			m.isDown[index] = true
		}
		testmesh.RequireEqual(t, "lost ranges", expectStatus(t, watcher, StatusBelowSaved).LostRanges, []string{})
		m.isRepaired = true
		expectStatus(t, watcher, StatusSaved)
	})
}

func TestFailingDownloadsAreNoLoss(t *testing.T) {
	runWithMesh(t, func(t *testing.T, m *fakeMesh) {
		m.refusesBlocks = true
		watcher := m.startMonitor(1)
		expectStatus(t, watcher, StatusIncomplete)
		for _, index := range m.listClosest(m.getBlock(5), holderCount-4) {
			m.isDown[index] = true
		}
		expectStatus(t, watcher, StatusBelowSaved)
		m.refusesBlocks = false
		m.isRepaired = true
		expectStatus(t, watcher, StatusSaved)
	})
}

func TestNodesThatOneCrawlMissesAreNoLoss(t *testing.T) {
	runWithMesh(t, func(t *testing.T, m *fakeMesh) {
		m.markHolders(m.isDown, m.getBlock(5))
		m.beforeCount = m.resetFaults
		testmesh.RequireEqual(t, "fewest copies", *expectStatus(t, m.startMonitor(1), StatusSaved).MinCopies >= 8, true)
	})
}

func TestCutOffMonitorReportsNeitherLossNorHealth(t *testing.T) {
	runWithMesh(t, func(t *testing.T, m *fakeMesh) {
		cutOff := func() {
			for index := range testNodeCount / 2 {
				m.isDown[index] = true
			}
		}
		expectNoCounts := func(watcher *Monitor) {
			t.Helper()
			report := expectStatus(t, watcher, StatusCutOff)
			if report.MinCopies != nil || len(report.LostRanges) > 0 || len(watcher.findings) > 0 {
				t.Fatalf("a monitor that is cut off has counts:\n%v", report)
			}
		}
		watcher := m.startMonitor(1)
		expectStatus(t, watcher, StatusSaved)
		m.beforeCount = cutOff // The partition starts after the pings.
		expectNoCounts(watcher)
		m.beforeCount = nil
		time.Sleep(24 * time.Hour)
		expectNoCounts(watcher)
		m.config.ExpectedSize.NodeCount = testNodeCount
		expectNoCounts(m.startMonitor(2))
		m.resetFaults()
		expectStatus(t, watcher, StatusSaved)
	})
}

// The loss of a whole region can make the remaining nodes count too few peers.
func TestOwnCountOutweighsCutOffFlags(t *testing.T) {
	runWithMesh(t, func(t *testing.T, m *fakeMesh) {
		m.config.ExpectedSize.NodeCount = testNodeCount
		m.markHolders(m.isDown, m.getBlock(5))
		m.flags = wire.FlagCutOff
		expectStatus(t, m.startMonitor(1), StatusLost)
		m.config.ExpectedSize.NodeCount = 0
		expectStatus(t, m.startMonitor(1), StatusCutOff)
	})
}

func TestFalseClaimsHideNoLoss(t *testing.T) {
	runWithMesh(t, func(t *testing.T, m *fakeMesh) {
		m.markHolders(m.isDown, m.getBlock(5))
		liar := m.listClosest(m.getBlock(5), 1)[0]
		m.isDown[liar] = false
		m.isLiar[liar] = true
		m.isRepaired = true
		watcher := m.startMonitor(1)
		firstCount := expectStatus(t, watcher, StatusLost).LostCount
		testmesh.RequireEqual(t, "findings remain lost",
			expectStatus(t, watcher, StatusLost).LostCount >= firstCount, true)
	})
}

func TestRegionOfLiarsIsNotSaved(t *testing.T) {
	runWithMesh(t, func(t *testing.T, m *fakeMesh) {
		m.markHolders(m.isLiar, m.getBlock(5))
		watcher := m.startMonitor(1)
		for range 3 {
			if report := runRound(t, watcher); report.LostCount+report.UnreadableCount == 0 {
				t.Fatalf("expected lost or unreadable records:\n%v", report)
			}
		}
	})
}

func TestRoundsContinueWithoutCurrentCheckpoint(t *testing.T) {
	runWithMesh(t, func(t *testing.T, m *fakeMesh) {
		watcher := m.startMonitor(1)
		report := expectStatus(t, watcher, StatusSaved)
		testmesh.RequireEqual(t, "renewal is due", report.IsLeaseRenewalDue, false)
		m.stateError = errors.New("no signer")
		expectStatus(t, m.startMonitor(2), StatusFailed)
		time.Sleep(time.Until(*report.LeaseExpiry) - commitment.RenewalWarningPeriod + time.Second)
		m.markHolders(m.isDown, m.getBlock(5))
		report = expectStatus(t, watcher, StatusLost)
		testmesh.RequireEqual(t, "renewal is due", report.IsLeaseRenewalDue, true)
		testmesh.RequireEqual(t, "the checkpoint is old", *report.CheckpointAgeSeconds > day.Seconds(), true)
	})
}

// TestProductionSize logs the figures of journal/monitor.md. It runs only with NUVOLA_LONG_MONITOR=1.
func TestProductionSize(t *testing.T) {
	if os.Getenv("NUVOLA_LONG_MONITOR") == "" {
		t.Skip("it takes minutes, and 2 GB")
	}
	testmesh.Run(t, func(t *testing.T, _ *testmesh.Mesh) {
		const trialCount = 40
		m := newFakeMesh(t, 50_000, 21_000_000)
		var foundCount, foundOnceCount float64
		for seed := range trialCount {
			m.resetFaults()
			watcher := m.startMonitor(uint64(seed))
			expectStatus(t, watcher, StatusSaved)
			for roundIndex := 0; seed == 0 && roundIndex < 2; roundIndex++ {
				t.Logf("round %d challenges %d records, and downloads %d blocks and %d tiles", roundIndex,
					m.challengedCount.Swap(0), m.blockDownloadCount.Swap(0), m.tileDownloadCount.Swap(0))
				expectStatus(t, watcher, StatusSaved)
			}
			m.markHolders(m.isDown, m.getBlock(seed))
			m.isRepaired = true
			foundCount += convertBool(runRound(t, watcher).Status == StatusLost)
			foundOnceCount += convertBool(runRound(t, m.startMonitor(uint64(seed))).Status == StatusLost)
		}
		t.Logf("of %d repaired losses, the next round finds %v, and a new monitor's first round %v",
			trialCount, foundCount, foundOnceCount)
		if foundCount < 0.9*trialCount {
			t.Error("the next round finds under 90% of the losses")
		}
	})
}
