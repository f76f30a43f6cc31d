package multihost

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/check"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
)

// Row describes a set of requests.
type Row struct {
	Name         string        `json:"name"`
	RequestCount int           `json:"request_count"`
	FailureCount int           `json:"failure_count"`
	P50Ms        history.Value `json:"p50_ms"`
	P99Ms        history.Value `json:"p99_ms"`
	// The floors are 0 for clients without a downlink.
	FloorP50Ms history.Value `json:"floor_p50_ms,omitempty"`
	FloorP99Ms history.Value `json:"floor_p99_ms,omitempty"`
}

// Period describes the requests and the mean resource use of a time span. Values
// are per live node, except for the counts and those of hosts.
type Period struct {
	Row
	NodeCount      float64 `json:"node_count"`
	ReadyCount     float64 `json:"ready_count"`
	PeerCount      float64 `json:"peer_count"`
	CPUPercent     float64 `json:"cpu_percent"`
	ResidentMB     float64 `json:"resident_mb"`
	UsedMB         float64 `json:"used_mb"`
	SentKbit       float64 `json:"sent_kbit_per_s"`
	ReceivedKbit   float64 `json:"received_kbit_per_s"`
	HostCPUPercent float64 `json:"host_cpu_percent"`
	Maxima
}

// Report describes one step on all hosts.
type Report struct {
	// FileCounts is the number of hosts that supplied each file.
	FileCounts map[string]int `json:"file_counts"`
	Rows       []Row          `json:"rows"`
	Timeline   []Period       `json:"timeline"`
	// LiveCopies and StoredCopies count pieces by their number of copies: on live
	// nodes, and on all disks.
	LiveCopies   map[int]int    `json:"live_copies"`
	StoredCopies map[int]int    `json:"stored_copies"`
	Verdicts     check.Verdicts `json:"promises"`
}

func buildRow(name string, histogram *Histogram) Row {
	return Row{name, histogram.RequestCount, histogram.FailureCount, histogram.ComputePercentile(50), histogram.ComputePercentile(99), 0, 0}
}

func buildPeriod(row Row, sample Sample) Period {
	nodeCount, nodeSeconds := max(sample.NodeCount, 1), max(sample.NodeSeconds, 1)
	return Period{
		Row: row, NodeCount: sample.NodeCount, ReadyCount: sample.ReadyCount, PeerCount: sample.PeerCount / nodeCount,
		CPUPercent: 100 * sample.CPUSeconds / nodeSeconds, ResidentMB: sample.ResidentBytes / 1e6 / nodeCount, UsedMB: sample.UsedBytes / 1e6 / nodeCount,
		SentKbit: sample.SentBytes * 8 / 1000 / nodeSeconds, ReceivedKbit: sample.ReceivedBytes * 8 / 1000 / nodeSeconds,
		HostCPUPercent: sample.HostCPUPercent / max(sample.HostCount, 1), Maxima: sample.Maxima,
	}
}

func listRowNames() (names []string) {
	for _, phase := range history.ListPhases(Interval) { // Any fault time gives all phases.
		for _, class := range history.ListClasses() {
			names = append(names, formatRowName(phase, class))
		}
	}
	return append(names, lagRowName)
}

func (m *merger) buildReport() Report {
	report := Report{FileCounts: m.fileCounts, LiveCopies: countPiecesByCopies(m.liveCopies), StoredCopies: countPiecesByCopies(m.storedCopies)}
	for _, name := range listRowNames() {
		if histogram := m.latencies.Rows[name]; histogram != nil {
			row := buildRow(name, histogram)
			if floors := m.latencies.Floors[name]; floors != nil {
				row.FloorP50Ms, row.FloorP99Ms = floors.ComputePercentile(50), floors.ComputePercentile(99)
			}
			report.Rows = append(report.Rows, row)
		}
	}
	for _, unixTime := range slices.Sorted(maps.Keys(m.samples)) {
		row := buildRow(time.Unix(unixTime, 0).UTC().Format(time.TimeOnly), m.latencies.Intervals.GetHistogram(unixTime))
		report.Timeline = append(report.Timeline, buildPeriod(row, m.samples[unixTime]))
	}
	for _, promise := range slices.Sorted(maps.Keys(m.verdicts)) {
		report.Verdicts = append(report.Verdicts, m.verdicts[promise])
	}
	return report
}

// FormatReport returns the report as text.
func (r Report) FormatReport() string {
	var text strings.Builder
	fmt.Fprintf(&text, "hosts by file: %v\n", r.FileCounts)
	for index, row := range r.Rows {
		if index == 0 {
			fmt.Fprintf(&text, "%-44s  requests p50 ms p99 ms failures floor p50    p99\n", "")
		}
		fmt.Fprintf(&text, "%-44s %9d %6.0f %6.0f %8d %9.0f %6.0f\n", row.Name, row.RequestCount, row.P50Ms, row.P99Ms, row.FailureCount, row.FloorP50Ms, row.FloorP99Ms)
	}
	for index, p := range r.Timeline {
		if index == 0 {
			text.WriteString("UTC      requests p50 ms p99 ms failures  nodes  ready peers CPU % RSS MB disk MB up kbit/s host CPU % max cap %\n")
		}
		fmt.Fprintf(&text, "%s %8d %6.0f %6.0f %8d %6.0f %6.0f %5.0f %5.2f %6.1f %7.1f %9.0f %10.0f %9.2f\n",
			p.Name, p.RequestCount, p.P50Ms, p.P99Ms, p.FailureCount, p.NodeCount, p.ReadyCount, p.PeerCount,
			p.CPUPercent, p.ResidentMB, p.UsedMB, p.SentKbit, p.HostCPUPercent, 100*p.MaxCapRatio)
	}
	if len(r.LiveCopies) > 0 {
		fmt.Fprintf(&text, "pieces by copies on live nodes: %v\npieces by copies on all disks: %v\n", r.LiveCopies, r.StoredCopies)
	}
	return text.String() + r.Verdicts.FormatTable()
}
