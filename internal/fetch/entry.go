package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
)

// errStaleCache makes the pool ask the entry node again, past its cache.
var errStaleCache = errors.New("a cache may have supplied the outdated checkpoint")

// entryOperation is one fetch through entry nodes.
type entryOperation struct {
	*reporter
	request Request
	relay   *lookup.Relay
	entries *gatewayclient.Pool
	// signers is nil unless the fetch follows leases.
	signers *signerUse
	// leaseDeadline ends all waits for leases, during which the query handles no other response. It is zero before the first.
	leaseDeadline time.Time

	// Either of result and err ends the fetch.
	result *Result
	err    error
}

// FetchFromEntries is like Fetch, over the HTTP gateways of entries. The key must
// name a block by number or hash, or be the checkpoint's.
func (f *Fetcher) FetchFromEntries(ctx context.Context, entries *gatewayclient.Pool, request Request) (*Result, error) {
	if request.Anchor == nil {
		request.Anchor = f.Anchor
	}
	return f.runUnderSigners(ctx, request, func(ctx context.Context, use *signerUse) (*Result, error) {
		return f.runEntryOperation(ctx, entries, request, use)
	})
}

func (f *Fetcher) runEntryOperation(ctx context.Context, entries *gatewayclient.Pool, request Request, use *signerUse) (*Result, error) {
	o := &entryOperation{reporter: newReporter(ctx, f), request: request, relay: lookup.NewRelay(request.Key, entries.CountPeers(), &f.Memory, f.Now)}
	o.entries, o.signers = entries, use
	query := gatewayclient.NewPieceQuery(request.Key, request.Anchor)
	if request.Key == lookup.CheckpointKey {
		query.Path, query.NeedsWitnesses, query.MaxHandshakeTimeout = "/v1/checkpoint", true, request.maxHandshakeTimeout
	}
	if request.EndsAtLeaseQuorum {
		query.Path = formatLeasePath(f.getLeaseVersion())
		query.SpareCount = lookup.SparePeerCount
	}
	query.Accept, query.Budget = o.acceptResponse, &f.Budget
	query.ProgressTimeout, query.InitialTimeout = request.ProgressTimeout, request.InitialTimeout
	if err := entries.RunQuery(ctx, query); err != nil {
		cause := cmp.Or(context.Cause(ctx), context.DeadlineExceeded)
		return nil, o.explainRejections(fmt.Errorf("%w: entry nodes: %s: %w", ErrUnavailable, err.Error(), cause))
	}
	return o.result, o.err
}

func (o *entryOperation) acceptResponse(url string, response gatewayclient.Response) (isFinal bool, err error) {
	step := StepReferred
	if err = o.verifyResponse(url, response); o.result != nil {
		step = StepVerified
	} else if err != nil && !errors.Is(err, content.ErrOutsideAnchor) && !errors.Is(err, errStaleCache) {
		step = StepRejected
		o.fetcher.RejectedCount.Add(1)
	}
	if o.request.EndsAtLeaseQuorum {
		if o.err = nil; o.fetcher.HasLeaseQuorum() {
			o.err = errQuorumReached
		}
	}
	if o.observe != nil {
		o.observe(TraceEvent{Elapsed: time.Since(o.start), EntryURL: url, Step: step, Err: err})
	}
	return o.result != nil || o.err != nil, err
}

func (o *entryOperation) verifyResponse(url string, response gatewayclient.Response) error {
	reply, err := content.DecodeReply(response.Body)
	if err != nil {
		return err
	}
	if o.request.EndsAtLeaseQuorum {
		if err := o.fetcher.adoptLease(reply.Payload); err != nil {
			return err
		}
	}
	evidence, err := o.verifyEnvelope(url, &reply.Envelope, response.MayBeCached)
	if err == nil && (!evidence.IsProven || !evidence.IsFinalized()) { // A cache keeps a final piece, with its date, for a day.
		o.fetcher.ObserveClock(time.Now(), url, response.Date)
	}
	switch isRetired := isOutdatedSignature(err); {
	case response.MayBeCached && (isRetired || err == nil && o.relay.IsOutdated(time.Now(), evidence)):
		return errStaleCache
	case isRetired:
		return nil // A later round asks the entry node again.
	case err != nil:
		return err
	}
	var isCurrent bool
	if isCurrent, o.err = o.relay.ObserveAnswer(time.Now(), url, evidence, response.Status == http.StatusAccepted); !isCurrent {
		return nil
	}
	if err := evidence.CheckFork(); err != nil {
		o.err = &UpgradeError{Envelope: reply.Envelope, cause: err}
	} else if response.Status == http.StatusOK && !o.request.admitWholePayload(reply.Payload) {
		o.err = ErrNotAdmitted
	} else if response.Status == http.StatusOK {
		piece, err := evidence.VerifyPayload(reply.Payload)
		if err != nil {
			if !response.MayBeCached && !response.IsJoined {
				o.recordUnverifiable(err, func() { o.entries.BanPeer(url) })
			}
			return err
		}
		o.resolveDisputes(piece)
		o.result = &Result{Piece: piece, Evidence: evidence, startTime: o.start, envelope: reply.Envelope, parts: [][]byte{reply.Payload}}
	}
	return nil
}
