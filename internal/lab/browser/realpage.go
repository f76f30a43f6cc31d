package browser

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/httpio"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// RealPage is one load of page.html in a browser. The page polls for commands
// and posts each piece back, over a loopback that its link does not cover.
type RealPage struct {
	process  *process
	commands chan command
	closed   chan struct{}
	// results maps the ID of a command to a chan fetchResult.
	results                     sync.Map
	lastCommandID               atomic.Uint64
	rejectedCount, sessionCount atomic.Uint64
}

// command is a fetch, or the order to load the next page.
type command struct {
	ID        uint64 `json:"id"`
	Kind      string `json:"kind"`
	Reference any    `json:"reference"`
	NextURL   string `json:"nextUrl"`
}

type fetchResult struct {
	ID, Number                             uint64
	RejectedCount, OpenedSessionCount      uint64
	Hash                                   ledger.Hash
	Finalized, IsAbsent, IsNotYetAvailable bool
	Error                                  string
	// PartSizes divides the posted bytes into the header, body and receipts of block.
	PartSizes [3]int64
	block     ledger.Block
}

// Fetch calls fetchPiece of the SDK, by number or hash.
func (p *RealPage) Fetch(ctx context.Context, kind content.Kind, reference content.Reference) (*content.Piece, error) {
	sent, results := command{ID: p.lastCommandID.Add(1), Kind: kind.String(), Reference: reference.String()}, make(chan fetchResult, 1)
	if number, isByNumber := reference.Number(); isByNumber {
		sent.Reference = number
	}
	p.results.Store(sent.ID, results)
	for commands := p.commands; ; commands = nil {
		select {
		case commands <- sent:
		case result := <-results:
			return result.buildPiece()
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", client.ErrUnavailable, ctx.Err())
		}
	}
}

// FetchItem fails, because the page's script has no command for items.
func (p *RealPage) FetchItem(context.Context, content.Reference, uint64) (*content.Piece, error) {
	return nil, fmt.Errorf("items in a real browser: %w", errors.ErrUnsupported)
}

func (r fetchResult) buildPiece() (*content.Piece, error) {
	switch {
	case r.IsAbsent:
		return nil, errAbsent
	case r.IsNotYetAvailable:
		return nil, client.ErrNotYetAvailable
	case r.Error != "":
		return nil, fmt.Errorf("%w: %s", client.ErrUnavailable, r.Error)
	}
	return &content.Piece{Number: r.Number, Hash: r.Hash, Finalized: r.Finalized, Block: r.block}, nil
}

func (p *RealPage) serveCommand(writer http.ResponseWriter, request *http.Request) {
	select {
	case next := <-p.commands:
		httpio.WriteJSON(writer, http.StatusOK, next)
	case <-p.closed:
		httpio.WriteJSON(writer, http.StatusOK, command{NextURL: p.process.allocatePageURL()})
	case <-request.Context().Done():
	}
}

func (p *RealPage) receiveResult(_ http.ResponseWriter, request *http.Request) {
	var result fetchResult
	err := json.Unmarshal([]byte(request.URL.Query().Get("description")), &result)
	for index, part := range []*[]byte{&result.block.Header, &result.block.Body, &result.block.Receipts} {
		if err == nil {
			*part, err = io.ReadAll(io.LimitReader(request.Body, result.PartSizes[index]))
		}
	}
	if err != nil {
		result.Error = "read the page's result: " + err.Error()
	}
	p.rejectedCount.Store(max(result.RejectedCount, p.rejectedCount.Load()))
	p.sessionCount.Store(result.OpenedSessionCount)
	if results, exists := p.results.LoadAndDelete(result.ID); exists {
		results.(chan fetchResult) <- result
	}
}

// GetStats counts only rejected replies, because the page's link counts its bytes.
func (p *RealPage) GetStats() client.Stats {
	return client.Stats{RejectedCount: p.rejectedCount.Load()}
}

// CountOpenedSessions implements Page.
func (p *RealPage) CountOpenedSessions() uint64 { return p.sessionCount.Load() }

// Close makes the browser load its next page. Call it once.
func (p *RealPage) Close() error {
	close(p.closed)
	return nil
}
