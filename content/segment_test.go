package content_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func sliceSegment(payload []byte, segment content.Segment) []byte {
	return payload[segment.Offset:][:segment.Size]
}

func TestManifestVerifiesFromAnyPrefixThatContainsIt(t *testing.T) {
	block := testmesh.NewSegmentedBlock(t, 1, 200_000)
	for _, kind := range allKinds {
		evidence, payload := proveHeader(t, kind, block.Header), encodePayload(t, kind, block)
		expected, err := content.ParseManifest(kind, payload)
		requireNoError(t, err)
		for size := range min(expected.Size+50, len(payload)+1) {
			manifest, err := evidence.VerifyManifest(payload[:size])
			if size < expected.Size && (!errors.Is(err, content.ErrShortPrefix) || errors.Is(err, content.ErrForged)) {
				t.Fatalf("%v, %d bytes: error is %v, expected ErrShortPrefix alone", kind, size, err)
			}
			if size >= expected.Size && (err != nil || manifest.PayloadSize != len(payload)) {
				t.Fatalf("%v, %d bytes: got error %v or another payload size than %d", kind, size, err, len(payload))
			}
		}
		if _, err := expected.AssemblePiece(new(content.SegmentSet)); err == nil {
			t.Errorf("%v: an unverified manifest assembled a piece", kind)
		}
	}
}

func TestSegmentsOfDifferentCompressorsCombine(t *testing.T) {
	block := buildOpaqueBlock(t, slices.Repeat([]int{700}, 300)).Block
	evidence := proveHeader(t, content.KindBlock, block.Header)
	payloads := [][]byte{
		content.EncodeBlockPayload(block),
		encodePieces(t, newEditablePiece(t, ledger.Transactions, block.Body), newEditablePiece(t, ledger.Receipts, block.Receipts)),
	}
	var manifests []*content.Manifest
	for _, payload := range payloads {
		manifest, err := evidence.VerifyManifest(payload)
		requireNoError(t, err)
		clear(payload[:manifest.Size]) // A caller may reuse its buffers.
		manifests = append(manifests, manifest)
	}
	if manifests[0].PayloadSize == manifests[1].PayloadSize {
		t.Fatal("both compressors give the same size")
	}
	var set content.SegmentSet
	for index := range slices.Backward(manifests[0].Segments) {
		manifest := manifests[index%2]
		if _, err := manifest.AssemblePiece(&set); !errors.Is(err, content.ErrMissingSegment) || set.Has(manifest.Segments[index].ID) {
			t.Fatalf("error is %v before segment %d, expected ErrMissingSegment", err, index)
		}
		compressed := sliceSegment(payloads[index%2], manifest.Segments[index])
		verified, err := manifest.VerifySegment(index, compressed)
		requireNoError(t, err)
		clear(compressed)
		set.Add(verified)
	}
	for _, manifest := range manifests {
		if piece, err := manifest.AssemblePiece(&set); err != nil || !reflect.DeepEqual(piece.Block, block) {
			t.Errorf("got error %v or other bytes, expected the block", err)
		}
	}

	other := buildOpaqueBlock(t, slices.Repeat([]int{701}, 300)).Block
	manifest, err := proveHeader(t, content.KindBlock, other.Header).VerifyManifest(content.EncodeBlockPayload(other))
	requireNoError(t, err)
	if slices.ContainsFunc(manifest.Segments, func(segment content.Segment) bool { return set.Has(segment.ID) }) {
		t.Error("another block with the same boundaries has the same segment IDs")
	}
}

func TestReencodingRestoresTheCanonicalBoundaries(t *testing.T) {
	block := buildOpaqueBlock(t, slices.Repeat([]int{700}, 300)).Block
	received := encodePieces(t, newWholePiece(block.Body), newEditablePiece(t, ledger.Receipts, block.Receipts))
	if payload, err := content.ReencodeBlockPayload(block, received); err != nil || !bytes.Equal(payload, content.EncodeBlockPayload(block)) {
		t.Errorf("got error %v or other bytes than those of EncodeBlockPayload", err)
	}
}

func TestEveryCorruptByteFailsOnlyItsOwnSegment(t *testing.T) {
	block := buildOpaqueBlock(t, slices.Repeat([]int{2100}, 32)).Block
	evidence, payload := proveHeader(t, content.KindBlock, block.Header), content.EncodeBlockPayload(block)
	manifest, err := evidence.VerifyManifest(payload)
	requireNoError(t, err)
	for offset := range payload {
		corrupt := flipBit(payload, 8*offset+offset%8)
		piece, err := evidence.VerifyPayload(corrupt)
		if err == nil && offset >= manifest.Size && reflect.DeepEqual(piece.Block, block) {
			continue // A frame has bits that do not affect its content.
		}
		if !errors.Is(err, content.ErrForged) && !errors.Is(err, ledger.ErrUnknownLayout) {
			t.Fatalf("byte %d: error is %v, expected a rejection", offset, err)
		}
		for index, segment := range manifest.Segments {
			isCorrupt := offset >= segment.Offset && offset < segment.Offset+segment.Size
			if _, err := manifest.VerifySegment(index, sliceSegment(corrupt, segment)); (err != nil) != isCorrupt {
				t.Fatalf("byte %d: segment %d has error %v", offset, index, err)
			}
		}
	}
}

