// Package gateway serves self-contained replies to browsers, over HTTP and over
// WebTransport on the node's UDP port. The node fetches on the browser's behalf,
// and the browser verifies everything itself.
//
// # Protocol
//
// A request is a path, and a response is a status code and a body:
//
//	/v1/KIND/NUMBER, /v1/KIND/0xHASH   an encoded content.Reply
//	/v1/KIND/BLOCK/from/INDEX          the same, without the segments before INDEX
//	/v1/stripe/KIND/BLOCK/FIRST/STEP   the chunks FIRST, FIRST+STEP and so on of a payload that the node holds
//	/v1/item/BLOCK/INDEX               a content.Reply with one transaction and its receipt
//	/v1/bucket/BLOCK/QUERY             a content.Reply with buckets of the transaction index
//	/v1/runs/FIRST/END/MAX_LEVEL       a content.Reply with the RLP list of the roots that answer a wire.ListRuns
//	/v1/page/RUN/PAGE/PREFIX           a content.Reply with the proof of a bucket of a stored run
//	/v1/checkpoint                     a content.Reply with only the checkpoint
//	/v1/head/TIME                      a content.Reply with the last committed header
//	/v1/lease/KNOWN_VERSION            the same as /v1/checkpoint, with the lease as payload if it is higher
//	/v1/rotations/0xSET_ID             the encoded rotations from that signer set on
//	/v1/ping                           an empty body
//	/v1/peers                          JSON: a list of Peer
//	/v1/copies/0xHASH                  JSON: a list of Copy
//
// A fetch that yields no piece has status 202 (not yet available), 404 (no block
// has the hash) or 504 (unavailable), and the body of /v1/checkpoint. That of 404 also
// has the absence proof, and so has that of 504 if the checkpoint is stale. For a block
// of a fork that the node does not know, the body of status 504 also has the proven
// header. The statuses 400 and 429 have a text body. Segments are sent as the node
// verifies them, so a fetch that fails midway leaves the body shorter than its length.
//
// RUN is LEVEL/FIRST/TRIE_ROOT, and that root and the two encoded prefixes are hexadecimal without 0x. The envelopes
// of /v1/runs and /v1/page have no checkpoint. Status 404 means that the nodes next to the page lack it.
//
// The envelope of every content.Reply has the version of the node's lease.
//
// Status 429 means that the node is busy. A client does not ask it again before
// Retry-After, which is 1 s where a transport has no headers. A node that is
// overloaded, or whose lookups are mostly late, gives it instead of starting a lookup.
//
// /v1/head is a long poll. It waits for a checkpoint that is dated after TIME, in
// Unix milliseconds, and has status 202 after 25 s without one. All clients that
// follow the head send the same path, so a cache can merge their requests.
//
// Over HTTP a request is a GET. A final block may be cached for a day, and a pending
// block, the checkpoint, the head and the ping for a second. Appending /nonce/TEXT
// to any path bypasses caches, even those that ignore headers and query strings.
//
// If TEXT starts with "checkpoint", /v1/rotations gives a content.Reply with the checkpoint,
// whose payload is the rotations. Earlier releases ignore TEXT, so one request serves both.
//
// If TEXT starts with "refer", a request for a whole body, receipts or block may have status 300.
// The body is then a Referral in JSON, and the client joins the payload from the stripes of its
// holders. A chunk has ChunkSize bytes. A stripe has status 404 and a text body if the node lacks the piece.
//
// Some proxies replace the bodies of statuses 404 and 504. If TEXT starts with "wrapped", those
// responses have status 203 over HTTP, and the header Nuvola-Status has the real one.
//
// A WebTransport session is opened at SessionPath, and each request takes one
// bidirectional stream. Integers are big-endian:
//
//	client: path length u32 | path
//	server: status u16 | body length u32 | body
//
// With ?request=PATH after SessionPath, the node answers PATH on a unidirectional
// stream as soon as the session opens, which saves a round trip.
//
// # Concurrency
//
// A Gateway is safe for concurrent use. It runs no goroutine or timer while idle.
package gateway

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/quic-go/webtransport-go"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
)

// ErrOverloaded is the error of a fetch that has started no lookup, because the node or the mesh is overloaded.
var ErrOverloaded = errors.New("the node or the mesh is overloaded")

