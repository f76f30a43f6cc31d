package recovery

import (
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/multihost"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

// Keys of Counters. The nodes' other counters keep the names of their metrics.
const (
	// These count at the scheduled time of a fetch.
	keyOffered        = "offered"
	keyFailed         = "failed"
	keyWrong          = "wrong"
	keyClientRequests = "client_requests"
	// These count at the time of the result. Every valid answer is answered, and a piece is also verified.
	keyAnswered      = "answered"
	keyVerified      = "verified"
	keyVerifiedBytes = "verified_bytes"
	// These are sums over the readings of nodes and cores.
	keyNodes             = "nodes"
	keyNodeCores         = "node_cores"
	keyNodeCorePercent   = "node_core_percent"
	keyClientCores       = "client_cores"
	keyClientCorePercent = "client_core_percent"
	keyNodeRequests      = "nuvola_requests_sent_total"
	keyLabeledRequests   = "nuvola_requests_total"
	keyGatewayRequests   = "nuvola_gateway_requests_total"
	keyDroppedRequests   = "nuvola_dropped_requests_total"
	keySentBytes         = "nuvola_sent_bytes_total"
	keyUplink            = "nuvola_uplink_bytes_per_second"
	keyPeers             = "nuvola_peers"
	keyUnreachable       = "nuvola_unreachable"
)

var gaugeKeys = []string{keyUplink, keyPeers, keyUnreachable}

// Counters holds sums by name.
type Counters map[string]float64

func (c Counters) addCounters(others Counters) {
	for key, value := range others {
		c[key] += value
	}
}

// computeRequestsPerFetch counts requests where they are sent, so that those to a paused node count too.
func (c Counters) computeRequestsPerFetch() float64 {
	return (c[keyClientRequests] + c[keyNodeRequests] + c[keyGatewayRequests]) / c[keyOffered]
}

// Timeline is the evidence of a run by second of trace time. The timelines of
// the nodes and clients of any number of hosts add up.
type Timeline struct {
	// Latencies covers the blocks below the tip, and UnknownLatencies the unknown hashes.
	Latencies        multihost.Histograms[int] `json:"latencies"`
	UnknownLatencies multihost.Histograms[int] `json:"unknown_latencies"`
	// Lags is the load generator's own delay.
	Lags     multihost.Histograms[int] `json:"lags"`
	Counters map[int]Counters          `json:"counters"`
}

// NewTimeline returns an empty Timeline.
func NewTimeline() Timeline {
	return Timeline{multihost.Histograms[int]{}, multihost.Histograms[int]{}, multihost.Histograms[int]{}, map[int]Counters{}}
}

func (t Timeline) getCounters(second int) Counters {
	if t.Counters[second] == nil {
		t.Counters[second] = Counters{}
	}
	return t.Counters[second]
}

// AddEntry counts one fetch.
func (t Timeline) AddEntry(entry history.Entry) {
	second := int(entry.AtMs / 1000)
	scheduled, completed := t.getCounters(second), t.getCounters(int((entry.AtMs+entry.LatencyMs)/1000))
	isFailure := entry.IsFailure()
	scheduled[keyOffered]++
	scheduled[keyClientRequests] += float64(entry.SentRequestCount)
	if isFailure {
		scheduled[keyFailed]++
	} else {
		completed[keyAnswered]++
	}
	if entry.Outcome == history.OK {
		completed[keyVerified]++
		completed[keyVerifiedBytes] += float64(entry.VerifiedBytes)
	} else if entry.Outcome == history.Wrong || entry.IsNotFound && entry.IsBelowTip() {
		scheduled[keyWrong]++
	}
	t.Lags.GetHistogram(second).AddLatency(entry.LagMs, false)
	if entry.IsBelowTip() {
		t.Latencies.GetHistogram(second).AddLatency(entry.LatencyMs, isFailure)
	} else if entry.IsNonexistent() && entry.By == workload.ByHash {
		t.UnknownLatencies.GetHistogram(second).AddLatency(entry.LatencyMs, isFailure)
	}
}

// AddTimeline adds other to t.
func (t Timeline) AddTimeline(other Timeline) {
	t.Latencies.AddHistograms(other.Latencies)
	t.UnknownLatencies.AddHistograms(other.UnknownLatencies)
	t.Lags.AddHistograms(other.Lags)
	for second, counters := range other.Counters {
		t.getCounters(second).addCounters(counters)
	}
}

func (t Timeline) sumCounters(w window) Counters {
	sums := Counters{}
	for second := w.from; second < w.to; second++ {
		sums.addCounters(t.Counters[second])
	}
	return sums
}

func computePercentile(histograms multihost.Histograms[int], w window, percent int) history.Value {
	sum := multihost.Histograms[window]{}
	for second := w.from; second < w.to; second++ {
		sum.AddHistograms(multihost.Histograms[window]{w: histograms.GetHistogram(second)})
	}
	return sum.GetHistogram(w).ComputePercentile(percent)
}
