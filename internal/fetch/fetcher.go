// Package fetch finds a piece in the mesh, transfers it and verifies it. The
// public client and nodes both use it.
//
// Packages control, lookup and transfer make the decisions, and this one connects them
// to the network and the clock. A fetch runs its machine, its searches and all verification
// in one loop on the caller's goroutine. The transfer engine, which all fetches of a Fetcher share,
// runs under a mutex on whichever goroutine has an event for it.
package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch/control"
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
	// BlockCountHint is a lower bound of the ledger's length.
	BlockCountHint uint64
	// Now is the wall clock that checkpoint timestamps are compared with.
	Now func() time.Time
	// PacesStarts makes a fetch wait, before its ProgressTimeout starts, while others occupy the downlink.
	PacesStarts bool

	// RejectedCount is the number of replies that failed verification.
	RejectedCount atomic.Uint64

	lookup.Memory
	Session control.Session
	// leaseChanged is notified after a higher lease, and after each request for one.
	leaseChanged timing.Signal
	// burstHeaderCount is that of control.Receipts.
	burstHeaderCount atomic.Uint64
	// bulkTurns limits the pieces of ranges at the entry nodes. It is nil before the first.
	bulkTurns    atomic.Pointer[semaphore.Weighted]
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
	// Purpose selects how many peers are raced, and the priority at the holders and on the downlink.
	Purpose wire.Purpose
	// MinHedgeDelay is as in lookup.Config.
	MinHedgeDelay time.Duration
	// Cause, if set, labels all requests of the fetch in metrics.
	Cause transport.Cause
	// CacheKey, if set, is the wire.Get.CacheKey of every request.
	CacheKey *[32]byte
	// QueueTime, if set, keeps the pieces of a range in order on the downlink, however long their lookups take.
	QueueTime time.Time
	// MaxRounds limits the rounds of the lookup. With 0, the
	// fetch continues until its context ends.
	MaxRounds int
	// HasCurrentCheckpoint is as in lookup.Config.
	HasCurrentCheckpoint bool
	// ProgressTimeout, if set, ends the fetch with context.DeadlineExceeded after
	// the first period of that length in which its transfer made no progress.
	ProgressTimeout time.Duration
	// Confirmations is as in control.Config. For the latest block, it defaults to commitment.PendingConfirmations.
	Confirmations *uint64
	// Earlier, if set, is a result for Key that is returned without a request if it is still current.
	Earlier *Result
	// PayloadBytes, if set, counts the payload bytes received, duplicates included.
	PayloadBytes *atomic.Uint64
	// AdmitPayload, if set, gets the size that the first holder announces, with a decodedSize of 0. It gets both sizes
	// of each manifest before any of its segments is decoded. If it returns false, the fetch ends with ErrNotAdmitted.
	AdmitPayload func(size, decodedSize int) bool
	// OnSegment, if set, is called on the fetching goroutine with each segment
	// that verifies. They come roughly in order.
	OnSegment func(Segment)
}

// Fetch is FetchOnRoutes for a program that has its own endpoint and asks only nodes.
func (f *Fetcher) Fetch(ctx context.Context, endpoint *transport.Endpoint, request Request) (*Result, error) {
	return f.FetchOnRoutes(ctx, NewEndpointRoutes(endpoint), request)
}

// FetchOnRoutes returns the requested piece, or an error that matches ErrNotYetAvailable or ErrUnavailable.
func (f *Fetcher) FetchOnRoutes(ctx context.Context, routes Routes, request Request) (*Result, error) {
	d := newDriver(ctx, f, routes, request)
	if f.PacesStarts && request.Purpose == wire.PurposeInteractive && request.Earlier == nil {
		var finishFetch func()
		if d.onAnswer, finishFetch = f.pacer.waitForTurn(ctx, &f.engine, request.Key.Kind); finishFetch == nil {
			return nil, fmt.Errorf("%w: the client's other fetches occupied its link: %w",
				ErrUnavailable, cmp.Or(ctx.Err(), context.DeadlineExceeded))
		}
		defer finishFetch()
	}
	return d.run()
}

// FetchCheckpoint returns the newest valid checkpoint that several peers show, of any age.
// It takes the Request.ProgressTimeout.
func (f *Fetcher) FetchCheckpoint(
	ctx context.Context, routes Routes, timeout time.Duration,
) (*commitment.Checkpoint, error) {
	_, err := f.FetchOnRoutes(ctx, routes, Request{Key: lookup.CheckpointKey, ProgressTimeout: timeout})
	if errors.Is(err, ErrNotYetAvailable) {
		return f.GetNewestCheckpoint(), nil
	}
	return nil, err
}

func (f *Fetcher) getBulkTurns() *semaphore.Weighted {
	f.bulkTurns.CompareAndSwap(nil, semaphore.NewWeighted(maxBulkFetchCount))
	return f.bulkTurns.Load()
}
