package signer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
)

// leaseCheckInterval separates the queries of the mesh, and the warnings. Signers and bridges also pass
// a lease on with each checkpoint, so this bounds only the delay of one that has reached none of them.
const leaseCheckInterval = 10 * time.Minute

var errNoLeaseSupport = errors.New("the signer has no root keys")

// LeaseStatus is the lease of a signer or bridge in its /status. It is zero without root keys.
type LeaseStatus struct {
	Version uint32    `json:"version"`
	Expiry  time.Time `json:"expiry"`
	// Warning is empty until commitment.RenewalWarningPeriod before Expiry.
	Warning string `json:"warning,omitempty"`
}

// NewLeaseStatus describes lease, which may be nil.
func NewLeaseStatus(lease *commitment.Lease, now time.Time) LeaseStatus {
	if lease == nil {
		return LeaseStatus{}
	}
	status := LeaseStatus{Version: lease.Version, Expiry: lease.GetExpiryTime()}
	if lease.IsRenewalDue(now) {
		verb := "expires"
		if lease.IsExpired(now) {
			verb = "expired"
		}
		status.Warning = fmt.Sprintf(
			"the signer lease %s at %s, after which wallets accept only the first %d blocks: run 'nuvola network renew'",
			verb,
			status.Expiry.Format(time.RFC3339),
			lease.Size(),
		)
	}
	return status
}

// RegisterLeaseMetrics adds the gauges of a LeaseStatus.
func RegisterLeaseMetrics(factory promauto.Factory, getStatus func() LeaseStatus) {
	factory.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "lease_version", Help: "Version of the highest signer lease, or 0."},
		func() float64 { return float64(getStatus().Version) },
	)
	factory.NewGaugeFunc(
		prometheus.GaugeOpts{
			Name: "lease_expiry_timestamp_seconds",
			Help: "Unix time at which that lease expires, or 0.",
		},
		func() float64 { return float64(max(getStatus().Expiry.Unix(), 0)) },
	)
}

// FollowLease gives signers the lease of fetchMeshPolicy, and warns while its renewal is due, until ctx ends.
func FollowLease(
	ctx context.Context,
	signers *commitment.PolicyTracker,
	fetchMeshPolicy func(context.Context) commitment.Policy,
	now func() time.Time,
	logger *slog.Logger,
) {
	if signers.GetPolicy().Lease == nil {
		logger.Warn("following no signer lease", "error", commitment.ErrNoRootKeys)
		return
	}
	for delay := time.Duration(0); timing.Sleep(ctx, delay); delay = leaseCheckInterval {
		if fetchMeshPolicy != nil {
			if err := signers.Merge(fetchMeshPolicy(ctx)); err != nil {
				logger.Error("the mesh's lease contradicts the stored one", "error", err)
			}
		}
		if warning := NewLeaseStatus(signers.GetPolicy().Lease, now()).Warning; warning != "" && ctx.Err() == nil {
			logger.Warn(warning)
		}
	}
}

// encodeLeaseBody returns the body of a request to leasePath, and of its response. The rotations
// accompany the lease, so that no bridge publishes a checkpoint without them.
func encodeLeaseBody(policy commitment.Policy) []byte {
	lease := policy.Lease.Encode()
	body := append(binary.BigEndian.AppendUint16(nil, uint16(len(lease))), lease...)
	return append(body, commitment.EncodeRotations(policy.Rotations...)...)
}

// adoptLeaseBody is the inverse of encodeLeaseBody.
func adoptLeaseBody(signers *commitment.PolicyTracker, body io.Reader) error {
	var size uint16
	if err := binary.Read(body, binary.BigEndian, &size); err != nil {
		return fmt.Errorf("read the lease's length: %w", err)
	}
	lease := make([]byte, size)
	if _, err := io.ReadFull(body, lease); err != nil {
		return fmt.Errorf("read a lease of %d bytes: %w", size, err)
	}
	rotations, err := readRotations(body)
	if err != nil {
		return err
	}
	return signers.AdoptLease(lease, rotations...)
}

// serveLease needs no authentication and no key proofs, because the root keys have signed the lease.
func (s *service) serveLease(writer http.ResponseWriter, request *http.Request) {
	if s.signers.GetPolicy().Lease == nil {
		http.Error(writer, errNoLeaseSupport.Error(), http.StatusNotFound)
		return
	}
	s.serveExchange(writer, request, func() error { return adoptLeaseBody(s.signers, request.Body) }, encodeLeaseBody)
}

func (c *Collector) postLease(ctx context.Context, signerURL string, policy commitment.Policy) error {
	if policy.Lease == nil {
		return errNoLeaseSupport
	}
	response, err := postRequest(ctx, c.httpClient, signerURL, leasePath, encodeLeaseBody(policy))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		return adoptLeaseBody(c.signers, response.Body)
	case http.StatusNotFound:
		return errNoLeaseSupport
	}
	return fmt.Errorf("%s has HTTP status %d", leasePath, response.StatusCode)
}
