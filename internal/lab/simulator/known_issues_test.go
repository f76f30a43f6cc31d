//go:build !race

package simulator

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/testutil/knownissue"
	"github.com/nuvola-mesh/nuvola/network"
)

func TestNearlyFullMeshKeepsHonestCopiesOfSurroundedRecords(t *testing.T) {
	const sharePercent = 85
	config := getSmallConfig()
	config.NodeCount, config.Duration, config.LookupCount = 2000, time.Hour, 1
	config.LedgerSize = int64(sharePercent / config.computeSharePercent(1))
	report, err := RunSurround(t.Context(), config, Adversary{AddressCount: 32, SubnetCount: 16, Spread: spreadKey, TargetCount: 32})
	if err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, "F90", func(t testing.TB) {
		if report.LostCount > 0 || report.MinCopies[0] == 0 {
			t.Errorf("%d targets are lost, and the fewest honest copies are %v, expected at least 1 each", report.LostCount, report.MinCopies)
		}
	})
}

func TestFullMeshHasNoSurplusCopies(t *testing.T) {
	config := getSmallConfig()
	config.NodeCount, config.RecordsPerNode, config.BatchPercent = 100, 40, 1
	report, err := RunCapacity(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, "F91", func(t testing.TB) {
		if report.Copies.Max > network.SavedCopies+1 {
			t.Errorf("a block is refused at a share of %.0f%% while another has %d copies", report.SharePercent, report.Copies.Max)
		}
	})
}

func TestNearlyFullMeshKeepsEveryBlockReachableInAnOutage(t *testing.T) {
	const sharePercent = 75
	config := getSmallConfig()
	config.ChurnPercent, config.RecordsPerNode, config.LedgerSize = 0, 20, int64(sharePercent/config.computeSharePercent(1))
	stage := runSimulation(t, config).Stages[0]
	if stage.Published.Min < network.SavedCopies {
		t.Fatalf("copies are %v, expected every block saved", stage.Published)
	}
	knownissue.ExpectFailure(t, "F91", func(t testing.TB) {
		if stage.ExpectedUnreachableBlocks >= 1 {
			t.Errorf("%.0f of %d saved blocks are unreachable with 30%% of the nodes down", stage.ExpectedUnreachableBlocks, stage.BlockCount)
		}
	})
}
