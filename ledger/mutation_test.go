package ledger_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// checkByteMutations flips each bit and truncates at about offsetCount offsets.
func checkByteMutations(t *testing.T, block ledger.Block, offsetCount int) {
	header := verifyBlock(t, block)
	for _, kind := range pieceKinds {
		piece := bytes.Clone(kind.getPiece(block))
		for offset := len(piece) - 1; offset >= 0; offset -= max(1, len(piece)/offsetCount) {
			if err := kind.verify(header, piece[:offset]); !isRejection(err) {
				t.Fatalf("%s of block %d truncated to %d bytes: error is %v", kind.name, header.Number, offset, err)
			}
			for bit := range 8 {
				piece[offset] ^= 1 << bit
				if err := kind.verify(header, piece); !isRejection(err) {
					t.Fatalf("%s of block %d with bit %d of byte %d flipped: error is %v", kind.name, header.Number, bit, offset, err)
				}
				piece[offset] ^= 1 << bit
			}
			requireNoError(t, kind.verify(header, piece)) // A rejection leaves no state in pooled buffers.
		}
	}
}

func TestEveryBitFlipAndTruncationIsRejected(t *testing.T) {
	block := buildSampleBlock(t)
	checkByteMutations(t, block, block.Size())
}

func TestMutatedMainnetBlocksAreRejected(t *testing.T) {
	for _, block := range testfixture.LoadMainnetBlocks(t) {
		checkByteMutations(t, block, 1+1_000_000/block.Size())
	}
}

func TestOtherBlocksAndKindsAreRejected(t *testing.T) {
	blocks := testfixture.LoadMainnetBlocks(t)
	var pieces [][]byte
	for _, block := range blocks {
		pieces = append(pieces, block.Header, block.Body, block.Receipts)
	}
	for _, block := range blocks {
		header := verifyBlock(t, block)
		for _, kind := range pieceKinds {
			for index, piece := range pieces {
				if err := kind.verify(header, piece); isRejection(err) == bytes.Equal(piece, kind.getPiece(block)) {
					t.Errorf("piece %d as the %s of block %d: error is %v", index, kind.name, header.Number, err)
				}
			}
		}
	}
}

// generateEncodingVariants returns encodings that a lenient parser could take
// for value, or that leave the trie values unchanged.
func generateEncodingVariants(t testing.TB, value rlp.RawValue) []rlp.RawValue {
	kind, content, _, err := rlp.Split(value)
	requireNoError(t, err)
	tag := byte(0x80)
	if kind == rlp.List {
		tag = 0xc0
	}
	return []rlp.RawValue{
		nil,                                                      // removed
		slices.Concat(value, value),                              // repeated
		slices.Concat(value, rlp.EmptyString),                    // followed by a string
		slices.Concat(value, rlp.EmptyList),                      // followed by a list
		encodeValue(t, []byte(value)),                            // wrapped in a string
		encodeValue(t, append([]byte{0}, value...)),              // wrapped in an envelope of type 0
		encodeValue(t, []rlp.RawValue{value}),                    // wrapped in a list
		encodeValue(t, content),                                  // content under a string prefix
		encodeValue(t, []rlp.RawValue{content}),                  // content under a list prefix
		content,                                                  // content without a prefix
		encodeValue(t, append([]byte{0}, content...)),            // integer with a leading zero
		encodeValue(t, append([]byte{1, 0}, content...)),         // integer with the same low byte
		append([]byte{tag + byte(len(content)%56)}, content...),  // prefix on a single byte
		append([]byte{tag + 56, byte(len(content))}, content...), // long form of a short size
		append(binary.BigEndian.AppendUint32([]byte{tag + 59}, uint32(len(content))), content...), // size with leading zeros
	}
}

// generateNestedVariants applies generateEncodingVariants to each value at each
// depth, and corrects the sizes of the enclosing lists.
func generateNestedVariants(t testing.TB, value rlp.RawValue) []rlp.RawValue {
	variants := generateEncodingVariants(t, value)
	var children []rlp.RawValue
	if rlp.DecodeBytes(value, &children) == nil {
		for index, child := range children {
			for _, children[index] = range generateNestedVariants(t, child) {
				variants = append(variants, encodeValue(t, children))
			}
			children[index] = child
		}
	}
	return slices.DeleteFunc(variants, func(variant rlp.RawValue) bool { return bytes.Equal(variant, value) })
}

func TestAlternativeEncodingsAreRejected(t *testing.T) {
	for _, block := range []ledger.Block{
		buildSampleBlock(t),
		buildBlock(t, types.Body{}, nil),
		buildBlock(t, types.Body{Withdrawals: types.Withdrawals{}}, nil),
	} {
		header := verifyBlock(t, block)
		for _, kind := range pieceKinds {
			for _, variant := range generateNestedVariants(t, kind.getPiece(block)) {
				if err := kind.verify(header, variant); !isRejection(err) {
					t.Fatalf("%s %x: error is %v, expected a rejection", kind.name, variant, err)
				}
			}
		}
	}
}

// A mismatching root would also reject these. They must fail even under a header
// that commits to them, because DecodeReceipts cannot decode them.
func TestInvalidReceiptFieldsHaveNoRoot(t *testing.T) {
	address, topic, empty := make([]byte, 20), make([]byte, 32), []any{}
	for name, receipt := range map[string][]any{
		"type 0x80":       {"\x80", "", "", empty},
		"status 0x00":     {"", "\x00", "", empty},
		"status 2":        {"", "\x02", "", empty},
		"short state":     {"", topic[1:], "", empty},
		"gas of 72 bits":  {"", "", "123456789", empty},
		"with bloom":      {"", "", "", types.Bloom{}, empty},
		"short address":   {"", "", "", [][]any{{address[1:], empty, ""}}},
		"short topic":     {"", "", "", [][]any{{address, []any{topic[1:]}, ""}}},
		"data as a list":  {"", "", "", [][]any{{address, empty, empty}}},
		"extra log field": {"", "", "", [][]any{{address, empty, "", ""}}},
	} {
		if _, _, err := ledger.ComputeReceiptsRoot(encodeValue(t, []any{receipt})); !errors.Is(err, ledger.ErrMalformed) {
			t.Errorf("%s: error is %v, expected ErrMalformed", name, err)
		}
	}
}
