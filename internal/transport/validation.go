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
	tokenSerialSize       = 8
)

// token is a serial number, and a MAC of it and the requester's IP address.
type token [tokenSize]byte

func (t token) getSerial() uint64 {
	return binary.BigEndian.Uint64(t[:])
}

// responderSession is a responder's state for one requester.
type responderSession struct {
	keys   sessionKeys
	window replayWindow
	// revokedSerial is that of the validator when the session was added.
	revokedSerial uint64
	// presentedSerial is the highest serial of a token in the session's requests.
	presentedSerial uint64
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
		return subtle.ConstantTimeCompare(presented[:], expected[:]) == 1
	}
	hasValidToken := serial > session.revokedSerial && (isIssuedAt(now) || isIssuedAt(now.Add(-tokenPeriod)))
	isDuplicate = hasValidToken && session.window.containsSequence(sequence)
	return session.window.addSequence(sequence) && hasValidToken, isDuplicate
}

func (v *validator) issueToken(address netip.Addr, now time.Time) token {
	return v.computeToken(v.serial, address, now)
}

// computeToken hashes a fixed-length input, so a keyed SHA-256 is a sound MAC.
func (v *validator) computeToken(serial uint64, address netip.Addr, now time.Time) (result token) {
	ip := address.As16()
	input := append(make([]byte, 0, sha256.BlockSize), v.secret[:]...)
	input = binary.BigEndian.AppendUint64(input, serial)
	input = append(input, ip[:]...)
	input = binary.BigEndian.AppendUint64(input, uint64(now.UnixNano()/int64(tokenPeriod)))
	digest := sha256.Sum256(input)
	binary.BigEndian.PutUint64(result[:], serial)
	copy(result[tokenSerialSize:], digest[:])
	return result
}
