package content_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// itemVectorsPath holds the payloads of KindItem that this package and sdk/js both verify.
const itemVectorsPath = "testdata/items.json"

type itemVector struct {
	Header  []byte `json:"header"`
	Index   uint64 `json:"index"`
	Payload []byte `json:"payload"`
	// Either Digests has the SHA-256 of the transaction, the receipt and the previous receipt, with
	// null for an absent one, or the payload is forged, and Error is part of the error message.
	Digests []*ledger.Hash `json:"digests,omitempty"`
	// GasUsed is 0 if the proofs do not show it.
	GasUsed uint64 `json:"gas_used"`
	Error   string `json:"error,omitempty"`
}

// editableProofs is a second encoder of an item's segment.
type editableProofs struct {
	Transactions, Receipts []rlp.RawValue
	WitnessIndex           uint64
	Unknown                []uint `rlp:"tail"`
}

func buildItemPayload(t testing.TB, block ledger.Block, index uint64) []byte {
	item, err := content.BuildItem(block.Header, content.EncodeBlockPayload(block), index, ledger.MaxPieceSize)
	requireNoError(t, err)
	return item.EncodePayload()
}

func decodeProofs(t testing.TB, payload []byte) (proofs editableProofs) {
	decoded, err := content.DecodePayload(content.KindBody, payload) // Both have the format of a whole piece.
	requireNoError(t, err)
	requireNoError(t, rlp.DecodeBytes(decoded.Body, &proofs))
	return proofs
}

func verifyItemPayload(t testing.TB, header []byte, index uint64, payload []byte) (*content.Piece, error) {
	signers := commitmenttest.NewSigners(1)
	reply := buildSparseReply(t, signers, content.KindHeader, ledger.Block{Header: header})
	reply.Payload = payload
	key := content.Key{Kind: content.KindItem, Reference: content.ByNumber(reply.Envelope.Number), Index: index}
	return content.VerifyReply(content.TrustSigners(signers.Network.Policy()), key, reply)
}

type itemVectors map[string]*itemVector

func (v itemVectors) addValid(t *testing.T, name string, block ledger.Block, index uint64) *itemVector {
	var expected content.Item
	if items := testmesh.ListItems(t, block); index < uint64(len(items)) {
		expected = items[index]
	}
	v[name] = &itemVector{
		Header:  block.Header,
		Index:   index,
		Payload: buildItemPayload(t, block, index),
		Digests: hashValues(
			expected.Transaction,
			expected.Receipt,
			expected.PreviousReceipt,
		),
		GasUsed: expected.GasUsed,
	}
	return v[name]
}

func (v itemVectors) addTrieShapes(t *testing.T) {
	for count, indexes := range map[int][]uint64{0: {0}, 1: {0, 1}, 2: {1}, 128: {127, 128}, 300: {0, 1, 16, 127, 128, 256, 299, 300, 1 << 40}} {
		block := testmesh.NewItemBlock(t, 5, testmesh.PlanTransfers(count, 200))
		for _, index := range indexes {
			v.addValid(t, fmt.Sprintf("index %d of %d", index, count), block, index)
		}
	}
}

func (v itemVectors) addGasCases(t *testing.T) {
	for name, test := range map[string]struct {
		limits, values []uint64
		expected       uint64
	}{
		"witness":                       {[]uint64{90_000, 90_000, 90_000, 30_000}, []uint64{21_000, 50_000, 71_000, 92_000}, 29_000},
		"no witness in the block":       {[]uint64{90_000, 90_000, 90_000}, []uint64{21_000, 50_000, 71_000}, 0},
		"own gas in receipts, rising":   {[]uint64{21_000, 50_000, 60_000}, []uint64{21_000, 50_000, 60_000}, 0},
		"own gas in receipts, falling":  {[]uint64{50_000, 21_000, 30_000}, []uint64{50_000, 21_000, 30_000}, 0},
		"difference above the limit":    {[]uint64{21_000, 21_000}, []uint64{21_000, 42_001}, 0},
		"sum below the previous one":    {[]uint64{90_000, 21_000}, []uint64{90_000, 42_000}, 0},
		"sum just above the gas limit":  {[]uint64{21_000, 41_999}, []uint64{21_000, 42_000}, 21_000},
		"sum equal to the gas limit":    {[]uint64{21_000, 42_000}, []uint64{21_000, 42_000}, 0},
		"difference equal to the limit": {[]uint64{21_000, 21_000}, []uint64{21_000, 42_000}, 21_000},
	} {
		var plans []testmesh.TransactionPlan
		for index, limit := range test.limits {
			plans = append(plans, testmesh.TransactionPlan{GasLimit: limit, ReceiptGas: test.values[index]})
		}
		v.addValid(t, "gas: "+name, testmesh.NewItemBlock(t, 5, plans), 1).GasUsed = test.expected
	}
	unknown := buildTypedBlock(t, 0x70, []int{40, 40})
	transactions, receipts := unknown.values[content.KindBody], unknown.values[content.KindReceipts]
	v["gas: unknown transaction type"] = &itemVector{
		Header: unknown.Header, Index: 1, Payload: buildItemPayload(t, unknown.Block, 1),
		Digests: hashValues(transactions[1], receipts[1], receipts[0]),
	}
}

