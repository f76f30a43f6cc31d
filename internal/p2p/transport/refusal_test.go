package transport

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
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
