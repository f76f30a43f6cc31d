// Package fetch finds a piece in the mesh, transfers it and verifies it. The
// public client and nodes both use it.
//
// One fetch is one goroutine. It asks several peers at once and acts on the
// first useful answer, so it never waits out a dead peer. The search type
// decides whom to ask, the transfer type moves the payload, and the operation
// type connects them to the network.
package fetch

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/record"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// The outcomes of a fetch that returns no piece. Package client documents them.
var (
	ErrNotYetAvailable = errors.New("not yet available")
	ErrUnavailable     = errors.New("unavailable")
	ErrNotFound        = errors.New("the owners of the hash answered and none has the block; absence cannot be proven")
)

const (
	// InitialRoundTrip is assumed until a peer has answered.
	InitialRoundTrip = 100 * time.Millisecond
	// hedgeMargin covers a disk read and scheduling delay at the peer.
	hedgeMargin = 25 * time.Millisecond
	// maxRoundTrip keeps a peer that answers late on purpose from slowing the hedges.
	maxRoundTrip = time.Second
)

// Directory is the peers that a Fetcher starts from.
type Directory interface {
	// FindClosest returns up to count contacts, closest to target first.
	FindClosest(target uint64, count int) []wire.Contact
	// SampleContacts returns up to count random contacts.
	SampleContacts(count int) []wire.Contact
	ReportAnswer(contact wire.Contact)
	ReportSilence(contact wire.Contact)
	// Ban reports a peer that sent forged data.
	Ban(contact wire.Contact)
	IsBanned(contact wire.Contact) bool
}

// Fetcher holds what consecutive fetches share. Set the exported fields before
// the first fetch; after that it is safe for concurrent use.
type Fetcher struct {
	Directory Directory
	Anchor    content.Anchor
	// BlockCountHint is a lower bound of the ledger's length.
	BlockCountHint uint64
	// Now is the wall clock that checkpoint timestamps are compared with.
	Now func() time.Time
	// NodeKey is the public key of the node that fetches, or nil for a client.
	NodeKey *[32]byte

	// RejectedCount is the number of replies that failed verification.
	RejectedCount atomic.Uint64

	window window

	mutex  sync.Mutex
	newest *commitment.Checkpoint
	// newestSignedBy is an instant of the monotonic clock by which newest had been signed.
	newestSignedBy time.Time
	roundTrip      time.Duration
}

// Request describes one fetch.
type Request struct {
	Key content.Key
	// Anchor overrides Fetcher.Anchor.
	Anchor content.Anchor
	// Seeds are asked before the directory's contacts.
	Seeds []wire.Contact
	// Purpose selects how many peers are raced, and the priority at the holders.
	Purpose wire.Purpose
	// MaxRounds limits how often all known candidates are asked. With 0, the
	// fetch continues until its context ends.
	MaxRounds int
	// PayloadBytes, if set, counts the payload bytes received, duplicates included.
	PayloadBytes *atomic.Uint64
}

// Result is a verified piece.
type Result struct {
	*content.Piece
	Evidence *content.Evidence
	// Reply is the self-contained reply that verified.
	Reply content.Reply
}

// BuildRecord returns the record of a result of KindBlock or KindTile.
func (r *Result) BuildRecord() *record.Record {
	if r.TileHashes != nil {
		return record.FromTile(r.Number, r.TileHashes)
	}
	return record.FromBlock(r.Number, r.Block, r.Evidence.TileProof())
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
		return f.fetchLatest(ctx, endpoint, request)
	}
	operation := newOperation(ctx, f, endpoint, request)
	defer operation.close()
	return operation.run(ctx)
}

func (f *Fetcher) observeRoundTrip(sample time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	sample = min(sample, maxRoundTrip)
	if f.roundTrip == 0 {
		f.roundTrip = sample
	}
	f.roundTrip += (sample - f.roundTrip) / 8
}

func (f *Fetcher) getRoundTrip() time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.roundTrip == 0 {
		return InitialRoundTrip
	}
	return f.roundTrip
}

// ComputeHedgeDelay returns how long a request may stay unanswered before others are sent.
func ComputeHedgeDelay(roundTrip time.Duration) time.Duration {
	return roundTrip*5/4 + hedgeMargin
}

// ComputeGatherDelay returns how long after the first answer to simultaneous
// requests the others usually arrive.
func ComputeGatherDelay(roundTrip time.Duration) time.Duration {
	return roundTrip/10 + time.Millisecond
}
