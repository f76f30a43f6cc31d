package scenario

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/check"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

// This file holds the tables, the requirements and the digest of the scenario "production".

// The targets, with 30% of the nodes down.
const (
	maxRequestsPerFetch    = 10
	maxUploadRatio         = 1.25
	maxRecentHeaderP50Ms   = 60
	maxRecentHeaderP99     = 300 * time.Millisecond
	maxPayloadFloorRatio   = 1.3
	maxFirstHeaderRequests = 8
	maxPollP99             = 500 * time.Millisecond
	maxResidentMegabytes   = 100
	// The latency bound of P3 applies where the floor leaves half of it.
	maxP3FloorMs = check.MaxP99Ms / 2
)

const (
	// minListedRequestCount per fetch gets a message type and cause a row.
	minListedRequestCount = 0.02
	// digestRequestRowCount of those rows keep the digest under 1,800 characters.
	digestRequestRowCount = 6
	// maxLoggedFailureCount failed requests are described in the progress lines.
	maxLoggedFailureCount = 10
)

// ProductionReport is the part of a Result that only the scenario "production" has.
type ProductionReport struct {
	// Costs covers the load after the warm-up.
	Costs Costs `json:"costs"`
	// Digest has the main figures in at most 1,800 characters.
	Digest string `json:"digest"`
}

func isOnLink(class string) func(history.Entry) bool {
	return func(e history.Entry) bool { return e.LinkClass == class }
}

func isFloorBelow(limitMs float64) func(history.Entry) bool {
	return func(e history.Entry) bool { return e.FloorMs < limitMs }
}

var (
	nativeClients = history.Subset{Name: "native", Contains: hasUDP}
	pageClients   = history.Subset{Name: "page", Contains: history.Entry.IsBrowser}
	allClients    = history.Subset{Name: "all", Contains: func(history.Entry) bool { return true }}
	clientClasses = []history.Subset{
		nativeClients,
		pageClients,
		{Name: "UDP blocked", Contains: func(e history.Entry) bool { return e.ClientType == history.TypeUDPBlocked }},
	}
)

// productionReporter adds the figures of one run to its Harness.
type productionReporter struct {
	*Harness
	// all includes the warm-up. before and after divide the rest at the fault.
	all, before, after entrySet
	digest             strings.Builder
}

func (h *Harness) reportProduction(start, fault, end resourceSample, hasPolls bool) {
	r := &productionReporter{Harness: h, all: h.loadEntries()}
	if !h.IsRunning() {
		return
	}
	r.before = r.all.selectEntries(func(e history.Entry) bool { return !e.IsWarmUp && e.GetOffset() < h.load.faultAt })
	r.after = r.all.selectEntries(func(e history.Entry) bool { return e.GetOffset() >= h.load.faultAt })
	r.reportLatencies()
	r.requireLatencies()
	r.reportWaits()
	r.reportPageWaits()
	costsAfter := computeCosts(fault, end, r.all, h.load.reports)
	r.reportCosts(computeCosts(start, fault, r.all, h.load.reports), costsAfter)
	r.reportUpload(fault, end, float64(costsAfter.UploadRatio))
	r.reportFirstHeaders()
	if hasPolls {
		r.reportPolls()
	}
	r.reportHealth(findLargestResidentMegabytes(start, fault, end))
	h.Report("near copies that nodes had yet to fetch after the warm-up", start.counters.ComputeSum(MetricNearCopyBacklog))
	h.result.Production = &ProductionReport{
		Costs:  computeCosts(start, end, r.all, h.load.reports),
		Digest: r.digest.String(),
	}
}

func (r *productionReporter) addDigestLine(format string, arguments ...any) {
	fmt.Fprintf(&r.digest, format+"\n", arguments...)
}

func formatQuantiles(quantiles history.Quantiles) string {
	return fmt.Sprintf("%.0f/%.0f", quantiles.P50, quantiles.P99)
}

func (r *productionReporter) reportLatencies() {
	table := Table{{
		"p50/p99 ms", "client", "link", "requests", "before", "floor", "excess", "failed",
		"30% down", "floor", "excess", "failed", "requests sent",
	}}
	formatCells := func(s history.Statistics) string {
		return fmt.Sprintf("%s\t%s\t%s\t%d",
			formatQuantiles(s.LatencyMs), formatQuantiles(s.FloorMs), formatQuantiles(s.ExcessMs), s.FailureCount)
	}
	r.addDigestLine("p50/p99 ms: before, 30%% down (floor) excess")
	for _, piece := range history.PieceClasses {
		for _, client := range clientClasses {
			for _, link := range history.LinkClasses {
				beforeEntries := r.before.selectEntries(piece.Contains, client.Contains, isOnLink(link))
				afterEntries := r.after.selectEntries(piece.Contains, client.Contains, isOnLink(link))
				entries := slices.Concat(beforeEntries, afterEntries)
				if len(entries) == 0 {
					continue
				}
				before := beforeEntries.computeStatistics()
				after := afterEntries.computeStatistics()
				table.AddRow("%s\t%s\t%s\t%d\t%s\t%s\t%.1f", piece.Name, client.Name, link, len(entries),
					formatCells(before), formatCells(after), entries.computeMeanRequestCount())
				if isInDigest(piece.Name, client.Name, link) {
					r.addDigestLine(" %s %s %s %s, %s (%s) %s", client.Name, piece.Name, link, formatQuantiles(before.LatencyMs),
						formatQuantiles(after.LatencyMs), formatQuantiles(after.FloorMs), formatQuantiles(after.ExcessMs))
				}
			}
		}
	}
	r.ReportTable(table)
}

