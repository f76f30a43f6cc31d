package bridge

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
)

const metricPrefix = "nuvola_bridge_"

var outcomeLabels = map[replication.Outcome]string{
	replication.OutcomeConfirmed: "confirmed", replication.OutcomeDeclined: "declined", replication.OutcomeRetry: "retry",
}

type metrics struct {
	registry           *prometheus.Registry
	offers, copies     *prometheus.CounterVec
	forwardedCopies    *prometheus.CounterVec
	offerSeconds       prometheus.Histogram
	checkpointFailures prometheus.Counter
}

func newMetrics(getStatus func() Status, traffic *transport.Counters) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(prometheus.WrapRegistererWithPrefix(metricPrefix, registry))
	registerStatusGauges(factory, getStatus)
	signer.RegisterLeaseMetrics(factory, func() signer.LeaseStatus { return getStatus().Lease })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "sent_bytes_total", Help: "UDP bytes sent, with IP headers."},
		func() float64 { return float64(traffic.SentBytes.Load()) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "received_bytes_total", Help: "UDP bytes received, with IP headers."},
		func() float64 { return float64(traffic.ReceivedBytes.Load()) })
	return &metrics{
		registry: registry,
		offers:   factory.NewCounterVec(prometheus.CounterOpts{Name: "offers_total", Help: "Batches offered, by result."}, []string{"result"}),
		copies:   factory.NewCounterVec(prometheus.CounterOpts{Name: "copies_total", Help: "Records in answered offers, by outcome."}, []string{"outcome"}),
		forwardedCopies: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "forwarded_copies_total", Help: "Records that owners were asked to pass on, by outcome.",
		}, []string{"outcome"}),
		offerSeconds:       factory.NewHistogram(prometheus.HistogramOpts{Name: "offer_duration_seconds", Help: "Time from an offer to its confirmation."}),
		checkpointFailures: factory.NewCounter(prometheus.CounterOpts{Name: "checkpoint_failures_total", Help: "Collections that yielded no checkpoint."}),
	}
}

func registerStatusGauges(factory promauto.Factory, getStatus func() Status) {
	addGauge := func(name, help string, labels prometheus.Labels, getValue func(Status) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 { return getValue(getStatus()) })
	}
	addGauge("saved_blocks", "Saved blocks of the range.", nil, func(s Status) float64 { return float64(s.SavedCount) })
	addGauge("committed_blocks", "Committed blocks of the range.", nil, func(s Status) float64 { return float64(s.CommittedCount) })
	addGauge("in_flight_records", "Records being read or sent.", nil, func(s Status) float64 { return float64(s.InFlightCount) })
	addGauge("nodes", "Nodes on the bridge's list.", nil, func(s Status) float64 { return float64(s.NodeCount) })
	addGauge("reached_nodes", "Estimated nodes that answer, without crowds.", nil, func(s Status) float64 { return float64(s.ReachedNodeCount) })
	addGauge("known_nodes", "Size of the mesh of which the bridge needs a quorum.", nil, func(s Status) float64 { return float64(s.KnownNodeCount) })
	addGauge("cursor", "Block at which a restart resumes.", nil, func(s Status) float64 { return float64(s.Cursor) })
	addGauge("checkpoint_timestamp_seconds", "Unix time of the newest checkpoint.", nil, func(s Status) float64 { return float64(s.CheckpointTime) / 1e3 })
	for _, state := range []string{StateStarting, StatePublishing, StateFollowing, StateMeshFull, StateTooFewNodes, StateCutOff} {
		addGauge("state", "1 for the current state.", prometheus.Labels{"state": state}, func(s Status) float64 {
			if s.State == state {
				return 1
			}
			return 0
		})
	}
}

func (m *metrics) countTransfer(result transferResult) {
	if result.forwarder != nil {
		for _, outcome := range result.Outcomes {
			m.forwardedCopies.WithLabelValues(outcomeLabels[outcome]).Inc()
		}
		return
	}
	label := "answered"
	switch {
	case errors.Is(result.err, record.ErrInvalidConfirmation):
		label = "invalid"
	case result.isStalled:
		label = "stalled"
	case result.err != nil:
		label = "failed"
	default:
		m.offerSeconds.Observe(time.Since(result.startTime).Seconds())
	}
	m.offers.WithLabelValues(label).Inc()
	for _, outcome := range result.Outcomes {
		m.copies.WithLabelValues(outcomeLabels[outcome]).Inc()
	}
}
