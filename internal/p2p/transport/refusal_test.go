package transport

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// FuzzRefusal follows the ID of an initial request with its input.
func FuzzRefusal(f *testing.F) {
	f.Add(make([]byte, tagSize+1), true)
	f.Add(make([]byte, tagSize+1), false)
	f.Add([]byte{1}, true)
	f.Fuzz(func(t *testing.T, difference []byte, isInitial bool) {
		other, socket := startRecordedCall(t, nil, nil)
		requester := other.endpoint.Requester
		if isInitial {
			requester = requester.AsInitial(0)
		}
		refusalCount := 0
		call, err := requester.Start(other.peer, new(wire.Get), 0, func(Fragment) { refusalCount++ })
		if err != nil {
			t.Fatal(err)
		}
		tag := getTag(socket.datagrams[1])
		suffix := slices.Clone(difference)
		for index := range min(len(suffix), tagSize) {
			suffix[index] ^= tag[index]
		}
		for range 2 {
			deliverDatagram(call.endpoint, append(binary.BigEndian.AppendUint32([]byte{typeReply}, call.cipher.requestID), suffix...))
		}
		isValid := isInitial && len(suffix) == tagSize+1 && bytes.HasPrefix(suffix, tag[:])
		if refusalCount > 1 || isValid != (refusalCount == 1) {
			t.Fatalf("suffix %x for tag %x gave %d refusals with isInitial=%t", suffix, tag, refusalCount, isInitial)
		}
	})
}

// FuzzRedirect changes a signed list by the XOR with its input, and by lengthChange.
func FuzzRedirect(f *testing.F) {
	signer := redirector{privateKey: testKey, Seed: &Seed{
		SampleContacts: func(int) []wire.Contact { return []wire.Contact{testContact} },
	}}
	signedList := signer.takeSignedList(time.Now())
	for index := range signedList {
		f.Add(append(make([]byte, index), 1), int8(0))
	}
	for _, lengthChange := range []int8{-100, -1, 0, 1} {
		f.Add([]byte{}, lengthChange)
	}
	f.Fuzz(func(t *testing.T, difference []byte, lengthChange int8) {
		changed := make([]byte, max(len(signedList)+int(lengthChange), 0))
		copy(changed, signedList)
		subtle.XORBytes(changed, changed, difference)
		contacts := openRedirect(changed, testContact, ledger.Hash{})
		if isAuthentic := bytes.Equal(changed, signedList); isAuthentic != slices.Contains(contacts, testContact) ||
			!isAuthentic && contacts != nil {
			t.Fatalf("list %x gave the contacts %v", changed, contacts)
		}
		if openRedirect(changed, testContact, ledger.Hash{1}) != nil {
			t.Fatalf("list %x is valid in another network", changed)
		}
	})
}