func (v itemVectors) addEdits(t *testing.T) {
	const index = 17
	block := testmesh.NewItemBlock(t, 5, testmesh.PlanTransfers(40, 40))
	decodeOther := func(otherIndex uint64) editableProofs { return decodeProofs(t, buildItemPayload(t, block, otherIndex)) }
	flipLast := func(node rlp.RawValue) rlp.RawValue { return flipBit(node, 8*len(node)-1) }
	for name, test := range map[string]struct {
		errorText string
		edit      func(*editableProofs)
	}{
		"unknown field":            {"", func(p *editableProofs) { p.Unknown = []uint{7} }},
		"nodes in another order":   {"", func(p *editableProofs) { slices.Reverse(p.Receipts) }},
		"changed transaction node": {"is missing", func(p *editableProofs) { p.Transactions[1] = flipLast(p.Transactions[1]) }},
		"changed receipt node":     {"is missing", func(p *editableProofs) { p.Receipts[1] = flipLast(p.Receipts[1]) }},
		"another index":            {"is missing", func(p *editableProofs) { *p = decodeOther(index + 1) }},
		"no previous receipt":      {"is missing", func(p *editableProofs) { p.Receipts = decodeOther(index + 1).Receipts }},
		"false absence":            {"is missing", func(p *editableProofs) { *p = decodeOther(40) }},
		"no nodes":                 {"is missing", func(p *editableProofs) { *p = editableProofs{} }},
		"no receipts":              {"is missing", func(p *editableProofs) { p.Receipts = nil }},
		"swapped proofs":           {"is missing", func(p *editableProofs) { p.Transactions, p.Receipts = p.Receipts, p.Transactions }},
		"unproven witness":         {"is missing", func(p *editableProofs) { p.WitnessIndex = 39 }},
		"unused node":              {"on no path", func(p *editableProofs) { p.Transactions = append(p.Transactions, p.Receipts[0]) }},
		"repeated node":            {"on no path", func(p *editableProofs) { p.Receipts = append(p.Receipts, p.Receipts[0]) }},
	} {
		added := v.addValid(t, "proofs: "+name, block, index)
		proofs := decodeProofs(t, added.Payload)
		test.edit(&proofs)
		if added.Payload = encodePieces(t, newWholePiece(encodeValue(t, proofs))); test.errorText != "" {
			added.markForged(test.errorText)
		}
	}
	for name, mutate := range byteMutations {
		added := v.addValid(t, "payload: "+name, block, index)
		added.Payload = mutate(added.Payload)
		added.markForged("invalid item 5")
	}
	for name, payload := range map[string][]byte{
		"empty":            {},
		"not a list":       encodePieces(t, newWholePiece(bytes.Repeat([]byte{1}, 40))),
		"the body":         encodePayload(t, content.KindBody, block),
		"several segments": encodePayload(t, content.KindBody, buildOpaqueBlock(t, []int{200_000, 1}).Block),
	} {
		v["payload: "+name] = &itemVector{
			Header:  block.Header,
			Index:   index,
			Payload: payload,
			Error:   "invalid item 5",
		}
	}
}

func (v *itemVector) markForged(errorText string) {
	*v = itemVector{Header: v.Header, Index: v.Index, Payload: v.Payload, Error: errorText}
}

func loadItemVectors(t testing.TB) (vectors itemVectors) {
	data, err := os.ReadFile(itemVectorsPath)
	requireNoError(t, errors.Join(err, json.Unmarshal(data, &vectors)))
	return vectors
}

func (v *itemVector) checkResult(t *testing.T, name string) {
	piece, err := verifyItemPayload(t, v.Header, v.Index, v.Payload)
	switch {
	case v.Error != "":
		if !errors.Is(err, content.ErrForged) || !strings.Contains(err.Error(), v.Error) {
			t.Errorf("%s: error is %v, expected a forgery with %q", name, err, v.Error)
		}
	case err != nil:
		t.Errorf("%s: %v", name, err)
	case !reflect.DeepEqual(hashValues(piece.Item.Transaction, piece.Item.Receipt, piece.Item.PreviousReceipt), v.Digests):
		t.Errorf("%s: the item has other bytes", name)
	case piece.Item.GasUsed != v.GasUsed:
		t.Errorf("%s: gas used is %d, expected %d", name, piece.Item.GasUsed, v.GasUsed)
	}
}

func TestItemVectors(t *testing.T) {
	generated := itemVectors{}
	generated.addTrieShapes(t)
	generated.addGasCases(t)
	generated.addEdits(t)
	updateVectors(t, itemVectorsPath, generated)
	stored := loadItemVectors(t)
	if !slices.Equal(slices.Sorted(maps.Keys(stored)), slices.Sorted(maps.Keys(generated))) {
		t.Errorf("%s is outdated: run go test ./content -run TestItemVectors -update", itemVectorsPath)
	}
	for _, vectors := range []itemVectors{stored, generated} {
		for name, v := range vectors {
			v.checkResult(t, name)
		}
	}
}
