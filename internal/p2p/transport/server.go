package transport

import (
	"crypto/ed25519"
	"errors"
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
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
	// IsValidated is true if the requester has shown that it receives at the IP address of From,
	// and the request is no replay.
	IsValidated bool
	// IsInitial is the requester's claim that no peer has answered its job yet.
	IsInitial bool
	// ReplyLimit is the largest reply that needs no further round trip.
	ReplyLimit int
	// SessionKey is the requester's ephemeral key. Only its owner can send requests with it.
	SessionKey [32]byte
}

// ReplyBusy tells the requester that the node has no capacity for the request.
// A requester without a valid token is asked for one instead.
func (r *Request) ReplyBusy() {
	r.ReplyFragments(busyIndex, 0, nil)
}

type server struct {
	endpoint     *Endpoint
	handler      Handler
	keyPair      keyPair
	limiter      *AddressLimiter
	hostShares   *AddressLimiter
	startTime    time.Time
	replyCounter *replyCounter
	allowances   allowances
	// Only the read goroutine uses these.
	validator     *validator
	requests      requestScheduler
	refusalBuffer [MaxDatagramSize]byte
	// redirector is nil unless the node is a seed.
	redirector *redirector
}

// Serve passes the request datagrams that are encrypted to privateKey, and
// that limiter admits, to handler.
func (e *Endpoint) Serve(privateKey ed25519.PrivateKey, limiter *AddressLimiter, handler Handler) error {
	s := &server{endpoint: e, handler: handler, keyPair: convertPrivateKey(privateKey), limiter: limiter, startTime: time.Now(), validator: newValidator()}
	s.hostShares = NewAddressLimiter(hostRequestRate, hostRequestBurst, false)
	s.allowances.fullTimes = newLRU[netip.Prefix, time.Time](trackedAddressCount)
	s.replyCounter = newReplyCounter(s.startTime)
	if e.seed != nil {
		s.redirector = &redirector{Seed: e.seed, privateKey: privateKey, networkID: e.networkID}
	}
	if !e.server.CompareAndSwap(nil, s) {
		return errors.New("the endpoint already has a handler")
	}
	return nil
}

// queueRequest reports whether the datagram's header was well formed.
func (s *server) queueRequest(datagram []byte, from netip.AddrPort, arrivalTime time.Time) bool {
	header, ok := parseRequestHeader(datagram)
	if !ok || header.network != networkPrefix(s.endpoint.networkID[:]) {
		return false
	}
	now := time.Now()
	if !s.limiter.Allow(from.Addr(), now) {
		s.endpoint.counters.AddDrops(DropRateLimit, 1)
		return true
	}
	isWithinShare := s.hostShares.Allow(from.Addr(), now)
	if isInitialID(header.requestID) && s.shedRequest(header.requestID, datagram, from, isWithinShare, arrivalTime, now) {
		return true
	}
	queued, class := queuedRequests.Get().(*queuedRequest), classHandshake
	queued.length, queued.header, queued.from, queued.arrivalTime = copy(queued.buffer[:], datagram), header, from, arrivalTime
	queued.isWithinShare = isWithinShare
	if header.requestID >= firstPingID {
		class = classPing
	} else if s.validator.sessions.Contains(header.key) {
		class = classEstablished
	}
	if s.requests.addRequest(queued, class, now) {
		s.endpoint.counters.AddDrops(DropQueueFull, 1)
	}
	return true
}

func (s *server) serveNextRequest() {
	now := time.Now()
	shedder := s.endpoint.shedder
	withinShareCount, beyondShareCount := s.requests.dropStale(shedder.isShedding(now), now)
	s.endpoint.counters.AddDrops(DropStale, withinShareCount+beyondShareCount)
	if withinShareCount > 0 {
		shedder.observeDelay(staleDelay, now)
	}
	queued := s.requests.takeRequest(now)
	if queued == nil {
		return
	}
	defer queuedRequests.Put(queued)
	s.endpoint.lateness.addDelay(now.Sub(queued.arrivalTime), now)
	if !s.serveRequest(queued, now) {
		s.endpoint.counters.MalformedMessages.Add(1)
	}
	if endTime := time.Now(); queued.isWithinShare {
		shedder.observeDelay(endTime.Sub(queued.arrivalTime), endTime)
	}
}

// serveRequest reports whether the datagram was well formed.
func (s *server) serveRequest(queued *queuedRequest, now time.Time) bool {
	header, datagram, from := queued.header, queued.buffer[:queued.length], queued.from
	session, sealed := s.decryptRequest(header, datagram)
	if session == nil {
		return false
	}
	message, err := wire.DecodeRequest(sealed.body)
	if err != nil && len(sealed.body) > 0 {
		return false
	}
	isValidated, isDuplicate := s.validator.validateRequest(session, header.sequence, sealed.token, from.Addr(), now)
	if isDuplicate {
		return true // A reply to a duplicate would make the requester abandon the original.
	}
	// One allocation holds the request and its repliers.
	state := &struct {
		request     Request
		replier     replier
		unvalidated unvalidatedReplier
		allowance   allowanceReplier
	}{replier: replier{
		server: s, cipher: replyCipher{session.keys.reply.newAEAD(), header.requestID, header.sequence},
		token: s.validator.issueToken(header.key, from, now), to: from,
	}}
	request := &state.request
	*request = Request{Replier: &state.replier, Message: message, From: from, IsValidated: isValidated, ReplyLimit: MaxMessageSize}
	request.SessionKey = header.key
	request.IsInitial = isInitialID(header.requestID)
	isReceiptCurrent := isValidated && sealed.token.hasReceipt(state.replier.token[receiptOffset:])
	state.replier.needsToken.Store(!isReceiptCurrent)
	switch {
	case !isValidated:
		request.ReplyLimit = computeReplyLimit(len(datagram))
		state.unvalidated = unvalidatedReplier{Replier: request.Replier, limit: request.ReplyLimit}
		request.Replier = &state.unvalidated
	case isReceiptCurrent || sealed.token.hasReceipt(s.validator.computeReceipt(header.key, from, now.Add(-receiptPeriod))):
		s.allowances.repayDebt(&session.debt, from, now)
	default:
		state.allowance = allowanceReplier{replier: &state.replier, debt: &session.debt}
		request.Replier = &state.allowance
		if get, isGet := message.(*wire.Get); isGet && get.Credit > 0 {
			get.Credit = min(get.Credit, s.allowances.getMaxCredit(from.Addr(), now)) // A shorter reply is faster than a retry.
		}
	}
	s.endpoint.counters.AddReceivedRequest(message, sealed.cause)
	if len(sealed.body) == 0 {
		s.replyTime(request, queued.arrivalTime)
	} else {
		s.handler.HandleRequest(request)
	}
	return true
}

// decryptRequest returns a nil session unless the datagram is authentic. Only then does it cache a new session.
func (s *server) decryptRequest(header requestHeader, datagram []byte) (*responderSession, requestContent) {
	session, isCached := s.validator.sessions.Get(header.key)
	if !isCached {
		keys, isValid := s.keyPair.acceptHandshake(header.key, s.endpoint.networkID)
		if !isValid {
			return nil, requestContent{}
		}
		session = &responderSession{keys: keys}
	}
	sealed, ok := openRequest(session.keys.request.newAEAD(), header, datagram)
	if !ok {
		return nil, requestContent{}
	}
	if !isCached {
		s.validator.addSession(header.key, session)
	}
	return session, sealed
}
