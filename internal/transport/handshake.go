package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"fmt"

	"filippo.io/edwards25519"
	"github.com/cloudflare/circl/hpke"
	"github.com/cloudflare/circl/kem"

	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	handshakeLabel = "nuvola datagram 2"
	handshakeKEM   = hpke.KEM_X25519_HKDF_SHA256
	trafficKeySize = 16
)

var handshakeSuite = hpke.NewSuite(handshakeKEM, hpke.KDF_HKDF_SHA256, hpke.AEAD_AES128GCM)

// trafficKey is kept unexpanded, because an expanded key takes 50 times the
// memory and a node caches thousands.
type trafficKey [trafficKeySize]byte

func (k trafficKey) newAEAD() cipher.AEAD {
	// Neither constructor fails for these sizes.
	block, _ := aes.NewCipher(k[:])
	aead, _ := cipher.NewGCMWithTagSize(block, tagSize)
	return aead
}

// sessionKeys has one key for each direction.
type sessionKeys struct {
	request, reply trafficKey
}

func exportKeys(context hpke.Context) sessionKeys {
	secret := context.Export(nil, 2*trafficKeySize)
	return sessionKeys{request: trafficKey(secret), reply: trafficKey(secret[trafficKeySize:])}
}

func buildHandshakeInfo(networkID ledger.Hash) []byte {
	return append([]byte(handshakeLabel), networkID[:]...)
}

// convertPrivateKey returns the X25519 key with the same scalar as an Ed25519 key.
func convertPrivateKey(privateKey ed25519.PrivateKey) (kem.PrivateKey, error) {
	digest, scheme := sha512.Sum512(privateKey.Seed()), handshakeKEM.Scheme()
	return scheme.UnmarshalBinaryPrivateKey(digest[:scheme.PrivateKeySize()])
}

// initiateHandshake returns the keys of a new session with the node that has the Ed25519 key nodeKey.
func initiateHandshake(nodeKey [32]byte, networkID ledger.Hash) (_ ephemeralKey, _ sessionKeys, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("invalid node key %x: %w", nodeKey, err)
		}
	}()
	point, err := new(edwards25519.Point).SetBytes(nodeKey[:])
	if err != nil {
		return ephemeralKey{}, sessionKeys{}, err
	}
	publicKey, err := handshakeKEM.Scheme().UnmarshalBinaryPublicKey(point.BytesMontgomery())
	if err != nil {
		return ephemeralKey{}, sessionKeys{}, err
	}
	sender, _ := handshakeSuite.NewSender(publicKey, buildHandshakeInfo(networkID)) // It only stores its arguments.
	encapsulated, context, err := sender.Setup(rand.Reader)
	if err != nil {
		return ephemeralKey{}, sessionKeys{}, err
	}
	return ephemeralKey(encapsulated), exportKeys(context), nil
}

// acceptHandshake returns the keys that initiateHandshake returned with key.
func acceptHandshake(privateKey kem.PrivateKey, key ephemeralKey, networkID ledger.Hash) (sessionKeys, error) {
	receiver, _ := handshakeSuite.NewReceiver(privateKey, buildHandshakeInfo(networkID)) // It only stores its arguments.
	context, err := receiver.Setup(key[:])
	if err != nil {
		return sessionKeys{}, err
	}
	return exportKeys(context), nil
}
