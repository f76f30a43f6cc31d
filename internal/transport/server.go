package transport

import (
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// tokenPeriod is how often tokens change. A token is valid in its own period and the next.
	tokenPeriod = 30 * time.Minute
	// maxBatchFragments keeps a batch below the size of one UDP packet, as segmentation offload requires.
	maxBatchFragments = 48
)

// Handler answers the requests that reach a node.
type Handler interface {
	// HandleRequest runs on the read goroutine and must not block. It may
	// reply later, from any goroutine.
	HandleRequest(request *Request)
	// HandleStream runs on its own goroutine. The stream is closed when it returns.
	HandleStream(request wire.Request, stream Stream)
}

// Replier sends the reply to one request.
type Replier interface {
	// Reply sends a whole reply, which is a pointer to a wire message.
	Reply(message any)
	// ReplyFragments sends data as the fragments from firstIndex on of a reply
	// that has fragmentCount fragments in all.
	ReplyFragments(firstIndex, fragmentCount int, data []byte)
	// RequireValidation asks the requester to repeat the request with a token.
	RequireValidation()
}

// Request is a decoded request datagram.
type Request struct {
	Replier
	Message wire.Request
	From    netip.AddrPort
	// IsValidated is true if the requester has shown that it receives at From,
	// and the request is no replay.
	IsValidated bool
	// ReplyLimit is the largest reply that needs no further round trip.
	ReplyLimit int
}

// ReplyBusy tells the requester that the node has no capacity for the request.
// A requester without a valid token is asked for one instead.
func (r *Request) ReplyBusy() {
	r.ReplyFragments(busyIndex, 0, nil)
}

type server struct {
	endpoint     *Endpoint
	handler      Handler
	keys         *keyPair
	limiter      *AddressLimiter
	tokenSecret  [16]byte
	noncePrefix  [nonceSize - 8]byte
	nonceCounter atomic.Uint64

	// Only the read goroutine uses these.
	sessions     *simplelru.LRU[ephemeralKey, *responderSession]
	sessionCount uint64
}

// responderSession is a responder's state for one requester.
type responderSession struct {
	key sessionKey
	// serial is part of the session's tokens, so they become invalid when usedIDs is evicted.
	serial  uint64
	usedIDs replayWindow
}

// Serve passes the request datagrams that are encrypted to privateKey, and
// that limiter admits, to handler.
func (e *Endpoint) Serve(privateKey ed25519.PrivateKey, limiter *AddressLimiter, handler Handler) error {
	s := &server{
		endpoint: e, handler: handler, keys: convertPrivateKey(privateKey), limiter: limiter,
		sessions: newLRU[ephemeralKey, *responderSession](sessionCacheSize),
	}
	// A request can be replayed after a restart, so nonces start at a random value.
	var firstNonce [nonceSize]byte
	_, _ = rand.Read(firstNonce[:])
	_, _ = rand.Read(s.tokenSecret[:])
	firstNonce[0] |= 1
	s.nonceCounter.Store(binary.BigEndian.Uint64(firstNonce[copy(s.noncePrefix[:], firstNonce[:]):]))
	if !e.server.CompareAndSwap(nil, s) {
		return errors.New("the endpoint already has a handler")
	}
	return nil
}

