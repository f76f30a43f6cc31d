//go:build !race

// Each of these long simulations runs on one goroutine, so the race detector would only slow it down.

package simulator

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestLedgerFitsWithEqualAndUnevenCaps(t *testing.T) {
	for _, minCap := range []int64{10e9, 2e9} {
		config := getSmallConfig()
		config.NodeCount, config.MinCap, config.RecordsPerNode, config.BatchPercent = 100, minCap, 40, 1
		report, err := RunCapacity(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		assertBetween(t, "share of the caps", report.SharePercent, 75, 100)
		assertBetween(t, "minimum copies", report.Copies.Min, 8, 8)
		assertBetween(t, "standard deviation of the copies", report.Copies.StandardDeviation, 0, 2)
	}
}

func TestPartitionAddsFewCopiesAndLeavesNoSurplus(t *testing.T) {
	for _, cutPercent := range []float64{5, 10, 30} {
		config := getSmallConfig()
		config.OutagePercent, config.Duration = cutPercent, time.Hour
		report, err := RunPartition(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		assertBetween(t, "mean copies at healing", report.AtHealing.Mean, report.Before.Mean, 1.1*report.Before.Mean+report.MinorityDeficit)
		if report.After != report.Before || cutPercent == 30 && report.AtHealing == report.Before {
			t.Errorf("%g%% cut off: copies are %v, then %v, then %v; expected a surplus that ends", cutPercent, report.Before, report.AtHealing, report.After)
		}
	}
}

// In 30 hours of exponential uptimes, all but 0.25% of the honest nodes are replaced.
func TestSurroundedRecordsKeepHonestCopies(t *testing.T) {
	config := getSmallConfig()
	config.NodeCount, config.Duration, config.UptimeShape, config.ReturnPercent, config.LookupCount = 600, 30*time.Hour, 1, 0, 1
	for _, spread := range Spreads {
		for _, joinsFirst := range []bool{false, true} {
			adversary := Adversary{AddressCount: 160, SubnetCount: 80, Spread: spread, JoinsFirst: joinsFirst, TargetCount: 1}
			report, err := RunSurround(t.Context(), config, adversary)
			if err != nil {
				t.Fatal(err)
			}
			assertBetween(t, fmt.Sprintf("minimum honest copies against %+v", adversary), report.MinCopies[0], 4, 18)
			assertBetween(t, fmt.Sprintf("mean honest copies against %+v", adversary), report.MeanCopies, 14, 21)
		}
	}
}

// The measurement must be able to fail: with no room for cores, the same adversary erases its targets.
func TestSurroundedRecordsAreLostWithoutCores(t *testing.T) {
	config := getSmallConfig()
	config.LedgerSize, config.Duration, config.LookupCount = 1e15, time.Hour, 1
	report, err := RunSurround(t.Context(), config, Adversary{AddressCount: 40, SubnetCount: 20, Spread: spreadKey, TargetCount: 2})
	if err != nil || report.LostCount != 2 {
		t.Errorf("%d of 2 targets are lost, with error %v", report.LostCount, err)
	}
}

func TestInvalidAdversaryNamesFlag(t *testing.T) {
	adversary := GetDefaultAdversary()
	adversary.Spread = "wide"
	if _, err := RunSurround(t.Context(), getSmallConfig(), adversary); !errors.Is(err, ErrInvalidConfig) || !strings.Contains(err.Error(), `--spread is "wide"`) {
		t.Errorf("error is %v, expected one about --spread", err)
	}
}

// With exponential uptimes and no returns, repair replaces about the copies that churn removes.
func TestRepairTrafficMatchesChurn(t *testing.T) {
	config := getSmallConfig()
	config.Duration, config.UptimeShape, config.ReturnPercent = 8*time.Hour, 1, 0
	lostKbit := float64(config.LedgerSize) * 18 / float64(config.NodeCount) * 0.2 / 3600 * 8 / 1000
	assertBetween(t, "repair upload", float64(runSimulation(t, config).Stages[0].Upload.Repair), lostKbit, 1.6*lostKbit)
}

// Returning disks alone would halve the traffic of 18 copies. Probation must more than pay for the core's extra copies.
func TestProbationLowersRepairTraffic(t *testing.T) {
	config := getSmallConfig()
	config.NodeCount, config.Duration, config.RecordsPerNode = 200, 96*time.Hour, 1
	stage := runSimulation(t, config).Stages[0]
	lostKbit := float64(config.LedgerSize) * 18 / float64(config.NodeCount) * 0.1 / 3600 * 8 / 1000
	assertBetween(t, "repair upload", float64(stage.Upload.Repair), 0.6*lostKbit, lostKbit)
	assertBetween(t, "minimum copies under churn", stage.MinCopiesUnderChurn, 12, 18)
}
