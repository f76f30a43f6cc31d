package multihost

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/scrape"
)

// minPrintedRate omits from the text a counter that grows by less per node and second.
const minPrintedRate = 0.02

// Window is a named span of Unix time. It includes Start, and not End.
type Window struct {
	Name  string `json:"name"`
	Start int64  `json:"start"`
	End   int64  `json:"end"`
}

// Cost describes the resources that all hosts used in the intervals that overlap a Window.
type Cost struct {
	Window
	// Cores is the mean number of cores in each use.
	Cores map[string]float64 `json:"cores"`
	// FetchesPerS includes polls and young blocks. It is 0 in a step without a load.
	FetchesPerS      float64 `json:"fetches_per_s"`
	RequestsPerFetch float64 `json:"client_requests_per_fetch"`
	// UploadRatio is the bytes of the nodes' datagrams per verified byte.
	UploadRatio float64 `json:"upload_per_verified_byte"`
	// Rates holds the increase of each counter per live node and second.
	Rates     map[string]float64 `json:"rates"`
	NodeCount float64            `json:"node_count"`
	// ReadCounts holds the increase of each series that isReadSeries accepts, per 1,000 live nodes and Interval.
	ReadCounts map[string]float64 `json:"read_counts"`
}

func (m *merger) computeCost(window Window) Cost {
	cost := Cost{Window: window, Cores: map[string]float64{}, Rates: map[string]float64{}}
	cost.ReadCounts = map[string]float64{}
	var sum Sample
	var traffic Traffic
	hostCount := 0.0
	for unixTime, sample := range m.samples {
		if unixTime+int64(Interval.Seconds()) > window.Start && unixTime < window.End {
			sum.addSample(*sample)
			traffic.addTraffic(m.latencies.Traffic[unixTime])
			hostCount = max(hostCount, sample.HostCount)
		}
	}
	if sum.HostSeconds == 0 {
		return cost
	}
	seconds := sum.HostSeconds / hostCount
	for use, coreSeconds := range sum.CoreSeconds {
		cost.Cores[use] = coreSeconds / seconds
	}
	for key, increase := range sum.Metrics {
		if isSampledCounter(key) && key != scrape.CPUSeconds {
			cost.Rates[strings.TrimPrefix(key, "nuvola_")] = increase / sum.NodeSeconds
		} else if isReadSeries(key) {
			cost.ReadCounts[strings.TrimPrefix(key, "nuvola_")] = 1000 * Interval.Seconds() * increase / sum.NodeSeconds
		}
	}
	cost.NodeCount = sum.NodeSeconds / seconds
	cost.FetchesPerS = float64(traffic.FetchCount) / seconds
	cost.RequestsPerFetch = float64(traffic.RequestCount) / float64(max(traffic.FetchCount, 1))
	if traffic.VerifiedBytes > 0 {
		cost.UploadRatio = sum.Metrics[metricSentBytes] / float64(traffic.VerifiedBytes)
	}
	return cost
}

// writeCosts writes tables with a column for each of costs.
func writeCosts(table io.Writer, costs []Cost) {
	writeRow := func(name, format string, getValue func(Cost) any) {
		fmt.Fprint(table, name)
		for _, cost := range costs {
			fmt.Fprintf(table, "\t"+format, getValue(cost))
		}
		fmt.Fprintln(table)
	}
	writeRow("\ncores", "%s", func(c Cost) any { return c.Name })
	for _, use := range coreUses {
		writeRow(use, "%.1f", func(c Cost) any { return c.Cores[use] })
	}
	if costs[0].FetchesPerS > 0 {
		writeRow("fetches/s", "%.0f", func(c Cost) any { return c.FetchesPerS })
		writeRow("client requests per fetch", "%.1f", func(c Cost) any { return c.RequestsPerFetch })
		writeRow("bytes uploaded per verified byte", "%.2f", func(c Cost) any { return c.UploadRatio })
		for _, use := range []string{useNode, useReplay} {
			writeRow(use+" CPU ms per fetch", "%.1f", func(c Cost) any { return history.Value(1000 * c.Cores[use] / c.FetchesPerS) })
		}
	}
	writeRow("\nper second and live node, of", "%.0f", func(c Cost) any { return c.NodeCount })
	var totalRates map[string]float64
	for _, cost := range costs {
		totalRates = addValues(totalRates, cost.Rates)
	}
	for _, key := range sortKeysByValue(totalRates) {
		if totalRates[key] >= minPrintedRate*float64(len(costs)) {
			writeRow(key, "%.2f", func(c Cost) any { return c.Rates[key] })
		}
	}
	if costs[0].FetchesPerS > 0 {
		writeReads(table, costs)
	}
}

// sortKeysByValue puts the key of the highest value first.
func sortKeysByValue[Value cmp.Ordered](values map[string]Value) []string {
	return slices.SortedFunc(maps.Keys(values), func(a, b string) int { return cmp.Or(cmp.Compare(values[b], values[a]), cmp.Compare(a, b)) })
}
