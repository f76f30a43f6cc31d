package simulator

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

func getSmallConfig() Config {
	config := GetDefaultConfig()
	config.NodeCount, config.BootnodeCount, config.LedgerSize = 150, 20, 3e9
	config.Duration, config.RecordsPerNode, config.LookupCount = 20*time.Minute, 4, 50
	return config
}

func runSimulation(t testing.TB, config Config) Report {
	t.Helper()
	report, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func assertBetween[T ~int | ~float64](t *testing.T, name string, actual, minimum, maximum T) {
	t.Helper()
	if err := checkRange(name, float64(actual), float64(minimum), float64(maximum)); err != nil {
		t.Error(err)
	}
}

func TestSeedDeterminesReport(t *testing.T) {
	encodeStages := func(seed uint64) string {
		config := getSmallConfig()
		config.Seed = seed
		encoded, err := json.Marshal(runSimulation(t, config).Stages)
		if err != nil {
			t.Fatal(err)
		}
		return string(encoded)
	}
	if first := encodeStages(1); first != encodeStages(1) || first == encodeStages(2) {
		t.Error("expected equal reports for equal seeds only")
	}
}

func TestStaticMeshHasTargetCopiesAndNoRepair(t *testing.T) {
	config := getSmallConfig()
	config.ChurnPercent, config.OutagePercent = 0, 0
	stage := runSimulation(t, config).Stages[0]
	if final := stage.Recovery[29].Copies; final != stage.Published || final.Min != 18 || stage.Upload.Repair != 0 {
		t.Errorf("copies are %v and repair is %g kbit/s, expected %v, at least 18, and 0", final, stage.Upload.Repair, stage.Published)
	}
	assertBetween(t, "mean copies", stage.Published.Mean, 18, 1.15*18)
}

func TestOutageRemovesItsShareAndRepairRestoresIt(t *testing.T) {
	config := getSmallConfig()
	config.ChurnPercent = 0
	stage := runSimulation(t, config).Stages[0]
	assertBetween(t, "mean copies at the outage", stage.AtOutage.Mean, 0.6*stage.Published.Mean, 0.8*stage.Published.Mean)
	assertBetween(t, "minimum copies after 15 minutes", stage.Recovery[14].Min, 18, 18)
	published, expectedShare := publishLedger(t.Context(), config), 0.0
	for _, sampled := range published.records {
		expectedShare += math.Pow(0.3, float64(len(sampled.holders))) / float64(len(published.records))
	}
	assertBetween(t, "unreachable blocks / (21M × mean of 0.3^copies)", stage.ExpectedUnreachableBlocks/(21e6*expectedShare), 0.999, 1.001)
	assertBetween(t, "unreachable blocks / (21M × 0.3^18)", stage.ExpectedUnreachableBlocks/(21e6*math.Pow(0.3, 18)), 0.4, 1)
}

// The uplinks could replace the lost copies in 3 minutes.
func TestRepairOfSavedRecordsIsPaced(t *testing.T) {
	config := getSmallConfig()
	config.ChurnPercent, config.RecordsPerNode = 0, 16
	stage := runSimulation(t, config).Stages[0]
	assertBetween(t, "seconds to the maintained copies", stage.SecondsToMaintained, 12, 240)
	assertBetween(t, "mean copies after 5 minutes", stage.Recovery[4].Mean, stage.AtOutage.Mean+1, 17)
	assertBetween(t, "minimum copies after 15 minutes", stage.Recovery[14].Min, 18, 18)
}

func TestSaturatedSenderServesFewestCopiesFirst(t *testing.T) {
	config := getSmallConfig()
	config.ChurnPercent = 0
	m := newMesh(config, 0)
	m.recordSize = 10e6
	saved, unsaved := &record{copyCount: 12}, &record{copyCount: 1}
	senders, owners, ranks := m.members[:1], m.members[1:8], make([]uint8, 7)
	m.sendOffers([]*offer{{record: saved, senders: senders, owners: owners, ranks: ranks}, {record: unsaved, senders: senders, owners: owners, ranks: ranks}})
	// At 80% of 20 Mbit/s, 3 transfers of 10 MB start within one step.
	if len(saved.holders) != 0 || len(unsaved.holders) != 3 {
		t.Errorf("the saved record got %d copies and the unsaved one %d, expected 0 and 3", len(saved.holders), len(unsaved.holders))
	}
}

func TestNearlyFullMeshKeepsCapsAndQueuesEveryUnsettledRecord(t *testing.T) {
	config := getSmallConfig()
	config.LedgerSize = 30e9
	m := publishLedger(t.Context(), config)
	for m.now < config.Duration+5*time.Minute {
		m.now += stepInterval
		m.advanceStorage()
	}
	for _, sampled := range m.records {
		if !sampled.isQueued && !m.planRecord(sampled, m.view.GetRepairGoal()).IsSettled() {
			t.Fatalf("record %x needs repair and is not queued", sampled.position)
		}
	}
	if slices.ContainsFunc(m.members, func(n *node) bool { return n.store.Used > n.capacity }) {
		t.Error("a node exceeds its cap")
	}
	if !slices.ContainsFunc(m.members, func(n *node) bool { return n.store.Status.Radius < placement.MaxRadius }) {
		t.Error("expected a shrunk radius")
	}
}

func TestLookupTakesOneReferralAndFailsWithoutHolders(t *testing.T) {
	config := getSmallConfig()
	config.NodeCount, config.ChurnPercent, config.RecordsPerNode = 1500, 0, 1
	s := publishLedger(t.Context(), config).takeSnapshot()
	for _, client := range s.clients["new"][:10] {
		// The bootnode names a node of the neighborhood, which names a holder.
		assertBetween(t, "round trips by hash", countRoundTrips(s.runLookup(classHash, client, 0)), 1, 3)
		assertBetween(t, "round trips by old number", countRoundTrips(s.runLookup(classOldNumber, client, 0)), 2, 5)
	}
	for _, sampled := range s.records {
		sampled.holders = nil
	}
	if actual := s.runLookup(classHash, s.clients["new"][0], 0); !math.IsInf(actual, 1) {
		t.Errorf("a lookup without holders took %g ms, expected a failure", actual)
	}
}

func TestLookupHedgesAfterSilentWave(t *testing.T) {
	config := getSmallConfig()
	config.ChurnPercent, config.OutagePercent, config.BootnodeCount, config.LookupCount = 0, maxOutagePercent, config.NodeCount, 500
	stage := runSimulation(t, config).Stages[0]
	assertBetween(t, "highest latency by hash with all nodes live", stage.ChurnLookups[0].LatencyMs.Max, 80, 90)
	assertBetween(t, "highest latency by hash at the outage", stage.OutageLookups[0].LatencyMs.Max, 200, 1000)
}

func TestFetchAddsTheTransferToItsLookup(t *testing.T) {
	stage := runSimulation(t, getSmallConfig()).Stages[0]
	for _, result := range slices.Concat(stage.ChurnLookups, stage.OutageLookups) {
		// Two round trips and 200 kB from five uplinks take 176 ms. One uplink needs 84 ms for those bytes.
		assertBetween(t, result.Class+": median fetch", result.PayloadMs.P50, 176, result.LatencyMs.Max+90+84)
		assertBetween(t, result.Class+": slowest fetch", result.PayloadMs.Max, 176, 1000)
	}
}

func TestDetectionFollowsProbeSchedule(t *testing.T) {
	d := measureDetections()
	if d.partner.suspected >= d.neighbor.suspected || d.neighbor.suspected >= d.far.suspected || d.partner.dead-d.partner.suspected < routing.AbsenceGracePeriod {
		t.Errorf("detections are %+v, expected partners first, far peers last, and a grace period", d)
	}
}

func TestInvalidConfigNamesFlag(t *testing.T) {
	for expected, modify := range map[string]func(*Config){
		"--nodes is 0":           func(c *Config) { c.NodeCount = 0 },
		"--churn-percent is NaN": func(c *Config) { c.ChurnPercent = math.NaN() },
		"--years is -1":          func(c *Config) { c.Years = []int{0, -1} },
	} {
		config := getSmallConfig()
		modify(&config)
		if _, err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestCanceledRunReturnsError(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Run(ctx, getSmallConfig()); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected cancellation", err)
	}
}

func BenchmarkRun(b *testing.B) {
	config := GetDefaultConfig()
	config.Duration, config.LookupCount = 30*time.Minute, 500
	for b.Loop() {
		b.Log(runSimulation(b, config).FormatReport())
	}
}
