package multihost

import (
	"encoding/json"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/scrape"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

func writeLines[T any](t *testing.T, directory, name string, values ...T) string {
	t.Helper()
	var text strings.Builder
	for _, value := range values {
		if err := json.NewEncoder(&text).Encode(value); err != nil {
			t.Fatal(err)
		}
	}
	path := filepath.Join(directory, name)
	if err := os.WriteFile(path, []byte(text.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestMergedQuantilesBoundExactOnes(t *testing.T) {
	for _, failureShare := range []float64{0, 0.005, 0.05} {
		random, exact := rand.New(rand.NewPCG(1, 1)), history.NewSummarizer(time.Second)
		directories := []string{t.TempDir(), t.TempDir(), t.TempDir()}
		var allEntries []history.Entry
		for hostIndex, directory := range directories {
			entries := make([]history.Entry, 2000)
			for index := range entries {
				entries[index] = history.Entry{
					Request:    workload.Request{AtMs: float64(index), Kind: workload.KindBody, By: workload.ByNumber, Number: new(uint64(1))},
					BlockAgeMs: new(1e6), Outcome: history.OK, LatencyMs: 80 + 100*float64(hostIndex+1)*random.ExpFloat64(),
				}
				if random.Float64() < failureShare {
					entries[index].Outcome = history.Unavailable
				}
				exact.Add(entries[index])
			}
			allEntries = append(allEntries, entries...)
			latencies, err := ReduceHistory(writeLines(t, directory, "history.jsonl", entries...), time.Unix(1000, 0), time.Second)
			if err != nil {
				t.Fatal(err)
			}
			writeLines(t, directory, "latencies.json", latencies)
		}
		report, err := Merge(directories)
		if err != nil {
			t.Fatal(err)
		}
		// Failures are one bucket, which can hold more than 1%.
		slowest, expectedSlowest := report.Waits["all: overall, slowest 1%"], history.ComputeWaits(history.SelectSlowest(allEntries))
		if failureShare < 0.01 && math.Abs(slowest.LatencyMs/expectedSlowest.LatencyMs-1) > 0.02 ||
			math.Abs(slowest.FailedPercent-expectedSlowest.FailedPercent) > 5 || report.Waits["all: overall"].RequestCount != len(allEntries) {
			t.Errorf("failure share %g: the slowest are %+v, expected %+v", failureShare, slowest, expectedSlowest)
		}
		isBounded := func(merged, exact history.Value) bool { return merged >= exact && merged <= exact*bucketRatio }
		for index, expected := range exact.ComputeSummary().Rows {
			if row := report.Rows[index]; row.RequestCount != expected.RequestCount || row.FailureCount != expected.FailureCount ||
				!isBounded(row.P50Ms, expected.LatencyMs.P50) || !isBounded(row.P99Ms, expected.LatencyMs.P99) {
				t.Errorf("failure share %g: row is %+v, expected %+v", failureShare, row, expected)
			}
		}
	}
}

func TestMergeCountsCopiesAndWeighsHostsByNodes(t *testing.T) {
	first, second := t.TempDir(), t.TempDir()
	writeLines(t, first, "census.json", Census{4, encodeDeltas([]int{3, 0, 3}), encodeDeltas([]int{1})})
	writeLines(t, second, "census.json", Census{4, encodeDeltas([]int{3, 0}), nil})
	writeLines(t, first, "samples.jsonl", Sample{UnixTime: 10, NodeCount: 3, NodeSeconds: 30, Metrics: map[string]float64{scrape.CPUSeconds: 3}, Maxima: Maxima{MaxCapRatio: 1.5}})
	writeLines(t, second, "samples.jsonl", Sample{UnixTime: 10, NodeCount: 1, NodeSeconds: 10, Metrics: map[string]float64{scrape.CPUSeconds: 5}, Maxima: Maxima{MaxCapRatio: 0.5}})
	report, err := Merge([]string{first, second})
	if err != nil {
		t.Fatal(err)
	}
	if !maps.Equal(report.LiveCopies, map[int]int{0: 2, 2: 1, 3: 1}) || !maps.Equal(report.StoredCopies, map[int]int{0: 1, 1: 1, 2: 1, 3: 1}) {
		t.Errorf("live copies are %v and stored copies %v", report.LiveCopies, report.StoredCopies)
	}
	if period := report.Timeline[0]; period.CPUPercent != 20 || period.MaxCapRatio != 1.5 {
		t.Errorf("period is %+v, expected 20%% CPU and a cap ratio of 1.5", period)
	}
	for _, invalid := range []Census{{PieceCount: 5}, {PieceCount: 4, LiveDeltas: []int{4}}} {
		path := writeLines(t, second, "census.json", invalid)
		if _, err := Merge([]string{first, second}); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("census %+v: error is %v, expected one that names the file", invalid, err)
		}
	}
}

func TestCostsCoverTheTimeUntilMostHostsHaveFinished(t *testing.T) {
	var directories []string
	for index := range int64(10) {
		directory := t.TempDir()
		writeLines(t, directory, "timing.json", Timing{Start: 105, End: 110 + index*index/8, Speed: uint64(index)})
		writeLines(t, directory, "samples.jsonl",
			Sample{UnixTime: 100, HostCount: 1, HostSeconds: 5, CoreSeconds: map[string]float64{useNode: 20}},
			Sample{
				UnixTime: 110, HostCount: 1, HostSeconds: 10, CoreSeconds: map[string]float64{useNode: 10, useStolen: 30},
				NodeSeconds: 30, Metrics: map[string]float64{metricSentBytes: 600, metricPeers: 9},
			},
			Sample{UnixTime: 120, HostCount: 1, HostSeconds: 10, CoreSeconds: map[string]float64{useIdle: 40}})
		directories = append(directories, directory)
	}
	report, err := Merge(directories)
	if err != nil {
		t.Fatal(err)
	}
	cost := report.Costs[0]
	if !maps.Equal(cost.Cores, map[string]float64{useNode: 20, useStolen: 20}) || !maps.Equal(cost.Rates, map[string]float64{"sent_bytes_total": 20}) {
		t.Errorf("cost is %+v, expected 20 cores each for nodes and stolen, and 20 bytes/s", cost)
	}
	if last := report.Hosts[0]; last.Speed != 9 || last.StolenPercent != 30 || last.BusyPercent != 60 {
		t.Errorf("the slowest host is %+v", last)
	}
	if text := report.FormatReport(); !strings.Contains(text, "after 7 s, 90% after 13 s and the last after 15 s") {
		t.Errorf("the report lacks the finish times:\n%s", text)
	}
}

func TestSamplesGroupNodesByTheirPayloadReads(t *testing.T) {
	const admitted, refused = metricPayloadReads + "/tip/slot/hash/admitted", metricPayloadReads + "/tip/slot/hash/refused_queue"
	previous := reading{time.Unix(100, 0), map[string]float64{admitted: 10, metricPayloadReads: 10}}
	current := reading{time.Unix(110, 0), map[string]float64{admitted: 14, refused: 3, metricPayloadReads: 17}}
	expected := map[string]float64{
		admitted: 4, refused: 3, metricLoad + "/0004+/nodes": 1, metricLoad + "/0004+/reads": 7, metricLoad + "/0004+/refusals": 3,
	}
	if actual := subtractReadings(current, previous).Metrics; !maps.Equal(actual, expected) {
		t.Errorf("metrics are %v, expected %v", actual, expected)
	}
}
