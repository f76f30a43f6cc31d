package scenario

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/replay"
)

// This file holds what a period of the load costs, with all distribution and background work in that period.

// The key of one request counter is metricRequestsPrefix, then CAUSE/DIRECTION/TYPE.
const (
	metricRequestsPrefix = "nuvola_requests_total/"
	directionReceived    = "received"
)

// resourceSample is the state of the nodes and the machine at one time of the load.
type resourceSample struct {
	// offset is the trace time, rounded to the seconds at which replays record their usage.
	offset   time.Duration
	counters Counters
	machine  cpu.TimesStat
}

func (h *Harness) sampleResources() (sample resourceSample) {
	h.RunStep("read the machine's CPU times", func(context.Context) error {
		sample.offset = time.Since(h.load.startedAt).Round(time.Second)
		times, err := cpu.Times(false)
		if err != nil {
			return err
		}
		sample.machine = times[0]
		sample.counters = h.ReadCounters()
		return nil
	})
	return sample
}

// Costs describes one period of the load. Polls count as fetches only in the CPU times.
type Costs struct {
	// RequestsPerFetch is the mean number of request datagrams of native clients with UDP.
	RequestsPerFetch history.Value `json:"requests_per_fetch"`
	// GatewayRequestsPerFetch is what gateways received, per fetch of the other clients.
	GatewayRequestsPerFetch history.Value `json:"gateway_requests_per_fetch"`
	// UploadRatio is what all nodes and HTTPS proxies sent, per verified byte.
	UploadRatio history.Value `json:"upload_per_verified_byte"`
	// HTTPSRatio and FillRatio are parts of UploadRatio: what proxies sent, and the payloads that caches received.
	HTTPSRatio  history.Value `json:"https_per_verified_byte"`
	FillRatio   history.Value `json:"fill_per_verified_byte"`
	NodeCPUMs   history.Value `json:"node_cpu_ms_per_fetch"`
	ClientCPUMs history.Value `json:"client_cpu_ms_per_fetch"`
	// VerifiedKilobytes is the mean size of an answer.
	VerifiedKilobytes history.Value `json:"verified_kilobytes_per_fetch"`

	machine machineShares
	// requests is ordered by what nodes received, most first.
	requests []requestCount
}

func (c Costs) formatFields() string {
	return fmt.Sprintf("cpu_ms_per_fetch=%.3f requests_per_fetch=%.2f upload_per_verified_byte=%.3f",
		c.NodeCPUMs+c.ClientCPUMs, c.RequestsPerFetch, c.UploadRatio)
}

// computeCosts describes the period between two samples.
func computeCosts(from, to resourceSample, entries []history.Entry, reports []replay.Report) Costs {
	var requestCount, fetchCount, nativeCount, datagramCount, verifiedBytes float64
	for _, entry := range entries {
		if entry.GetOffset() < from.offset || entry.GetOffset() >= to.offset {
			continue
		}
		requestCount++
		verifiedBytes += float64(entry.VerifiedBytes)
		if entry.IsPoll() {
			continue
		}
		fetchCount++
		if hasUDP(entry) {
			nativeCount++
			datagramCount += float64(entry.SentRequestCount)
		}
	}
	var clientCPUMs, proxyBytes float64
	for _, report := range reports {
		before := getUsageAt(report, from.offset)
		after := getUsageAt(report, to.offset)
		clientCPUMs += after.CPUMs - before.CPUMs
		proxyBytes += float64(after.ProxySentBytes - before.ProxySentBytes)
	}
	nodes := to.counters.Subtract(from.counters)
	return Costs{
		RequestsPerFetch:        history.Value(datagramCount / nativeCount),
		GatewayRequestsPerFetch: history.Value(nodes.ComputeSum(MetricGatewayRequests) / max(fetchCount-nativeCount, 1)),
		UploadRatio:             history.Value((nodes.ComputeSum(MetricSentBytes) + proxyBytes) / verifiedBytes),
		HTTPSRatio:              history.Value(proxyBytes / verifiedBytes),
		FillRatio:               history.Value((nodes.ComputeSum(MetricCacheReceivedBytes) + nodes.ComputeSum(MetricSlotReceivedBytes)) / verifiedBytes),
		NodeCPUMs:               history.Value(1000 * nodes.ComputeSum(MetricCPUSeconds) / requestCount),
		ClientCPUMs:             history.Value(clientCPUMs / requestCount),
		VerifiedKilobytes:       history.Value(verifiedBytes / fetchCount / 1000),
		machine:                 computeMachineShares(from.machine, to.machine),
		requests:                listRequestCounts(nodes, fetchCount),
	}
}

func hasUDP(entry history.Entry) bool {
	return entry.ClientType == history.TypeNative || entry.ClientType == ""
}

// getUsageAt returns the usage of a replay at offset, or at its end if that came first.
func getUsageAt(report replay.Report, offset time.Duration) replay.Usage {
	if len(report.Usage) == 0 {
		return replay.Usage{}
	}
	return report.Usage[min(int(offset/time.Second), len(report.Usage)-1)]
}

// requestCount is the number of requests of one message type and cause per fetch.
type requestCount struct {
	name string
	// received counts the requests of clients and nodes, and sent those of nodes.
	received, sent float64
}

func listRequestCounts(nodes Counters, fetchCount float64) []requestCount {
	counts := map[string]requestCount{}
	for _, reading := range nodes {
		for key, value := range reading.Values {
			series, isRequests := strings.CutPrefix(key, metricRequestsPrefix)
			labels := strings.Split(series, "/") // The cause, the direction and the type.
			if !isRequests || len(labels) != 3 {
				continue
			}
			name := labels[2] + "/" + labels[0]
			count := counts[name]
			count.name = name
			if labels[1] == directionReceived {
				count.received += value / fetchCount
			} else {
				count.sent += value / fetchCount
			}
			counts[name] = count
		}
	}
	return slices.SortedFunc(maps.Values(counts), func(a, b requestCount) int {
		return cmp.Or(cmp.Compare(b.received, a.received), cmp.Compare(a.name, b.name))
	})
}

// machineShares are percentages of the time of all cores.
type machineShares struct {
	user, system, ioWait, steal, idle float64
}

func computeMachineShares(from, to cpu.TimesStat) machineShares {
	user := to.User + to.Nice - from.User - from.Nice
	system := to.System + to.Irq + to.Softirq - from.System - from.Irq - from.Softirq
	ioWait := to.Iowait - from.Iowait
	steal := to.Steal - from.Steal
	idle := to.Idle - from.Idle
	scale := 100 / (user + system + ioWait + steal + idle)
	return machineShares{scale * user, scale * system, scale * ioWait, scale * steal, scale * idle}
}

func (s machineShares) String() string {
	return fmt.Sprintf("%.0f/%.0f/%.0f/%.1f/%.0f", s.user, s.system, s.ioWait, s.steal, s.idle)
}

// findLargestResidentMegabytes returns the largest resident size that the samples have for each node, by PID.
func findLargestResidentMegabytes(samples ...resourceSample) map[int]float64 {
	largest := map[int]float64{}
	for _, sample := range samples {
		for pid, reading := range sample.counters {
			largest[pid] = max(largest[pid], reading.Values[MetricResidentBytes]/1e6)
		}
	}
	return largest
}
