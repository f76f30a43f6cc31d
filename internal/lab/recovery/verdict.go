package recovery

import (
	"fmt"
	"math"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
)

// The required figures. Each comparison is false for NaN, so a figure that was not measured is a miss.
const (
	maxP99Ratio     = 1.25
	maxRequestRatio = 3
)

// Verdict holds the figures of one trigger.
type Verdict struct {
	Trigger string `json:"trigger"`
	// Before is the lower of the trigger's baseline and the plan's first, so that an earlier
	// trigger raises no limit. After is from recoverySeconds after the trigger. During ends with the trigger,
	// but FailedDuringCount includes the time of the recovery.
	P99BeforeMs       history.Value `json:"p99_before_ms"`
	P99DuringMs       history.Value `json:"p99_during_ms"`
	P99AfterMs        history.Value `json:"p99_after_ms"`
	UnknownP99Ms      history.Value `json:"unknown_hash_p99_ms"`
	FailedDuringCount float64       `json:"failed_during_count"`
	FailedAfterCount  float64       `json:"failed_after_count"`
	RecoverySeconds   history.Value `json:"recovery_seconds"`
	// LagP99Ms is the load generator's own delay from the end of the trigger on, which the latencies include.
	LagP99Ms history.Value `json:"lag_p99_ms"`
	// Requests are those of the whole mesh per offered fetch: in the quietest window
	// without a trigger, and in the worst window from this trigger's start to its recovery.
	UsualRequests history.Value `json:"usual_requests_per_fetch"`
	MaxRequests   history.Value `json:"max_requests_per_fetch"`
	Overload      *Overload     `json:"overload,omitempty"`
	Misses        []string      `json:"misses"`
}

// Report is the result of a plan.
type Report struct {
	Verdicts []Verdict `json:"verdicts"`
	// Misses describes the missed requirements of all triggers.
	Misses []string `json:"misses"`

	timelineText string
}

// Judge compares the sum of all timelines of a run with the required figures.
func Judge(plan Plan, timeline Timeline) Report {
	steps, endSecond := plan.listSteps()
	report := Report{timelineText: timeline.formatTable(steps, endSecond)}
	usualRequests := timeline.computeUsualRequests(steps)
	for _, current := range steps {
		verdict := timeline.judgeStep(current, steps[0].baseline, usualRequests)
		report.Verdicts = append(report.Verdicts, verdict)
		for _, miss := range verdict.Misses {
			report.Misses = append(report.Misses, current.Name+": "+miss)
		}
	}
	if wrongCount := timeline.sumCounters(window{0, endSecond})[keyWrong]; wrongCount > 0 {
		report.Misses = append(report.Misses, fmt.Sprintf("%.0f wrong answers", wrongCount))
	}
	return report
}

func (v *Verdict) require(isMet bool, name string) {
	if !isMet {
		v.Misses = append(v.Misses, name)
	}
}

// computeUsualRequests takes a minimum, because the reaction to an outage or a trigger can outlast a baseline.
func (t Timeline) computeUsualRequests(steps []step) history.Value {
	lowest := math.Inf(1)
	for _, s := range steps {
		lowest = min(lowest, t.sumCounters(s.baseline).computeRequestsPerFetch(), t.sumCounters(s.recovered).computeRequestsPerFetch())
	}
	return history.Value(lowest)
}

func (t Timeline) judgeStep(s step, firstBaseline window, usualRequests history.Value) Verdict {
	before, recovering := t.sumCounters(s.baseline), window{s.active.to, s.recovered.from}
	v := Verdict{
		Trigger: s.Name, UsualRequests: usualRequests, RecoverySeconds: history.Value(math.NaN()),
		P99BeforeMs: min(computePercentile(t.Latencies, s.baseline, 99), computePercentile(t.Latencies, firstBaseline, 99)),
		P99DuringMs: computePercentile(t.Latencies, s.active, 99),
		P99AfterMs:  computePercentile(t.Latencies, s.recovered, 99), UnknownP99Ms: computePercentile(t.UnknownLatencies, s.active, 99),
		FailedDuringCount: t.sumCounters(window{s.active.from, s.recovered.from})[keyFailed], FailedAfterCount: t.sumCounters(s.recovered)[keyFailed],
	}
	v.LagP99Ms = computePercentile(t.Lags, window{s.active.to, s.recovered.to}, 99)
	for _, w := range append(s.listLevels(), recovering, s.recovered) {
		if w.from < w.to {
			v.MaxRequests = max(v.MaxRequests, history.Value(t.sumCounters(w).computeRequestsPerFetch()))
		}
	}
	v.require(before[keyFailed] == 0, "failures before")
	v.require(s.mayFail || v.FailedDuringCount == 0, "failures during")
	v.require(v.FailedAfterCount == 0, "failures after")
	v.require(before[keyNodes] > 0 && t.sumCounters(s.recovered)[keyNodes] >= before[keyNodes], "node readings")
	v.require(v.MaxRequests <= maxRequestRatio*v.UsualRequests, "requests")
	if !s.isPermanent {
		v.require(v.P99AfterMs <= maxP99Ratio*v.P99BeforeMs, "p99")
		v.RecoverySeconds = t.measureRecovery(s, maxP99Ratio*v.P99BeforeMs)
	}
	if s.IsOverload() {
		v.Overload = t.measureOverload(s)
		v.requireThroughput(s)
	}
	return v
}

// measureRecovery returns the seconds from the end of the trigger until no later
// fetch fails, and those of the next sampleSeconds meet maxP99Ms.
func (t Timeline) measureRecovery(s step, maxP99Ms history.Value) history.Value {
	for second := s.active.to; second+sampleSeconds <= s.recovered.to; second++ {
		if t.sumCounters(window{second, s.recovered.to})[keyFailed] == 0 && computePercentile(t.Latencies, window{second, second + sampleSeconds}, 99) <= maxP99Ms {
			return history.Value(second - s.active.to)
		}
	}
	return history.Value(math.Inf(1))
}
