package transport

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/ledger"
)

func generateNodeKey(index byte) ([32]byte, keyPair) {
	seed := [ed25519.SeedSize]byte{index}
	privateKey := ed25519.NewKeyFromSeed(seed[:])
	return [32]byte(privateKey.Public().(ed25519.PublicKey)), convertPrivateKey(privateKey)
}

func checkExport(t *testing.T, keys sessionKeys, export func(string, int) ([]byte, error)) {
	t.Helper()
	expected, err := export("", 2*trafficKeySize)
	if actual := slices.Concat(keys.request[:], keys.reply[:]); err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("keys are %x, expected %x with error %v", actual, expected, err)
	}
}

func TestHandshakeMatchesLibraryHPKE(t *testing.T) {
	var requester initiator
	for index := range byte(20) {
		nodeKey, responder := generateNodeKey(index)
		networkID := ledger.Hash{index}
		info := append([]byte(handshakeLabel), networkID[:]...)
		libraryKey, err := hpke.DHKEM(ecdh.X25519()).NewPrivateKey(responder.private[:])
		if err != nil {
			t.Fatal(err)
		}

		encapsulated, sender, err := hpke.NewSender(libraryKey.PublicKey(), hpke.HKDFSHA256(), hpke.AES128GCM(), info)
		if err != nil {
			t.Fatal(err)
		}
		keys, _ := responder.acceptHandshake(ephemeralKey(encapsulated), networkID)
		checkExport(t, keys, sender.Export)

		ephemeral, keys, _ := requester.initiateHandshake(nodeKey, networkID)
		recipient, err := hpke.NewRecipient(ephemeral[:], libraryKey, hpke.HKDFSHA256(), hpke.AES128GCM(), info)
		if err != nil {
			t.Fatal(err)
		}
		checkExport(t, keys, recipient.Export)
	}
}

func TestEphemeralKeyIsSharedOnlyBrieflyAndAmongDistinctRecipients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requester initiator
		var previous ephemeralKey
		checkReplacement := func(name string, nodeKey [32]byte, isExpected bool) {
			ephemeral, _, err := requester.initiateHandshake(nodeKey, ledger.Hash{})
			if isReplaced := ephemeral != previous; err != nil || isReplaced != isExpected {
				t.Fatalf("%s: isReplaced=%t with error %v", name, isReplaced, err)
			}
			previous = ephemeral
		}
		var nodeKey [32]byte
		for index := range byte(maxRecipientCount + 1) {
			nodeKey, _ = generateNodeKey(index)
			checkReplacement("new recipient", nodeKey, index%maxRecipientCount == 0)
		}
		checkReplacement("same recipient", nodeKey, true)
		nodeKey[31] ^= 0x80
		checkReplacement("negated key, which has the same Montgomery form", nodeKey, true)
		time.Sleep(ephemeralKeyLifetime + 1)
		nodeKey, _ = generateNodeKey(0)
		checkReplacement("expired key", nodeKey, true)
	})
}

func TestLowOrderKeysAreRefused(t *testing.T) {
	if _, _, err := new(initiator).initiateHandshake([32]byte{1}, ledger.Hash{}); err == nil {
		t.Error("initiateHandshake accepted the identity point")
	}
	_, responder := generateNodeKey(0)
	if _, isAccepted := responder.acceptHandshake(ephemeralKey{}, ledger.Hash{}); isAccepted {
		t.Error("acceptHandshake accepted the zero key")
	}
}

func BenchmarkHandshake(b *testing.B) {
	var nodeKeys [5][32]byte // A fetch starts about 5 sessions.
	var responder keyPair
	for index := range nodeKeys {
		nodeKeys[index], responder = generateNodeKey(byte(index))
	}
	var requester initiator
	ephemeral, expected, _ := requester.initiateHandshake(nodeKeys[len(nodeKeys)-1], ledger.Hash{})
	b.Run("requester", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			if _, _, err := requester.initiateHandshake(nodeKeys[index%len(nodeKeys)], ledger.Hash{}); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("responder", func(b *testing.B) {
		for b.Loop() {
			if keys, _ := responder.acceptHandshake(ephemeral, ledger.Hash{}); keys != expected {
				b.Fatalf("keys are %x, expected %x", keys, expected)
			}
		}
	})
}
