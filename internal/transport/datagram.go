// Package transport carries requests between peers over one UDP port: short
// exchanges as encrypted datagrams with no handshake, and bulk data on QUIC
// streams. Both authenticate the responder by its node key.
//
// Every endpoint has one ephemeral X25519 key. A session key is HKDF-SHA256 of
// its shared secret with the responder's node key, bound to both public keys
// and the network ID. Every request carries the ephemeral key, so the responder
// can answer it without having cached the session.
// Datagrams are sealed with AES-128-GCM; the cleartext is associated data.
//
//	request: type (1) | network ID prefix (4) | ephemeral key (32) | request ID (8)
//	         sealed: token (8) | body length (2) | body | padding
//	reply:   type (1) | request ID (8) | nonce (12)
//	         sealed: token (8) | fragment index (2) | fragment count (2) | data
//
// The type byte holds the protocol version. Its top two bits are zero, which
// tells it apart from QUIC.
//
// The token proves that the requester receives datagrams at its source
// address. Without a valid one, a reply is at most 3 times the size of the
// request. A longer reply is replaced by one with a fragment count of 0, and
// the requester repeats the request with the token. A token counts once per
// request ID, and only while the responder caches the session. A replayed
// request may be handled as one without a token, so handlers must be idempotent.
//
// A reply with a fragment count of 0 and an index of 1 means that the responder is busy.
package transport

import (
	"crypto/cipher"
	"encoding/binary"
)

const (
	protocolVersion = 1
	typeRequest     = protocolVersion << 1
	typeReply       = protocolVersion<<1 | 1
	quicHeaderMask  = 0xc0

	// MaxDatagramSize is the largest UDP payload that an endpoint sends or accepts.
	MaxDatagramSize = 1280
	// amplificationFactor is QUIC's bound on replies to an unvalidated address.
	amplificationFactor = 3

	networkPrefixSize = 4
	ephemeralKeySize  = 32
	requestIDSize     = 8
	nonceSize         = 12
	tokenSize         = 8
	tagSize           = 16

	requestHeaderSize = 1 + networkPrefixSize + ephemeralKeySize + requestIDSize
	requestOverhead   = requestHeaderSize + tokenSize + 2 + tagSize
	replyHeaderSize   = 1 + requestIDSize + nonceSize
	replyOverhead     = replyHeaderSize + tokenSize + 4 + tagSize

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
	token         [tokenSize]byte
	ephemeralKey  [ephemeralKeySize]byte
	networkPrefix [networkPrefixSize]byte
)

// Fragment is the content of one reply datagram.
type Fragment struct {
	Index, Count int
	Data         []byte
}

// busyIndex is the fragment index of a busy reply, whose fragment count is 0.
const busyIndex = 1

// IsBusy reports whether the responder refused the request for lack of capacity.
func (f Fragment) IsBusy() bool {
	return f.Count == 0 && f.Index == busyIndex
}

// CountFragments returns the number of datagrams that carry a reply of size bytes.
func CountFragments(size int) int {
	return max(1, (size+FragmentSize-1)/FragmentSize)
}

// computeWireSize returns the UDP payload bytes of a reply of size bytes.
func computeWireSize(size int) int {
	return size + CountFragments(size)*replyOverhead
}

// computeReplyLimit returns the largest reply to an unvalidated request datagram of requestSize bytes.
func computeReplyLimit(requestSize int) int {
	budget := amplificationFactor * requestSize
	return budget - (budget+MaxDatagramSize-1)/MaxDatagramSize*replyOverhead
}

type requestHeader struct {
	network   networkPrefix
	key       ephemeralKey
	requestID uint64
}

// makeRequestNonce starts with a zero byte, and reply nonces never do.
func makeRequestNonce(requestID uint64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, nonceSize-requestIDSize, nonceSize), requestID)
}

// sealRequest returns a request datagram, padded to at least minSize bytes.
func sealRequest(aead cipher.AEAD, header requestHeader, addressToken token, body []byte, minSize int) []byte {
	size := max(requestOverhead+len(body), min(minSize, MaxDatagramSize))
	datagram := append(make([]byte, 0, size), typeRequest)
	datagram = append(datagram, header.network[:]...)
	datagram = append(datagram, header.key[:]...)
	datagram = binary.BigEndian.AppendUint64(datagram, header.requestID)
	datagram = append(datagram, addressToken[:]...)
	datagram = binary.BigEndian.AppendUint16(datagram, uint16(len(body)))
	datagram = append(datagram, body...)[:size]
	plaintext := datagram[requestHeaderSize : size-tagSize]
	aead.Seal(plaintext[:0], makeRequestNonce(header.requestID), plaintext, datagram[:requestHeaderSize])
	return datagram
}

func parseRequestHeader(datagram []byte) (requestHeader, bool) {
	if len(datagram) < requestOverhead {
		return requestHeader{}, false
	}
	return requestHeader{
		network:   networkPrefix(datagram[1:]),
		key:       ephemeralKey(datagram[1+networkPrefixSize:]),
		requestID: binary.BigEndian.Uint64(datagram[requestHeaderSize-requestIDSize:]),
	}, true
}

// openRequest decrypts, in place, a datagram that parseRequestHeader accepted.
func openRequest(aead cipher.AEAD, header requestHeader, datagram []byte) (addressToken token, body []byte, ok bool) {
	sealed := datagram[requestHeaderSize:]
	plaintext, err := aead.Open(sealed[:0], makeRequestNonce(header.requestID), sealed, datagram[:requestHeaderSize])
	if err != nil {
		return token{}, nil, false
	}
	bodyLength, padded := int(binary.BigEndian.Uint16(plaintext[tokenSize:])), plaintext[tokenSize+2:]
	if bodyLength > len(padded) {
		return token{}, nil, false
	}
	return token(plaintext), padded[:bodyLength], true
}

// appendReply appends one reply datagram to buffer, which must have the capacity for it.
func appendReply(buffer []byte, aead cipher.AEAD, requestID uint64, nonce [nonceSize]byte, addressToken token, fragment Fragment) []byte {
	start := len(buffer)
	buffer = append(buffer, typeReply)
	buffer = binary.BigEndian.AppendUint64(buffer, requestID)
	buffer = append(buffer, nonce[:]...)
	buffer = append(buffer, addressToken[:]...)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(fragment.Index))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(fragment.Count))
	buffer = append(buffer, fragment.Data...)
	header, plaintext := buffer[start:start+replyHeaderSize], buffer[start+replyHeaderSize:]
	aead.Seal(plaintext[:0], header[1+requestIDSize:], plaintext, header)
	return buffer[:len(buffer)+tagSize]
}

func parseReplyRequestID(datagram []byte) (uint64, bool) {
	if len(datagram) < replyOverhead {
		return 0, false
	}
	return binary.BigEndian.Uint64(datagram[1:]), true
}

// openReply decrypts, in place, a datagram that parseReplyRequestID accepted.
func openReply(aead cipher.AEAD, datagram []byte) (token, Fragment, bool) {
	header, sealed := datagram[:replyHeaderSize], datagram[replyHeaderSize:]
	plaintext, err := aead.Open(sealed[:0], header[1+requestIDSize:], sealed, header)
	if err != nil {
		return token{}, Fragment{}, false
	}
	return token(plaintext), Fragment{
		Index: int(binary.BigEndian.Uint16(plaintext[tokenSize:])),
		Count: int(binary.BigEndian.Uint16(plaintext[tokenSize+2:])),
		Data:  plaintext[tokenSize+4:],
	}, true
}
