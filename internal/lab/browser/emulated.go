// Package browser provides the browser clients of a replay: pages that Go
// emulates by the thousand, and pages of a real Chromium or Firefox with the
// TypeScript SDK. Both use real HTTPS and WebTransport, and are safe for
// concurrent use.
package browser

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/network"
)

// Page is an *EmulatedPage or a *RealPage.
type Page interface {
	// CountOpenedSessions returns the number of WebTransport handshakes that have succeeded.
	CountOpenedSessions() uint64
}

// EmulatedPage sends the requests that the SDK would send. It verifies in Go,
// which is faster, and does not judge the age of checkpoints.
type EmulatedPage struct {
	anchor        content.Anchor
	pool          *gatewayclient.Pool
	sessions      *sessionSet
	quorum        *leaseQuorum
	rejectedCount atomic.Uint64
}

// NewEmulatedPage returns a page that uses httpClient for entry nodes, and owns socket for WebTransport.
func NewEmulatedPage(config *network.Config, httpClient *http.Client, socket transport.Socket) *EmulatedPage {
	pool := gatewayclient.NewPool(config.EntryURLs, httpClient)
	for _, entry := range pool.RankPeers() {
		entry.Connection = entryConnection{entry.Connection}
	}
	signers := commitment.NewPolicyTracker(config.Policy(), nil)
	quorum := newLeaseQuorum(signers, pool)
	pool.SendProbe = quorum.sendProbe
	pool.WideProbeCount = wideProbeCount
	anchor := content.TrustLeasedSigners(signers, time.Now)
	return &EmulatedPage{quorum: quorum, anchor: anchor, pool: pool, sessions: newSessionSet(pool, socket)}
}

var errAbsent = errors.Join(client.ErrNotYetAvailable, client.ErrNotFound)

// evidence is what the peers of one fetch have shown.
type evidence struct {
	piece *content.Piece
	// denial is the error that a checkpoint or a proof of absence implies.
	denial error
	// witnesses and unplaced have the URLs of all valid answers, and of those with status 202.
	witnesses, unplaced map[string]bool
}

func newEvidence() *evidence {
	return &evidence{witnesses: map[string]bool{}, unplaced: map[string]bool{}}
}

// Fetch returns one verified piece, by number or hash.
func (p *EmulatedPage) Fetch(ctx context.Context, kind content.Kind, reference content.Reference) (*content.Piece, error) {
	return p.fetchKey(ctx, content.Key{Kind: kind, Reference: reference})
}

// FetchItem returns one verified item, which may be absent.
func (p *EmulatedPage) FetchItem(ctx context.Context, reference content.Reference, index uint64) (*content.Piece, error) {
	return p.fetchKey(ctx, content.Key{Kind: content.KindItem, Reference: reference, Index: index})
}

func (p *EmulatedPage) fetchKey(ctx context.Context, key content.Key) (*content.Piece, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	seen := newEvidence()
	witnesses := newWitnessSet(p, key)
	defer func() { p.sessions.recordFetchEnd(seen.piece != nil || len(seen.witnesses) > 0) }()
	query := gatewayclient.NewPieceQuery(key, p.anchor)
	steps := getStepRecorder(ctx)
	steps.setPiecePath(query.Path)
	query.OnStep, query.ProgressTimeout = p.sessions.openMissing, client.DefaultTimeout
	query.Accept = func(url string, response gatewayclient.Response) (isFinal bool, err error) {
		err = p.acceptResponse(key, url, response, seen)
		witnesses.addWitnesses(seen.witnesses, witnesses.startTime)
		for _, peer := range p.pool.RankPeers() {
			if peer.URL == url && seen.piece != nil {
				steps.recordPiece(peer, p.pool.GetStatus(peer).RoundTrip)
			}
		}
		return seen.piece != nil || seen.denial != nil || len(seen.unplaced) >= witnessCount, err
	}
	leaseSize := p.quorum.signers.GetPolicy().Lease.Size()
	p.quorum.askCandidates(ctx, false)
	witnesses.askEarly(ctx, 0)
	onEstimate := func(remaining time.Duration) { witnesses.askEarly(ctx, remaining) }
	err := p.pool.RunQuery(withPayloadQuery(ctx, key.Kind, onEstimate), query)
	if seen.denial != nil {
		err = witnesses.runQuery(ctx, witnessCount)
	}
	if err == nil && (seen.piece == nil || seen.piece.Number >= leaseSize) {
		err = p.quorum.holdOutcome(ctx)
	}
	if _, isByNumber := key.Reference.Number(); err == nil && isByNumber && seen.piece != nil && !seen.piece.Finalized {
		witnesses.waitForWitnesses(ctx)
		err = ctx.Err()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrUnavailable, err)
	} else if seen.piece == nil {
		return nil, cmp.Or(seen.denial, client.ErrNotYetAvailable)
	}
	return seen.piece, nil
}

func (p *EmulatedPage) acceptResponse(key content.Key, url string, response gatewayclient.Response, seen *evidence) error {
	if err := p.verifyResponse(key, response, seen); err != nil {
		p.rejectedCount.Add(1)
		return err
	}
	if seen.witnesses[url] = true; response.Status == http.StatusAccepted {
		seen.unplaced[url] = true
	}
	return nil
}

func (p *EmulatedPage) verifyResponse(key content.Key, response gatewayclient.Response, seen *evidence) error {
	reply, err := content.DecodeReply(response.Body)
	if err != nil {
		return err
	}
	p.quorum.observeEnvelope(&reply.Envelope)
	if response.Status == http.StatusOK {
		seen.piece, err = content.VerifyReply(p.anchor, key, reply)
		return err
	}
	verified, err := content.VerifyEnvelope(p.anchor, key, &reply.Envelope)
	if err != nil {
		return err
	}
	if number, isByNumber := key.Reference.Number(); verified.AbsenceProof != nil {
		seen.denial = errAbsent
	} else if isByNumber && verified.Checkpoint != nil && number >= verified.Checkpoint.CommittedCount() {
		seen.denial = client.ErrNotYetAvailable
	}
	return nil
}

// GetStats counts only rejected replies, because the page's link counts its bytes.
func (p *EmulatedPage) GetStats() client.Stats {
	return client.Stats{RejectedCount: p.rejectedCount.Load()}
}

// CountOpenedSessions implements Page.
func (p *EmulatedPage) CountOpenedSessions() uint64 { return p.sessions.openedCount.Load() }

// Close ends the page's sessions.
func (p *EmulatedPage) Close() error { return p.sessions.close() }
