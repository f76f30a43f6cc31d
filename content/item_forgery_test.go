package content_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// An error of AssembleItem ends a fetch, so a manifest with a false item count must fail earlier, at a segment.
func TestFalseItemCountsGiveTheTrueItemOrFailAtASegment(t *testing.T) {
	block := testmesh.NewItemBlock(t, 5, testmesh.PlanTransfers(200, 800))
	items := append(testmesh.ListItems(t, block), make([]content.Item, 100)...)
	payload := content.EncodeBlockPayload(block)
	evidence := proveHeader(t, content.KindBlock, block.Header)
	var fields struct {
		Entries    [][]uint64
		References []rlp.RawValue
	}
	_, _, rest, err := rlp.Split(payload)
	requireNoError(t, err)
	requireNoError(t, rlp.DecodeBytes(payload[:len(payload)-len(rest)], &fields))
	references := fields.References
	assembledCount, rejectedCount := 0, 0
	for itemCount := range uint64(120) {
		// Empty references leave a branch node unchanged.
		for emptyCount := range 4 {
			fields.Entries[len(fields.Entries)-1][2] = itemCount
			fields.References = slices.Concat(references, slices.Repeat([]rlp.RawValue{rlp.EmptyString}, emptyCount))
			forged := slices.Concat(encodeValue(t, fields), rest)
			manifest, err := evidence.VerifyManifest(forged)
			if err != nil {
				continue
			}
			var set content.SegmentSet
			for index, segment := range manifest.Segments {
				if verified, err := manifest.VerifySegment(index, forged[segment.Offset:][:segment.Size]); err == nil {
					set.Add(verified)
				}
			}
			for index := uint64(0); index < uint64(len(items)); index += 7 {
				isMissing := func(needed int) bool { return !set.Has(manifest.Segments[needed].ID) }
				if slices.ContainsFunc(manifest.ListItemSegments(index), isMissing) {
					rejectedCount++
					continue
				}
				piece, err := manifest.AssembleItem(&set, index)
				requireNoError(t, err)
				testmesh.RequireItem(t, piece.Item, items[index])
				assembledCount++
			}
		}
	}
	if assembledCount == 0 || rejectedCount == 0 {
		t.Errorf("%d items were assembled and %d rejected, expected some of each", assembledCount, rejectedCount)
	}
}

// A holder reads the manifest and the segments of an item without the checksum of the record.
func TestDamagedPayloadGivesTheTrueItemOrAnError(t *testing.T) {
	block := testmesh.NewItemBlock(t, 5, testmesh.PlanTransfers(140, 800))
	items := append(testmesh.ListItems(t, block), content.Item{})
	payload := content.EncodeBlockPayload(block)
	intact, err := content.ParseManifest(content.KindBlock, payload)
	requireNoError(t, err)
	damaged := bytes.Clone(payload)
	readRange := func(offset, size int) []byte {
		return damaged[min(offset, len(damaged)):min(offset+size, len(damaged))]
	}
	for bit := range 8 * (intact.Size + 32) {
		damaged[bit/8] ^= 1 << (bit % 8)
		if manifest, err := content.ParseManifest(content.KindBlock, damaged); err == nil {
			index := []int{0, 127, 139, 140, 60}[bit%5]
			if item, err := manifest.BuildItem(block.Header, readRange, uint64(index), ledger.MaxPieceSize); err == nil {
				testmesh.RequireItem(t, item, items[index])
			}
		}
		damaged[bit/8] = payload[bit/8]
	}
}
