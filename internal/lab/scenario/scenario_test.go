package scenario

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

func TestDefaultsOfEveryScenarioAreValid(t *testing.T) {
	for _, scenario := range Catalog {
		var options Options
		options.AddFlags(pflag.NewFlagSet("", pflag.ContinueOnError), scenario)
		if err := options.Validate(); err != nil {
			t.Errorf("%s: %v", scenario.Name, err)
		}
	}
}

func TestOnlyNodesGetTheUplink(t *testing.T) {
	var options devnet.Options
	ApplyLink(&options, netsim.Reference)
	unlimited := netsim.Reference
	unlimited.Uplink = 0
	for role, expected := range map[string]netsim.Config{devnet.RoleNode: netsim.Reference, devnet.RoleBridge: unlimited} {
		if actual, err := netsim.Parse(options.ExtraArguments(role, 0)[1]); err != nil || actual != expected {
			t.Errorf("%s has link %s, error %v; expected %s", role, actual, err, expected)
		}
	}
	if options.UploadLimit != netsim.Reference.Uplink {
		t.Errorf("upload limit is %d, expected the uplink", options.UploadLimit)
	}
}

func TestCounterIncreaseSpansReplacedNodes(t *testing.T) {
	newReading := func(value float64, elapsed time.Duration) Reading {
		return Reading{Values: map[string]float64{MetricSentBytes: value}, Elapsed: elapsed}
	}
	// Process 1 was killed before the interval, and process 3 started in it.
	before := Counters{1: newReading(500, time.Second), 2: newReading(100, time.Second)}
	after := Counters{1: before[1], 2: newReading(300, 5*time.Second), 3: newReading(40, 2*time.Second)}
	rates := after.Subtract(before).ListRates(MetricSentBytes, 1)
	slices.Sort(rates)
	if !slices.Equal(rates, []float64{20, 50}) {
		t.Errorf("rates are %v, expected 20 and 50", rates)
	}
}

func TestUnmeasuredRequirementIsMissed(t *testing.T) {
	var h Harness
	h.Require("met", 1.5, AtMost(1.5))
	h.Report("reported", math.Inf(1))
	h.Require("absent metric", Counters{1: {}}.ComputeSum(MetricRecordReceivedBytes), AtMost(1.5))
	h.RequireP99("no requests", history.Statistics{}, time.Second)
	if misses := h.result.listMisses(); !slices.Equal(misses, []string{"absent metric", "p99 ms, no requests"}) {
		t.Errorf("misses are %q", misses)
	}
}
