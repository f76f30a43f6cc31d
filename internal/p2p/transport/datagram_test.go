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
	"time"

	"pgregory.net/rapid"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh/property"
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

// deliverDatagram does the work of the read goroutine for one datagram.
func deliverDatagram(endpoint *Endpoint, datagram []byte) bool {
	defer endpoint.server.Load().serveNextRequest()
	return endpoint.dispatchDatagram(datagram, testContact.Address, time.Now())
}

func FuzzDispatchDatagram(f *testing.F) {
	callbackCount := 0
	call, socket := startRecordedCall(f, func(*Request) { callbackCount++ }, func(Fragment) { callbackCount++ })
	f.Add(append(socket.datagrams[0], 0))
	f.Add(append(binary.BigEndian.AppendUint32([]byte{typeReply}, call.cipher.requestID), make([]byte, replyOverhead)...))
	f.Add([]byte{typeRequest})
	f.Add([]byte{typeReply})
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if len(datagram) == 0 || bytes.Equal(datagram, socket.datagrams[0]) {
			return
		}
		deliverDatagram(call.endpoint, bytes.Clone(datagram))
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
	for _, paddedSize := range []uint16{0, 400, 401, 410, 415, 800, 801, MaxDatagramSize} {
		f.Add(wire.Encode(new(wire.FindNodes)), paddedSize, int16(0))
		f.Add(wire.Encode(new(wire.Ping)), paddedSize, int16(1))
	}
	f.Fuzz(func(t *testing.T, body []byte, paddedSize uint16, replyExcess int16) {
		datagram := sealRequest(call.session.keys.request.newAEAD(), requestHeader{key: call.session.ephemeral}, requestContent{body: body, cause: CauseHedge}, int(paddedSize))
		excess, socket.datagrams = int(replyExcess), nil
		deliverDatagram(call.endpoint, datagram)
		_, err := wire.DecodeRequest(body)
		isValid := (err == nil || len(body) == 0) && len(body) <= MaxRequestSize
		if replySize := len(slices.Concat(socket.datagrams...)); replySize > 3*len(datagram) || isValid != (replySize > 0) {
			t.Fatalf("request of %d bytes (isValid=%t) caused %d reply bytes", len(datagram), isValid, replySize)
		}
	})
}

func FuzzOpenRequest(f *testing.F) {
	f.Add(uint16(2), []byte("abc"))
	f.Add(uint16(3), []byte("abc"))
	f.Add(uint16(4), []byte("abc"))
	aead := trafficKey{}.newAEAD()
	f.Fuzz(func(t *testing.T, bodyLength uint16, padded []byte) {
		plaintext := append(binary.BigEndian.AppendUint16(make([]byte, tokenSize), bodyLength), padded...)
		datagram := aead.Seal(make([]byte, requestHeaderSize), makeNonce(0, 0), plaintext, make([]byte, requestHeaderSize))
		sealed, ok := openRequest(aead, requestHeader{}, datagram)
		body := sealed.body
		if sealed.cause >= causeCount || ok != (int(bodyLength) <= len(padded)) || ok && !bytes.Equal(body, padded[:bodyLength]) {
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
			fragment := Fragment{Index: int(script[0]), Count: int(script[1]), Data: bytes.Repeat(script[:1], FragmentSize-int(script[2]))}
			datagram := call.cipher.appendReply(make([]byte, 0, MaxDatagramSize), 1, nil, fragment)
			deliverDatagram(call.endpoint, datagram)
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
			fragments = append(fragments, Fragment{Index: len(fragments), Count: CountFragments(len(data)), Data: chunk})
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
			deliverDatagram(call.endpoint, datagram)
			if isAccepted != (mask == 0) {
				t.Fatalf("byte %d with XOR mask %d: isAccepted=%t", index, mask, isAccepted)
			}
		}
	}
}

func TestReplyIsBoundToItsDirectionAndRequest(t *testing.T) {
	call, _ := startRecordedCall(t, nil, func(Fragment) {})
	reflected, earlier := call.cipher, call.cipher
	reflected.aead = call.session.keys.request.newAEAD()
	earlier.sequence--
	for name, cipher := range map[string]replyCipher{"valid": call.cipher, "request key": reflected, "earlier request": earlier} {
		datagram := cipher.appendReply(make([]byte, 0, MaxDatagramSize), 0, nil, Fragment{Count: 1})
		if isAccepted := deliverDatagram(call.endpoint, datagram); isAccepted != (name == "valid") {
			t.Errorf("%s: isAccepted=%t", name, isAccepted)
		}
	}
}

func TestNoRequestIsValidatedTwice(t *testing.T) {
	type request struct {
		key      ephemeralKey
		sequence uint32
		token    token
	}
	property.Check(t, func(t *rapid.T) {
		v, host, now := newValidator(), testContact.Address.Addr(), time.Now()
		v.sessions.Resize(2)
		validate := func(r request) bool {
			session, isCached := v.sessions.Get(r.key)
			if !isCached {
				session = new(responderSession)
				v.addSession(r.key, session)
			}
			isValidated, _ := v.validateRequest(session, r.sequence, r.token, host, now)
			return isValidated
		}
		var sent []request
		tokens, sequence := []token{{}}, uint32(0)
		for range 100 {
			sequence += rapid.Uint32Range(2, 40).Draw(t, "gap")
			first := request{ephemeralKey{rapid.ByteMax(4).Draw(t, "session")}, sequence, rapid.SampledFrom(tokens).Draw(t, "token")}
			validate(first)
			retry := request{first.key, sequence - 1, v.issueToken(first.key, testContact.Address, now)}
			if !validate(retry) {
				t.Fatal("a reordered request with a new token was not validated")
			}
			sent, tokens = append(sent, first, retry), append(tokens, retry.token)
			if validate(rapid.SampledFrom(sent).Draw(t, "replay")) {
				t.Fatal("a replay was validated")
			}
		}
	})
}