func isInDigest(piece, client, link string) bool {
	isNative := client == nativeClients.Name
	switch piece {
	case history.Payloads.Name:
		return isNative || client == pageClients.Name && link != netsim.ClassWeak
	case history.RecentHeaders.Name:
		return isNative && link != netsim.ClassWeak || client == pageClients.Name && link == netsim.ClassWifi
	}
	return piece == history.OldHeaders.Name && isNative && link == netsim.ClassWifi
}

func (r *productionReporter) requireLatencies() {
	headers := r.after.selectEntries(history.RecentHeaders.Contains, hasUDP, isOnLink(netsim.ClassWifi)).computeStatistics()
	r.Require("p50 ms, recent header, native wifi", float64(headers.LatencyMs.P50), AtMost(maxRecentHeaderP50Ms))
	r.RequireP99("recent header, native wifi", headers, maxRecentHeaderP99)
	r.digest.WriteString("payload p99/floor p99 by link:")
	for _, client := range []history.Subset{nativeClients, allClients} {
		r.digest.WriteString(" " + client.Name)
		for _, link := range history.LinkClasses {
			statistics := r.after.selectEntries(history.Entry.IsPayload, client.Contains, isOnLink(link)).computeStatistics()
			ratio := float64(statistics.LatencyMs.P99 / statistics.FloorMs.P99)
			r.Require("payload p99 over its floor's p99, "+client.Name+" "+link, ratio, AtMost(maxPayloadFloorRatio))
			fmt.Fprintf(&r.digest, " %.2f", ratio)
		}
	}
	r.digest.WriteString("\n")
	covered := r.all.selectEntries(history.Entry.IsBelowTip, isFloorBelow(maxP3FloorMs))
	r.RequireP99("floor under 1 s, as in P3", covered.computeStatistics(), check.MaxP99Ms*time.Millisecond)
}

// reportWaits covers native clients with UDP.
func (r *productionReporter) reportWaits() {
	table := Table{strings.Split("native, 30% down; mean ms\tlink\tset\t"+history.WaitColumns, "\t")}
	addRow := func(piece, link, set string, w history.Waits) {
		table.AddRow("%s\t%s\t%s\t%s", piece, link, set, w.FormatColumns())
	}
	r.addDigestLine("slowest 1%%, native, down: lookup+transfer+hold ms (floor); %% new/busy/stalled/https")
	for _, piece := range []history.Subset{history.RecentHeaders, history.OldHeaders, history.Payloads} {
		for _, link := range history.LinkClasses {
			entries := r.after.selectEntries(piece.Contains, hasUDP, isOnLink(link))
			addRow(piece.Name, link, "all", history.ComputeWaits(entries))
			w := history.ComputeWaits(history.SelectSlowest(entries))
			addRow(piece.Name, link, "slowest 1%", w)
			if piece.Name == history.Payloads.Name || piece.Name == history.RecentHeaders.Name && link == netsim.ClassWifi {
				r.addDigestLine(" %s %s %.0f+%.0f+%.0f (%.0f); %.0f/%.0f/%.0f/%.0f", piece.Name, link, w.LookupMs,
					w.TransferMs, w.HoldMs, w.FloorMs, w.NewClientPercent, w.BusyPercent, w.StalledPercent, w.HTTPSPercent)
			}
		}
	}
	r.ReportTable(table)
}

