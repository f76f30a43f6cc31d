package multihost

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/check"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/scrape"
)

// printedErrorCount is the number of most frequent errors in the text.
const printedErrorCount = 5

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
	NodeCount   float64 `json:"node_count"`
	ReadyCount  float64 `json:"ready_count"`
	CutOffCount float64 `json:"cut_off_count"`
	// BelowSavedCount sums the nodes' own counts, so it has a record once for each of its holders.
	BelowSavedCount float64 `json:"below_saved_count"`
	SlotBlockCount  float64 `json:"slot_block_count"`
	PeerCount       float64 `json:"peer_count"`
	CPUPercent      float64 `json:"cpu_percent"`
	ResidentMB      float64 `json:"resident_mb"`
	UsedMB          float64 `json:"used_mb"`
	SentKbit        float64 `json:"sent_kbit_per_s"`
	ReceivedKbit    float64 `json:"received_kbit_per_s"`
	HostCPUPercent  float64 `json:"host_cpu_percent"`
	Maxima
}

// Report describes one step on all hosts.
type Report struct {
	// FileCounts is the number of hosts that supplied each file.
	FileCounts map[string]int `json:"file_counts"`
	Rows       []Row          `json:"rows"`
	Timeline   []Period       `json:"timeline"`
	// Hosts has the slowest host first.
	Hosts []Host `json:"hosts"`
	// Costs has one entry for each phase of a load, or else one for the time until 90% of the hosts had finished.
	Costs []Cost `json:"costs"`
	// Waits has the typical and the slowest requests of some Rows.
	Waits  map[string]history.Waits `json:"waits"`
	Errors map[string]int           `json:"errors"`
	// LiveCopies and StoredCopies count pieces by their number of copies: on live
	// nodes, and on all disks.
	LiveCopies   map[int]int    `json:"live_copies"`
	StoredCopies map[int]int    `json:"stored_copies"`
	Verdicts     check.Verdicts `json:"promises"`
}

func buildRow(name string, histogram *Histogram) Row {
	return Row{name, histogram.RequestCount, histogram.FailureCount, histogram.ComputePercentile(50), histogram.ComputePercentile(99), 0, 0}
}

func buildPeriod(row Row, sample *Sample) Period {
	nodeCount := max(sample.NodeCount, 1)
	nodeSeconds := max(sample.NodeSeconds, 1)
	metrics := sample.Metrics
	return Period{
		Row: row, NodeCount: sample.NodeCount, ReadyCount: metrics[metricReady], PeerCount: metrics[metricPeers] / nodeCount,
		SlotBlockCount: metrics[metricSlotBlocks] / nodeCount,
		CutOffCount:    metrics[metricCutOff], BelowSavedCount: metrics[metricBelowSaved],
		CPUPercent: 100 * metrics[scrape.CPUSeconds] / nodeSeconds,
		ResidentMB: metrics[scrape.ResidentBytes] / 1e6 / nodeCount, UsedMB: metrics[metricUsedBytes] / 1e6 / nodeCount,
		SentKbit: metrics[metricSentBytes] * 8 / 1000 / nodeSeconds, ReceivedKbit: metrics[metricReceivedBytes] * 8 / 1000 / nodeSeconds,
		HostCPUPercent: computeBusyPercent(sample.CoreSeconds), Maxima: sample.Maxima,
	}
}

func listRowNames() (names []string) {
	for _, phase := range history.ListPhases(Interval) { // Any fault time gives all phases.
		for _, class := range listClasses() {
			names = append(names, formatRowName(phase.Name, class.Name))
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
	m.addBreakdown(&report)
	return report
}

// addBreakdown adds where the time went: by host, by the use of cores, and by the steps of requests.
func (m *merger) addBreakdown(report *Report) {
	sortHosts(m.hosts)
	report.Hosts = m.hosts
	report.Errors = m.latencies.Errors
	report.Waits = map[string]history.Waits{}
	for _, phase := range history.ListPhases(Interval) {
		if window, exists := m.latencies.Windows[phase.Name]; exists {
			report.Costs = append(report.Costs, m.computeCost(window))
		}
	}
	for name, waits := range m.latencies.Waits {
		report.Waits[name], report.Waits[name+", slowest 1%"] = waits.computeWaits()
	}
	if len(report.Costs) == 0 && len(m.hosts) > 0 {
		report.Costs = []Cost{m.computeCost(Window{"until 90% had finished", m.hosts[0].Start, computeFinishTime(m.hosts, 90)})}
	}
}

func (r Report) writeBreakdown(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if len(r.Hosts) > 0 {
		writeHosts(table, r.Hosts)
	}
	if len(r.Costs) > 0 {
		writeCosts(table, r.Costs)
	}
	for index, name := range slices.Sorted(maps.Keys(r.Waits)) {
		if index == 0 {
			fmt.Fprintln(table, "\nmean ms\t"+history.WaitColumns)
		}
		fmt.Fprintln(table, name+"\t"+r.Waits[name].FormatColumns())
	}
	for _, message := range sortKeysByValue(r.Errors)[:min(len(r.Errors), printedErrorCount)] {
		fmt.Fprintf(table, "%d failures: %q\n", r.Errors[message], message)
	}
	_ = table.Flush() // output is in memory.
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
			text.WriteString("UTC      requests p50 ms p99 ms failures  nodes  ready cut off below 8 peers in slot CPU % RSS MB disk MB up kbit/s host CPU % max cap %\n")
		}
		fmt.Fprintf(&text, "%s %8d %6.0f %6.0f %8d %6.0f %6.0f %7.0f %7.0f %5.0f %7.1f %5.2f %6.1f %7.1f %9.0f %10.0f %9.2f\n",
			p.Name, p.RequestCount, p.P50Ms, p.P99Ms, p.FailureCount, p.NodeCount, p.ReadyCount, p.CutOffCount, p.BelowSavedCount, p.PeerCount,
			p.SlotBlockCount, p.CPUPercent, p.ResidentMB, p.UsedMB, p.SentKbit, p.HostCPUPercent, 100*p.MaxCapRatio)
	}
	r.writeBreakdown(&text)
	if len(r.LiveCopies) > 0 {
		fmt.Fprintf(&text, "pieces by copies on live nodes: %v\npieces by copies on all disks: %v\n", r.LiveCopies, r.StoredCopies)
	}
	return text.String() + r.Verdicts.FormatTable()
}
