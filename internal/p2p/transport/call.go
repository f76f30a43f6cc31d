package transport

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// ErrTimeout means that a peer answered none of the attempts of an Exchange.
var ErrTimeout = errors.New("peer did not answer")

// ErrIncompleteReply is an ErrTimeout after some of the peer's datagrams have arrived.
var ErrIncompleteReply = fmt.Errorf("%w completely", ErrTimeout)

// ExchangeTimeouts are the waits after each attempt. The first exceeds an
// intercontinental round trip, and their sum a scheduling stall on a busy host.
var ExchangeTimeouts = []time.Duration{500 * time.Millisecond, time.Second, 1500 * time.Millisecond}

// tokenTrustTime is how long after a token's arrival a request is not padded.
// Later, the token may have been revoked, or the requester's address may have changed.
const tokenTrustTime = 5 * time.Minute

// Requester sends the requests of an endpoint that have one cause.
type Requester struct {
	endpoint *Endpoint
	cause    Cause
	// isFullSize pads each request to MaxDatagramSize.
	isFullSize bool
	// initialBaseID is 0 unless the requests are initial.
	initialBaseID uint32
}

// WithCause returns a requester whose requests both sides count under cause. It allocates nothing.
func (e *Endpoint) WithCause(cause Cause) Requester {
	return Requester{endpoint: e, cause: cause}
}

// Call is one request whose reply is awaited.
type Call struct {
	endpoint    *Endpoint
	peer        wire.Contact
	body        []byte
	messageType reflect.Type
	isPing      bool
	// initialBaseID is that of the Requester.
	initialBaseID uint32
	// isFullSize pads the request to MaxDatagramSize.
	isFullSize bool
	session    *session
	onFragment func(Fragment)
	isPeerBusy atomic.Bool
	// sendError is that of the first transmission.
	sendError error

	// Endpoint.mutex guards these.
	cipher   replyCipher
	sendTime time.Time
	// tag is that of the latest transmission as an initial request.
	tag      [tagSize]byte
	isClosed bool
	// isAnswered keeps a replayed request from causing a retry.
	isAnswered atomic.Bool
	// isAcknowledged limits a call to one acknowledgment. Only the read goroutine uses it.
	isAcknowledged bool
	// isRefused does the same for refusals.
	isRefused bool
}

// Start sends request once, and calls onFragment for each authentic reply
// datagram, a busy one included, until Close. onFragment runs on the read goroutine: it must not
// block or retain the data. If the peer has not validated this endpoint's
// address, the request is padded to allow a reply of expectedReplySize bytes;
// a longer reply costs another round trip.
func (r Requester) Start(peer wire.Contact, request wire.Request, expectedReplySize int, onFragment func(Fragment)) (*Call, error) {
	e := r.endpoint
	var body []byte
	if request != nil { // A request for the time is empty.
		body = wire.Encode(request)
	}
	if len(body) > MaxRequestSize {
		return nil, fmt.Errorf("request of %d bytes exceeds the limit of %d", len(body), MaxRequestSize)
	}
	session, err := e.sessions.getSession(peer.PublicKey, e.networkID)
	if err != nil {
		return nil, err
	}
	call := &Call{endpoint: e, peer: peer, body: body, messageType: reflect.TypeOf(request), session: session, cipher: replyCipher{aead: session.keys.reply.newAEAD()}, onFragment: onFragment}
	call.isFullSize = r.isFullSize
	call.initialBaseID = r.initialBaseID
	_, call.isPing = request.(*wire.Ping)
	call.sendError = call.sendRequest(r.cause, (computeWireSize(expectedReplySize)+amplificationFactor-1)/amplificationFactor)
	return call, nil
}

