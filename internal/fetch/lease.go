package fetch

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch/control"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// leaseReplySize holds a lease of 4 signers and 2^26 blocks, which then needs no round trip for an address token.
const leaseReplySize = transport.FragmentSize

// LeaseSource returns one peer's encoded lease, or nothing if its version does not exceed knownVersion.
type LeaseSource func(ctx context.Context, knownVersion uint32) ([]byte, error)

// NewNodeLeaseSource returns the source that asks peer, at any distance.
func NewNodeLeaseSource(endpoint *transport.Endpoint, peer wire.Contact) LeaseSource {
	return newNodeLeaseSource(endpoint, peer, control.ListLeaseTimeouts(control.MaxLeaseTimeout))
}

func newNodeLeaseSource(endpoint *transport.Endpoint, peer wire.Contact, timeouts []time.Duration) LeaseSource {
	return func(ctx context.Context, knownVersion uint32) ([]byte, error) {
		var reply wire.LeaseReply
		request := &wire.GetLease{KnownVersion: knownVersion}
		err := endpoint.ExchangeWithTimeouts(ctx, peer, request, &reply, leaseReplySize, timeouts)
		return reply.Encoded, err
	}
}

// NewEntryLeaseSource returns the source that asks an entry node, past any cache.
func NewEntryLeaseSource(peer *gatewayclient.Peer) LeaseSource {
	return func(ctx context.Context, knownVersion uint32) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, control.MaxQuorumTimeout)
		defer cancel()
		response, err := peer.SendRequest(ctx, gatewayclient.Request{
			Path: formatLeasePath(knownVersion), SizeLimit: gatewayclient.MaxControlSize, BypassesCaches: true,
		})
		if err != nil {
			return nil, err
		}
		if response.Status != http.StatusOK {
			return nil, fmt.Errorf("status %d", response.Status)
		}
		reply, err := content.DecodeReply(response.Body)
		if err != nil {
			return nil, err
		}
		return reply.Payload, nil
	}
}

func formatLeasePath(knownVersion uint32) string { return fmt.Sprint("/v1/lease/", knownVersion) }

func (f *Fetcher) getLeaseVersion() uint32 { return f.Signers.GetPolicy().GetLeaseVersion() }

// getLease requires f.Signers.
func (f *Fetcher) getLease() control.Lease {
	policy := f.Signers.GetPolicy()
	return control.Lease{
		Version: policy.GetLeaseVersion(), Generation: policy.GetGeneration(), Size: policy.Lease.Size(),
		ExpiryErr: policy.Lease.CheckExpiry(f.Now()),
	}
}

// IsLeaseExpired reports whether the Fetcher follows leases, and its highest one has expired.
func (f *Fetcher) IsLeaseExpired() bool {
	return f.Signers != nil && f.Signers.GetPolicy().Lease.IsExpired(f.Now())
}

// AcceptEvidence reports whether evidence from outside a fetch is of the current signers, and agrees with all
// earlier evidence.
func (f *Fetcher) AcceptEvidence(evidence *content.Evidence) bool {
	return f.Signers == nil || f.Session.AcceptEvidence(f.getLease(), evidence)
}

// FetchLease adopts the lease of source if that is higher.
func (f *Fetcher) FetchLease(ctx context.Context, source LeaseSource) error {
	encoded, err := source(ctx, f.getLeaseVersion())
	if err != nil {
		return err
	}
	return f.adoptLease(encoded)
}

// adoptLease wakes the fetches and the requests that a higher lease makes obsolete.
func (f *Fetcher) adoptLease(encoded []byte) error {
	version := f.getLeaseVersion()
	err := f.Signers.AdoptLease(encoded)
	if f.getLeaseVersion() != version {
		f.Session.SettleClaims(f.getLeaseVersion())
		f.leaseChanged.Notify()
	}
	return err
}

// runLeaseRequest performs request, until the client has that lease from any peer.
func (f *Fetcher) runLeaseRequest(request control.RequestLease, source LeaseSource) {
	ctx, cancel := context.WithCancel(f.Lifetime)
	defer cancel()
	go func() {
		f.leaseChanged.WaitUntil(ctx, func() bool { return f.getLeaseVersion() >= request.Claim.Version })
		cancel()
	}()
	if timing.Sleep(ctx, request.Delay) {
		_ = f.FetchLease(ctx, source) // A peer that withholds its lease only loses its own reply.
	}
	f.Session.EndClaim(request.Claim, f.getLeaseVersion())
	f.leaseChanged.Notify()
}
