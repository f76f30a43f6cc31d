package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nuvola-mesh/nuvola/internal/routing"
)

// newRegistry returns the node's metrics. They are computed when they are scraped.
func (n *node) newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), n.penalties.rejections)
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
	addCounter("nuvola_record_received_bytes_total", "Bytes of records received in offers.", n.receiver.ReceivedBytes.Load)
	addCounter("nuvola_record_stored_bytes_total", "Bytes of offered records stored.", n.receiver.StoredBytes.Load)
	addCounter("nuvola_corrupt_records_total", "Corrupt files found and deleted.", func() uint64 { return n.archive.GetUsage().CorruptCount })

	addGauge("nuvola_ready", "1 once the node has peers and their newest checkpoint.", func() float64 { return convertBool(n.readyTime.Load() != nil) })
	addGauge("nuvola_radius_ratio", "Fraction of the ID space that the node accepts.", n.getRadiusRatio)
	addGauge("nuvola_records", "Stored blocks and tiles.", func() float64 { return float64(n.archive.GetUsage().RecordCount) })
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
