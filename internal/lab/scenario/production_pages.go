package scenario

import (
	"strings"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

// This file holds what pages wait for in the scenario "production", and who receives the nodes' upload.

// minFarPathMs lies between the round trip inside a region and the shortest one between two regions.
const minFarPathMs = 80

// hasFarGateway reports whether a page got its piece from another region.
func hasFarGateway(entry history.Entry) bool {
	accessMs := netsim.MustParse(entry.LinkClass).AccessRTT.Seconds() * 1000
	return entry.Steps.GatewayRoundTripMs-accessMs >= minFarPathMs
}

// reportPageWaits is reportWaits for emulated pages. Their lookup ends with the first byte of the piece.
func (r *productionReporter) reportPageWaits() {
	table := Table{strings.Split("pages, 30% down; mean ms\tlink\tset\t"+history.WaitColumns+"\tfar gateway %", "\t")}
	addRow := func(piece, link, set string, entries entrySet) (history.Waits, float64) {
		waits := history.ComputeWaits(entries)
		farPercent := 100 * float64(len(entries.selectEntries(hasFarGateway))) / float64(len(entries))
		table.AddRow("%s\t%s\t%s\t%s\t%.0f", piece, link, set, waits.FormatColumns(), farPercent)
		return waits, farPercent
	}
	for _, piece := range []history.Subset{history.RecentHeaders, history.Payloads} {
		for _, link := range history.LinkClasses {
			entries := r.after.selectEntries(piece.Contains, pageClients.Contains, isOnLink(link))
			if len(entries) == 0 {
				continue
			}
			addRow(piece.Name, link, "all", entries)
			w, farPercent := addRow(piece.Name, link, "slowest 1%", history.SelectSlowest(entries))
			if piece.Name == history.Payloads.Name && link == netsim.ClassWifi {
				r.addDigestLine(" page %s %s %.0f+%.0f+%.0f (%.0f); %.0f/%.0f/%.0f/%.0f, far %.0f", piece.Name, link,
					w.LookupMs, w.TransferMs, w.HoldMs, w.FloorMs,
					w.NewClientPercent, w.BusyPercent, w.StalledPercent, w.HTTPSPercent, farPercent)
			}
		}
	}
	r.ReportTable(table)
}

// nodeTraffic names the counters of the payloads that nodes receive from each other.
var nodeTraffic = []struct{ name, metric string }{
	{"gateways' fetches", "nuvola_gateway_fetched_bytes_total"},
	{"slots", MetricSlotReceivedBytes},
	{"cache fills", MetricCacheReceivedBytes},
	{"near copies", "nuvola_near_copy_received_bytes_total"},
}

// reportUpload divides uploadRatio, which covers the period between two samples, by receiver.
func (r *productionReporter) reportUpload(from, to resourceSample, uploadRatio float64) {
	entries := r.all.selectEntries(func(e history.Entry) bool {
		return e.GetOffset() >= from.offset && e.GetOffset() < to.offset
	})
	var verifiedBytes float64
	for _, entry := range entries {
		verifiedBytes += float64(entry.VerifiedBytes)
	}
	table := Table{{"upload per verified byte, 30% down", "bytes", "of them the compressed pieces"}}
	for _, client := range clientClasses {
		for _, link := range history.LinkClasses {
			var inboundRatio, encodedRatio float64
			for _, entry := range entries.selectEntries(client.Contains, isOnLink(link)) {
				inboundRatio += float64(entry.InboundBytes) / verifiedBytes
				encodedRatio += float64(entry.EncodedBytes) / verifiedBytes
			}
			if inboundRatio > 0 {
				table.AddRow("to %s on %s\t%.3f\t%.3f", client.Name, link, inboundRatio, encodedRatio)
			}
			uploadRatio -= inboundRatio
		}
	}
	nodes := to.counters.Subtract(from.counters)
	for _, traffic := range nodeTraffic {
		ratio := nodes.ComputeSum(traffic.metric) / verifiedBytes
		table.AddRow("payloads of %s\t%.3f\t", traffic.name, ratio)
		uploadRatio -= ratio
	}
	table.AddRow("repair, other traffic between nodes, and losses\t%.3f\t", uploadRatio)
	r.ReportTable(table)
}