// Backend is what a node provides to its gateway. Survey implements the last two methods.
type Backend interface {
	// FetchReply returns the reply for key, whose reference is a number or a hash. It may
	// call onSegment as fetch.Request describes, and its errors are ErrOverloaded and those of package fetch.
	FetchReply(ctx context.Context, key content.Key, onSegment func(fetch.Segment)) (*content.Reply, error)
	// GetState returns the node's commitment state.
	GetState() *commitment.State
	// ListPeers returns some other nodes that accept WebTransport sessions.
	ListPeers(ctx context.Context) []Peer
	// ListCopies returns what the nodes closest to id say about holding it.
	ListCopies(ctx context.Context, id content.ID) []Copy
}

// Config configures a Gateway.
type Config struct {
	Backend Backend
	// BuildLocalReply returns the reply for a piece that the node itself has encoded, or nil. It may be nil.
	BuildLocalReply func(content.Key) *content.Reply
	// FindHolders is Survey.FindHolders with the node's own seeds. It may be nil, and requires BuildLocalReply.
	FindHolders func(context.Context, content.Key) (holders []Holder, payloadSize int)
	// StoredRuns may be nil.
	StoredRuns StoredRuns
	// PrivateKey is the node key, from which the certificates are derived.
	PrivateKey ed25519.PrivateKey
	// Signers has the lease and the rotations to serve. It may be nil.
	Signers *commitment.PolicyTracker
	// BroadcastThrottle paces heads, which must arrive even under overload, and Throttle paces other responses. Either may be nil.
	Throttle, BroadcastThrottle transport.Throttle
	// IsUplinkBusy reports whether Throttle has no room for another payload. It may be nil.
	IsUplinkBusy func() bool
	// IsCaughtUp reports whether the node's checkpoint and rotations are those of its peers. It may be nil.
	IsCaughtUp func() bool
	// Meter rations responses as wallet reads. It may be nil.
	Meter *uplink.Meter
	// TrustedProxies may name their client in X-Forwarded-For, as loopback and private addresses always may.
	TrustedProxies []netip.Prefix
	// CacheSize bounds the bytes of the cached pieces. 0 means DefaultCacheSize.
	CacheSize int
	// IsHTTPUnpaced leaves HTTP responses to TCP's congestion control, without the throttles.
	IsHTTPUnpaced bool
}

// Gateway implements http.Handler and quicstream.SecondaryProtocol.
type Gateway struct {
	// RequestCount counts all requests, and LimitedCount those that a limit refused.
	RequestCount, LimitedCount atomic.Uint64

	config       Config
	limits       *limits
	pieces       *pieceSource
	heads        *headFeed
	certificates certificateCache
	getServer    func() *webtransport.Server
}

// New returns a gateway. Its sessions end when their QUIC transport closes.
func New(config Config) *Gateway {
	g := &Gateway{config: config, limits: newLimits()}
	g.pieces = newPieceSource(&g.config, g.limits)
	g.heads = newHeadFeed(g.pieces)
	g.certificates.seed = config.PrivateKey.Seed()
	g.getServer = sync.OnceValue(g.newWebTransportServer)
	return g
}

