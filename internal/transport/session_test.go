package transport

import (
	"crypto/hkdf"
	"crypto/sha256"
	"testing"

	"github.com/cloudflare/circl/dh/x25519"
	"pgregory.net/rapid"
)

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
