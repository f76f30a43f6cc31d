package content

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/internal/base/compression"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// Verifiers of the fourth release ban the sender of a piece above ledger.MaxPieceSize, but not of a receipt
// of an unknown layout. So each segment of larger receipts is wrapped: its frame is inside a skippable
// Zstandard frame, and is followed by the frame of a placeholder, which is all that those verifiers see.
// docs/protocol.md has the encoding.

const (
	// wrapperMagic is one of the 16 magic numbers of skippable frames (RFC 8878).
	wrapperMagic      = 0x184d2a5e
	wrapperHeaderSize = 8
	// placeholderType is a receipt type that no fork has.
	placeholderType = 0x7f
)

// writeWrappedSegment writes segment, which has itemCount receipts or is the whole piece, and returns the placeholder's size.
func writeWrappedSegment(output *bytes.Buffer, segment []byte, itemCount int) (placeholderSize int) {
	var frame bytes.Buffer
	compression.WriteFrame(&frame, segment)
	// A segment must not be much larger than its placeholder.
	placeholder, _ := rlp.EncodeToBytes([]any{uint(placeholderType), make([]byte, frame.Len()+frameAllowance)})
	if itemCount == 0 {
		placeholder, _ = rlp.EncodeToBytes([]rlp.RawValue{placeholder})
	} else {
		emptyItem, _ := rlp.EncodeToBytes([]uint{placeholderType})
		placeholder = append(placeholder, bytes.Repeat(emptyItem, itemCount-1)...)
	}
	header := binary.LittleEndian.AppendUint32(nil, wrapperMagic)
	output.Write(binary.LittleEndian.AppendUint32(header, uint32(frame.Len())))
	output.Write(frame.Bytes())
	compression.WriteFrame(output, placeholder)
	return len(placeholder)
}

// unwrapSegment returns the frame inside a wrapped segment, and any other segment unchanged.
func unwrapSegment(compressed []byte) ([]byte, error) {
	if len(compressed) < wrapperHeaderSize || binary.LittleEndian.Uint32(compressed) != wrapperMagic {
		return compressed, nil
	}
	size := binary.LittleEndian.Uint32(compressed[wrapperHeaderSize/2:])
	if uint64(size) > uint64(len(compressed)-wrapperHeaderSize) {
		return nil, errors.New("the wrapped frame exceeds its segment")
	}
	return compressed[wrapperHeaderSize:][:size], nil
}

// HasLargeReceipts reports whether a trusted payload of KindBlock has receipts above ledger.MaxPieceSize.
func HasLargeReceipts(payload []byte) bool {
	pieces, _, err := splitManifests(KindBlock, payload)
	size := uint64(0)
	if err == nil {
		_, _ = scanPieceManifest(pieces[1], func(entry manifestEntry) { size += entry.DecodedSize })
	}
	return size > ledger.MaxPieceSize
}
