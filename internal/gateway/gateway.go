// Package gateway serves self-contained replies to browsers, over HTTP and over
// WebTransport on the node's UDP port. The node fetches on the browser's behalf,
// and the browser verifies everything itself.
//
// # Protocol
//
// A request is a path, and a response is a status code and a body:
//
//	/v1/KIND/NUMBER, /v1/KIND/0xHASH   an encoded content.Reply
//	/v1/checkpoint                     a content.Reply with only the checkpoint
//	/v1/peers                          JSON: a list of Peer
//	/v1/copies/0xHASH                  JSON: a list of Copy
//
// A fetch that yields no piece has status 202 (not yet available), 404 (the owners
// lack the hash) or 504 (unavailable), and the body of /v1/checkpoint. For a block
// of a fork that the node does not know, the body of status 504 also has the proven
// header. The statuses 400 and 429 have a text body.
//
// Over HTTP a request is a GET. A WebTransport session is opened at SessionPath,
// and each request takes one bidirectional stream. Integers are big-endian:
//
//	client: path length u32 | path
//	server: status u16 | body length u32 | body
//
// # Concurrency
//
// A Gateway is safe for concurrent use. It runs no goroutine or timer while idle.
package gateway

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/webtransport-go"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/transport"
)

const (
	// fetchTimeout covers the rounds after which a hash counts as absent, and a
	// piece of several megabytes from slow holders.
	fetchTimeout = 20 * time.Second

	replyContentType = "application/vnd.nuvola.reply"
)

// Backend is what a node provides to its gateway. Survey implements the last two methods.
type Backend interface {
	// FetchReply returns the reply for key, whose reference is a number or a hash.
	// Its errors are those of package fetch.
	FetchReply(ctx context.Context, key content.Key) (*content.Reply, error)
	// GetCheckpoint returns the node's encoded checkpoint, or nil if it has none.
	GetCheckpoint() []byte
	// ListPeers returns some other nodes that accept WebTransport sessions.
	ListPeers(ctx context.Context) []Peer
	// ListCopies returns what the nodes closest to id say about holding it.
	ListCopies(ctx context.Context, id content.ID) []Copy
}

// Config configures a Gateway.
type Config struct {
	Backend Backend
	// PrivateKey is the node key, from which the certificates are derived.
	PrivateKey ed25519.PrivateKey
	// Throttle paces responses. It may be nil.
	Throttle transport.Throttle
}

// Gateway implements http.Handler and transport.SecondaryProtocol.
type Gateway struct {
	// RequestCount counts all requests, and LimitedCount those that a limit refused.
	RequestCount, LimitedCount atomic.Uint64

	config       Config
	limits       *limits
	certificates certificateCache
	getServer    func() *webtransport.Server
}

// New returns a gateway. Its sessions end when their QUIC transport closes.
func New(config Config) *Gateway {
	g := &Gateway{config: config, limits: newLimits()}
	g.certificates.seed = config.PrivateKey.Seed()
	g.getServer = sync.OnceValue(g.newWebTransportServer)
	return g
}

type response struct {
	status      int
	contentType string
	body        []byte
}

func newTextResponse(status int, text string) response {
	return response{status, "text/plain; charset=utf-8", []byte(text + "\n")}
}

func newJSONResponse[T any](values []T) response {
	body, _ := json.Marshal(append([]T{}, values...)) // Peer and Copy always encode.
	return response{http.StatusOK, "application/json", body}
}

// serveRequest answers path within the limits, and passes the response to send.
func (g *Gateway) serveRequest(ctx context.Context, client netip.Addr, path string, send func(response)) {
	g.RequestCount.Add(1)
	if !g.limits.admitRequest(client, time.Now()) {
		send(g.refuseRequest())
		return
	}
	defer g.limits.releaseRequest(client)
	result := g.routeRequest(ctx, path)
	size := min(int64(len(result.body)), maxReservedBytes)
	if !g.limits.bufferedBytes.TryAcquire(size) {
		send(g.refuseRequest())
		return
	}
	defer g.limits.bufferedBytes.Release(size)
	send(result)
}

func (g *Gateway) refuseRequest() response {
	g.LimitedCount.Add(1)
	return newTextResponse(http.StatusTooManyRequests, "request limit exceeded: retry later or use another node")
}

func (g *Gateway) routeRequest(ctx context.Context, path string) response {
	if len(path) > maxPathSize {
		return newTextResponse(http.StatusBadRequest, fmt.Sprintf("path has %d bytes, limit is %d", len(path), maxPathSize))
	}
	resource, hasVersion := strings.CutPrefix(path, "/v1/")
	name, argument, hasArgument := strings.Cut(resource, "/")
	switch {
	case hasVersion && resource == "checkpoint":
		return g.newCheckpointResponse(http.StatusOK)
	case hasVersion && resource == "peers":
		return newJSONResponse(g.config.Backend.ListPeers(ctx))
	case !hasVersion || !hasArgument:
		return newTextResponse(http.StatusBadRequest, fmt.Sprintf(
			"unknown path %.80q: expected /v1/KIND/BLOCK, /v1/checkpoint, /v1/peers or /v1/copies/HASH", path))
	}
	reference, err := content.ParseReference(argument)
	if err != nil {
		return newTextResponse(http.StatusBadRequest, err.Error())
	}
	if name == "copies" {
		return g.listCopies(ctx, reference)
	}
	kind, err := content.ParseKind(name)
	if err != nil {
		return newTextResponse(http.StatusBadRequest, err.Error())
	}
	return g.fetchPiece(ctx, content.Key{Kind: kind, Reference: reference})
}

func (g *Gateway) listCopies(ctx context.Context, reference content.Reference) response {
	hash, isByHash := reference.Hash()
	if !isByHash {
		return newTextResponse(http.StatusBadRequest, fmt.Sprintf("block reference is %v, expected a hash", reference))
	}
	if !g.limits.surveys.Allow() {
		return g.refuseRequest()
	}
	return newJSONResponse(g.config.Backend.ListCopies(ctx, content.BlockID(hash)))
}

func (g *Gateway) fetchPiece(ctx context.Context, key content.Key) response {
	if key.Reference.IsLatest() {
		return newTextResponse(http.StatusBadRequest, "one node cannot prove which block is latest: compare /v1/checkpoint of several nodes")
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	var upgrade *fetch.UpgradeError
	switch reply, err := g.config.Backend.FetchReply(ctx, key); {
	case err == nil:
		return response{http.StatusOK, replyContentType, reply.Encode()}
	case errors.As(err, &upgrade):
		return response{http.StatusGatewayTimeout, replyContentType, (&content.Reply{Envelope: upgrade.Envelope}).Encode()}
	case errors.Is(err, fetch.ErrNotYetAvailable):
		return g.newCheckpointResponse(http.StatusAccepted)
	case errors.Is(err, fetch.ErrNotFound):
		return g.newCheckpointResponse(http.StatusNotFound)
	default:
		return g.newCheckpointResponse(http.StatusGatewayTimeout)
	}
}

func (g *Gateway) newCheckpointResponse(status int) response {
	reply := content.Reply{Envelope: content.Envelope{Checkpoint: g.config.Backend.GetCheckpoint()}}
	return response{status, replyContentType, reply.Encode()}
}
