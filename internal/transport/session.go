package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/subtle"
	"fmt"

	"filippo.io/edwards25519/field"
	"github.com/cloudflare/circl/dh/x25519"

	"github.com/nuvola-mesh/nuvola/ledger"
)

const sessionKeyLabel = "nuvola datagram 1"

// sessionKey is kept unexpanded, because an expanded key takes 50 times the
// memory and a node caches thousands.
type sessionKey [16]byte

func (k sessionKey) newAEAD() cipher.AEAD {
	// Neither constructor fails for a 16-byte key.
	block, _ := aes.NewCipher(k[:])
	aead, _ := cipher.NewGCM(block)
	return aead
}

// keyPair is an X25519 key pair.
type keyPair struct {
	private, public x25519.Key
}

func newKeyPair(private [x25519.Size]byte) *keyPair {
	pair := &keyPair{private: private}
	x25519.KeyGen(&pair.public, &pair.private)
	return pair
}

func generateKeyPair() *keyPair {
	var private [x25519.Size]byte
	_, _ = rand.Read(private[:])
	return newKeyPair(private)
}

// convertPrivateKey returns the X25519 key pair with the same scalar as an Ed25519 key.
func convertPrivateKey(privateKey ed25519.PrivateKey) *keyPair {
	digest := sha512.Sum512(privateKey.Seed())
	return newKeyPair([x25519.Size]byte(digest[:]))
}

// edwardsD is the curve constant -121665/121666.
var edwardsD = func() *field.Element {
	one := new(field.Element).One()
	d := new(field.Element).Invert(new(field.Element).Mult32(one, 121666))
	return d.Negate(d.Mult32(d, 121665))
}()

// convertPublicKey returns the X25519 form u = (1+y)/(1-y) of an Ed25519 key.
//
// The key is on the curve if w = (y²-1)(dy²+1) is a square. One exponentiation
// tests that and gives 1/w, and so u = -(1+y)²(dy²+1)/w. Decoding the point first
// would take two. w is 0 only for the low-order points y = ±1, which are invalid.
func convertPublicKey(key [32]byte) (converted x25519.Key, isValid bool) {
	var one, y, ySquared, denominator, w, u field.Element
	one.One()
	_, _ = y.SetBytes(key[:]) // It fails only for another length.
	ySquared.Square(&y)
	denominator.Add(denominator.Multiply(edwardsD, &ySquared), &one)
	w.Multiply(w.Subtract(&ySquared, &one), &denominator)
	inverseRoot, isSquare := new(field.Element).SqrtRatio(&one, &w)
	u.Square(u.Multiply(u.Add(&one, &y), inverseRoot))
	u.Negate(u.Multiply(&u, &denominator))
	return x25519.Key(u.Bytes()), isSquare == 1
}

// deriveRequesterKey returns the session key for the node with an Ed25519 public key.
func (p *keyPair) deriveRequesterKey(nodeKey [32]byte, networkID ledger.Hash) (sessionKey, error) {
	responder, isValid := convertPublicKey(nodeKey)
	if !isValid {
		return sessionKey{}, fmt.Errorf("invalid node key %x: it is not on the curve or has low order", nodeKey)
	}
	return p.deriveKey(responder, p.public, responder, networkID)
}

// deriveResponderKey returns the session key that deriveRequesterKey gave the requester.
func (p *keyPair) deriveResponderKey(requester ephemeralKey, networkID ledger.Hash) (sessionKey, error) {
	return p.deriveKey(x25519.Key(requester), x25519.Key(requester), p.public, networkID)
}

func (p *keyPair) deriveKey(peer, requester, responder x25519.Key, networkID ledger.Hash) (sessionKey, error) {
	var secret x25519.Key
	if !x25519.Shared(&secret, &p.private, &peer) {
		return sessionKey{}, fmt.Errorf("invalid key %x: it has low order", peer)
	}
	// HKDF (RFC 5869) with one output block, whose index ends the message.
	info := append(make([]byte, 0, maxHMACMessageSize), sessionKeyLabel...)
	info = append(append(info, requester[:]...), responder[:]...)
	block := computeHMAC(computeHMAC(networkID, secret[:]), append(info, 1))
	return sessionKey(block[:]), nil
}

// maxHMACMessageSize is the longest message that computeHMAC keeps on the stack.
const maxHMACMessageSize = len(sessionKeyLabel) + 2*x25519.Size + 1

// computeHMAC returns HMAC-SHA256 (RFC 2104). The allocations of crypto/hkdf and
// crypto/hmac would cost a node a third as much as the key agreement.
func computeHMAC(key [sha256.Size]byte, message []byte) [sha256.Size]byte {
	const innerPad, outerPad = 0x36, 0x5c
	inner := hashWithPaddedKey(key, innerPad, message)
	return hashWithPaddedKey(key, outerPad, inner[:])
}

func hashWithPaddedKey(key [sha256.Size]byte, pad byte, message []byte) [sha256.Size]byte {
	input := make([]byte, sha256.BlockSize, sha256.BlockSize+maxHMACMessageSize)
	for index := range input {
		input[index] = pad
	}
	subtle.XORBytes(input, input, key[:])
	return sha256.Sum256(append(input, message...))
}
