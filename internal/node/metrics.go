package node

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nuvola-mesh/nuvola/internal/p2p/reachability"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

// newRegistry returns the node's metrics. They are computed when they are scraped.
func (n *node) newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), n.penalties.rejections, newRequestCollector(&n.counters))
	registry.MustRegister(n.server.Metrics.PayloadReads, n.server.Metrics.CacheFills)
	factory := promauto.With(registry)
	addCounter := func(name, help string, read func() uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	addGauge := func(name, help string, read func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}

	addCounter("nuvola_sent_bytes_total", "UDP bytes sent, with IP and UDP headers.", n.counters.SentBytes.Load)
	addCounter("nuvola_received_bytes_total", "UDP bytes received, with IP and UDP headers.", n.counters.ReceivedBytes.Load)
	addCounter("nuvola_requests_sent_total", "Request datagrams sent.", n.counters.SentRequests.Load)
	addCounter("nuvola_requests_received_total", "Requests received, by datagram or stream.", n.counters.ReceivedRequests.Load)
	addCounter("nuvola_malformed_messages_total", "Malformed or oversized messages dropped.", n.counters.MalformedMessages.Load)
	addCounter("nuvola_dropped_requests_total", "Requests dropped by a rate limit or under overload.", n.counters.DroppedRequests.Load)
	addGauge("nuvola_lateness_seconds", "Longest recent wait of a datagram inside this host.", func() float64 { return n.endpoint.GetLateness().Seconds() })
	addCounter("nuvola_record_received_bytes_total", "Bytes of records received in offers.", n.receiver.ReceivedBytes.Load)
	addCounter("nuvola_record_stored_bytes_total", "Bytes of offered records stored.", n.receiver.StoredBytes.Load)
	addCounter("nuvola_cache_received_bytes_total", "Payload bytes received by cache fills.", n.filler.ReceivedBytes.Load)
	addCounter("nuvola_cache_stored_bytes_total", "Payload bytes of the records that were cached.", n.filler.StoredBytes.Load)
	n.addRecentMetrics(addCounter, addGauge)
	n.addRunMetrics(addCounter, addGauge)
	addCounter("nuvola_corrupt_records_total", "Corrupt files found and deleted.", func() uint64 { return n.archive.GetUsage().CorruptCount })
	addCounter("nuvola_unreadable_records_total", "Records dropped from the index after an I/O error.", func() uint64 { return n.archive.GetUsage().UnreadableCount })
	addCounter("nuvola_gateway_requests_total", "Requests from browsers.", n.gateway.RequestCount.Load)
	addCounter("nuvola_gateway_fetched_bytes_total", "Payload bytes fetched for browsers.", n.gateway.GetFetchedBytes)
	addCounter("nuvola_gateway_limited_total", "Requests from browsers that a limit refused.", n.gateway.LimitedCount.Load)

	for direction, count := range map[string]*atomic.Uint64{"shrink": &n.controller.ShrinkCount, "grow": &n.controller.GrowCount} {
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "nuvola_radius_changes_total", Help: "Changes of the radius.", ConstLabels: prometheus.Labels{"direction": direction},
		}, func() float64 { return float64(count.Load()) })
	}
	addCounter("nuvola_evicted_records_total", "Records deleted after a hand-off.", n.controller.EvictedCount.Load)
	addCounter("nuvola_trimmed_records_total", "Copies deleted inside the radius, as surplus or for space.", n.controller.TrimmedCount.Load)
	addGauge("nuvola_lease_version", "Version of the highest signer lease, or 0 without root keys.", func() float64 { return float64(n.archive.Keeper.GetLeaseVersion()) })
	addGauge("nuvola_cut_off", "1 while the node reaches only a minority of the mesh that it knew.", func() float64 { return convertBool(n.repairer.GetSummary().IsCutOff) })
	addGauge("nuvola_core_radius_ratio", "Fraction of the ID space of which the node keeps every record.", func() float64 {
		return float64(min(n.archive.CoreRadius.Load(), n.archive.Radius())) / placement.MaxRadius
	})
	addCounter("nuvola_audited_blocks_total", "Blocks that the coverage audit checked.", n.auditor.AuditedCount.Load)
	addCounter("nuvola_audit_missing_blocks_total", "Committed blocks of which the coverage audit found no copy.", n.auditor.MissingCount.Load)
	addGauge("nuvola_records_below_target", "Stored records with fewer live copies than the target.", func() float64 { return float64(n.repairer.GetSummary().BelowTargetCount) })
	addGauge("nuvola_records_below_saved", "Stored records with fewer than 8 live copies.", func() float64 { return float64(n.repairer.GetSummary().BelowSavedCount) })

	addGauge("nuvola_near_copies", "Records cached on disk for the node's region.", func() float64 { return float64(n.archive.GetNearUsage().Count) })
	addGauge("nuvola_near_copy_bytes", "Disk space of the near copies.", func() float64 { return float64(n.archive.GetNearUsage().Bytes) })
	addGauge("nuvola_near_copy_backlog", "Near copies that the node has yet to fetch.", func() float64 { return float64(n.nearCopies.Backlog.Load()) })
	addCounter("nuvola_near_copy_received_bytes_total", "Payload bytes received for near copies.", n.nearCopies.ReceivedBytes.Load)

	addGauge("nuvola_index_ready", "1 while the node can prove that any unknown hash of its neighborhood is absent.", func() float64 {
		return convertBool(n.archive.GetState().Statement() != nil && len(n.shards.UpdateStatus().Missing) == 0)
	})
	addGauge("nuvola_unreachable", "1 if peers cannot reach the node's UDP port.", func() float64 {
		return convertBool(n.reachability.GetState() == reachability.Unreachable)
	})
	addGauge("nuvola_ready", "1 while the node has joined the mesh, has peers and can write to its disk.", func() float64 { return convertBool(n.isReady()) })
	addCounter("nuvola_failed_writes_total", "Failed writes to the data directory.", func() uint64 { return n.archive.GetUsage().FailedWriteCount })
	for _, kind := range writeFaultKinds {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "nuvola_write_fault", Help: "1 while the node declines offers because writes fail.", ConstLabels: prometheus.Labels{"reason": kind.reason},
		}, func() float64 {
			fault := n.getWriteFault()
			return convertBool(fault != nil && fault.Reason == kind.reason)
		})
	}
	addGauge("nuvola_uplink_bytes_per_second", "Learned rate of the uplink.", n.uplink.GetRate)
	addGauge("nuvola_monthly_upload_bytes", "Bytes counted against --monthly-upload in this calendar month.", func() float64 { return float64(n.meter.GetSentBytes()) })
	addGauge("nuvola_radius_ratio", "Fraction of the ID space that the node accepts.", n.getRadiusRatio)
	addGauge("nuvola_records", "Stored blocks and tiles.", func() float64 { return float64(n.archive.GetUsage().RecordCount) })
	addGauge("nuvola_unmigrated_records", "Stored records that still have the format of an earlier release.", func() float64 { return float64(n.migrator.CountRemaining()) })
	addGauge("nuvola_disk_used_bytes", "Size of the data directory.", func() float64 { return float64(n.archive.GetUsage().UsedBytes) })
	addGauge("nuvola_disk_cap_bytes", "Cap of the data directory.", func() float64 { return float64(n.config.Cap) })
	addGauge("nuvola_peers", "Live peers in the routing table.", func() float64 { return float64(n.table.CountUsable(time.Now())) })
	addGauge("nuvola_banned_peers", "Banned peers in the routing table.", func() float64 {
		return float64(len(n.table.ListContacts(func(peer *routing.Peer) bool { return time.Now().Before(peer.BannedUntil) })))
	})
	addGauge("nuvola_checkpoint_blocks", "Blocks that the node's checkpoint commits to.", func() float64 {
		return float64(n.archive.GetState().Checkpoint().CommittedCount())
	})
	addGauge("nuvola_checkpoint_timestamp_seconds", "Signing time of the node's checkpoint.", func() float64 {
		return float64(n.archive.GetState().Version().Time) / 1000
	})
	return registry
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
