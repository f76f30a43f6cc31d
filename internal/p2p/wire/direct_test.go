package wire

import (
	"bytes"
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"
	"pgregory.net/rapid"

	"github.com/nuvola-mesh/nuvola/internal/base/rlpcodec"
)

var directMessages = rapid.Custom(func(t *rapid.T) directMessage {
	addresses := []netip.AddrPort{{}, testContact.Address, netip.MustParseAddrPort("192.0.2.1:1")}
	config := rapid.MakeConfig{Types: map[reflect.Type]*rapid.Generator[any]{
		reflect.TypeFor[Contact](): rapid.Map(rapid.SampledFrom(addresses), func(address netip.AddrPort) any { return NewContact([32]byte{2}, address) }),
		reflect.TypeFor[Address](): rapid.Map(rapid.SampledFrom(addresses), func(address netip.AddrPort) any { return Address{address} }),
		reflect.TypeFor[[]byte](): rapid.Custom(func(t *rapid.T) any {
			return bytes.Repeat([]byte{rapid.Byte().Draw(t, "byte")}, rapid.SampledFrom([]int{0, 1, 2, 55, 56, 255, 256, 1 << 16}).Draw(t, "length"))
		}),
	}}
	return rapid.SampledFrom([]directMessage{
		new(rapid.Make[Get]().Draw(t, "get")), new(rapid.Make[GetRange]().Draw(t, "range")), new(rapid.MakeCustom[GetReply](config).Draw(t, "reply")),
		new(rapid.MakeCustom[Ping](config).Draw(t, "ping")), new(rapid.MakeCustom[Pong](config).Draw(t, "pong")),
		new(rapid.Make[Inventory]().Draw(t, "inventory")), new(rapid.Make[InventoryReply]().Draw(t, "inventory reply")),
	}).Draw(t, "message")
})

// compareDecoders requires that both decoders reject encoded, or give the same message.
func compareDecoders(t rapid.TB, encoded []byte) {
	for _, pair := range [][2]directMessage{
		{new(Get), new(Get)}, {new(GetRange), new(GetRange)}, {new(GetReply), new(GetReply)}, {new(Ping), new(Ping)},
		{new(Pong), new(Pong)}, {new(Inventory), new(Inventory)}, {new(InventoryReply), new(InventoryReply)},
	} {
		actualErr, expectedErr := decodeDirect(encoded, pair[0]), rlpcodec.DecodeKnown(encoded, pair[1])
		if (actualErr == nil) != (expectedErr == nil) || actualErr == nil && !reflect.DeepEqual(pair[0], pair[1]) {
			t.Fatalf("%x decodes as %+v with error %v, expected %+v with error %v", encoded, pair[0], actualErr, pair[1], expectedErr)
		}
	}
}

func TestDirectCodecMatchesReflection(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		message := directMessages.Draw(t, "message")
		expected, err := rlp.EncodeToBytes(message)
		if actual := encodeDirect(message, nil); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("encoding is %x, expected %x with error %v", actual, expected, err)
		}
		if size := len(message.appendFields(nil)); size > message.estimateSize() {
			t.Fatalf("fields have %d bytes, expected at most %d", size, message.estimateSize())
		}
		compareDecoders(t, expected)
		for index := range min(len(expected), 200) {
			mutated := slices.Clone(expected)
			mutated[index] = rapid.Byte().Draw(t, "replacement")
			compareDecoders(t, mutated)
		}
	})
}

func FuzzDirectDecoder(f *testing.F) {
	for _, message := range []directMessage{new(Get), new(GetRange), &GetReply{Contacts: []Contact{testContact}}, &Ping{Sender: &testContact}, new(Pong)} {
		f.Add(encodeDirect(message, nil))
	}
	f.Add(Encode(&InventoryReply{IsHeld: []bool{true, false}, Changes: &Changes{Positions: []uint64{1}}}))
	f.Add(encodeDirect(&Inventory{Positions: []uint64{1 << 63}, Since: new(ChangeCursor)}, nil))
	f.Fuzz(func(t *testing.T, encoded []byte) { compareDecoders(t, encoded) })
}
