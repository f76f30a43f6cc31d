package transport

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"testing"

	"filippo.io/edwards25519"
	"github.com/cloudflare/circl/dh/x25519"
	"pgregory.net/rapid"
)

func TestPublicKeyConversionMatchesPointDecoding(t *testing.T) {
	// The keys have every y near 0 or the modulus, non-canonical ones included, and pseudorandom ones.
	var keys [][32]byte
	for index := range 512 {
		high := [32]byte(bytes.Repeat([]byte{0xff}, 32))
		high[0], high[1] = byte(index), 0xfe|byte(index>>8)
		keys = append(keys, high, [32]byte{byte(index), 31: byte(index >> 8 << 7)}, sha256.Sum256(high[:]))
	}
	for _, key := range keys {
		var expected x25519.Key
		if point, err := new(edwards25519.Point).SetBytes(key[:]); err == nil {
			expected = x25519.Key(point.BytesMontgomery())
		}
		if actual, isValid := convertPublicKey(key); isValid != (expected != x25519.Key{}) || isValid && actual != expected {
			t.Fatalf("key %x converts to %x with validity %t, expected %x", key, actual, isValid, expected)
		}
	}
}

func TestSessionKeyMatchesStandardHKDF(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		arrays := rapid.Make[[32]byte]()
		requester, responder, networkID := newKeyPair(arrays.Draw(t, "requester")), newKeyPair(arrays.Draw(t, "responder")), arrays.Draw(t, "network")
		var secret x25519.Key
		x25519.Shared(&secret, &requester.private, &responder.public)
		expected, err := hkdf.Key(sha256.New, secret[:], networkID[:], sessionKeyLabel+string(requester.public[:])+string(responder.public[:]), len(sessionKey{}))
		if err != nil {
			t.Fatal(err)
		}
		if actual, err := responder.deriveResponderKey(ephemeralKey(requester.public), networkID); err != nil || actual != sessionKey(expected) {
			t.Fatalf("session key is %x with error %v, expected %x", actual, err, expected)
		}
	})
}
