package content_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// checkEveryItem compares each item, and one past the end, with the whole block. It returns the sizes of their
// payloads.
func checkEveryItem(t *testing.T, block ledger.Block) (sizes []int) {
	blockPayload := content.EncodeBlockPayload(block)
	manifest, err := proveHeader(t, content.KindBlock, block.Header).VerifyManifest(blockPayload)
	requireNoError(t, err)
	for index, expected := range append(testmesh.ListItems(t, block), content.Item{}) {
		built, err := content.BuildItem(block.Header, blockPayload, uint64(index), ledger.MaxPieceSize)
		requireNoError(t, err)
		payload := built.EncodePayload()
		piece, err := verifyItemPayload(t, block.Header, uint64(index), payload)
		requireNoError(t, err)
		testmesh.RequireItem(t, piece.Item, expected)
		sizes = append(sizes, len(payload))

		var set content.SegmentSet
		for _, needed := range manifest.ListItemSegments(uint64(index)) {
			segment := manifest.Segments[needed]
			verified, err := manifest.VerifySegment(needed, blockPayload[segment.Offset:][:segment.Size])
			requireNoError(t, err)
			set.Add(verified)
		}
		piece, err = manifest.AssembleItem(&set, uint64(index))
		if requireNoError(t, err); piece.Item.GasUsed == 0 {
			expected.GasUsed = 0 // The witness may be in another segment.
		}
		testmesh.RequireItem(t, piece.Item, expected)
	}
	return sizes
}

func TestEveryMainnetItemEqualsTheWholeBlock(t *testing.T) {
	var sizes []int
	for _, block := range testfixture.LoadMainnetBlocks(t) {
		sizes = append(sizes, checkEveryItem(t, block)...)
	}
	slices.Sort(sizes)
	t.Logf(
		"%d payloads: p50 %d, p90 %d, p99 %d, max %d bytes",
		len(sizes),
		sizes[len(sizes)/2],
		sizes[len(sizes)*9/10],
		sizes[len(sizes)*99/100],
		slices.Max(sizes),
	)
}

func TestEveryItemOfASegmentedBlock(t *testing.T) {
	plans := testmesh.PlanTransfers(260, 400)
	plans[100].LogSize, plans[128].DataSize = 200_000, 200_000
	checkEveryItem(t, testmesh.NewItemBlock(t, 5, plans))
}

func TestBuildItemCountsOnlyTheSegmentsThatItNeeds(t *testing.T) {
	plans := testmesh.PlanTransfers(200, 1000)
	plans[100].LogSize = 300_000
	block := testmesh.NewItemBlock(t, 5, plans)
	payload := content.EncodeBlockPayload(block)
	for index, expected := range map[uint64]error{40: nil, 99: nil, 100: content.ErrItemTooLarge, 101: content.ErrItemTooLarge, 102: nil} {
		_, err := content.BuildItem(block.Header, payload, index, 100_000)
		testmesh.RequireError(t, err, expected)
	}
}

func FuzzItemSegment(f *testing.F) {
	block := testmesh.NewItemBlock(f, 5, testmesh.PlanTransfers(20, 10))
	items, signers := append(testmesh.ListItems(f, block), content.Item{}), commitmenttest.NewSigners(1)
	anchor, reply := content.TrustSigners(
		signers.Network.Policy(),
	), buildSparseReply(
		f,
		signers,
		content.KindHeader,
		block,
	)
	for _, index := range []uint64{0, 17, 20} {
		f.Add(encodeValue(f, decodeProofs(f, buildItemPayload(f, block, index))), index)
	}
	f.Add(rlp.EmptyList, uint64(1))
	f.Fuzz(func(t *testing.T, segment []byte, index uint64) {
		key := content.Key{Kind: content.KindItem, Reference: content.ByNumber(5), Index: index}
		piece, err := content.VerifyReply(
			anchor,
			key,
			&content.Reply{Envelope: reply.Envelope, Payload: encodePieces(t, newWholePiece(segment))},
		)
		if err == nil {
			testmesh.RequireItem(t, piece.Item, items[min(index, 20)])
		} else if !errors.Is(err, content.ErrForged) {
			t.Fatalf("error is %v, expected a forgery", err)
		}
	})
}

func BenchmarkBuildItem(b *testing.B) {
	blocks := testfixture.LoadMainnetBlocks(b)
	block := blocks[3]
	payload, count := content.EncodeBlockPayload(block), uint64(len(testmesh.ListItems(b, block)))
	b.ReportAllocs()
	for index := uint64(0); b.Loop(); index++ {
		item, err := content.BuildItem(block.Header, payload, index%count, ledger.MaxPieceSize)
		requireNoError(b, err)
		item.EncodePayload()
	}
}