// receiveRequest reports whether the datagram was well formed.
func (s *server) receiveRequest(datagram []byte, from netip.AddrPort) bool {
	header, ok := parseRequestHeader(datagram)
	if !ok || header.network != networkPrefix(s.endpoint.networkID[:]) {
		return false
	}
	now := time.Now()
	if !s.limiter.Allow(from.Addr(), now) {
		s.endpoint.counters.DroppedRequests.Add(1)
		return true
	}
	session, isCached := s.sessions.Get(header.key)
	if !isCached {
		key, err := s.keys.deriveResponderKey(header.key, s.endpoint.networkID)
		if err != nil {
			return false
		}
		s.sessionCount++
		session = &responderSession{key: key, serial: s.sessionCount}
	}
	aead := session.key.newAEAD()
	presentedToken, body, ok := openRequest(aead, header, datagram)
	if !ok {
		return false
	}
	if !isCached {
		s.sessions.Add(header.key, session)
	}
	message, err := wire.DecodeRequest(body)
	if err != nil {
		return false
	}
	currentToken := s.computeToken(session, from, now)
	hasValidToken := presentedToken.isEqual(currentToken) || presentedToken.isEqual(s.computeToken(session, from, now.Add(-tokenPeriod)))
	if hasValidToken && session.usedIDs.containsID(header.requestID) {
		return true // A reply to a duplicate would make the requester abandon the original.
	}
	// One allocation holds the request and its repliers.
	state := &struct {
		request     Request
		replier     replier
		unvalidated unvalidatedReplier
	}{replier: replier{server: s, aead: aead, requestID: header.requestID, token: currentToken, to: from}}
	request := &state.request
	*request = Request{Replier: &state.replier, Message: message, From: from, ReplyLimit: computeReplyLimit(len(datagram))}
	if hasValidToken && session.usedIDs.addID(header.requestID) {
		request.IsValidated, request.ReplyLimit = true, MaxMessageSize
	} else {
		state.unvalidated = unvalidatedReplier{Replier: request.Replier, limit: request.ReplyLimit}
		request.Replier = &state.unvalidated
	}
	s.endpoint.counters.ReceivedRequests.Add(1)
	s.handler.HandleRequest(request)
	return true
}

func (t token) isEqual(other token) bool {
	return subtle.ConstantTimeCompare(t[:], other[:]) == 1
}

// computeToken hashes a fixed-length input, so a keyed SHA-256 is a sound MAC.
func (s *server) computeToken(session *responderSession, address netip.AddrPort, now time.Time) token {
	ip := address.Addr().As16()
	input := append(make([]byte, 0, sha256.BlockSize), s.tokenSecret[:]...)
	input = binary.BigEndian.AppendUint64(input, session.serial)
	input = append(input, ip[:]...)
	input = binary.BigEndian.AppendUint16(input, address.Port())
	input = binary.BigEndian.AppendUint64(input, uint64(now.UnixNano()/int64(tokenPeriod)))
	digest := sha256.Sum256(input)
	return token(digest[:])
}

func (s *server) takeNonce() (nonce [nonceSize]byte) {
	binary.BigEndian.PutUint64(nonce[copy(nonce[:], s.noncePrefix[:]):], s.nonceCounter.Add(1))
	return nonce
}

type replier struct {
	server    *server
	aead      cipher.AEAD
	requestID uint64
	token     token
	to        netip.AddrPort
}

func (r *replier) Reply(message any) {
	replyWithMessage(r, message)
}

func replyWithMessage(r Replier, message any) {
	data := wire.Encode(message)
	r.ReplyFragments(0, CountFragments(len(data)), data)
}

func (r *replier) RequireValidation() {
	r.ReplyFragments(0, 0, nil)
}

func (r *replier) ReplyFragments(firstIndex, fragmentCount int, data []byte) {
	buffer := batchBuffers.Get().(*[batchBufferSize]byte)
	defer batchBuffers.Put(buffer)
	batch := buffer[:0]
	for index, count := 0, CountFragments(len(data)); index < count; index++ {
		fragment := Fragment{firstIndex + index, fragmentCount, data[index*FragmentSize : min(len(data), (index+1)*FragmentSize)]}
		batch = appendReply(batch, r.aead, r.requestID, r.server.takeNonce(), r.token, fragment)
		if index == count-1 || len(batch) == maxBatchFragments*MaxDatagramSize {
			_ = r.server.endpoint.sendDatagrams(batch, MaxDatagramSize, r.to)
			batch = buffer[:0]
		}
	}
}

// unvalidatedReplier enforces the amplification limit: it sends one reply,
// and only if that reply is complete and within the limit.
type unvalidatedReplier struct {
	Replier
	limit      int
	hasReplied atomic.Bool
}

func (r *unvalidatedReplier) Reply(message any) {
	replyWithMessage(r, message)
}

func (r *unvalidatedReplier) ReplyFragments(firstIndex, fragmentCount int, data []byte) {
	switch {
	case r.hasReplied.Swap(true):
	case len(data) > r.limit || fragmentCount != CountFragments(len(data)):
		r.RequireValidation()
	default:
		r.Replier.ReplyFragments(firstIndex, fragmentCount, data)
	}
}