// sendRequest transmits the request under a new ID and sequence number, so that no nonce is used twice.
func (c *Call) sendRequest(cause Cause, paddedSize int) error {
	e := c.endpoint
	e.mutex.Lock()
	if c.isClosed || e.areRequestsPaused.Load() {
		e.mutex.Unlock()
		return nil
	}
	c.unregister()
	e.lastRequestID++
	header := requestHeader{networkPrefix(e.networkID[:]), c.session.ephemeral, e.lastRequestID % firstInitialID, c.session.lastSequence.Add(1)}
	if c.isPing {
		header.requestID |= firstPingID
	} else if c.initialBaseID != 0 && cause != CauseValidation { // A peer that asks for a token has admitted the job.
		header.requestID = c.initialBaseID + e.lastRequestID%(1<<initialCounterBits)
	}
	c.cipher.requestID, c.cipher.sequence, c.sendTime = header.requestID, header.sequence, time.Now()
	e.calls[header.requestID] = c
	e.mutex.Unlock()

	state := e.sessions.getState(c.peer.PublicKey)
	if c.isFullSize {
		paddedSize = MaxDatagramSize
	} else if time.Since(state.tokenTime) < tokenTrustTime {
		paddedSize = 0
	}
	datagram := sealRequest(c.session.keys.request.newAEAD(), header, requestContent{state.token, c.body, cause}, paddedSize)
	if isInitialID(header.requestID) {
		e.mutex.Lock()
		c.tag = getTag(datagram)
		e.mutex.Unlock()
	}
	e.counters.addSentRequest(c.messageType, cause)
	return e.sendDatagrams(datagram, len(datagram), c.peer.Address)
}

// Close stops waiting for the reply. A callback that has started may still complete.
func (c *Call) Close() {
	c.endpoint.mutex.Lock()
	defer c.endpoint.mutex.Unlock()
	c.isClosed = true
	c.unregister()
}

// GetSendTime returns when the call was last transmitted, which is after the validation if the peer has asked for one.
func (c *Call) GetSendTime() time.Time {
	c.endpoint.mutex.Lock()
	defer c.endpoint.mutex.Unlock()
	return c.sendTime
}

// unregister requires Endpoint.mutex.
func (c *Call) unregister() {
	if c.endpoint.calls[c.cipher.requestID] == c {
		delete(c.endpoint.calls, c.cipher.requestID)
	}
}

func (e *Endpoint) receiveReply(datagram []byte, arrivalTime time.Time) bool {
	requestID, ok := parseReplyRequestID(datagram)
	if !ok {
		return false
	}
	e.mutex.Lock()
	call := e.calls[requestID]
	if call == nil {
		e.mutex.Unlock()
		return true // A late reply to a closed call.
	}
	cipher := call.cipher
	isRefusal := isInitialID(requestID) && repeatsTag(datagram, call.tag)
	if arrivalTime.Before(call.sendTime) {
		arrivalTime = time.Now() // The wall clock was stepped while the datagram was queued.
	}
	e.mutex.Unlock()
	if isRefusal {
		return call.receiveRefusal(datagram, arrivalTime)
	}
	addressToken, fragment, ok := cipher.openReply(datagram)
	if addressToken != nil {
		e.sessions.setToken(call.peer.PublicKey, *addressToken, time.Now())
	}
	if ok && (len(fragment.Data) == FragmentSize || fragment.IsBusy()) {
		e.counters.ConclusiveReplies.Add(1)
	}
	fragment.ArrivalTime = arrivalTime
	return ok && call.receiveFragment(fragment)
}

// receiveFragment reports whether fragment was well formed. Unknown signals are ignored.
func (c *Call) receiveFragment(fragment Fragment) bool {
	switch {
	case fragment.IsBusy():
		c.isPeerBusy.Store(true)
		c.onFragment(fragment)
	case fragment.Index < fragment.Count:
		c.onFragment(fragment)
	case fragment.Count > 0:
		return false
	case fragment.Index == retryIndex && !c.isAnswered.Load():
		_ = c.sendRequest(CauseValidation, 0)
	case fragment.Index == acknowledgeIndex && !c.isAcknowledged:
		c.isAcknowledged = true
		if acknowledgment, err := c.endpoint.WithCause(CauseValidation).Start(c.peer, nil, 0, nil); err == nil {
			acknowledgment.Close()
		}
	}
	c.isAnswered.Store(true)
	return true
}

