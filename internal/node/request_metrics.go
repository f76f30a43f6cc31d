package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

// newRequestCollector exports the requests by type and cause, and the drops by reason.
func newRequestCollector(counters *transport.Counters) prometheus.CollectorFunc {
	requests := prometheus.NewDesc("nuvola_requests_total", "Requests by type, and by the cause that their sender states.", []string{"direction", "type", "cause"}, nil)
	drops := prometheus.NewDesc("nuvola_request_drops_total", "Requests and connections that were dropped or refused.", []string{"reason"}, nil)
	return func(metrics chan<- prometheus.Metric) {
		for labels, count := range counters.GetRequestCounts() {
			metrics <- prometheus.MustNewConstMetric(requests, prometheus.CounterValue, float64(count), labels.Direction, labels.Type, labels.Cause.String())
		}
		for reason := range transport.DropReasonCount {
			metrics <- prometheus.MustNewConstMetric(drops, prometheus.CounterValue, float64(counters.DropsByReason[reason].Load()), reason.String())
		}
	}
}
