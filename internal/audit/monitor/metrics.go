package monitor

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const metricPrefix = "nuvola_monitor_"

// collector exports the latest report. It omits what that round could not measure, so no rule takes it for a zero.
type collector struct {
	getReport func() *Report
	startTime time.Time
}

// Describe implements prometheus.Collector. It describes nothing, because the set of metrics varies.
func (collector) Describe(chan<- *prometheus.Desc) {}

// gauges sends gauges to a scrape.
type gauges chan<- prometheus.Metric

// send takes labels as pairs of a name and a value.
func (g gauges) send(name, help string, value float64, labels ...string) {
	constantLabels := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		constantLabels[labels[index]] = labels[index+1]
	}
	description := prometheus.NewDesc(metricPrefix+name, help, nil, constantLabels)
	g <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value)
}

func sendKnown[T int | int64 | float64](output gauges, name, help string, value *T) {
	if value != nil {
		output.send(name, help, float64(*value))
	}
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

// Collect implements prometheus.Collector.
func (c collector) Collect(channel chan<- prometheus.Metric) {
	output := gauges(channel)
	report := c.getReport()
	roundTime := c.startTime
	if report != nil {
		roundTime = report.StartTime
	}
	output.send("round_timestamp_seconds", "Start of the latest finished round, or of the monitor.",
		float64(roundTime.Unix()))
	if report == nil {
		return
	}
	output.send("round_duration_seconds", "Duration of the latest round.", report.DurationSeconds)
	for _, status := range []Status{
		StatusSaved, StatusBelowSaved, StatusLost, StatusIncomplete, StatusCutOff, StatusFailed,
	} {
		output.send("status", "1 for the latest verdict.", convertBool(status == report.Status), "status",
			string(status))
	}
	collectNodes(output, report)
	if report.CheckpointTime != nil {
		output.send("checkpoint_age_seconds", "Age of the newest checkpoint in the round.",
			*report.CheckpointAgeSeconds)
	}
	if report.LeaseExpiry != nil {
		output.send("lease_expiry_timestamp_seconds", "Expiry of the signer lease.", float64(report.LeaseExpiry.Unix()))
	}
	if report.HasCounts() {
		collectCopies(output, report)
	}
}

func collectNodes(output gauges, report *Report) {
	for state, nodeCount := range map[string]int{
		"listed": report.ListedNodeCount, "reachable": report.ReachableNodeCount,
		"probation": report.ProbationNodeCount,
		"syncing":   report.SyncingNodeCount, "full": report.FullNodeCount, "leaving": report.LeavingNodeCount,
		"cut_off": report.CutOffNodeCount,
	} {
		output.send("nodes", "Nodes of the latest crawl.", float64(nodeCount), "state", state)
	}
	for _, release := range report.Releases {
		output.send("release_nodes", "Nodes that name a release.", float64(release.NodeCount), "release", release.Name)
	}
	output.send("bootnodes", "Bootnodes of the network file.", float64(report.BootnodeCount))
	output.send("reachable_bootnodes", "Bootnodes that answer.", float64(report.ReachableBootnodeCount))
	sendKnown(output, "capacity_bytes", "Space for records, as nodes report it.", report.CapacityBytes)
	sendKnown(output, "used_bytes", "Size of all copies, as nodes report it.", report.UsedBytes)
	if report.DaysUntilFull != nil {
		output.send("until_full_seconds", "Time until new blocks fill the capacity.",
			*report.DaysUntilFull*day.Seconds())
	}
}

func collectCopies(output gauges, report *Report) {
	sendKnown(output, "min_copies", "Fewest copies of a checked record.", report.MinCopies)
	sendKnown(output, "min_copies_without_largest_subnet", "The same if any one subnet fails.",
		report.MinCopiesWithoutSubnet)
	output.send("target_copies", "Copies that repair maintains.", float64(report.TargetCopies))
	for state, recordCount := range map[string]int{
		"checked": report.BlocksChecked + report.TilesChecked, "proven": report.ProvenCount,
		"unchecked": report.UncheckedCount, "unreadable": report.UnreadableCount,
		"below_saved": report.BelowSavedCount, "lost": report.LostCount,
	} {
		output.send("records", "Blocks and tiles.", float64(recordCount), "state", state)
	}
	// A series for each range would be unbounded, and /lost-ranges has them all.
	for _, blocks := range report.LostRanges[:min(len(report.LostRanges), maxPrintedRangeCount)] {
		output.send("lost_range_info", "The first lost ranges.", 1, "range", blocks)
	}
}