// StartMessage is like Start, but calls onReply once, with the reassembled reply.
func (r Requester) StartMessage(peer wire.Contact, request wire.Request, expectedReplySize int, onReply func([]byte)) (*Call, error) {
	return r.StartTimedMessage(peer, request, expectedReplySize, func(data []byte, _ time.Time) { onReply(data) })
}

// StartTimedMessage is like StartMessage, and also passes the ArrivalTime of the last fragment.
func (r Requester) StartTimedMessage(peer wire.Contact, request wire.Request, expectedReplySize int, onReply func([]byte, time.Time)) (*Call, error) {
	var message reassembly
	return r.Start(peer, request, expectedReplySize, func(fragment Fragment) {
		if message.addFragment(fragment) {
			onReply(message.data, fragment.ArrivalTime)
		}
	})
}

// Exchange sends request until the peer answers or the attempts run out, and
// decodes the answer into reply. An attempt that gets a busy reply waits for its
// timeout too, and the error is then ErrBusy instead of ErrTimeout. If no attempt
// could be sent, it is ErrLocalNetwork.
func (r Requester) Exchange(ctx context.Context, peer wire.Contact, request wire.Request, reply any) error {
	return r.ExchangeWithTimeouts(ctx, peer, request, reply, 0, ExchangeTimeouts)
}

// ExchangeWithTimeouts is like Exchange, with one attempt for each of timeouts.
func (r Requester) ExchangeWithTimeouts(ctx context.Context, peer wire.Contact, request wire.Request, reply any, expectedReplySize int, timeouts []time.Duration) error {
	replies := make(chan []byte, len(timeouts))
	var calls []*Call
	for _, timeout := range timeouts {
		call, err := r.StartMessage(peer, request, expectedReplySize, func(data []byte) { replies <- data })
		if err != nil {
			return err
		}
		defer call.Close()
		calls, r.cause = append(calls, call), CauseRetry
		select {
		case data := <-replies:
			return wire.Decode(data, reply)
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(timeout):
		}
	}
	if slices.ContainsFunc(calls, func(call *Call) bool { return call.isPeerBusy.Load() }) {
		return ErrBusy
	}
	if !slices.ContainsFunc(calls, func(call *Call) bool { return call.sendError == nil }) {
		return fmt.Errorf("%w: cannot send to %v: %w", ErrLocalNetwork, peer.Address, calls[0].sendError)
	}
	if slices.ContainsFunc(calls, func(call *Call) bool { return call.isAnswered.Load() }) {
		return ErrIncompleteReply
	}
	return ErrTimeout
}

// reassembly collects the fragments of one reply in any order.
type reassembly struct {
	data     []byte
	count    int
	received uint32 // Bit i is set once fragment i has arrived.
}

// addFragment reports whether fragment completed the reply.
func (r *reassembly) addFragment(fragment Fragment) bool {
	isLast := fragment.Index == fragment.Count-1
	if fragment.Count > maxMessageFragments || !isLast && len(fragment.Data) != FragmentSize {
		return false
	}
	if r.count == 0 {
		r.count, r.data = fragment.Count, make([]byte, fragment.Count*FragmentSize)
	}
	if fragment.Count != r.count || r.received&(1<<fragment.Index) != 0 {
		return false
	}
	r.received |= 1 << fragment.Index
	offset := fragment.Index * FragmentSize
	copy(r.data[offset:], fragment.Data)
	if isLast {
		r.data = r.data[:offset+len(fragment.Data)]
	}
	return r.received == 1<<r.count-1
}
