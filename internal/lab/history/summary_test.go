package history

import (
	"encoding/json"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

func TestSummarySeparatesPhasesAndCountsFailuresAsInfinite(t *testing.T) {
	summarizer := NewSummarizer(time.Second)
	addEntry := func(atMs, ageMs, latencyMs float64, outcome Outcome) {
		summarizer.Add(Entry{Request: workload.Request{AtMs: atMs}, BlockAgeMs: &ageMs, LatencyMs: latencyMs, Outcome: outcome})
	}
	for index := range 100 {
		addEntry(0, 120000, float64(100-index), OK)
	}
	addEntry(1000, 119999, 7, NotYetAvailable)
	addEntry(1000, 0, 7, Unavailable)
	addEntry(1000, 120000, 7, NotYetAvailable)
	addEntry(31000, 86400000, 7, Wrong)
	summary := summarizer.ComputeSummary()

	infinity := Value(math.Inf(1))
	for _, expected := range []Row{
		{PhaseBeforeFault, ClassOverall, Statistics{100, 0, 0, Quantiles{50, 99, 100}, Quantiles{}, Quantiles{}, 0}},
		{PhaseAll, ClassOverall, Statistics{102, 2, 1, Quantiles{51, infinity, infinity}, Quantiles{}, Quantiles{}, 0}},
		{PhaseAfterFault, ClassTip, Statistics{2, 1, 1, Quantiles{7, infinity, infinity}, Quantiles{}, Quantiles{}, 0}},
		{PhaseEarlyFault, ClassOverall, Statistics{1, 1, 1, Quantiles{infinity, infinity, infinity}, Quantiles{}, Quantiles{}, 0}},
		{PhaseAll, "old block", Statistics{1, 1, 0, Quantiles{infinity, infinity, infinity}, Quantiles{}, Quantiles{}, 0}},
	} {
		if actual := summary.GetStatistics(expected.Phase, expected.Class); actual != expected.Statistics {
			t.Errorf("statistics are %+v, expected %+v", actual, expected)
		}
	}
	if actual, expected := summary.FormatTotals(), "requests=104 p50_ms=51.0 p99_ms=+Inf failures=3 wrong=1"; actual != expected {
		t.Errorf("totals are %q, expected %q", actual, expected)
	}

	encoded, err := json.Marshal(summary)
	if err != nil {
		t.Fatal(err)
	}
	var decoded Summary
	if err := json.Unmarshal(encoded, &decoded); err != nil || !reflect.DeepEqual(decoded, summary) {
		t.Errorf("JSON round trip gave %+v, %v", decoded, err)
	}
}

func TestBytesPerVerifiedByteIgnoresSmallPieces(t *testing.T) {
	summarizer := NewSummarizer(0)
	summarizer.Add(Entry{VerifiedBytes: 600, TransferredBytes: 6000})
	summarizer.Add(Entry{VerifiedBytes: 40000, TransferredBytes: 50000})
	if ratio := summarizer.ComputeSummary().BytesPerVerifiedByte; ratio != 1.25 {
		t.Errorf("ratio is %g, expected 1.25", ratio)
	}
}

func TestFieldClassesCountFailedPiecesAndBlockedClients(t *testing.T) {
	summarizer := NewSummarizer(0)
	for clientType, entry := range map[string]Entry{
		TypeNative:     {Outcome: OK, VerifiedBytes: 100_000, InboundBytes: 110_000},
		TypeUDPBlocked: {Outcome: Unavailable, MissedBytes: 100_000, InboundBytes: 40_000},
		TypeBrowser:    {Outcome: OK, VerifiedBytes: 50_000, InboundBytes: 900_000},
	} {
		entry.Profile, entry.BlockAgeMs, entry.FloorMs = Profile{ClientType: clientType, LinkClass: "weak"}, new(1e6), 360
		summarizer.Add(entry)
	}
	for class, expected := range map[string][4]Value{
		"all weak": {3, 1, 360, 1.5}, "with UDP weak": {1, 0, 360, 1.1},
		"open page weak": {1, 0, 360, 0}, "new page weak": {}, "all wifi": {},
	} {
		row := summarizer.ComputeSummary().GetStatistics(PhaseAll, class)
		if actual := [4]Value{Value(row.RequestCount), Value(row.FailureCount), row.FloorMs.P50, row.InboundRatio}; actual != expected {
			t.Errorf("%s has requests, failures, floor and ratio %v, expected %v", class, actual, expected)
		}
	}
}