func (r *productionReporter) reportCosts(before, after Costs) {
	table := Table{{
		"per fetch", "requests", "gateway requests", "verified kB", "upload/byte", "of it HTTPS", "of it fills",
		"node CPU ms", "client CPU ms", "user/system/iowait/steal/idle %",
	}}
	for index, c := range []Costs{before, after} {
		phase := []string{"before", "30% down"}[index]
		table.AddRow("%s\t%.1f\t%.1f\t%.0f\t%.2f\t%.2f\t%.2f\t%.1f\t%.1f\t%s", phase, c.RequestsPerFetch,
			c.GatewayRequestsPerFetch, c.VerifiedKilobytes, c.UploadRatio, c.HTTPSRatio, c.FillRatio,
			c.NodeCPUMs, c.ClientCPUMs, c.machine)
		r.addDigestLine("%s: requests %.1f, upload %.2f (https %.2f, fills %.2f), cpu %.1f+%.1f, us/sy/io/st/id %s",
			phase, c.RequestsPerFetch, c.UploadRatio, c.HTTPSRatio, c.FillRatio, c.NodeCPUMs, c.ClientCPUMs, c.machine)
	}
	r.ReportTable(table)
	r.reportRequestCounts("before", before)
	r.reportRequestCounts("30% down", after)
	r.digest.WriteString("received:")
	for _, count := range after.requests[:min(len(after.requests), digestRequestRowCount)] {
		fmt.Fprintf(&r.digest, " %s %.1f", count.name, count.received)
	}
	r.digest.WriteString("\n")
	r.Require("client requests per fetch", float64(after.RequestsPerFetch), AtMost(maxRequestsPerFetch))
	r.Require("bytes uploaded per verified byte", float64(after.UploadRatio), AtMost(maxUploadRatio))
	r.Report("node and client CPU ms per fetch", float64(after.NodeCPUMs+after.ClientCPUMs))
}

func (r *productionReporter) reportRequestCounts(phase string, costs Costs) {
	table := Table{{"requests per fetch, " + phase, "received by nodes", "sent by nodes", "from clients"}}
	for _, count := range costs.requests {
		if max(count.received, count.sent) >= minListedRequestCount {
			table.AddRow("%s\t%.2f\t%.2f\t%.2f", count.name, count.received, count.sent, max(count.received-count.sent, 0))
		}
	}
	r.ReportTable(table)
}

func (r *productionReporter) reportFirstHeaders() {
	isFirst := func(e history.Entry) bool { return e.IsNewClient && e.IsHeader() && hasUDP(e) }
	before := r.before.selectEntries(isFirst)
	after := r.after.selectEntries(isFirst)
	latency := after.computeStatistics().LatencyMs
	r.Require("requests for a new wallet's first header", after.computeMeanRequestCount(), AtMost(maxFirstHeaderRequests))
	r.Report("p50 ms, a new wallet's first header", float64(latency.P50))
	r.Report("p99 ms, a new wallet's first header", float64(latency.P99))
	r.addDigestLine("first header: requests %.1f, %.1f; ms %s, %s", before.computeMeanRequestCount(),
		after.computeMeanRequestCount(), formatQuantiles(before.computeStatistics().LatencyMs), formatQuantiles(latency))
}

func (r *productionReporter) reportPolls() {
	before := r.before.selectEntries(history.Entry.IsPoll).computeStatistics()
	after := r.after.selectEntries(history.Entry.IsPoll)
	r.RequireP99("polls for the latest header", after.computeStatistics(), maxPollP99)
	r.addDigestLine("polls: ms %s, %s; requests %.1f", formatQuantiles(before.LatencyMs),
		formatQuantiles(after.computeStatistics().LatencyMs), after.selectEntries(hasUDP).computeMeanRequestCount())
}

func (r *productionReporter) reportHealth(residentMegabytesByPID map[int]float64) {
	resident := history.ComputeQuantiles(slices.Collect(maps.Values(residentMegabytesByPID)))
	for _, node := range r.stableNodes {
		delete(residentMegabytesByPID, node.PID)
	}
	volunteerResident := history.ComputeQuantiles(slices.Collect(maps.Values(residentMegabytesByPID)))
	failed := r.all.selectEntries(history.Entry.IsFailure, isFloorBelow(history.MaxCoveredFloorMs))
	for _, entry := range failed[:min(len(failed), maxLoggedFailureCount)] {
		r.Logf("failed, %s on %s with a floor of %.0f ms: %s", entry.ClientType, entry.LinkClass, entry.FloorMs, entry)
	}
	lag := slices.Concat(r.before, r.after).computeLagQuantiles()
	r.Require("failed requests whose floor is under 5 s", float64(len(failed)), AtMost(0))
	r.Require("wrong answers", float64(r.result.Load.WrongCount), AtMost(0))
	r.Require("resident MB of a node, maximum", float64(resident.Max), Below(maxResidentMegabytes))
	r.Report("resident MB of a node that is no seed or entry node, maximum", float64(volunteerResident.Max))
	r.Require("scheduling lag of the replay, p99 ms", float64(lag.P99), Below(maxSchedulingLagMs))
	r.addDigestLine("failed with floor<5s %d; MB p50 %.0f, volunteer max %.0f, max %.0f; lag ms p99 %.0f max %.0f",
		len(failed), resident.P50, volunteerResident.Max, resident.Max, lag.P99, lag.Max)
}
