package scenario

import (
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

// This file holds the report of "production --items", in which every request is for one transaction.

// The targets, for returning clients and the last day's blocks, with 30% of the nodes down.
const (
	maxItemInboundKilobytes = 12
	// An open page may take pageItemFactor times the p99 of a native client.
	pageItemFactor = 1.25
)

var maxItemP99ByLink = map[string]time.Duration{
	netsim.ClassWifi:     500 * time.Millisecond,
	netsim.ClassCellular: 700 * time.Millisecond,
	netsim.ClassWeak:     1500 * time.Millisecond,
}

func requestOnlyItems(mix *workload.Mix) {
	mix.BodyShare = 0
	mix.ReceiptsShare = 0
	mix.ItemShare = 1
}

func (s entrySet) computeInboundKilobytes() history.Quantiles {
	sizes := make([]float64, len(s))
	for index, entry := range s {
		sizes[index] = float64(entry.InboundBytes) / 1000
	}
	return history.ComputeQuantiles(sizes)
}

func (h *Harness) reportItems(start, fault, end resourceSample) {
	r := &productionReporter{Harness: h, all: h.loadEntries()}
	if !h.IsRunning() {
		return
	}
	judged := r.all.selectEntries(
		func(e history.Entry) bool { return !e.IsWarmUp && !e.IsNewClient && e.IsRecent() && !e.IsTooNew() },
	)
	r.before = judged.selectEntries(func(e history.Entry) bool { return e.GetOffset() < h.load.faultAt })
	r.after = judged.selectEntries(func(e history.Entry) bool { return e.GetOffset() >= h.load.faultAt })
	table := Table{
		{
			"returning client, recent item; p50/p99",
			"link",
			"requests",
			"before ms",
			"30% down ms",
			"failed",
			"inbound kB",
			"requests sent",
		},
	}
	for _, client := range clientClasses {
		for _, link := range history.LinkClasses {
			after := r.after.selectEntries(client.Contains, isOnLink(link))
			if len(after) == 0 {
				continue
			}
			statistics, inbound := after.computeStatistics(), after.computeInboundKilobytes()
			table.AddRow(
				"%s\t%s\t%d\t%s\t%s\t%d\t%.1f/%.1f\t%.1f",
				client.Name,
				link,
				len(after),
				formatQuantiles(r.before.selectEntries(client.Contains, isOnLink(link)).computeStatistics().LatencyMs),
				formatQuantiles(
					statistics.LatencyMs,
				),
				statistics.FailureCount,
				inbound.P50,
				inbound.P99,
				after.computeMeanRequestCount(),
			)
			if factor := map[string]float64{nativeClients.Name: 1, pageClients.Name: pageItemFactor}[client.Name]; factor > 0 {
				r.RequireP99(
					fmt.Sprintf("item, %s %s", client.Name, link),
					statistics,
					time.Duration(factor*float64(maxItemP99ByLink[link])),
				)
			}
		}
	}
	r.ReportTable(table)
	r.Require(
		"inbound kB of an item, native, p50",
		float64(r.after.selectEntries(hasUDP).computeInboundKilobytes().P50),
		AtMost(maxItemInboundKilobytes),
	)
	r.Report("node CPU ms per fetch, before", float64(computeCosts(start, fault, r.all, h.load.reports).NodeCPUMs))
	costs := computeCosts(fault, end, r.all, h.load.reports)
	r.Report("node CPU ms per fetch, 30% down", float64(costs.NodeCPUMs))
	r.reportRequestCounts("30% down", costs)
	r.reportHealth(findLargestResidentMegabytes(start, fault, end))
}
