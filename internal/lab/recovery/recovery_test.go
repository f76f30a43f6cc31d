package recovery

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

func parsePlan(t *testing.T, names string) (plan Plan) {
	if err := plan.SetTriggers(names); err != nil {
		t.Fatal(err)
	}
	return plan
}

// judgeModel answers each request of the plan's trace in 100 ms, unless edit changes the entry.
func judgeModel(t *testing.T, plan Plan, edit func(entry *history.Entry, second int, last step)) Report {
	mix, timeline := workload.NewReferenceMix(), NewTimeline()
	plan.ConfigureMix(&mix)
	var trace bytes.Buffer
	if err := workload.Write(&trace, mix); err != nil {
		t.Fatal(err)
	}
	steps, endSecond := plan.listSteps()
	for decoder := json.NewDecoder(&trace); decoder.More(); {
		entry := history.Entry{Outcome: history.OK, LatencyMs: 100, SentRequestCount: 9, BlockAgeMs: new(1e9)}
		if err := decoder.Decode(&entry.Request); err != nil {
			t.Fatal(err)
		}
		if entry.Number != nil && *entry.Number >= mix.BlockCount {
			entry.Outcome, entry.IsNotFound, entry.BlockAgeMs = history.NotYetAvailable, true, nil
		}
		edit(&entry, int(entry.AtMs/1000), steps[len(steps)-1])
		timeline.AddEntry(entry)
	}
	for second := 0; second < endSecond; second += sampleSeconds {
		timeline.getCounters(second)[keyNodes] = 100
	}
	return Judge(plan, timeline)
}

// limitCapacity answers 150 fetches per second, or collapsedCount after a second with over 700.
func limitCapacity(collapsedCount int) func(*history.Entry, int, step) {
	offeredCounts := map[int]int{}
	return func(entry *history.Entry, second int, _ step) {
		if offeredCounts[second]++; offeredCounts[second] > 150 || offeredCounts[second-1] > 700 && offeredCounts[second] > collapsedCount {
			entry.Outcome = history.Unavailable
		}
	}
}

func TestVerdictNamesEachMiss(t *testing.T) {
	failUntil := func(secondsAfterEnd int) func(*history.Entry, int, step) {
		return func(entry *history.Entry, second int, last step) {
			if second >= last.active.from && second < last.active.to+secondsAfterEnd {
				entry.Outcome = history.Unavailable
			}
		}
	}
	for name, c := range map[string]struct {
		triggers string
		edit     func(*history.Entry, int, step)
		expected []string
	}{
		"a healthy mesh":            {"publish,load,tip,unknown-hashes,permanent-delay-30", func(*history.Entry, int, step) {}, nil},
		"recovery in time":          {"delay-30,pause", failUntil(recoverySeconds), nil},
		"recovery a second late":    {"delay-30,pause", failUntil(recoverySeconds + 1), []string{"pause: failures after", "pause: p99"}},
		"failures under more delay": {"delay-30", failUntil(0), []string{"delay-30: failures during"}},
		"timeouts of unknown hashes": {"unknown-hashes", func(entry *history.Entry, _ int, _ step) {
			if entry.IsNotFound {
				entry.Outcome = history.Unavailable
			}
		}, []string{"unknown-hashes: failures during"}},
		"a lasting storm": {"loss", func(entry *history.Entry, second int, last step) {
			if second >= last.active.from {
				entry.LatencyMs, entry.SentRequestCount = 130, 28
			}
		}, []string{"loss: requests", "loss: p99"}},
		"a throughput plateau":  {"cpu-overload", limitCapacity(150), nil},
		"a throughput collapse": {"cpu-overload", limitCapacity(100), []string{"cpu-overload: throughput at 5 times"}},
	} {
		if report := judgeModel(t, parsePlan(t, c.triggers), c.edit); !slices.Equal(report.Misses, c.expected) {
			t.Errorf("%s: misses are %q, expected %q:\n%s", name, report.Misses, c.expected, report.FormatReport())
		}
	}
}

func TestUnmeasuredFigureIsMissed(t *testing.T) {
	if report := Judge(parsePlan(t, "pause"), NewTimeline()); len(report.Misses) == 0 {
		t.Error("an empty timeline has no miss")
	}
	report := judgeModel(t, parsePlan(t, "uplink-overload"), func(*history.Entry, int, step) {})
	if shares := report.Verdicts[0].ThroughputShares; len(report.Misses) != len(shares) || !math.IsNaN(float64(shares[0])) {
		t.Errorf("a mesh that never saturates has the shares %v and the misses %q", shares, report.Misses)
	}
}

func TestInvalidSequenceIsRefused(t *testing.T) {
	for _, names := range []string{"", "pause,", "sleep", "pause,publish", "permanent-delay-30,pause"} {
		if new(Plan).SetTriggers(names) == nil {
			t.Errorf("%q is accepted", names)
		}
	}
}
