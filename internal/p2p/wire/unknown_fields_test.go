package wire

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// appendUnknownFields adds an integer and a list to the list at the index path within value.
func appendUnknownFields(value any, path []int) any {
	items := value.([]any)
	if len(path) == 0 {
		return append(items, uint(7), []any{[]byte("newer")})
	}
	items[path[0]] = appendUnknownFields(items[path[0]], path[1:])
	return items
}

// listStructPaths returns the index path of every struct of value that is encoded as a list.
func listStructPaths(value reflect.Value, encoded any, path []int) (paths [][]int) {
	value = reflect.Indirect(value)
	items, isList := encoded.([]any)
	if isList && value.Kind() == reflect.Struct {
		paths = append(paths, path)
	}
	for index, item := range items {
		getChild := value.Index
		if value.Kind() == reflect.Struct {
			getChild = value.Field
		}
		paths = append(paths, listStructPaths(getChild(index), item, append(path[:len(path):len(path)], index))...)
	}
	return paths
}

func TestUnknownTrailingFieldsAreIgnoredAtEveryDepth(t *testing.T) {
	contacts, status := []Contact{testContact, testContact}, Status{KeySign: 1, SizeState: 2, SlotStart: 1, LeaseVersion: 1, CutOffUptime: 1, Reachability: 1, PageEpoch: 1}
	for _, message := range []any{
		&Ping{Sender: &testContact, Status: status, Failures: []byte{1, 2}}, &Ping{Status: status, Failures: []byte{1, 2}},
		&Pong{Status: status, SessionKey: [32]byte{1}, Report: new(NodeReport)}, &DialBack{Sender: testContact}, &DialBackResult{Source: Address{testContact.Address}}, new(WatchHead), &FindNodes{Count: 3},
		&Nodes{Status: status, Contacts: contacts, RoundTrips: []byte{1, 2}}, new(GetRotations), new(Rotations), new(GetLease), new(OfferLease), new(LeaseReply), &GetState{LeaseVersion: 1, BaseRoot: ledger.Hash{1}}, &State{Lease: []byte{1, 2}, Delta: []byte{1, 2}, ShardRoots: []ledger.Hash{{1}}, SkippedTiles: []Tile{{Index: 1, Hashes: []ledger.Hash{{1}}}}},
		new(GetShards), new(OfferShards), new(ShardStatus), &GetRange{BurstLength: 1, BurstMicroseconds: 1, ItemIndex: 1},
		new(FindEntries), &FoundEntries{SlotPeers: contacts},
		&GetBucket{Prefix: []byte{0}}, &BucketReply{Contacts: contacts}, new(ListRuns), new(Runs), new(OfferRun),
		new(PageInventory), new(OfferPages), new(HeldPages),
		&Forward{Recipient: testContact}, &ForwardReply{Confirmation: &Confirmation{Status: status}},
		&CompareRanges{Ranges: make([]RangeSummary, 1)}, &RangeResults{Status: status},
		new(WatchSlot), new(AnnounceBlock), new(SlotOffer), new(GetRecentHeaders), &RecentHeaders{Headers: make([]NumberedHeader, 1)},
		&Get{Number: 5, AcceptsAbsenceProof: true, CacheKey: new([32]byte)},
		&GetReply{Contacts: contacts, RoundTrips: []byte{1, 2}, UnixTime: 1, SignerGeneration: 1, SlotPeers: []SlotPeer{{Contact: testContact}}, Layout: PayloadLayout{MissingParts: PartSet{2}}, Envelope: content.Envelope{LeaseVersion: 1, AbsenceProof: []byte{1}}},
		&Inventory{Positions: []uint64{1}, Since: new(ChangeCursor)}, &InventoryReply{Status: status, Changes: &Changes{Occupancy: new(OccupancyMap)}}, new(Challenge), &Confirmation{Status: status}, &Offer{Items: []OfferItem{{IsLastResort: true, IsRestoring: true, IsForwardable: true}, {IsLastResort: true, IsRestoring: true, IsForwardable: true}}, HasStatement: true}, &OfferReply{Status: status, AcceptsLargeReceipts: true, CanForward: true, BaseRoot: ledger.Hash{1}},
	} {
		original, _ := rlp.EncodeToBytes(message)
		decodeTree := func() (tree any) {
			if err := rlp.DecodeBytes(original, &tree); err != nil {
				t.Fatal(err)
			}
			return tree
		}
		for _, path := range listStructPaths(reflect.ValueOf(message), decodeTree(), nil) {
			extended, _ := rlp.EncodeToBytes(appendUnknownFields(decodeTree(), path))
			decoded := reflect.New(reflect.TypeOf(message).Elem()).Interface()
			if err := Decode(extended, decoded); err != nil || !bytes.Equal(Encode(decoded), Encode(message)) {
				t.Errorf("%T with unknown fields at %v decodes as %+v with error %v", message, path, decoded, err)
			}
			if err := Decode(append(extended, 1), decoded); !errors.Is(err, ErrMalformed) {
				t.Errorf("%T with a byte after its list: error is %v, expected ErrMalformed", message, err)
			}
		}
	}
}
