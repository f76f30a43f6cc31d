package fetch

import (
	"context"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch/control"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// Routes are the ways of a fetch to the mesh.
type Routes struct {
	// OpenEndpoint is nil if the fetch asks no nodes.
	OpenEndpoint func() (Endpoint, error)
	// Entries is nil if it asks no entry nodes.
	Entries *gatewayclient.Pool
	// Bootstrap is set for a client, and requires the Counters of all its endpoints.
	Bootstrap Bootstrap
	Counters  *transport.Counters
}

// Endpoint is one use of a transport.Endpoint.
type Endpoint struct {
	*transport.Endpoint
	// Lifetime ends with the endpoint. After a local failure, its cause matches transport.ErrLocalNetwork.
	Lifetime context.Context
	Release  func()
}

// Bootstrap finds nodes for a client whose own contacts are silent.
type Bootstrap interface {
	CountSeeds() int
	HasStableNodes() bool
	// NeedsSeeds reports whether the client lacks evidence that its contacts are live.
	NeedsSeeds() bool
	// ResolveSeeds, AskEntryNodes and Sweep perform the actions of package control, and block until they end.
	ResolveSeeds(ctx context.Context, onFound func(wire.Contact))
	AskEntryNodes() []wire.Contact
	Sweep(ctx context.Context, isStable bool) []wire.Contact
	// CloseIdleConnections closes those to entry nodes.
	CloseIdleConnections()
}

// NewEndpointRoutes returns the routes of a program that asks only nodes, from an endpoint that stays open.
func NewEndpointRoutes(endpoint *transport.Endpoint) Routes {
	return Routes{OpenEndpoint: func() (Endpoint, error) {
		return Endpoint{endpoint, context.Background(), func() {}}, nil
	}}
}

// GetReceipts returns the counters of the routes.
func (r Routes) GetReceipts() (receipts control.Receipts) {
	if r.Counters != nil {
		receipts.DatagramBytes = r.Counters.ReceivedBytes.Load()
		receipts.ConclusiveCount = r.Counters.ConclusiveReplies.Load()
	}
	if r.Entries != nil {
		receipts.EntryBytes = r.Entries.ReceivedBytes.Load()
	}
	return receipts
}

// link implements control.Link.
type link struct{ *driver }

func (l link) GetReceipts() control.Receipts {
	receipts := l.routes.GetReceipts()
	receipts.BurstHeaderCount = l.fetcher.burstHeaderCount.Load()
	return receipts
}

func (l link) CountPayloadBytes() uint64 { return l.receivedSize.Load() }

func (l link) WasQueuedSince(start time.Time) bool {
	if o := l.getEntryOperation(control.EntryPiece); o != nil && (o.query == nil || o.admissionTime.After(start)) {
		return true
	}
	return l.nodePiece != nil && l.nodePiece.download.wasQueuedSince(start)
}

func (l link) WasFullSince(answerTime time.Time) bool {
	pacer := &l.fetcher.pacer
	// Beside downloads, a referral of one datagram can arrive while every longer reply of a holder is dropped.
	hadBacklog := pacer.hadBacklogSince(l.startTime.Add(-maxBacklogTime))
	return l.nodePiece != nil && (pacer.wasLinkFullSince(answerTime) || hadBacklog)
}

func (l link) AwaitsAnswers() bool { return l.nodePiece == nil || l.nodePiece.awaitsAnswers }

func (l link) IsMeshOverloaded() bool {
	return l.nodePiece != nil && l.nodePiece.lookup.IsOverloaded(time.Now())
}

func (l link) NeedsSeeds() bool { return l.routes.Bootstrap.NeedsSeeds() }

func (l link) HasEntryConnection() bool {
	o := l.getEntryOperation(control.EntryPiece)
	return o != nil && o.query != nil && o.query.HasConnection()
}

func (l link) GetEntryDeadline(search control.Search) time.Time {
	if o := l.getEntryOperation(search); o != nil && o.query != nil {
		return o.query.GetDeadline()
	}
	return time.Time{}
}

func (l link) AreEntriesUnreachable(start time.Time) bool {
	return l.routes.Entries.IsUnreachable(start)
}

func (l link) ExplainFailure(cause error) error {
	entries := l.getEntryOperation(control.EntryPiece)
	nodes := l.nodePiece
	switch {
	case nodes == nil && entries == nil:
		return fmt.Errorf("%w: %w", ErrUnavailable, cause)
	case nodes == nil:
		return entries.explainFailure(cause)
	}
	err := nodes.explainRejections(fmt.Errorf("%w: %w", nodes.lookup.ExplainFailure(time.Now()), cause))
	if entries != nil {
		return fmt.Errorf("%w; over HTTPS: %w", err, entries.explainFailure(cause))
	}
	return err
}
