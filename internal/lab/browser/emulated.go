// Package browser provides the browser clients of a replay: pages that Go
// emulates by the thousand, and pages of a real Chromium or Firefox with the
// TypeScript SDK. Both use real HTTPS and WebTransport, and are safe for
// concurrent use.
package browser

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/network"
)

// Page is an *EmulatedPage or a *RealPage.
type Page interface {
	// CountOpenedSessions returns the number of WebTransport handshakes that have succeeded.
	CountOpenedSessions() uint64
}

// witnessCount peers must call a block not yet available.
const witnessCount = 3

// EmulatedPage sends the requests that the SDK would send. It verifies in Go,
// which is faster, and does not judge the age of checkpoints.
type EmulatedPage struct {
	anchor        content.Anchor
	pool          *gatewayclient.Pool
	sessions      *sessionSet
	rejectedCount atomic.Uint64
}

// NewEmulatedPage returns a page that uses httpClient for entry nodes, and owns socket for WebTransport.
func NewEmulatedPage(config *network.Config, httpClient *http.Client, socket transport.Socket) *EmulatedPage {
	pool := gatewayclient.NewPool(config.EntryURLs, httpClient)
	return &EmulatedPage{anchor: content.TrustSigners(config.Policy()), pool: pool, sessions: newSessionSet(pool, socket)}
}

var errAbsent = errors.Join(client.ErrNotYetAvailable, client.ErrNotFound)

// Fetch returns one verified piece, by number or hash.
func (p *EmulatedPage) Fetch(ctx context.Context, kind content.Kind, reference content.Reference) (piece *content.Piece, err error) {
	key := content.Key{Kind: kind, Reference: reference}
	query := gatewayclient.NewPieceQuery(key, p.anchor)
	query.OnStep = p.sessions.openMissing
	defer p.sessions.openMissing()
	defer p.sessions.hasEndedQuery.Store(true)
	witnesses, isAbsent := map[string]bool{}, false
	query.Accept = func(url string, response gatewayclient.Response) (isFinal bool, err error) {
		if piece, isAbsent, err = p.verifyResponse(key, response); err != nil {
			p.rejectedCount.Add(1)
		} else if response.Status == http.StatusAccepted {
			witnesses[url] = true
		}
		return piece != nil || isAbsent || len(witnesses) >= witnessCount, err
	}
	switch err := p.pool.RunQuery(ctx, query); {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", client.ErrUnavailable, err)
	case isAbsent:
		return nil, errAbsent
	case piece == nil:
		return nil, client.ErrNotYetAvailable
	}
	return piece, nil
}

// verifyResponse returns no piece for a valid response that has only a checkpoint or a proof of absence.
func (p *EmulatedPage) verifyResponse(key content.Key, response gatewayclient.Response) (piece *content.Piece, isAbsent bool, err error) {
	reply, err := content.DecodeReply(response.Body)
	if err != nil {
		return nil, false, err
	}
	if response.Status == http.StatusOK {
		piece, err = content.VerifyReply(p.anchor, key, reply)
		return piece, false, err
	}
	evidence, err := content.VerifyEnvelope(p.anchor, key, &reply.Envelope)
	return nil, err == nil && evidence.AbsenceProof != nil, err
}

// GetStats counts only rejected replies, because the page's link counts its bytes.
func (p *EmulatedPage) GetStats() client.Stats {
	return client.Stats{RejectedCount: p.rejectedCount.Load()}
}

// CountOpenedSessions implements Page.
func (p *EmulatedPage) CountOpenedSessions() uint64 { return p.sessions.openedCount.Load() }

// Close ends the page's sessions.
func (p *EmulatedPage) Close() error { return p.sessions.close() }
