package transport

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/nuvola-mesh/nuvola/internal/testmesh/property"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

var (
	testKey     = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testContact = wire.NewContact([32]byte(testKey.Public().(ed25519.PublicKey)), netip.MustParseAddrPort("127.0.0.1:1"))
)

// recordingSocket stores what is written to it, and receives nothing.
type recordingSocket struct {
	Socket
	datagrams [][]byte
}

func (*recordingSocket) ReadSegments([]byte) (int, int, netip.AddrPort, error) {
	return 0, 0, netip.AddrPort{}, net.ErrClosed
}

func (s *recordingSocket) WriteSegments(data []byte, segmentSize int, _ netip.AddrPort) error {
	s.datagrams = slices.AppendSeq(s.datagrams, slices.Chunk(bytes.Clone(data), segmentSize))
	return nil
}

type requestHandler func(*Request)

func (h requestHandler) HandleRequest(request *Request)  { h(request) }
func (requestHandler) HandleStream(wire.Request, Stream) {}

// startRecordedCall returns a call from an endpoint to itself, and the endpoint's socket.
func startRecordedCall(t testing.TB, handler requestHandler, onFragment func(Fragment)) (*Call, *recordingSocket) {
	socket := new(recordingSocket)
	endpoint := NewEndpoint(socket, ledger.Hash{}, new(Counters))
	call, err := endpoint.Start(testContact, new(wire.Ping), 0, onFragment)
	if err := errors.Join(err, endpoint.Serve(testKey, NewAddressLimiter(0, 0, false), handler)); err != nil {
		t.Fatal(err)
	}
	return call, socket
}

func FuzzDispatchDatagram(f *testing.F) {
	callbackCount := 0
	call, socket := startRecordedCall(f, func(*Request) { callbackCount++ }, func(Fragment) { callbackCount++ })
	f.Add(append(socket.datagrams[0], 0))
	f.Add(append(binary.BigEndian.AppendUint64([]byte{typeReply}, call.requestID), make([]byte, replyOverhead)...))
	f.Add([]byte{typeRequest})
	f.Add([]byte{typeReply})
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if len(datagram) == 0 || bytes.Equal(datagram, socket.datagrams[0]) {
			return
		}
		call.endpoint.dispatchDatagram(bytes.Clone(datagram), testContact.Address)
		if callbackCount > 0 || len(socket.datagrams) > 1 {
			t.Fatalf("unauthenticated datagram %x was processed", datagram)
		}
	})
}

// FuzzAmplificationLimit seals its input, so that it reaches the code behind decryption.
func FuzzAmplificationLimit(f *testing.F) {
	var excess int
	call, socket := startRecordedCall(f, func(request *Request) {
		data := make([]byte, max(0, request.ReplyLimit+excess))
		request.ReplyFragments(0, CountFragments(len(data)), data)
		request.ReplyFragments(0, CountFragments(len(data)), data)
	}, nil)
	for _, paddedSize := range []uint16{0, 426, 427, 440, 853, 854, MaxDatagramSize} {
		f.Add(wire.Encode(new(wire.FindNodes)), paddedSize, int16(0))
		f.Add(wire.Encode(new(wire.Ping)), paddedSize, int16(1))
	}
	f.Fuzz(func(t *testing.T, body []byte, paddedSize uint16, replyExcess int16) {
		datagram := sealRequest(call.aead, requestHeader{key: ephemeralKey(call.endpoint.ephemeral.public)}, token{}, body, int(paddedSize))
		excess, socket.datagrams = int(replyExcess), nil
		call.endpoint.dispatchDatagram(datagram, testContact.Address)
		_, err := wire.DecodeRequest(body)
		isValid := err == nil && len(body) <= MaxRequestSize
		if replySize := len(slices.Concat(socket.datagrams...)); replySize > 3*len(datagram) || isValid != (replySize > 0) {
			t.Fatalf("request of %d bytes (isValid=%t) caused %d reply bytes", len(datagram), isValid, replySize)
		}
	})
}

func FuzzOpenRequest(f *testing.F) {
	f.Add(uint16(3), []byte("abc"))
	f.Add(uint16(4), []byte("abc"))
	aead := sessionKey{}.newAEAD()
	f.Fuzz(func(t *testing.T, bodyLength uint16, padded []byte) {
		plaintext := append(binary.BigEndian.AppendUint16(make([]byte, tokenSize), bodyLength), padded...)
		datagram := aead.Seal(make([]byte, requestHeaderSize), makeRequestNonce(0), plaintext, make([]byte, requestHeaderSize))
		_, body, ok := openRequest(aead, requestHeader{}, datagram)
		if ok != (int(bodyLength) <= len(padded)) || ok && !bytes.Equal(body, padded[:bodyLength]) {
			t.Fatalf("length %d and data %x give body %x, ok=%t", bodyLength, padded, body, ok)
		}
	})
}

