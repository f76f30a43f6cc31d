package serving

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// Metrics counts a server's decisions. docs/metrics.md describes the labels.
type Metrics struct {
	PayloadReads, CacheFills *prometheus.CounterVec
}

func newMetrics() Metrics {
	return Metrics{
		PayloadReads: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "nuvola_payload_reads_total", Help: "Wallets' requests for a payload that the node holds.",
		}, []string{"age", "copy", "reference", "result"}),
		CacheFills: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "nuvola_cache_fills_total", Help: "Fills of the memory cache that were accepted.",
		}, []string{"age", "trigger"}),
	}
}

// classifyAge returns the label "age" of the record of found.
func classifyAge(state *commitment.State, found resolution) string {
	number, committedCount := found.envelope.Number, state.Checkpoint().CommittedCount()
	switch {
	case !found.envelope.IsProven || found.entry != nil && found.entry.IsTile:
		return "old"
	case number >= committedCount:
		return "unconfirmed"
	case number+wire.SlotCount >= committedCount:
		return "tip"
	case wire.IsInSlotWindow(number, committedCount):
		return "slot"
	case number+wire.RecentHeaderCount >= committedCount:
		return "day"
	default:
		return "old"
	}
}

// countRead counts the decision on request, if that is a wallet's.
func (s *Server) countRead(request *wire.Get, found resolution, requested read, isAdmitted bool) {
	if request.Purpose != wire.PurposeInteractive {
		return
	}
	copyKind := "cache"
	switch {
	case found.entry.IsPartial():
		copyKind = "partial"
	case s.archive.CanServe(found.id):
		copyKind = "disk"
	case s.recent.Slots.FindEntry(found.id) != nil:
		copyKind = "slot"
	}
	reference := "number"
	if request.Hash != nil {
		reference = "hash"
	}
	result := "refused_sessions"
	if isAdmitted {
		result = "admitted"
	} else if requested.queueTime > requested.maxBacklog {
		result = "refused_queue"
	}
	s.Metrics.PayloadReads.WithLabelValues(classifyAge(s.archive.GetState(), found), copyKind, reference, result).Inc()
}
