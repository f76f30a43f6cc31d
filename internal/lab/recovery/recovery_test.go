package recovery

import (
	"bytes"
	"encoding/json"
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
		if entry.Kind != workload.KindHeader {
			entry.VerifiedBytes = 50_000
		}
		edit(&entry, int(entry.AtMs/1000), steps[len(steps)-1])
		timeline.AddEntry(entry)
	}
	for second := 0; second < endSecond; second += sampleSeconds {
		timeline.getCounters(second).addCounters(Counters{keyNodes: 100, keyNodeCores: 1, keyNodeCorePercent: 100})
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

// starvePayloads answers 80 payloads per second, or 20 after a second with over 1,000 requests, and every header.
func starvePayloads() func(*history.Entry, int, step) {
	offeredCounts, payloadCounts := map[int]int{}, map[int]int{}
	return func(entry *history.Entry, second int, _ step) {
		if offeredCounts[second]++; entry.Kind == workload.KindHeader {
			return
		}
		if payloadCounts[second]++; payloadCounts[second] > 80 || offeredCounts[second-1] > 1000 && payloadCounts[second] > 20 {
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
	limitTo150 := limitCapacity(150)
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
		"a throughput plateau":           {"cpu-overload", limitCapacity(150), nil},
		"a throughput collapse":          {"cpu-overload", limitCapacity(100), []string{"cpu-overload: fetches at 5 times", "cpu-overload: bytes at 5 times"}},
		"headers that displace payloads": {"cpu-overload", starvePayloads(), []string{"cpu-overload: bytes at 5 times"}},
		"another bottleneck":             {"uplink-overload", limitCapacity(150), []string{"uplink-overload: bottleneck at 2 times", "uplink-overload: bottleneck at 5 times"}},
		"a late load generator": {"cpu-overload", func(entry *history.Entry, second int, last step) {
			if limitTo150(entry, second, last); second >= last.active.to-levelSeconds {
				entry.LagMs = 2 * maxOverloadLagMs
			}
		}, []string{"cpu-overload: generator lag at 5 times"}},
		"a baseline that an earlier trigger raised": {"half-cpu,loss", func(entry *history.Entry, second int, last step) {
			if second >= last.active.from {
				entry.LatencyMs, entry.SentRequestCount = 140, 30
			} else if second >= last.baseline.from {
				entry.LatencyMs, entry.SentRequestCount = 120, 18
			}
		}, []string{"loss: requests", "loss: p99"}},
	} {
		if report := judgeModel(t, parsePlan(t, c.triggers), c.edit); !slices.Equal(report.Misses, c.expected) {
			t.Errorf("%s: misses are %q, expected %q:\n%s", name, report.Misses, c.expected, report.FormatReport())
		}
	}
}

func TestVerdictHasTheGeneratorLagAfterItsTrigger(t *testing.T) {
	const lagMs = 3000
	report := judgeModel(t, parsePlan(t, "pause,load"), func(entry *history.Entry, second int, last step) {
		if second == last.active.to {
			entry.LagMs = lagMs
		}
	})
	if first, last := report.Verdicts[0].LagP99Ms, report.Verdicts[1].LagP99Ms; first >= lagMs/10 || last < lagMs {
		t.Errorf("the lags are %.0f and %.0f ms, expected about 0 and %d", first, last, lagMs)
	}
}

func TestUnmeasuredFigureIsMissed(t *testing.T) {
	if report := Judge(parsePlan(t, "pause"), NewTimeline()); len(report.Misses) == 0 {
		t.Error("an empty timeline has no miss")
	}
	report := judgeModel(t, parsePlan(t, "uplink-overload"), func(*history.Entry, int, step) {})
	if expected := []string{"no level at 2 times", "no level at 5 times"}; !slices.Equal(report.Verdicts[0].Misses, expected) {
		t.Errorf("a mesh that never saturates has the misses %q, expected %q", report.Misses, expected)
	}
}

func TestInvalidSequenceIsRefused(t *testing.T) {
	for _, names := range []string{"", "pause,", "sleep", "pause,publish", "permanent-delay-30,pause"} {
		if new(Plan).SetTriggers(names) == nil {
			t.Errorf("%q is accepted", names)
		}
	}
}
