package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/sha512"
	"fmt"

	"filippo.io/edwards25519"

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

// encapsulateKey derives a new session key for the node with an Ed25519 public key.
func encapsulateKey(publicKey [32]byte, networkID ledger.Hash) (encapsulatedKey, sessionKey, error) {
	point, err := new(edwards25519.Point).SetBytes(publicKey[:])
	if err != nil {
		return encapsulatedKey{}, sessionKey{}, fmt.Errorf("invalid node key %x: %w", publicKey, err)
	}
	recipient, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(point.BytesMontgomery())
	if err != nil {
		return encapsulatedKey{}, sessionKey{}, err
	}
	encapsulated, sender, err := hpke.NewSender(recipient, hpke.HKDFSHA256(), hpke.ExportOnly(), networkID[:])
	if err != nil {
		return encapsulatedKey{}, sessionKey{}, fmt.Errorf("invalid node key %x: %w", publicKey, err)
	}
	key, err := exportKey(sender.Export)
	return encapsulatedKey(encapsulated), key, err
}

// convertPrivateKey returns the X25519 key with the same scalar as an Ed25519 key.
func convertPrivateKey(privateKey ed25519.PrivateKey) (hpke.PrivateKey, error) {
	digest := sha512.Sum512(privateKey.Seed())
	return hpke.DHKEM(ecdh.X25519()).NewPrivateKey(digest[:32])
}

// decapsulateKey recovers the session key that encapsulateKey derived.
func decapsulateKey(encapsulated encapsulatedKey, privateKey hpke.PrivateKey, networkID ledger.Hash) (sessionKey, error) {
	recipient, err := hpke.NewRecipient(encapsulated[:], privateKey, hpke.HKDFSHA256(), hpke.ExportOnly(), networkID[:])
	if err != nil {
		return sessionKey{}, err
	}
	return exportKey(recipient.Export)
}

func exportKey(export func(label string, length int) ([]byte, error)) (sessionKey, error) {
	key, err := export(sessionKeyLabel, len(sessionKey{}))
	if err != nil {
		return sessionKey{}, err
	}
	return sessionKey(key), nil
}
