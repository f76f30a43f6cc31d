// Package transport carries requests between peers over one UDP port: short
// exchanges as encrypted datagrams with no extra round trip, and bulk data on
// QUIC streams. Both authenticate the responder by its node key.
//
// A session is an HPKE context (RFC 9180) to the responder's node key, from which
// one key for each direction is exported. Every request carries the ephemeral
// key, so the responder can answer it without having cached the session.
// Datagrams are sealed with AES-128-GCM; the cleartext is associated data.
//
//	request: type (1) | network ID prefix (4) | ephemeral key (32) | request ID (4) | sequence (4)
//	         sealed: token (16) | body length (2) | body | cause (1, optional) | padding
//	reply:   type (1) | request ID (4) | counter (8)
//	         sealed: token flag and fragment index (2) | fragment count (2) | token (0 or 16) | data
//
// The type byte holds the protocol version. Its top two bits are zero, which
// tells it apart from QUIC. A nonce is the request's sequence number and the
// counter, which is 0 for a request.
//
// The token proves that the requester receives datagrams at its IP address.
// Without a valid one, a reply is at most 3 times the size of the request. A
// longer reply is replaced by a retry signal, and the requester repeats the
// request with the token. A replayed request may be handled as one without a
// token, so handlers must be idempotent. A token from another session or port earns
// only a small allowance, which all sessions of the address share.
//
// A reply with a fragment count of 0 is a signal, which its index names.
//
// An overloaded responder refuses an initial request before the key agreement:
//
//	refusal: type (1) | request ID (4) | the request's authentication tag (12) | overload ratio (1)
//	         from a seed also: signature (64) | wire.Redirect
package transport

import (
	"crypto/cipher"
	"encoding/binary"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// ProtocolVersion is part of every datagram and QUIC handshake.
	ProtocolVersion = 2
	typeRequest     = ProtocolVersion << 1
	typeReply       = ProtocolVersion<<1 | 1
	quicHeaderMask  = 0xc0

	// MaxDatagramSize is the largest UDP payload that an endpoint sends or accepts.
	// It is the least that QUIC requires of a path, and fits an MTU of 1,280 with IPv6 headers.
	MaxDatagramSize = 1200
	// amplificationFactor is QUIC's bound on replies to an unvalidated address.
	amplificationFactor = 3

	networkPrefixSize = 4
	ephemeralKeySize  = 32
	requestIDSize     = 4
	sequenceSize      = 4
	counterSize       = 8
	tokenSize         = 16
	// tagSize is the shortest that NIST SP 800-38D approves for general use.
	tagSize = 12
	// Request IDs from firstPingID on mark pings, which a responder queues apart before it can decrypt them.
	firstPingID = 0xff000000
	// tokenFlag is set in the fragment index of a reply datagram that has a token.
	tokenFlag = 0x8000

	requestHeaderSize  = 1 + networkPrefixSize + ephemeralKeySize + requestIDSize + sequenceSize
	requestOverhead    = requestHeaderSize + tokenSize + 2 + tagSize
	replyHeaderSize    = 1 + requestIDSize + counterSize
	fragmentHeaderSize = 4
	replyOverhead      = replyHeaderSize + fragmentHeaderSize + tagSize

	// MaxRequestSize is the largest request body.
	MaxRequestSize = MaxDatagramSize - requestOverhead
	// FragmentSize is the data in every fragment of a reply but the last.
	FragmentSize = MaxDatagramSize - replyOverhead
	// maxMessageFragments bounds a reply that is retried as a whole if any fragment is lost.
	maxMessageFragments = 20
	// MaxMessageSize is the largest reply that Exchange and StartMessage reassemble.
	MaxMessageSize = maxMessageFragments * FragmentSize
)

type (
	ephemeralKey  [ephemeralKeySize]byte
	networkPrefix [networkPrefixSize]byte
)

// Fragment is the content of one reply datagram.
type Fragment struct {
	Index, Count int
	Data         []byte
	// ArrivalTime is when the datagram reached this host, however much later it was read.
	ArrivalTime time.Time
	// SendClock is the counter of the datagram. That of a holder with a wire.GetReply.UplinkRate is a clock.
	SendClock SendClock

	redirect []wire.Contact
}

// The fragment indexes of the signals, whose fragment count is 0.
const (
	retryIndex = iota
	busyIndex
	// tokenIndex delivers a token that did not fit the last fragment.
	tokenIndex
	// acknowledgeIndex delivers a token, and asks for a request that presents it.
	acknowledgeIndex
	// refusalIndex stands for a refusal. No sealed fragment can have it.
	refusalIndex = -1
)

// IsBusy reports whether the responder refused the request for lack of capacity.
func (f Fragment) IsBusy() bool {
	return f.Count == 0 && f.Index == busyIndex
}

// CountFragments returns the number of datagrams that carry a reply of size bytes.
func CountFragments(size int) int {
	return max(1, (size+FragmentSize-1)/FragmentSize)
}

// computeWireSize returns the UDP payload bytes of a reply of size bytes and its token.
func computeWireSize(size int) int {
	return size + tokenSize + CountFragments(size+tokenSize)*replyOverhead
}

// computeReplyLimit returns the largest reply to an unvalidated request datagram of requestSize bytes.
func computeReplyLimit(requestSize int) int {
	budget := amplificationFactor * requestSize
	return budget - tokenSize - (budget+MaxDatagramSize-1)/MaxDatagramSize*replyOverhead
}

