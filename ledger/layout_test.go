package ledger_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// segmentedBody is a body of opaque transactions, under roots that go-ethereum computed.
type segmentedBody struct {
	items    opaqueList
	header   *types.Header
	piece    []byte
	outline  ledger.Outline
	segments [][]byte
}

func buildOpaqueBody(t testing.TB, itemCount int, drawSize func() int) *segmentedBody {
	items := make(opaqueList, itemCount)
	for index := range items {
		items[index] = append([]byte{byte(1 + index%4)}, bytes.Repeat([]byte{byte(index / 4)}, drawSize()-1)...)
	}
	ommers, withdrawals := []*types.Header{{GasLimit: 1}}, types.Withdrawals{{Index: 1}, {Index: 2}}
	body := &segmentedBody{
		items: items, piece: encodeValue(t, []any{items, ommers, withdrawals}),
		header: &types.Header{TxHash: deriveRoot(items), UncleHash: types.CalcUncleHash(ommers), WithdrawalsHash: new(deriveRoot(withdrawals))},
	}
	body.outline, body.segments = ledger.Transactions.SplitPiece(body.piece)
	return body
}

// moveBoundaries replaces the segments with ones of the given item counts.
func (b *segmentedBody) moveBoundaries(t testing.TB, itemCounts ...int) {
	b.segments = nil
	unread := b.items
	for _, itemCount := range itemCounts {
		segment, _, _ := rlp.SplitList(encodeValue(t, unread[:itemCount]))
		b.segments, unread = append(b.segments, segment), unread[itemCount:]
	}
	references, err := ledger.ComputeReferences(ledger.Transactions, slices.Concat(b.segments...), itemCounts)
	requireNoError(t, err)
	b.outline = ledger.Outline{ItemCounts: itemCounts, References: references}
	fields, _, _ := rlp.SplitList(b.piece)
	_, trailer, _ := rlp.SplitList(fields)
	b.segments[len(itemCounts)-1] = slices.Concat(b.segments[len(itemCounts)-1], trailer)
}

func drawItemCounts(random *rand.Rand, listLength int) (itemCounts []int) {
	maxCount := max(listLength/100, 1+random.IntN(listLength-1)>>random.IntN(5))
	for listLength > 0 {
		itemCount := min(listLength, 1+random.IntN(maxCount))
		itemCounts, listLength = append(itemCounts, itemCount), listLength-itemCount
	}
	return itemCounts
}

// generateBodies yields every short list and lists that cross each key length, with embedded
// and with hashed nodes, first with the boundaries of SplitPiece and then with arbitrary ones.
func generateBodies(t *testing.T, random *rand.Rand, visit func(*segmentedBody)) {
	listLengths := []int{4095, 4096, 4097, 4113, 65536, 65537}
	for listLength := range 400 {
		listLengths = append(listLengths, listLength)
	}
	for _, listLength := range listLengths {
		for _, sizeRange := range []int{1, 30, 200_000/(listLength+1) + 1} {
			body := buildOpaqueBody(t, listLength, func() int { return 2 + random.IntN(sizeRange) })
			visit(body)
			if listLength > 1 {
				body.moveBoundaries(t, drawItemCounts(random, listLength)...)
				visit(body)
			}
		}
	}
}

func verifySegments(list ledger.List, header *types.Header, outline ledger.Outline, segments [][]byte) ([]byte, error) {
	layout, err := ledger.NewLayout(list, outline)
	if err != nil {
		return nil, err
	}
	for index, segment := range slices.Backward(segments) {
		if err := layout.VerifySegment(header, index, segment); err != nil {
			return nil, err
		}
	}
	return append(layout.EncodePrefix(segments), slices.Concat(segments...)...), nil
}

func (b *segmentedBody) verifySegments() ([]byte, error) {
	return verifySegments(ledger.Transactions, b.header, b.outline, b.segments)
}

func TestSegmentsOfEveryTrieShapeMatchGoEthereum(t *testing.T) {
	t.Parallel()
	generateBodies(t, rand.New(rand.NewPCG(1, 1)), func(body *segmentedBody) {
		if piece, err := body.verifySegments(); err != nil || !bytes.Equal(piece, body.piece) {
			t.Fatalf("item counts %v: got error %v or other bytes", body.outline.ItemCounts, err)
		}
	})
}

func TestReceiptSegmentsMatchGoEthereum(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for _, listLength := range []int{17, 127, 128, 129, 257, 4097} {
		receipts := make(types.Receipts, listLength)
		for index := range receipts {
			receipts[index] = drawReceipt(random, 1+3000/listLength)
		}
		encoded, err := ledger.EncodeReceipts(receipts)
		requireNoError(t, err)
		outline, segments := ledger.Receipts.SplitPiece(encoded)
		piece, err := verifySegments(ledger.Receipts, &types.Header{ReceiptHash: deriveRoot(receipts)}, outline, segments)
		if err != nil || len(segments) < 2 || !bytes.Equal(piece, encoded) {
			t.Fatalf("%d receipts in %d segments: got error %v or other bytes", listLength, len(segments), err)
		}
	}
}