// FuzzReplyFragments reads each 3 input bytes as an authentic fragment's index, count and missing length.
func FuzzReplyFragments(f *testing.F) {
	var message reassembly
	var replies [][]byte
	call, _ := startRecordedCall(f, nil, func(fragment Fragment) {
		if message.addFragment(fragment) {
			replies = append(replies, message.data)
		}
	})
	f.Add([]byte{2, 3, 9, 0, 3, 0, 0, 3, 0, 1, 2, 0, 1, 3, 1, 1, 3, 0, 1, 3, 0})
	f.Add([]byte{0, 0, 0, 0, 0, 0, 5, 5, 0, 40, 41, 0})
	f.Fuzz(func(t *testing.T, script []byte) {
		message, replies = reassembly{}, nil
		for ; len(script) >= 3; script = script[3:] {
			fragment := Fragment{int(script[0]), int(script[1]), bytes.Repeat(script[:1], FragmentSize-int(script[2]))}
			datagram := appendReply(make([]byte, 0, MaxDatagramSize), call.aead, call.requestID, [nonceSize]byte{1}, token{}, fragment)
			call.endpoint.dispatchDatagram(datagram, testContact.Address)
		}
		if len(replies) > 1 || len(message.data) > MaxMessageSize {
			t.Fatalf("reassembly completed %d times with %d bytes", len(replies), len(message.data))
		}
		for offset, value := range slices.Concat(replies...) {
			if int(value) != offset/FragmentSize {
				t.Fatalf("byte %d comes from fragment %d", offset, value)
			}
		}
	})
}

func TestReassemblyAcceptsAnyOrder(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		data := make([]byte, MaxMessageSize-rapid.IntRange(0, MaxMessageSize-1).Draw(t, "unusedSize"))
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		var fragments []Fragment
		for chunk := range slices.Chunk(data, FragmentSize) {
			fragments = append(fragments, Fragment{len(fragments), CountFragments(len(data)), chunk})
		}
		var message reassembly
		completionCount := 0
		for _, fragment := range rapid.Permutation(slices.Repeat(fragments, 2)).Draw(t, "order") {
			if message.addFragment(fragment) && bytes.Equal(message.data, data) {
				completionCount++
			}
		}
		if completionCount != 1 {
			t.Fatalf("reassembly yielded the message %d times, expected 1", completionCount)
		}
	})
}

func TestEveryRequestByteIsAuthenticated(t *testing.T) {
	var isAccepted bool
	call, socket := startRecordedCall(t, func(*Request) { isAccepted = true }, nil)
	for index := range socket.datagrams[0] {
		for _, mask := range []byte{0, 1} {
			datagram := bytes.Clone(socket.datagrams[0])
			datagram[index] ^= mask
			isAccepted = false
			call.endpoint.dispatchDatagram(datagram, testContact.Address)
			if isAccepted != (mask == 0) {
				t.Fatalf("byte %d with XOR mask %d: isAccepted=%t", index, mask, isAccepted)
			}
		}
	}
}

func TestLowOrderKeysAreRefused(t *testing.T) {
	if _, err := generateKeyPair().deriveRequesterKey([32]byte{1}, ledger.Hash{}); err == nil {
		t.Error("deriveRequesterKey accepted the identity point")
	}
	if _, err := generateKeyPair().deriveResponderKey(ephemeralKey{}, ledger.Hash{}); err == nil {
		t.Error("deriveResponderKey accepted the zero key")
	}
}

func BenchmarkKeyAgreement(b *testing.B) {
	requester, responder := generateKeyPair(), convertPrivateKey(testKey)
	expected, _ := requester.deriveRequesterKey(testContact.PublicKey, ledger.Hash{})
	runDerivation := func(name string, deriveKey func() (sessionKey, error)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if key, err := deriveKey(); err != nil || key != expected {
					b.Fatalf("key is %x with error %v, expected %x", key, err, expected)
				}
			}
		})
	}
	runDerivation("requester", func() (sessionKey, error) { return requester.deriveRequesterKey(testContact.PublicKey, ledger.Hash{}) })
	runDerivation("responder", func() (sessionKey, error) {
		return responder.deriveResponderKey(ephemeralKey(requester.public), ledger.Hash{})
	})
	b.Run("endpoint", func(b *testing.B) {
		for b.Loop() {
			generateKeyPair()
		}
	})
}
