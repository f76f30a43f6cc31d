package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"fmt"

	"filippo.io/edwards25519"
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

// deriveRequesterKey returns the session key for the node with an Ed25519 public key.
func (p *keyPair) deriveRequesterKey(nodeKey [32]byte, networkID ledger.Hash) (sessionKey, error) {
	point, err := new(edwards25519.Point).SetBytes(nodeKey[:])
	if err != nil {
		return sessionKey{}, fmt.Errorf("invalid node key %x: %w", nodeKey, err)
	}
	responder := x25519.Key(point.BytesMontgomery())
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
	key, err := hkdf.Key(sha256.New, secret[:], networkID[:], sessionKeyLabel+string(requester[:])+string(responder[:]), len(sessionKey{}))
	if err != nil {
		return sessionKey{}, err
	}
	return sessionKey(key), nil
}