func TestMainnetSegmentsVerify(t *testing.T) {
	for _, block := range testfixture.LoadMainnetBlocks(t) {
		for list, expected := range map[ledger.List][]byte{ledger.Transactions: block.Body, ledger.Receipts: block.Receipts} {
			outline, segments := list.SplitPiece(expected)
			if piece, err := verifySegments(list, verifyBlock(t, block), outline, segments); err != nil || !bytes.Equal(piece, expected) {
				t.Errorf("piece of %d bytes: got error %v or other bytes", len(expected), err)
			}
		}
	}
}

// A change of these boundaries keeps the segments of old and new holders from combining.
func TestSegmentBoundaries(t *testing.T) {
	for name, test := range map[string]struct{ itemSizes, expected []int }{
		"short remainder":  {slices.Repeat([]int{1000}, 64), []int{0}},
		"multiples of 16":  {slices.Repeat([]int{1000}, 120), []int{48, 48, 24}},
		"large items":      {slices.Repeat([]int{50_000}, 5), []int{2, 2, 1}},
		"one large item":   {[]int{3 << 20}, []int{0}},
		"large item alone": {slices.Concat([]int{9, 9, 3 << 20}, slices.Repeat([]int{3000}, 40)), []int{2, 1, 13, 16, 11}},
	} {
		index := -1
		body := buildOpaqueBody(t, len(test.itemSizes), func() int { index++; return test.itemSizes[index] })
		if _, err := body.verifySegments(); err != nil || !slices.Equal(body.outline.ItemCounts, test.expected) {
			t.Errorf("%s: got item counts %v and error %v, expected %v", name, body.outline.ItemCounts, err, test.expected)
		}
	}
}

func TestEveryChangeOfAnOutlineOrSegmentIsRejected(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	body := buildOpaqueBody(t, 140, func() int { return 2 + random.IntN(40) })
	body.moveBoundaries(t, 16, 19, 93, 12)
	requireRejection := func(change string) {
		if _, err := body.verifySegments(); !isRejection(err) {
			t.Fatalf("%s: error is %v, expected a rejection", change, err)
		}
	}
	for _, target := range []*[]byte{&body.outline.References, &body.segments[0], &body.segments[1], &body.segments[2], &body.segments[3]} {
		original := *target
		for offset := range original {
			*target = bytes.Clone(original)
			(*target)[offset] ^= 1 << (offset % 8)
			requireRejection("flipped bit")
			*target = original[:offset]
			requireRejection("truncation")
		}
		*target = slices.Concat(original, rlp.EmptyList)
		requireRejection("trailing list")
		*target = original
	}
	for index := range body.segments {
		for _, difference := range []int{-16, -1, 1, 16} {
			body.outline.ItemCounts[index] += difference
			requireRejection("item count")
			body.outline.ItemCounts[index] -= difference
		}
	}
	_, err := body.verifySegments()
	requireNoError(t, err)
}

// The node above index 0 and the indexes from 128 on can pose as the leaf of index 0.
func TestFalseListLengthCannotUseAnHonestSegment(t *testing.T) {
	honest := buildOpaqueBody(t, 200, func() int { return 40 })
	honest.moveBoundaries(t, 64, 64, 72)
	honestLayout, err := ledger.NewLayout(ledger.Transactions, honest.outline)
	requireNoError(t, err)
	forged := *honest
	forged.moveBoundaries(t, 64, 64)
	var rootFields [][]byte
	requireNoError(t, rlp.DecodeBytes(proveWithGoEthereum(t, honest.items, []uint64{0})[honest.header.TxHash], &rootFields))
	copy(forged.outline.References[len(forged.outline.References)-len(rootFields[8]):], rootFields[8])

	layout, err := ledger.NewLayout(ledger.Transactions, forged.outline)
	requireNoError(t, errors.Join(err, layout.VerifyRoot(honest.header), layout.VerifySegment(honest.header, 1, forged.segments[1])))
	if err := layout.VerifySegment(honest.header, 0, honest.segments[0]); !isRejection(err) || layout.GetSpan(0) == honestLayout.GetSpan(0) {
		t.Errorf("first segment has error %v and span %v, expected a rejection and another span than the honest one", err, layout.GetSpan(0))
	}
}

func FuzzLayout(f *testing.F) {
	body := buildOpaqueBody(f, 131, func() int { return 3 })
	body.moveBoundaries(f, 20, 111)
	f.Add(20, 111, body.outline.References, body.segments[0], body.segments[1])
	f.Fuzz(func(t *testing.T, firstCount, secondCount int, references, first, second []byte) {
		outline := ledger.Outline{ItemCounts: []int{firstCount, secondCount}, References: references}
		if piece, err := verifySegments(ledger.Transactions, body.header, outline, [][]byte{first, second}); !isRejection(err) && !bytes.Equal(piece, body.piece) {
			t.Fatalf("got error %v and body %x", err, piece)
		}
	})
}