// serveRequest answers path within the limits, and passes the response to send.
func (g *Gateway) serveRequest(ctx context.Context, client netip.Addr, path string, send func(response)) {
	g.RequestCount.Add(1)
	slots := g.limits.openRequests
	if strings.HasPrefix(path, "/v1/head/") {
		slots = g.limits.longPolls
	}
	if !g.config.Meter.AdmitRead(true) || !slots.tryAcquire(client, 1) {
		send(g.refuseRequest())
		return
	}
	defer slots.release(client, 1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := g.routeRequest(ctx, client, path)
	if size := min(max(result.size, minReservedBytes), maxReservedBytes); !result.isBroadcast {
		if !g.limits.bufferedBytes.tryAcquire(client, size) {
			send(g.refuseRequest())
			return
		}
		defer g.limits.bufferedBytes.release(client, size)
	}
	g.config.Meter.ChargeRead(true, result.size)
	send(result)
}

func (g *Gateway) isUplinkBusy() bool { return g.config.IsUplinkBusy != nil && g.config.IsUplinkBusy() }

func (g *Gateway) refuseRequest() response {
	g.LimitedCount.Add(1)
	return newTextResponse(http.StatusTooManyRequests, "request limit exceeded: retry later or use another node")
}

func (g *Gateway) routeRequest(ctx context.Context, client netip.Addr, path string) response {
	if len(path) > maxPathSize {
		return newTextResponse(http.StatusBadRequest, fmt.Sprintf("path has %d bytes, limit is %d", len(path), maxPathSize))
	}
	path, nonce, hasNonce := strings.Cut(path, "/nonce/")
	result, err := g.findResource(ctx, client, path, nonce)
	if err != nil {
		return newTextResponse(http.StatusBadRequest, err.Error())
	}
	if result.envelope != nil {
		result.prependEnvelope(g.getCurrentLease().GetVersion())
	}
	if hasNonce {
		result.cacheControl = cacheNever
	}
	return result
}

// findResource returns an error if path is malformed.
func (g *Gateway) findResource(ctx context.Context, client netip.Addr, path, nonce string) (response, error) {
	resource, hasVersion := strings.CutPrefix(path, "/v1/")
	name, argument, hasArgument := strings.Cut(resource, "/")
	switch {
	case path == "/v1/ping":
		return newResponse(http.StatusOK, replyContentType, cacheBriefly, nil), nil
	case (name == "checkpoint" || name == "head" || name == "lease" || name == "rotations") && g.config.IsCaughtUp != nil && !g.config.IsCaughtUp():
		return newTextResponse(http.StatusTooManyRequests, "the node is catching up with its peers: retry later or use another node"), nil
	case path == "/v1/checkpoint":
		return g.newCheckpointResponse(http.StatusOK, cacheBriefly), nil
	case path == "/v1/peers":
		return newJSONResponse(g.config.Backend.ListPeers(ctx)), nil
	case !hasVersion || !hasArgument:
		return response{}, fmt.Errorf("unknown path %.80q: expected /v1/KIND/BLOCK, /v1/item/BLOCK/INDEX, /v1/checkpoint, /v1/head/TIME, /v1/lease/VERSION, /v1/rotations/SET_ID, /v1/ping, /v1/peers or /v1/copies/HASH", path)
	case name == "head":
		return g.waitForHead(ctx, argument)
	case name == "lease":
		return g.serveLease(argument)
	case name == "rotations":
		return g.listRotations(argument, strings.HasPrefix(nonce, "checkpoint"))
	case name == "stripe":
		return g.serveStripe(client, argument)
	case name == "runs" && g.config.StoredRuns != nil:
		return g.listRuns(argument)
	case name == "page" && g.config.StoredRuns != nil:
		return g.servePage(ctx, client, argument)
	case name == "copies":
		return g.listCopies(ctx, argument)
	}
	key, firstIndex, err := parsePiecePath(name, argument)
	if err != nil {
		return response{}, err
	}
	acceptsReferral := firstIndex == 0 && strings.HasPrefix(nonce, ReferralNonce)
	return g.fetchPiece(ctx, client, key, firstIndex, acceptsReferral), nil
}

func parsePiecePath(kind, argument string) (key content.Key, firstIndex int, err error) {
	for _, derived := range []content.Kind{content.KindItem, content.KindBucket} {
		if kind == derived.String() {
			key, err = parseDerivedPath(derived, argument)
			return key, 0, err
		}
	}
	block, index, hasIndex := strings.Cut(argument, "/from/")
	if firstIndex, err = strconv.Atoi(index); hasIndex && (err != nil || firstIndex < 0) {
		return key, 0, fmt.Errorf("segment index is %q, expected an integer of at least 0", index)
	}
	if key.Reference, err = content.ParseReference(block); err != nil {
		return key, 0, err
	}
	if key.Reference.IsLatest() {
		return key, 0, fmt.Errorf("one node cannot prove which block is %v: compare /v1/checkpoint of several nodes", key.Reference)
	}
	key.Kind, err = content.ParseKind(kind)
	return key, firstIndex, err
}

func (g *Gateway) listCopies(ctx context.Context, block string) (response, error) {
	reference, err := content.ParseReference(block)
	hash, isByHash := reference.Hash()
	if err != nil || !isByHash {
		return response{}, fmt.Errorf("block reference is %q, expected a hash", block)
	}
	if !g.limits.surveys.Allow() {
		return g.refuseRequest(), nil
	}
	return newJSONResponse(g.config.Backend.ListCopies(ctx, content.BlockID(hash))), nil
}

func (g *Gateway) newCheckpointResponse(status int, cacheControl string, payload ...byte) response {
	envelope := new(content.Envelope)
	if checkpoint := g.config.Backend.GetState().Checkpoint(); checkpoint != nil {
		envelope.Checkpoint = checkpoint.Encode()
	}
	return newReplyResponse(status, cacheControl, envelope, payload)
}
