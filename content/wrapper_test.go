package content_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/compression"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const largeBlockGas = 300_000_000

// verifyAsFourthRelease applies that release's rules to each segment of a payload of receipts, and returns their errors.
// It ignores the fourth field of an entry, and skips skippable frames.
func verifyAsFourthRelease(t *testing.T, block ledger.Block, payload []byte) (errs []error) {
	var manifest struct {
		Entries []struct {
			Size, DecodedSize, ItemCount uint
			Rest                         []rlp.RawValue `rlp:"tail"`
		}
		References rlp.RawValue
	}
	reader := bytes.NewReader(payload)
	requireNoError(t, rlp.Decode(reader, &manifest))
	references, _, _ := rlp.SplitList(manifest.References)
	outline := ledger.Outline{References: references}
	for _, entry := range manifest.Entries {
		outline.ItemCounts = append(outline.ItemCounts, int(entry.ItemCount))
	}
	layout, err := ledger.NewLayout(ledger.Receipts, outline)
	requireNoError(t, err)
	header, err := ledger.DecodeHeader(block.Header)
	requireNoError(t, err)
	rest, totalSize := payload[len(payload)-reader.Len():], uint(0)
	for index, entry := range manifest.Entries {
		data, err := compression.DecodeFrame(make([]byte, entry.DecodedSize+compression.DecoderSlack), rest[:entry.Size])
		totalSize += entry.DecodedSize
		isWithinLimits := entry.Size <= entry.DecodedSize && entry.ItemCount <= entry.DecodedSize && totalSize <= ledger.MaxPieceSize
		if err != nil || uint(len(data)) != entry.DecodedSize || !isWithinLimits {
			t.Fatalf("segment %d: entry %+v gives %d bytes and %v", index, entry, len(data), err)
		}
		errs = append(errs, layout.VerifySegment(header, index, data))
		rest = rest[entry.Size:]
	}
	return errs
}

func TestLargeReceiptsVerifyAndProveNoForgeryToTheFourthRelease(t *testing.T) {
	for _, receiptCount := range []int{1, 18, 1000} {
		block := testmesh.NewLargeReceiptsBlock(t, 0, receiptCount, largeBlockGas)
		header, err := ledger.VerifyBlock(block)
		requireNoError(t, err)
		payload := content.EncodeBlockPayload(block)
		verified, err := content.VerifyBlockPayload(header, content.KindBlock, payload)
		if err != nil || !bytes.Equal(verified.Receipts, block.Receipts) || !content.HasLargeReceipts(payload) {
			t.Fatalf("%d receipts: error is %v, or the result differs", receiptCount, err)
		}
		_, receipts, err := content.SplitBlockPayload(payload)
		requireNoError(t, err)
		for index, err := range verifyAsFourthRelease(t, block, receipts) {
			if !errors.Is(err, ledger.ErrUnknownLayout) {
				t.Fatalf("%d receipts, segment %d: error is %v, expected ErrUnknownLayout", receiptCount, index, err)
			}
		}
		if receiptCount == 18 {
			updateVectors(t, "testdata/large-receipts.json", map[string]any{
				"header": block.Header, "payload": receipts, "digest": ledger.Hash(sha256.Sum256(block.Receipts)),
			})
		}

		header.GasUsed = largeBlockGas / 2
		if _, err := content.VerifyBlockPayload(header, content.KindBlock, payload); err == nil || !strings.Contains(err.Error(), "decoded size") {
			t.Errorf("%d receipts that the gas cannot have paid for: error is %v", receiptCount, err)
		}
	}
}

func TestBodyAndReceiptsShareOneSizeLimit(t *testing.T) {
	const size = 2048
	payload := append(testmesh.EncodeWholeManifest(size, ledger.MaxPieceSize), testmesh.EncodeWholeManifest(size, ledger.MaxPieceSize+1)...)
	if _, err := content.ParseManifest(content.KindBlock, payload); err == nil || !strings.Contains(err.Error(), "decoded size") {
		t.Errorf("error is %v, expected the limit of the decoded size", err)
	}
}

// A forger can send large receipts without their wrappers. They verify, but the fourth release bans whoever relays them.
func TestLargeReceiptsAreRelayedOnlyInWrappers(t *testing.T) {
	block := testmesh.NewLargeReceiptsBlock(t, 0, 1, largeBlockGas)
	header, err := ledger.VerifyBlock(block)
	requireNoError(t, err)
	var frame bytes.Buffer
	compression.WriteFrame(&frame, block.Receipts)
	manifest := testmesh.EncodeWholeManifest(frame.Len(), len(block.Receipts))
	unwrapped := append(bytes.Clone(manifest), frame.Bytes()...)
	_, err = content.VerifyBlockPayload(header, content.KindReceipts, unwrapped)
	requireNoError(t, err)
	testmesh.RequireEqual(t, "CanRelayManifest", content.CanRelayManifest(content.KindReceipts, manifest), false)

	for _, err := range verifyAsFourthRelease(t, block, content.ReencodePayload(content.KindReceipts, unwrapped)) {
		testmesh.RequireError(t, err, ledger.ErrUnknownLayout)
	}
}
