package content_test

import (
	"bytes"
	"crypto/sha256"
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

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// segmentVectorsPath holds the payloads and item proofs that this package and sdk/js both verify.
const segmentVectorsPath = "testdata/segments.json"

// segmentVector is a payload, or an item proof if it has Indexes.
type segmentVector struct {
	Kind    string   `json:"kind"`
	Indexes []uint64 `json:"indexes,omitempty"`
	// Either Digests has the SHA-256 of each piece or item, with null for an
	// absent item, or Error is part of the error message.
	Digests  []*ledger.Hash `json:"digests,omitempty"`
	Error    string         `json:"error,omitempty"`
	IsForged bool           `json:"is_forged,omitempty"`
	Header   []byte         `json:"header"`
	Data     []byte         `json:"data"`
}

func hashValues(values ...[]byte) []*ledger.Hash {
	digests := make([]*ledger.Hash, len(values))
	for index, value := range values {
		if value != nil {
			digests[index] = new(ledger.Hash(sha256.Sum256(value)))
		}
	}
	return digests
}

func hashPieces(block ledger.Block) []*ledger.Hash {
	return hashValues(block.Body, block.Receipts)
}

type segmentVectors map[string]*segmentVector

func (v segmentVectors) addPayload(name, errorText string, kind content.Kind, block ledger.Block, data []byte) *segmentVector {
	v[name] = &segmentVector{Kind: kind.String(), Header: block.Header, Data: data, Error: errorText}
	if errorText == "" {
		v[name].Digests = hashPieces(selectPieces(kind, block))
	} else {
		v[name].IsForged = !slices.Contains(inconclusiveErrors, errorText)
	}
	return v[name]
}

func (v segmentVectors) addTrieShapes(t *testing.T) {
	blocks := map[string]opaqueBlock{
		"embedded references": buildOpaqueBlock(t, slices.Concat(slices.Repeat([]int{1}, 129), []int{200_000}, slices.Repeat([]int{1}, 128))),
		"index 0 alone":       buildOpaqueBlock(t, []int{200_000, 1}),
	}
	for _, itemCount := range []int{0, 1, 17, 127, 128, 129, 256, 257, 4097} {
		blocks[fmt.Sprint(itemCount, " items")] = buildOpaqueBlock(t, slices.Repeat([]int{140_000 / max(1, itemCount)}, itemCount))
	}
	for name, block := range blocks {
		payload, length := content.EncodeBlockPayload(block.Block), uint64(len(block.values[content.KindBody]))
		v.addPayload(name, "", content.KindBlock, block.Block, payload)
		for kind, values := range block.values {
			var indexes []uint64
			var expected [][]byte
			for _, index := range []uint64{0, 128, max(length, 1) - 1, length, length + 300, 1 << 40} {
				if index >= length {
					indexes, expected = append(indexes, index), append(expected, nil)
				} else if len(values[index]) < 2000 { // Larger items would only inflate the file.
					indexes, expected = append(indexes, index), append(expected, values[index])
				}
			}
			proof, err := content.BuildItemProof(kind, payload, indexes)
			if requireNoError(t, err); len(proof) < 8000 {
				v[fmt.Sprintf("%s: proof in %v", name, kind)] = &segmentVector{Kind: kind.String(), Header: block.Header, Data: proof, Indexes: indexes, Digests: hashValues(expected...)}
			}
		}
	}
}

func (v segmentVectors) addProofForgeries(t *testing.T) {
	addProof := func(name, errorText string, block opaqueBlock, index uint64, edit func([]byte) []byte) *segmentVector {
		proof, err := content.BuildItemProof(content.KindBody, content.EncodeBlockPayload(block.Block), []uint64{index})
		requireNoError(t, err)
		added := v.addPayload("proof: "+name, errorText, content.KindBody, block.Block, edit(proof))
		added.Indexes = []uint64{index}
		return added
	}
	short := buildOpaqueBlock(t, []int{1})
	addProof("root under 32 bytes", "", short, 0, bytes.Clone).Digests = hashValues(short.values[content.KindBody][0])
	addProof("absence below a root under 32 bytes", "", short, 1, bytes.Clone).Digests = hashValues(nil)

	block := buildOpaqueBlock(t, slices.Repeat([]int{40}, 20))
	for name, mutate := range byteMutations {
		addProof(name, "invalid item proof", block, 17, mutate)
	}
	addProof("no nodes", "is missing", block, 20, func([]byte) []byte { return rlp.EmptyList })
	addProof("too many nodes", "invalid item proof", block, 0, func(proof []byte) []byte {
		nodes, _, _ := rlp.SplitList(proof)
		return encodeValue(t, slices.Repeat([]rlp.RawValue{nodes}, 5))
	})
	addProof("another index", "is missing", block, 17, bytes.Clone).Indexes = []uint64{1}
	addProof("another kind", "is missing", block, 17, bytes.Clone).Kind = content.KindReceipts.String()
}

func (v segmentVectors) addManifestEdits(t *testing.T) {
	block := buildOpaqueBlock(t, slices.Repeat([]int{2500}, 48)).Block
	v.addPayload("manifest: own compressor", "", content.KindBody, block, encodePayload(t, content.KindBody, block))
	for name, test := range map[string]struct {
		errorText string
		edit      func(*editablePiece)
	}{
		"another compressor":        {"", func(*editablePiece) {}},
		"unknown fields":            {"", func(p *editablePiece) { p.Entries[1].Unknown, p.Unknown = []uint{7}, []uint{7} }},
		"one segment":               {"", func(p *editablePiece) { *p = newWholePiece(block.Body) }},
		"flipped reference":         {"root of the manifest", func(p *editablePiece) { p.References[1] = flipBit(p.References[1], 99) }},
		"omitted reference":         {"reference", func(p *editablePiece) { p.References = p.References[1:] }},
		"extra reference":           {"after the last reference", func(p *editablePiece) { p.References = append(p.References, rlp.EmptyString) }},
		"long reference":            {"reference", func(p *editablePiece) { p.References[0] = encodeValue(t, make([]byte, 33)) }},
		"whole piece, references":   {"after the last reference", func(p *editablePiece) { *p = newWholePiece(block.Body, p.References...) }},
		"whole piece, item count":   {"whole piece", func(p *editablePiece) { *p = newWholePiece(block.Body); p.Entries[0].ItemCount = 48 }},
		"no segment":                {"whole piece", func(p *editablePiece) { *p = editablePiece{} }},
		"empty segment":             {"invalid body", func(p *editablePiece) { p.Entries[1], p.compressed[1] = editableEntry{}, nil }},
		"item count 0":              {"item count", func(p *editablePiece) { p.Entries[1].ItemCount = 0 }},
		"item count too low":        {"subtree at item 32", func(p *editablePiece) { p.Entries[2].ItemCount-- }},
		"item count above limit":    {"item count", func(p *editablePiece) { p.Entries[2].ItemCount, p.Entries[2].DecodedSize = ledger.MaxItemCount, 1<<20 }},
		"item count of 64 bits":     {"item count", func(p *editablePiece) { p.Entries[2].ItemCount += 1 << 63 }},
		"decoded size too low":      {"decompress segment", func(p *editablePiece) { p.Entries[0].DecodedSize-- }},
		"decoded size too high":     {"decompress segment", func(p *editablePiece) { p.Entries[0].DecodedSize++ }},
		"decoded sizes above limit": {"decoded size", func(p *editablePiece) { p.Entries[0].DecodedSize = ledger.MaxPieceSize }},
		"size of 64 bits":           {"compressed size", func(p *editablePiece) { p.Entries[0].Size += 1 << 63 }},
		"size with padding":         {"compressed size", func(p *editablePiece) { p.Entries[0].Size = 2 * p.Entries[0].DecodedSize }},
		"compression bomb":          {"decompress segment", func(p *editablePiece) { p.setSegment(0, make([]byte, 8<<20)); p.Entries[0].DecodedSize = 40_000 }},
		"repeated segment":          {"subtree at item 16", func(p *editablePiece) { p.setSegment(1, p.decoded[0]) }},
		"extra item":                {"after the last item", func(p *editablePiece) { p.setSegment(0, slices.Concat(p.decoded[0], rlp.EmptyList)) }},
		"extra body field":          {"segment 2", func(p *editablePiece) { p.setSegment(2, slices.Concat(p.decoded[2], rlp.EmptyList)) }},
		"changed ommer": {"ommers hash", func(p *editablePiece) {
			p.setSegment(2, bytes.Replace(p.decoded[2], []byte("ommer"), []byte("other"), 1))
		}},
		"changed withdrawal": {"withdrawals root", func(p *editablePiece) { p.setSegment(2, flipBit(p.decoded[2], 8*len(p.decoded[2])-20)) }},
	} {
		piece := newEditablePiece(t, ledger.Transactions, block.Body)
		test.edit(&piece)
		v.addPayload("manifest: "+name, test.errorText, content.KindBody, block, encodePieces(t, piece))
	}
}

// addUnknownLayouts adds a segment with a receipt that only a later fork can hash.
func (v segmentVectors) addUnknownLayouts(t *testing.T) {
	const unknownType = 0x70
	for transactionType, errorText := range map[byte]string{2: "unknown receipt layout", unknownType: "upgrade required"} {
		block := buildTypedBlock(t, transactionType, []int{200_000, 1}).Block
		receipts := newEditablePiece(t, ledger.Receipts, block.Receipts)
		receipts.setSegment(1, encodeValue(t, []uint{unknownType}))
		payload := encodePieces(t, newEditablePiece(t, ledger.Transactions, block.Body), receipts)
		v.addPayload(fmt.Sprint("unknown receipt layout, transaction type ", transactionType), errorText, content.KindBlock, block, payload)
	}
}

func loadSegmentVectors(t testing.TB) (vectors segmentVectors) {
	data, err := os.ReadFile(segmentVectorsPath)
	requireNoError(t, errors.Join(err, json.Unmarshal(data, &vectors)))
	return vectors
}

func (v *segmentVector) verifyData(t testing.TB) ([]*ledger.Hash, error) {
	kind, err := content.ParseKind(v.Kind)
	requireNoError(t, err)
	evidence := proveHeader(t, kind, v.Header)
	if v.Indexes != nil {
		values, err := evidence.VerifyItemProof(kind, v.Indexes, v.Data)
		return hashValues(values...), err
	}
	piece, err := evidence.VerifyPayload(v.Data)
	if err != nil {
		return nil, err
	}
	return hashPieces(piece.Block), nil
}

func TestSegmentVectors(t *testing.T) {
	generated := segmentVectors{}
	generated.addTrieShapes(t)
	generated.addProofForgeries(t)
	generated.addManifestEdits(t)
	generated.addUnknownLayouts(t)
	updateVectors(t, segmentVectorsPath, generated)
	stored := loadSegmentVectors(t)
	if !slices.Equal(slices.Sorted(maps.Keys(stored)), slices.Sorted(maps.Keys(generated))) {
		t.Errorf("%s is outdated: run go test ./content -run TestSegmentVectors -update", segmentVectorsPath)
	}
	for _, vectors := range []segmentVectors{stored, generated} {
		for name, v := range vectors {
			switch digests, err := v.verifyData(t); {
			case v.Error == "" && (err != nil || !reflect.DeepEqual(digests, v.Digests)):
				t.Errorf("%s: got error %v or other bytes", name, err)
			case v.Error != "" && (err == nil || !strings.Contains(err.Error(), v.Error) || errors.Is(err, content.ErrForged) != v.IsForged):
				t.Errorf("%s: got error %v, expected %q with IsForged=%t", name, err, v.Error, v.IsForged)
			}
		}
	}
}
