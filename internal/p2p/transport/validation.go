package transport

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// tokenPeriod is how often tokens change. A token is valid in its own period and the next.
	tokenPeriod = 30 * time.Minute
	// responderSessionCount sessions take 2 MB. At the 10 new sessions per second
	// of a node under peak load, they keep a token valid for 13 minutes.
	responderSessionCount = 8192
	// receiptPeriod is how often receipts change. A receipt is valid in its own period and
	// the next, and so expires before a NAT may give the port to another host.
	receiptPeriod   = 15 * time.Second
	tokenSerialSize = 6
	// tokenMACSize is enough because each guess takes a request.
	tokenMACSize  = 5
	receiptOffset = tokenSerialSize + tokenMACSize
)

// token is a serial number, a MAC of it and the requester's IP address, and a receipt. The receipt
// is a MAC of the session and the port, and shows that the session has recently received there.
type token [tokenSize]byte

func (t token) getSerial() uint64 {
	return binary.BigEndian.Uint64(t[:]) >> (64 - 8*tokenSerialSize)
}

func (t token) hasReceipt(expected []byte) bool {
	return subtle.ConstantTimeCompare(t[receiptOffset:], expected) == 1
}

// responderSession is a responder's state for one requester.
type responderSession struct {
	keys   sessionKeys
	window replayWindow
	// revokedSerial is that of the validator when the session was added.
	revokedSerial uint64
	// presentedSerial is the highest serial of a token in the session's requests.
	presentedSerial uint64
	debt            allowanceDebt
}

// validator issues and checks address tokens. A token works in any session, so
// that it survives the requester's restart. A session's replay window is lost
// with the session, so its eviction revokes, for sessions that are added later,
// all tokens up to the newest that it presented. No request is thus validated twice.
// It is not safe for concurrent use.
type validator struct {
	secret   [16]byte
	sessions *simplelru.LRU[ephemeralKey, *responderSession]
	// serial counts the sessions that were ever added, and is part of each new token.
	serial        uint64
	revokedSerial uint64
}

func newValidator() *validator {
	v := new(validator)
	_, _ = rand.Read(v.secret[:])
	v.sessions, _ = simplelru.NewLRU(responderSessionCount, func(_ ephemeralKey, evicted *responderSession) {
		v.revokedSerial = max(v.revokedSerial, evicted.presentedSerial)
	})
	return v
}

func (v *validator) addSession(key ephemeralKey, session *responderSession) {
	session.revokedSerial = v.revokedSerial
	v.serial++
	v.sessions.Add(key, session)
}

// validateRequest records an authentic request. isDuplicate is true for the repetition of one with a valid token.
func (v *validator) validateRequest(session *responderSession, sequence uint32, presented token, from netip.Addr, now time.Time) (isValidated, isDuplicate bool) {
	serial := presented.getSerial()
	session.presentedSerial = max(session.presentedSerial, min(serial, v.serial))
	isIssuedAt := func(issueTime time.Time) bool {
		expected := v.computeToken(serial, from, issueTime)
		return subtle.ConstantTimeCompare(presented[:receiptOffset], expected[:receiptOffset]) == 1
	}
	hasValidToken := serial > session.revokedSerial && (isIssuedAt(now) || isIssuedAt(now.Add(-tokenPeriod)))
	isDuplicate = hasValidToken && session.window.containsSequence(sequence)
	return session.window.addSequence(sequence) && hasValidToken, isDuplicate
}

func (v *validator) issueToken(key ephemeralKey, to netip.AddrPort, now time.Time) token {
	issued := v.computeToken(v.serial, to.Addr(), now)
	copy(issued[receiptOffset:], v.computeReceipt(key, to, now))
	return issued
}

// computeToken returns a token without a receipt.
func (v *validator) computeToken(serial uint64, address netip.Addr, now time.Time) (result token) {
	binary.BigEndian.PutUint64(result[:], serial<<(64-8*tokenSerialSize))
	copy(result[tokenSerialSize:], v.computeMAC(ephemeralKey{}, address, serial, tokenPeriod, now))
	return result
}

func (v *validator) computeReceipt(key ephemeralKey, address netip.AddrPort, now time.Time) []byte {
	return v.computeMAC(key, address.Addr(), uint64(address.Port()), receiptPeriod, now)
}

// computeMAC hashes a fixed-length input, so a keyed SHA-256 is a sound MAC. No session has the zero key.
func (v *validator) computeMAC(key ephemeralKey, address netip.Addr, number uint64, period time.Duration, now time.Time) []byte {
	ip := address.As16()
	input := append(make([]byte, 0, 2*sha256.BlockSize), v.secret[:]...)
	input = append(append(input, key[:]...), ip[:]...)
	input = binary.BigEndian.AppendUint64(input, number)
	input = binary.BigEndian.AppendUint64(input, uint64(now.UnixNano()/int64(period)))
	digest := sha256.Sum256(input)
	return digest[:tokenMACSize]
}
