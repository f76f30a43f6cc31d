package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/ledger"
)

var testContact = NewContact([32]byte{1}, netip.MustParseAddrPort("[2001:db8::1]:9000"))

// listLimitedMessages returns the messages that have a limit, each exceeding it by excess.
func listLimitedMessages(excess int) []any {
	return []any{
		&FindNodes{Count: uint16(MaxNodeCount + excess)},
		&GetBucket{Prefix: []byte{0}, ReferralCount: uint8(MaxPageReferralCount + excess)},
		&GetBucket{Prefix: make([]byte, 1+excess)},
		&BucketReply{Contacts: slices.Repeat([]Contact{testContact}, MaxPageReferralCount+excess)},
		&Runs{Encoded: make([][]byte, MaxRootReplyCount+excess)},
		&FindEntries{Prefix: make([]byte, EntryPrefixSize+excess)},
		&FoundEntries{Entries: make([]index.Entry, MaxFoundEntryCount+excess)},
		&FoundEntries{SlotPeers: slices.Repeat([]Contact{testContact}, SlotCount*MaxPeersPerSlot+excess)},
		&PageInventory{Positions: make([]uint64, MaxPageInventoryCount+excess)},
		&OfferPages{Count: uint8(MaxPageOfferCount + excess)},
		&Get{ReferralCount: uint8(MaxReferralCount + excess)},
		&Get{Kind: content.KindBucket + content.Kind(excess)},
		&Get{Kind: content.KindBlock + content.Kind(excess), Hash: &ledger.Hash{1}},
		&GetRange{Spans: []Span{{Size: MaxCreditSize}, {Size: uint32(excess)}}},
		&GetRange{Spans: make([]Span, MaxSpanCount+excess)},
		&GetRange{ParitySize: uint16(minParitySize - excess)},
		&Get{Credit: uint32(MaxCreditSize + excess)},
		&GetRecentHeaders{Missing: make(PartSet, RecentHeaderCount/8+excess)},
		&GetRecentHeaders{MaxCount: uint8(MaxRecentHeaderCount + excess)},
		&RecentHeaders{Headers: make([]NumberedHeader, MaxRecentHeaderCount+excess)},
		&GetReply{SlotPeers: slices.Repeat([]SlotPeer{{Contact: testContact}}, SlotCount*MaxPeersPerSlot+excess)},
		&GetRange{Kind: content.KindBucket + content.Kind(excess)},
		&Inventory{Positions: make([]uint64, MaxInventoryCount+excess)},
		&CompareRanges{Ranges: make([]RangeSummary, MaxRangeCount+excess)},
		&CompareRanges{Ranges: []RangeSummary{{Count: MaxComparedCount}, {Count: uint16(excess)}}},
		&Challenge{IDs: make([]content.ID, MaxChallengeCount+excess)},
		&Offer{Items: make([]OfferItem, MaxOfferCount+excess)},
		&Forward{Recipient: testContact, Items: make([]OfferItem, MaxOfferCount+excess)},
		&Offer{Items: []OfferItem{{Size: uint32(MaxRecordSize + excess)}}},
		&Nodes{Contacts: slices.Repeat([]Contact{testContact}, MaxNodeCount+excess)},
		&GetReply{Contacts: slices.Repeat([]Contact{testContact}, MaxReferralCount+excess)},
		&GetReply{Layout: PayloadLayout{PartSizes: []uint32{uint32(excess), content.MaxPayloadSize}}},
		&GetReply{Layout: PayloadLayout{PartSizes: []uint32{0, uint32(1 - excess)}}},
		&GetReply{Layout: PayloadLayout{PartSizes: slices.Repeat([]uint32{1}, 1+2*ledger.MaxSegmentCount+excess)}},
		&GetReply{Layout: PayloadLayout{PartSizes: []uint32{1, 2}}, Payload: []byte{1}, PushedSize: uint32(2 + excess)},
	}
}

func TestLimitsAreExact(t *testing.T) {
	for excess, expected := range []error{nil, ErrMalformed} {
		for index, message := range listLimitedMessages(excess) {
			_, err := DecodeRequest(Encode(message))
			if _, isRequest := message.(Request); !isRequest {
				err = Decode(Encode(message), message)
			}
			if !errors.Is(err, expected) {
				t.Errorf("message %d (%T) with excess %d: error is %v, expected %v", index, message, excess, err, expected)
			}
		}
	}
}

func TestRequestTypeBytesAreStable(t *testing.T) {
	for index, request := range []Request{new(Ping), new(FindNodes), new(Get), new(GetRange), new(GetState), new(Inventory), new(Challenge), new(Offer), new(DialBack), new(GetRotations)} {
		encoded := Encode(request)
		if decoded, err := DecodeRequest(encoded); err != nil || int(encoded[0]) != index+1 || reflect.TypeOf(decoded) != reflect.TypeOf(request) {
			t.Errorf("%T has type byte %d, expected %d, and decodes as %T with error %v", request, encoded[0], index+1, decoded, err)
		}
	}
}