func TestFalseSizesTakeBoundedMemory(t *testing.T) {
	evidence := proveHeader(t, content.KindBody, buildOpaqueBlock(t, nil).Header)
	// A frame without a content size, whose 4-byte blocks each repeat a byte 128 Ki times: 1 GiB in all.
	bomb := slices.Concat([]byte("\x28\xb5\x2f\xfd\x00\x38"), bytes.Repeat([]byte("\x02\x00\x10\x00"), 8191), []byte("\x03\x00\x10\x00"))
	for name, test := range map[string]struct {
		payload  []byte
		maxBytes uint64
	}{
		"bomb under a small size":     {append(testmesh.EncodeWholeManifest(len(bomb), len(bomb)), bomb...), 2 << 20},
		"bomb under the largest size": {append(testmesh.EncodeWholeManifest(len(bomb), ledger.MaxPieceSize), bomb...), 5 * ledger.MaxPieceSize / 2},
		"largest size without data":   {append(testmesh.EncodeWholeManifest(1, ledger.MaxPieceSize), 0), 2 << 20},
		"manifest of 4 GiB":           {append([]byte{0xfb, 0xff, 0xff, 0xff, 0xff}, make([]byte, content.MaxManifestSize)...), 2 << 20},
		"200,000 segments":            {encodeValue(t, [][][]uint{slices.Repeat([][]uint{{1, 1, 1}}, 200_000), {}}), 2 << 20},
		"a million references":        {encodeValue(t, []any{[][]uint{{9, 1 << 17, 1 << 17}, {9, 1 << 17, 1 << 17}}, make([]uint, 1_000_000)}), 2 << 20},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := evidence.VerifyPayload(test.payload)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, content.ErrForged) || allocated > test.maxBytes {
			t.Errorf("%s: got error %v after allocating %d bytes, expected ErrForged within %d", name, err, allocated, test.maxBytes)
		}
	}
}

func TestLargestPiecesFitTheLimits(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for name, itemSizes := range map[string][]int{
		"most items":      slices.Repeat([]int{125}, ledger.MaxItemCount),
		"most segments":   slices.Repeat([]int{2045}, 16*1023),
		"most boundaries": slices.Repeat(append(slices.Repeat([]int{33}, 1000), 132_000), 200),
	} {
		transactions := make([][]byte, len(itemSizes))
		for index, size := range itemSizes {
			transactions[index] = make([]byte, size)
			_, _ = random.Read(transactions[index])
			transactions[index][0] = 2
		}
		block := ledger.Block{Body: encodeValue(t, [][][]byte{transactions, {}}), Receipts: rlp.EmptyList}
		payload := encodePayload(t, content.KindBody, block)
		if decoded, err := content.DecodePayload(content.KindBody, payload); err != nil || !bytes.Equal(decoded.Body, block.Body) || len(payload) > content.MaxPayloadSize/2 {
			t.Errorf("%s: got error %v, other bytes, or too large a payload of %d bytes", name, err, len(payload))
		}
	}
}

func TestEveryMainnetItemHasAProof(t *testing.T) {
	for _, block := range testfixture.LoadMainnetBlocks(t) {
		body, bodyErr := ledger.DecodeBody(block.Body)
		receipts, err := ledger.DecodeReceipts(block.Receipts)
		requireNoError(t, errors.Join(bodyErr, err))
		evidence, payload := proveHeader(t, content.KindHeader, block.Header), content.EncodeBlockPayload(block)
		for index, transaction := range body.Transactions {
			for kind, encodeItem := range map[content.Kind]func() ([]byte, error){content.KindBody: transaction.MarshalBinary, content.KindReceipts: receipts[index].MarshalBinary} {
				indexes := []uint64{uint64(index), uint64(len(receipts))}
				expected, encodeErr := encodeItem()
				proof, err := content.BuildItemProof(kind, payload, indexes)
				requireNoError(t, errors.Join(encodeErr, err))
				if values, err := evidence.VerifyItemProof(kind, indexes, proof); err != nil || !reflect.DeepEqual(values, [][]byte{expected, nil}) {
					t.Fatalf("%v of block %d, index %d: got error %v or other values", kind, evidence.Number, index, err)
				}
			}
		}
	}
}

// FuzzSegmentedPayload checks that no payload yields other bytes than the block's.
func FuzzSegmentedPayload(f *testing.F) {
	block := buildOpaqueBlock(f, slices.Repeat([]int{2100}, 24)).Block
	evidence := proveHeader(f, content.KindBlock, block.Header)
	f.Add(content.EncodeBlockPayload(block))
	f.Add(encodePieces(f, newWholePiece(block.Body), newEditablePiece(f, ledger.Receipts, block.Receipts)))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if piece, err := evidence.VerifyPayload(payload); err == nil && !reflect.DeepEqual(piece.Block, block) {
			t.Error("accepted other bytes than the block's")
		}
		_, _ = content.BuildItemProof(content.KindReceipts, payload, []uint64{0, 20}) // It must not panic.
	})
}

func TestOnlyTheCanonicalManifestHasOwnBoundaries(t *testing.T) {
	block := buildOpaqueBlock(t, slices.Repeat([]int{700}, 300)).Block
	wholeBody := newWholePiece(block.Body)
	for name, test := range map[string]struct {
		payload  []byte
		expected bool
	}{
		"own encoding":        {content.EncodeBlockPayload(block), true},
		"body in one segment": {encodePieces(t, wholeBody, newEditablePiece(t, ledger.Receipts, block.Receipts)), false},
	} {
		manifest, err := content.ParseManifest(content.KindBlock, test.payload)
		requireNoError(t, err)
		if actual := content.HasOwnBoundaries(block, test.payload[:manifest.Size]); actual != test.expected {
			t.Errorf("%s: HasOwnBoundaries is %t, expected %t", name, actual, test.expected)
		}
	}
}