type requestHeader struct {
	network networkPrefix
	key     ephemeralKey
	// requestID identifies the call at its endpoint, and sequence the request in its session.
	requestID, sequence uint32
}

func makeNonce(sequence uint32, counter uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(make([]byte, 0, sequenceSize+counterSize), sequence), counter)
}

// requestContent is the sealed part of a request.
type requestContent struct {
	token token
	body  []byte
	cause Cause
}

// sealRequest returns a request datagram, padded to at least minSize bytes.
func sealRequest(aead cipher.AEAD, header requestHeader, sealed requestContent, minSize int) []byte {
	body := sealed.body
	// The largest body leaves no room for the cause.
	size := requestOverhead + len(body)
	size = max(size, min(max(minSize, size+1), MaxDatagramSize))
	datagram := append(make([]byte, 0, size), typeRequest)
	datagram = append(datagram, header.network[:]...)
	datagram = append(datagram, header.key[:]...)
	datagram = binary.BigEndian.AppendUint32(datagram, header.requestID)
	datagram = binary.BigEndian.AppendUint32(datagram, header.sequence)
	datagram = append(datagram, sealed.token[:]...)
	datagram = binary.BigEndian.AppendUint16(datagram, uint16(len(body)))
	datagram = append(append(datagram, body...), byte(sealed.cause))[:size]
	plaintext := datagram[requestHeaderSize : size-tagSize]
	aead.Seal(plaintext[:0], makeNonce(header.sequence, 0), plaintext, datagram[:requestHeaderSize])
	return datagram
}

func parseRequestHeader(datagram []byte) (requestHeader, bool) {
	if len(datagram) < requestOverhead {
		return requestHeader{}, false
	}
	return requestHeader{
		network:   networkPrefix(datagram[1:]),
		key:       ephemeralKey(datagram[1+networkPrefixSize:]),
		requestID: binary.BigEndian.Uint32(datagram[requestHeaderSize-sequenceSize-requestIDSize:]),
		sequence:  binary.BigEndian.Uint32(datagram[requestHeaderSize-sequenceSize:]),
	}, true
}

// openRequest decrypts, in place, a datagram that parseRequestHeader accepted.
func openRequest(aead cipher.AEAD, header requestHeader, datagram []byte) (sealed requestContent, ok bool) {
	ciphertext := datagram[requestHeaderSize:]
	plaintext, err := aead.Open(ciphertext[:0], makeNonce(header.sequence, 0), ciphertext, datagram[:requestHeaderSize])
	if err != nil {
		return sealed, false
	}
	bodyLength, padded := int(binary.BigEndian.Uint16(plaintext[tokenSize:])), plaintext[tokenSize+2:]
	if bodyLength > len(padded) {
		return sealed, false
	}
	sealed = requestContent{token: token(plaintext), body: padded[:bodyLength]}
	if trailer := padded[bodyLength:]; len(trailer) > 0 && Cause(trailer[0]) < causeCount {
		sealed.cause = Cause(trailer[0])
	}
	return sealed, true
}

// replyCipher seals and opens the replies to one request.
type replyCipher struct {
	aead                cipher.AEAD
	requestID, sequence uint32
}

// appendReply appends one reply datagram to buffer, which must have the capacity for it.
// addressToken may be nil.
func (c replyCipher) appendReply(buffer []byte, counter uint64, addressToken *token, fragment Fragment) []byte {
	start, index := len(buffer), uint16(fragment.Index)
	var tokenBytes []byte
	if addressToken != nil {
		index, tokenBytes = index|tokenFlag, addressToken[:]
	}
	buffer = append(buffer, typeReply)
	buffer = binary.BigEndian.AppendUint32(buffer, c.requestID)
	buffer = binary.BigEndian.AppendUint64(buffer, counter)
	buffer = binary.BigEndian.AppendUint16(buffer, index)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(fragment.Count))
	buffer = append(append(buffer, tokenBytes...), fragment.Data...)
	header, plaintext := buffer[start:start+replyHeaderSize], buffer[start+replyHeaderSize:]
	c.aead.Seal(plaintext[:0], makeNonce(c.sequence, counter), plaintext, header)
	return buffer[:len(buffer)+tagSize]
}

func parseReplyRequestID(datagram []byte) (uint32, bool) {
	if len(datagram) < refusalSize {
		return 0, false
	}
	return binary.BigEndian.Uint32(datagram[1:]), true
}

// openReply decrypts, in place, a datagram that parseReplyRequestID accepted. addressToken may be nil.
func (c replyCipher) openReply(datagram []byte) (addressToken *token, fragment Fragment, ok bool) {
	if len(datagram) < replyOverhead {
		return nil, Fragment{}, false
	}
	header, sealed := datagram[:replyHeaderSize], datagram[replyHeaderSize:]
	counter := binary.BigEndian.Uint64(header[1+requestIDSize:])
	plaintext, err := c.aead.Open(sealed[:0], makeNonce(c.sequence, counter), sealed, header)
	if err != nil {
		return nil, Fragment{}, false
	}
	index, data := binary.BigEndian.Uint16(plaintext), plaintext[fragmentHeaderSize:]
	if index&tokenFlag != 0 {
		if len(data) < tokenSize {
			return nil, Fragment{}, false
		}
		addressToken, data = (*token)(data), data[tokenSize:]
	}
	count := binary.BigEndian.Uint16(plaintext[2:])
	return addressToken, Fragment{Index: int(index &^ tokenFlag), Count: int(count), Data: data, SendClock: SendClock(counter)}, true
}
