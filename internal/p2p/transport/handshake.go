package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"fmt"
	"slices"
	"sync"
	"time"

	"filippo.io/edwards25519"
	"github.com/cloudflare/circl/dh/x25519"

	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	trafficKeySize = 16
	// An ephemeral key starts the sessions of about one fetch. Its nodes see one
	// address at one time anyway, so the key tells them nothing more.
	ephemeralKeyLifetime, maxRecipientCount = time.Second, 64
)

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

type keyPair struct {
	private, public x25519.Key
}

func newKeyPair(private x25519.Key) keyPair {
	pair := keyPair{private: private}
	x25519.KeyGen(&pair.public, &pair.private)
	return pair
}

// convertPrivateKey returns the X25519 key with the same scalar as an Ed25519 key.
func convertPrivateKey(privateKey ed25519.PrivateKey) keyPair {
	digest := sha512.Sum512(privateKey.Seed())
	return newKeyPair(x25519.Key(digest[:]))
}

// acceptHandshake returns the keys that initiateHandshake returned with key, or false if key has a low order.
func (p *keyPair) acceptHandshake(key ephemeralKey, networkID ledger.Hash) (sessionKeys, bool) {
	var sharedPoint x25519.Key
	if !x25519.Shared(&sharedPoint, &p.private, (*x25519.Key)(&key)) {
		return sessionKeys{}, false
	}
	return deriveSessionKeys(sharedPoint, key, p.public, networkID), true
}

// initiator starts a requester's sessions. It never uses an ephemeral key twice for one
// recipient, because the second session would repeat the keys and nonces of the first.
// The zero value is ready to use, and it is safe for concurrent use.
type initiator struct {
	mutex        sync.Mutex
	ephemeral    keyPair
	creationTime time.Time
	recipients   []x25519.Key
}

func (i *initiator) selectEphemeral(recipient x25519.Key) keyPair {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if time.Since(i.creationTime).Abs() > ephemeralKeyLifetime || len(i.recipients) == maxRecipientCount || slices.Contains(i.recipients, recipient) {
		var private x25519.Key
		_, _ = rand.Read(private[:])
		// The wall clock, unlike the monotonic one, advances while a device sleeps.
		i.ephemeral, i.creationTime, i.recipients = newKeyPair(private), time.Now().Round(0), i.recipients[:0]
	}
	i.recipients = append(i.recipients, recipient)
	return i.ephemeral
}

// initiateHandshake returns the keys of a new session with the node that has the Ed25519 key nodeKey.
func (i *initiator) initiateHandshake(nodeKey [32]byte, networkID ledger.Hash) (ephemeralKey, sessionKeys, error) {
	point, err := new(edwards25519.Point).SetBytes(nodeKey[:])
	if err != nil {
		return ephemeralKey{}, sessionKeys{}, fmt.Errorf("invalid node key %x: %w", nodeKey, err)
	}
	recipient := x25519.Key(point.BytesMontgomery())
	ephemeral := i.selectEphemeral(recipient)
	var sharedPoint x25519.Key
	if !x25519.Shared(&sharedPoint, &ephemeral.private, &recipient) {
		return ephemeralKey{}, sessionKeys{}, fmt.Errorf("invalid node key %x: the point has a low order", nodeKey)
	}
	return ephemeralKey(ephemeral.public), deriveSessionKeys(sharedPoint, ephemeral.public, recipient, networkID), nil
}
