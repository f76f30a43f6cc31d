package fetch

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// This file fetches the newer leases that replies announce.
const (
	// minLeaseTimeout covers a peer whose second answer is slower than its first.
	minLeaseTimeout = 100 * time.Millisecond
	// MaxLeaseTimeout covers a round trip on a weak link.
	MaxLeaseTimeout = 500 * time.Millisecond
	// With 2% loss each way, all of leaseAttemptCount requests fail in 1 of 16,000 cases.
	leaseAttemptCount = 3
	// lateLeaseTimeout is the wait for an answer to the last request. It covers a full queue.
	lateLeaseTimeout = 3 * time.Second
	// leaseReplySize holds a lease of 4 signers and 2^26 blocks, which then needs no round trip for an address token.
	leaseReplySize = transport.FragmentSize
)

// LeaseSource returns one peer's encoded lease, or nothing if its version does not exceed knownVersion.
type LeaseSource func(ctx context.Context, knownVersion uint32) ([]byte, error)

// NewNodeLeaseSource returns the source that asks peer, and repeats the request after timeout.
func NewNodeLeaseSource(endpoint *transport.Endpoint, peer wire.Contact, timeout time.Duration) LeaseSource {
	timeouts := append(slices.Repeat([]time.Duration{timeout}, leaseAttemptCount-1), lateLeaseTimeout)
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
		ctx, cancel := context.WithTimeout(ctx, lateLeaseTimeout)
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

// leaseClaim is the lease version in one reply.
type leaseClaim struct {
	peerAnswer
	version uint32
	// needsHold is true if the reply cannot be used without the lease.
	needsHold bool
	// onTimeout, if set, is called if the lease has not arrived when outcomes stop waiting for it.
	onTimeout func()
}

// leaseRequest is a request for the lease of a claim.
type leaseRequest struct {
	leaseClaim
	cancel context.CancelFunc
	// dueTime is when the answer to the first attempt is late.
	dueTime time.Time
	// released is closed when outcomes stop waiting for the request, and done when it has ended.
	released, done chan struct{}
}

func (f *Fetcher) getLeaseVersion() uint32 { return f.Signers.GetPolicy().GetLeaseVersion() }

// IsLeaseExpired reports whether the Fetcher follows leases, and its highest one has expired.
func (f *Fetcher) IsLeaseExpired() bool {
	return f.Signers != nil && f.Signers.GetPolicy().Lease.IsExpired(f.Now())
}

// FetchLease adopts the lease of source if that is higher.
func (f *Fetcher) FetchLease(ctx context.Context, source LeaseSource) error {
	encoded, err := source(ctx, f.getLeaseVersion())
	if err != nil {
		return err
	}
	return f.adoptLease(encoded)
}

// adoptLease also ends the attempts and requests that the lease makes obsolete.
func (f *Fetcher) adoptLease(encoded []byte) error {
	if err := f.Signers.AdoptLease(encoded); err != nil {
		return err
	}
	f.watch.mutex.Lock()
	defer f.watch.mutex.Unlock()
	for use := range f.watch.uses {
		if use.isRetired() {
			use.cancel()
		}
	}
	for _, pending := range f.watch.leaseRequests {
		if pending.version <= f.getLeaseVersion() {
			pending.cancel()
		}
	}
	return nil
}

// observeClaim counts a claim toward the lease quorum. A higher version counts only once its lease has verified,
// so observeClaim then requests that, and returns a channel that is closed at the end. Otherwise it returns nil.
func (f *Fetcher) observeClaim(claim leaseClaim, timeout time.Duration, source LeaseSource) <-chan struct{} {
	w := &f.watch
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if f.countClaim(claim) {
		return nil
	}
	var delay time.Duration
	for _, pending := range w.leaseRequests {
		if pending.peerName == claim.peerName {
			return pending.done
		}
		if pending.version == claim.version {
			delay = timeout // The peers of one wave claim the same lease, and one answer suffices.
		}
	}
	ctx, cancel := context.WithCancel(f.Lifetime)
	started := &leaseRequest{claim, cancel, time.Now().Add(timeout), make(chan struct{}), make(chan struct{})}
	w.leaseRequests = append(w.leaseRequests, started)
	releaseOutcomes := sync.OnceFunc(func() { close(started.released) })
	holdTimer := timing.StartRenewableTimer(leaseAttemptCount*timeout, func() {
		if claim.onTimeout != nil && claim.version > f.getLeaseVersion() {
			claim.onTimeout()
		}
		releaseOutcomes()
	})
	releaseEndpoint := f.RetainEndpoint()
	go func() {
		defer releaseEndpoint()
		defer close(started.done)
		defer releaseOutcomes()
		defer holdTimer.Stop()
		defer cancel()
		if timing.Sleep(ctx, delay) {
			_ = f.FetchLease(ctx, source) // A peer that withholds its lease only loses its own reply.
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.leaseRequests = slices.DeleteFunc(w.leaseRequests, func(other *leaseRequest) bool { return other == started })
		f.countClaim(claim)
	}()
	return started.done
}

// countClaim reports whether the client has the lease of claim, or a higher one. It requires the mutex.
func (f *Fetcher) countClaim(claim leaseClaim) (isKnown bool) {
	isKnown = claim.version <= f.getLeaseVersion()
	if isKnown && claim.version > 0 && !claim.askTime.IsZero() {
		answer := claim.peerAnswer
		if wire.IsPublic(answer.host) {
			answer.peerName = wire.GetSubnetPrefix(answer.host).String() // Keys and ports cost a forger nothing.
		}
		f.watch.leaseQuorum.addAnswer(answer)
	}
	return isKnown
}

func (w *signerWatch) listLeaseRequests() []*leaseRequest {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.leaseRequests)
}

// waitForDueLeases waits for the lease requests in progress, until their answers are late.
func (f *Fetcher) waitForDueLeases(ctx context.Context) {
	for _, pending := range f.watch.listLeaseRequests() {
		select {
		case <-pending.released:
		case <-time.After(time.Until(pending.dueTime)):
		case <-ctx.Done():
		}
	}
}

// waitForLeases waits for the lease requests in progress: all of them, or only those with needsHold.
func (f *Fetcher) waitForLeases(ctx context.Context, includesAll bool) {
	for _, pending := range f.watch.listLeaseRequests() {
		if includesAll || pending.needsHold {
			select {
			case <-pending.released:
			case <-ctx.Done():
			}
		}
	}
}

// explainLease adds an expired lease to the error of a fetch.
func (f *Fetcher) explainLease(err error) error {
	if expiryErr := f.Signers.GetPolicy().Lease.CheckExpiry(f.Now()); expiryErr != nil {
		return fmt.Errorf("%w; no node has supplied a renewal, and %w", err, expiryErr)
	}
	return err
}
