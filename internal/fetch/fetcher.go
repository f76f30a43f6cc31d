// Package fetch finds a piece in the mesh, transfers it and verifies it. The
// public client and nodes both use it.
//
// Packages lookup and transfer make the decisions, and this one connects them to
// the network and the clock. A fetch runs its lookup and all verification on the
// caller's goroutine. The transfer engine, which all fetches of a Fetcher share,
// runs under a mutex on whichever goroutine has an event for it.
package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// The outcomes of a fetch that returns no piece. Package client documents them.
var (
	ErrNotYetAvailable = lookup.ErrNotYetAvailable
	ErrUnavailable     = lookup.ErrUnavailable
	ErrNotFound        = lookup.ErrNotFound
)

// ErrNotAdmitted ends a fetch whose Request.AdmitPayload has returned false. It matches ErrUnavailable.
var ErrNotAdmitted = fmt.Errorf("%w: the caller has no room for the payload", ErrUnavailable)

// AbsenceError carries the proof that has ended a fetch by hash.
type AbsenceError = lookup.AbsenceError

// Directory is the peers that a Fetcher starts from.
type Directory interface {
	lookup.Directory
	ReportAnswer(contact wire.Contact)
	// ReportReferral reports the contacts in a valid reply. It must not retain them.
	ReportReferral(contacts []wire.Contact)
	ReportSilence(contact wire.Contact)
	// ReportRejection reports an invalid reply that proves no forgery.
	ReportRejection(contact wire.Contact)
	// Ban reports a peer that sent forged data.
	Ban(contact wire.Contact)
	IsBanned(contact wire.Contact) bool
}

// Fetcher holds what the fetches over one downlink share. Set the exported
// fields before the first fetch; after that it is safe for concurrent use.
type Fetcher struct {
	Directory Directory
	Anchor    content.Anchor
	// Signers, if set, is the tracker behind Anchor, and gets the higher leases that peers show.
	// It is nil if others verify the results again, as the clients of a node do.
	Signers *commitment.PolicyTracker
	// Lifetime ends the requests for leases, which outlive their fetch. Signers requires it.
	Lifetime context.Context
	// RetainEndpoint keeps the endpoint of a fetch open for such a request. Signers requires it.
	RetainEndpoint func() (release func())
	// BlockCountHint is a lower bound of the ledger's length.
	BlockCountHint uint64
	// Now is the wall clock that checkpoint timestamps are compared with.
	Now func() time.Time
	// PacesStarts makes a fetch wait, before its ProgressTimeout starts, while others occupy the downlink.
	PacesStarts bool

	// RejectedCount is the number of replies that failed verification.
	RejectedCount atomic.Uint64
	// BurstHeaderCount is the number of headers that Fetch has returned while headers filled the link.
	BurstHeaderCount atomic.Uint64

	lookup.Memory
	watch        signerWatch
	engine       sharedEngine
	pacer        startPacer
	runningCount atomic.Int32
}

// Request describes one fetch.
type Request struct {
	Key content.Key
	// NumberHint is as in lookup.Config.
	NumberHint uint64
	// Anchor overrides Fetcher.Anchor.
	Anchor content.Anchor
	// Seeds are asked before the directory's contacts.
	Seeds []wire.Contact
	// LateSeeds, if set, delivers further contacts while the fetch runs.
	LateSeeds <-chan []wire.Contact
	// BackoffEnds, if set, brings the next round of the lookup forward with each value.
	BackoffEnds <-chan struct{}
	// Purpose selects how many peers are raced, and the priority at the holders and on the downlink.
	Purpose wire.Purpose
	// Cause, if set, labels all requests of the fetch in metrics.
	Cause transport.Cause
	// CacheKey, if set, is the wire.Get.CacheKey of every request.
	CacheKey *[32]byte
	// QueueTime, if set, keeps the pieces of a range in order on the downlink, however long their lookups take.
	QueueTime time.Time
	// MaxRounds limits the rounds of the lookup. With 0, the
	// fetch continues until its context ends.
	MaxRounds int
	// maxHandshakeTimeout is the gatewayclient.Query.MaxHandshakeTimeout of a request for the checkpoint.
	maxHandshakeTimeout time.Duration
	// needsLeaseQuorum is true if the outcome will wait for the lease versions of several peers.
	needsLeaseQuorum bool
	// EndsAtLeaseQuorum marks a request for the checkpoint that only collects those.
	EndsAtLeaseQuorum bool
	// LateSeedCount seeds of the network file are about to arrive on LateSeeds.
	LateSeedCount int
	// HasCurrentCheckpoint is as in lookup.Config.
	HasCurrentCheckpoint bool
	// ProgressTimeout, if set, ends the fetch with context.DeadlineExceeded after
	// the first period of that length in which its transfer made no progress.
	ProgressTimeout time.Duration
	// InitialTimeout is the gatewayclient.Query.InitialTimeout of FetchFromEntries.
	InitialTimeout time.Duration
	// PayloadBytes, if set, counts the payload bytes received, duplicates included.
	PayloadBytes *atomic.Uint64
	// AdmitPayload, if set, gets the size that the first holder announces, with a decodedSize of 0. It gets both sizes
	// of each manifest before any of its segments is decoded. If it returns false, the fetch ends with ErrNotAdmitted.
	AdmitPayload func(size, decodedSize int) bool
	// OnSegment, if set, is called on the fetching goroutine with each segment
	// that verifies. They come roughly in order.
	OnSegment func(Segment)
}

// Fetch returns the requested piece, or an error that matches
// ErrNotYetAvailable or ErrUnavailable.
func (f *Fetcher) Fetch(ctx context.Context, endpoint *transport.Endpoint, request Request) (*Result, error) {
	if request.Anchor == nil {
		request.Anchor = f.Anchor
	}
	if request.PayloadBytes == nil {
		request.PayloadBytes = new(atomic.Uint64)
	}
	if request.Key.Reference.IsLatest() {
		return f.FetchLatest(f.BindEndpoint(ctx, endpoint), request, commitment.PendingConfirmations)
	}
	onAnswer := func() {}
	if f.PacesStarts && request.Purpose == wire.PurposeInteractive {
		var finishFetch func()
		onAnswer, finishFetch = f.pacer.waitForTurn(ctx, &f.engine, request.Key.Kind)
		if finishFetch == nil {
			return nil, fmt.Errorf("%w: the client's other fetches occupied its link: %w", ErrUnavailable, cmp.Or(ctx.Err(), context.DeadlineExceeded))
		}
		defer finishFetch()
	}
	f.runningCount.Add(1)
	defer f.runningCount.Add(-1)
	return f.runUnderSigners(ctx, request, func(ctx context.Context, use *signerUse) (*Result, error) {
		operation := newOperation(ctx, f, endpoint, request)
		operation.signers, operation.onAnswer = use, onAnswer
		defer operation.close()
		result, err := operation.run(ctx)
		if err == nil || errors.Is(err, ErrNotYetAvailable) || errors.Is(err, ErrNotFound) {
			f.Budget.RecordSuccess()
		}
		if err == nil && request.Key.Kind == content.KindHeader && f.PacesStarts && f.pacer.wasLinkFullSince(operation.start) {
			f.BurstHeaderCount.Add(1)
		}
		request.Seeds = slices.Concat(operation.foundSeeds, request.Seeds) // A repeated attempt would miss them.
		return result, err
	})
}
