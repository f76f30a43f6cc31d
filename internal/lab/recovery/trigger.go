// Package recovery tests that a mesh serves what it can under pressure, and
// recovers by itself when the pressure ends.
//
// A Plan places triggers on the time axis of a trace. It depends only on its
// flags, so hosts that share a start time need no coordination. On each host,
// Inject applies the faults and samples the nodes while a replay sends the load.
// Both results are Timelines, and Judge reads the sum of all of them.
package recovery

import (
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/control"
	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

// Times are in seconds, and are multiples of sampleSeconds.
const (
	// outageSeconds exceeds the timeout of a fetch.
	outageSeconds = 15
	// pressureSeconds lets rate estimators and liveness probes react.
	pressureSeconds = 30
	// longPressureSeconds covers 5 new blocks.
	longPressureSeconds = 60
	// levelSeconds is the length of each load level of an overload: the timeout of a fetch.
	levelSeconds = 10
)

// LargeBlockSize is the size of new blocks that the trigger "tip" requires.
const LargeBlockSize = 1_100_000

const (
	publishName     = "publish"
	tipName         = "tip"
	cpuOverloadName = "cpu-overload"
)

// Trigger is one kind of pressure.
type Trigger struct {
	Name    string
	seconds int
	// startFault, if set, returns the function that ends the fault.
	startFault func(*host) (end func())
	// editMix and rateFactors, if set, change the load. Each factor applies for an equal part of seconds.
	editMix     func(*workload.Mix)
	rateFactors []float64
	// mayFail permits failures until recoverySeconds after the trigger.
	mayFail bool
	// isPermanent leaves the fault in force until the run ends.
	isPermanent bool
}

// IsOverload reports whether the load rises in several levels.
func (t Trigger) IsOverload() bool { return len(t.rateFactors) > 1 }

// overloadFactors reach 5 times a saturation rate of up to 3.2 times the usual load.
var overloadFactors = []float64{1, 1.5, 2, 2.5, 3, 4, 6, 9, 16, 16}

var catalog = []Trigger{
	{Name: publishName, mayFail: true},
	{Name: "pause", seconds: outageSeconds, mayFail: true, startFault: func(h *host) func() { return h.pauseNodes(1) }},
	{Name: "restart", seconds: sampleSeconds, mayFail: true, startFault: (*host).killNodes},
	{Name: "partition", seconds: pressureSeconds, mayFail: true, startFault: splitMesh([2]bool{true, true})},
	{Name: "one-way-partition", seconds: pressureSeconds, mayFail: true, startFault: splitMesh([2]bool{true, false})},
	{Name: "loss", seconds: pressureSeconds, mayFail: true, startFault: impairLinks(link.Impairment{LossPercent: 10})},
	{Name: "half-cpu", seconds: pressureSeconds, mayFail: true, startFault: (*host).halveCores},
	// The added load comes from new clients.
	{Name: "load", seconds: outageSeconds, mayFail: true, rateFactors: []float64{10}, editMix: func(m *workload.Mix) { m.NewClientShare = (m.NewClientShare + 9) / 10 }},
	{Name: "delay-30", seconds: pressureSeconds, startFault: delayPackets(30)},
	{Name: "delay-100", seconds: pressureSeconds, startFault: delayPackets(100)},
	{Name: "permanent-delay-30", seconds: longPressureSeconds, isPermanent: true, startFault: delayPackets(30)},
	{Name: "permanent-delay-100", seconds: longPressureSeconds, isPermanent: true, startFault: delayPackets(100)},
	{Name: tipName, seconds: longPressureSeconds, editMix: func(m *workload.Mix) { m.IgnoresNewBlocks = false }},
	{Name: "unknown-hashes", seconds: pressureSeconds, editMix: func(m *workload.Mix) { m.UnknownShare = 0.2 }},
	{Name: cpuOverloadName, seconds: len(overloadFactors) * levelSeconds, mayFail: true, rateFactors: overloadFactors, startFault: (*host).halveCores},
	{Name: "uplink-overload", seconds: len(overloadFactors) * levelSeconds, mayFail: true, rateFactors: overloadFactors},
}

func splitMesh(dropFromHalf [2]bool) func(*host) func() {
	return applyFaults(control.Faults{Partition: link.Partition{DropFromHalf: dropFromHalf}})
}

func delayPackets(milliseconds int) func(*host) func() {
	return impairLinks(link.Impairment{Delay: time.Duration(milliseconds) * time.Millisecond})
}

func impairLinks(impairment link.Impairment) func(*host) func() {
	return applyFaults(control.Faults{Impairment: impairment})
}

func applyFaults(faults control.Faults) func(*host) func() {
	return func(h *host) func() {
		h.setFaults(faults)
		return func() { h.setFaults(control.Faults{}) }
	}
}
