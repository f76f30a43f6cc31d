package signer

import (
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/httpio"
)

// outcomes maps the result of a request to its metric label and HTTP status.
var outcomes = []struct {
	err        error
	label      string
	statusCode int
}{
	{nil, "signed", http.StatusOK},
	{commitment.ErrMalformed, "malformed", http.StatusBadRequest},
	{errNotMember, "not_member", http.StatusForbidden},
	{errClockSkew, "clock_skew", http.StatusConflict},
	{errBehind, "behind", http.StatusConflict},
	{errConflict, "conflict", http.StatusConflict},
	{errOutdated, "outdated", http.StatusGone},
	{errStarting, "starting", http.StatusServiceUnavailable},
}

func classifyOutcome(err error) (label string, statusCode int) {
	for _, outcome := range outcomes {
		if errors.Is(err, outcome.err) {
			return outcome.label, outcome.statusCode
		}
	}
	return "error", http.StatusInternalServerError
}

func newHandler(s *service) http.Handler {
	registry := prometheus.NewRegistry()
	requestCounts := registerMetrics(registry, s)
	mux := httpio.NewStatusHandler(registry, func() any { return s.getStatus() })
	mux.HandleFunc("POST "+signPath, func(writer http.ResponseWriter, request *http.Request) {
		policy := s.signers.GetPolicy()
		signature, err := s.signRequest(request)
		label, statusCode := classifyOutcome(err)
		requestCounts.WithLabelValues(label).Inc()
		response := signResponse{
			Time: s.now().UnixMilli(), Extent: s.follower.GetExtent(),
			SetID: policy.ComputeCurrentID(), LeaseVersion: policy.GetLeaseVersion(),
		}
		switch statusCode {
		case http.StatusOK:
			response.SignerIndex, response.Signature = signature.SignerIndex, signature.Bytes[:]
			if signature.statement != nil {
				response.StatementSignature = signature.statement.Bytes[:]
			}
		case http.StatusInternalServerError:
			// The error can name local paths, which a bridge must not learn.
			s.logger.Error("signing failed", "error", err)
			response.Error = "internal error, see the signer's log"
		default:
			response.Error = err.Error()
		}
		httpio.WriteJSON(writer, statusCode, response)
	})
	mux.HandleFunc("POST "+rotationsPath, s.serveRotations)
	mux.HandleFunc("POST "+leasePath, s.serveLease)
	mux.HandleFunc("POST "+keyProofPath, s.serveKeyProof)
	mux.HandleFunc("POST "+tilePath, s.serveTile)
	mux.HandleFunc("POST "+runRootPath, s.serveRunRoot)
	mux.HandleFunc("GET "+rootsPath, s.serveRoots)
	return mux
}

func (s *service) signRequest(request *http.Request) (endorsement, error) {
	body, err := io.ReadAll(io.LimitReader(request.Body, commitment.MaxCheckpointSize+1))
	if err != nil {
		return endorsement{}, fmt.Errorf("%w: read request body: %w", commitment.ErrMalformed, err)
	}
	proposal, err := commitment.DecodeCheckpoint(body)
	if err != nil {
		return endorsement{}, err
	}
	return s.signProposal(request.Context(), proposal)
}

// registerMetrics returns the request counter, whose label is the outcome.
func registerMetrics(registry *prometheus.Registry, s *service) *prometheus.CounterVec {
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("nuvola_signer_", registry))
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "final_blocks", Help: "Final blocks read from the source."},
		func() float64 { return float64(s.follower.GetExtent().FinalCount) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "signed_blocks", Help: "Size of the largest signed final tree."},
		func() float64 { return float64(s.signedSize.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "last_poll_timestamp_seconds", Help: "Unix time of the last successful poll of the source."},
		func() float64 { return float64(max(s.follower.GetSnapshot().PollTime().Unix(), 0)) })
	RegisterLeaseMetrics(factory, func() LeaseStatus { return NewLeaseStatus(s.signers.GetPolicy().Lease, s.now()) })
	return factory.NewCounterVec(prometheus.CounterOpts{Name: "requests_total", Help: "Signature requests by outcome."}, []string{"outcome"})
}