func FuzzDecodeRequest(f *testing.F) {
	for _, message := range append(listLimitedMessages(0), &Ping{Sender: &testContact}, new(Ping), &DialBack{testContact}, new(GetState), new(WatchHead), new(WatchSlot), new(AnnounceBlock)) {
		f.Add(Encode(message))
		f.Add(append(Encode(message), 1))
	}
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		request, err := DecodeRequest(encoded)
		checkCanonical(t, encoded, request, err)
	})
}

func FuzzDecodeReply(f *testing.F) {
	newReplies := func() []any {
		return []any{new(BucketReply), new(Runs), new(HeldPages),
			new(Pong), new(Nodes), new(GetReply), new(State), new(InventoryReply), new(RangeResults), new(Confirmation), new(OfferReply), new(DialBackResult), new(Head), new(RecentHeaders)}
	}
	for _, reply := range append(newReplies(), &Nodes{Contacts: []Contact{testContact}}, &Pong{Advertised: Address{testContact.Address}}) {
		f.Add(Encode(reply))
		f.Add(append(Encode(reply), 1))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for _, reply := range newReplies() {
			checkCanonical(t, encoded, reply, Decode(encoded, reply))
		}
	})
}

// isExtensionOf reports whether the values of input are those of known, apart from trailing list items.
func isExtensionOf(input, known []byte) bool {
	for len(known) > 0 {
		knownKind, knownContent, knownRest, _ := rlp.Split(known)
		kind, inputContent, rest, err := rlp.Split(input)
		isMatch := bytes.Equal
		if kind == rlp.List {
			isMatch = isExtensionOf
		}
		if err != nil || kind != knownKind || !isMatch(inputContent, knownContent) {
			return false
		}
		input, known = rest, knownRest
	}
	return true
}

// checkCanonical requires that input is either malformed or the only encoding of decoded, apart from unknown fields.
func checkCanonical(t *testing.T, input []byte, decoded any, err error) {
	if errors.Is(err, ErrMalformed) {
		return
	}
	if err != nil || !isExtensionOf(input, Encode(decoded)) {
		t.Fatalf("input %x decodes as %+v with error %v", input, decoded, err)
	}
	expectedCount, _ := rlp.CountValues(Encode(decoded))
	if count, err := rlp.CountValues(input); err != nil || count != expectedCount {
		t.Fatalf("input %x decodes although bytes follow the message", input)
	}
}

func FuzzReadFrame(f *testing.F) {
	const sizeLimit = 4
	for _, seed := range []string{"", "\x00\x00\x00\x04abcde", "\x00\x00\x00\x05abcde", "\x00\x00\x00\x03a", "\xff\xff\xff\xff"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		frame, err := ReadFrame(bytes.NewReader(input), sizeLimit)
		isValid := len(input) >= frameLengthSize && binary.BigEndian.Uint32(input) <= uint32(min(sizeLimit, len(input)-frameLengthSize))
		var written bytes.Buffer
		if isValid != (err == nil) || isValid && (WriteFrame(&written, frame) != nil || !bytes.HasPrefix(input, written.Bytes())) {
			t.Fatalf("input %x gives frame %x and error %v", input, frame, err)
		}
	})
}

func TestFrameLengthAloneAllocatesLittle(t *testing.T) {
	frame, err := ReadFrame(bytes.NewReader(binary.BigEndian.AppendUint32(nil, MaxRecordSize)), MaxRecordSize)
	if err == nil || cap(frame) > 2*initialFrameAllocation {
		t.Fatalf("truncated frame has capacity %d and error %v", cap(frame), err)
	}
}

func TestAddressRejectsAliases(t *testing.T) {
	for _, text := range []string{"[::ffff:127.0.0.1]:1", "[fe80::1%eth0]:1"} {
		encoded, _ := netip.MustParseAddrPort(text).MarshalBinary()
		if err := Decode(Encode(encoded), new(Address)); !errors.Is(err, ErrMalformed) {
			t.Errorf("address %s: error is %v, expected ErrMalformed", text, err)
		}
	}
}

func TestCanRefer(t *testing.T) {
	referrers := []string{"127.0.0.1", "10.0.0.1", "203.0.113.1"}
	// Each address is accepted from that many leading referrers.
	for address, referrerCount := range map[string]int{
		"198.51.100.1:1": 3, "[2001:db8::1]:1": 3, "192.168.0.1:1": 2, "100.64.0.1:1": 2, "[fd00::1]:1": 2, "127.0.0.2:1": 1, "[::1]:1": 1,
		"198.51.100.1:0": 0, "0.0.0.0:1": 0, "224.0.0.1:1": 0, "255.255.255.255:1": 0, "169.254.0.1:1": 0,
	} {
		for index, referrer := range referrers {
			if actual := CanRefer(netip.MustParseAddr(referrer), netip.MustParseAddrPort(address)); actual != (index < referrerCount) {
				t.Errorf("CanRefer(%s, %s) is %t", referrer, address, actual)
			}
		}
	}
}
