package content

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// MaxPayloadSize bounds a compressed payload: two incompressible pieces and their framing.
	MaxPayloadSize = 2*ledger.MaxPieceSize + 1<<16
	// compressionWindow covers a typical piece, and bounds an encoder's memory.
	compressionWindow = 256 << 10
	bodyLengthSize    = 4
)

// The constructors fail only on invalid options, and these are constants.
var (
	// A pool, unlike one shared encoder, frees its 1.4 MB when a node is idle.
	encoders = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithWindowSize(compressionWindow),
			zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true), zstd.WithEncoderConcurrency(1))
		return encoder
	}}
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(ledger.MaxPieceSize), zstd.WithDecoderConcurrency(0))
		return decoder
	})
)

// EncodeBlockPayload returns the payload of KindBlock: the big-endian uint32
// length of the compressed body, the compressed body and the compressed receipts.
func EncodeBlockPayload(block ledger.Block) []byte {
	const framingAllowance = 256
	payload := bytes.NewBuffer(make([]byte, bodyLengthSize, len(block.Body)+len(block.Receipts)+framingAllowance))
	compressPiece(payload, block.Body)
	binary.BigEndian.PutUint32(payload.Bytes(), uint32(payload.Len()-bodyLengthSize))
	compressPiece(payload, block.Receipts)
	if payload.Len() < payload.Cap()*3/4 {
		return bytes.Clone(payload.Bytes()) // A cache counts the length, and would retain the unused capacity.
	}
	return payload.Bytes()
}

func compressPiece(output *bytes.Buffer, piece []byte) {
	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	// Writing to a bytes.Buffer cannot fail.
	encoder.ResetContentSize(output, int64(len(piece)))
	_, _ = encoder.Write(piece)
	_ = encoder.Close()
}

// SplitBlockPayload returns the payloads of KindBody and KindReceipts, which
// are subslices of a KindBlock payload.
func SplitBlockPayload(payload []byte) (body, receipts []byte, err error) {
	if len(payload) < bodyLengthSize {
		return nil, nil, errors.New("block payload is shorter than its length field")
	}
	bodyLength, pieces := binary.BigEndian.Uint32(payload), payload[bodyLengthSize:]
	if uint64(bodyLength) > uint64(len(pieces)) {
		return nil, nil, fmt.Errorf("body length %d exceeds the block payload of %d bytes", bodyLength, len(payload))
	}
	return pieces[:bodyLength], pieces[bodyLength:], nil
}

// DecodePayload decompresses the pieces in the payload of a header, body,
// receipt list or block. It does not verify them.
func DecodePayload(kind Kind, payload []byte) (block ledger.Block, err error) {
	switch kind {
	case KindBody:
		block.Body, err = decompressPiece(payload)
	case KindReceipts:
		block.Receipts, err = decompressPiece(payload)
	case KindBlock:
		var body, receipts []byte
		if body, receipts, err = SplitBlockPayload(payload); err != nil {
			return block, err
		}
		if block.Body, err = decompressPiece(body); err != nil {
			return block, err
		}
		block.Receipts, err = decompressPiece(receipts)
	default:
		if len(payload) > 0 {
			err = fmt.Errorf("unexpected payload of %d bytes for a %v", len(payload), kind)
		}
	}
	return block, err
}

func decompressPiece(compressed []byte) ([]byte, error) {
	piece, err := getDecoder().DecodeAll(compressed, nil)
	if err != nil {
		return nil, fmt.Errorf("decompress payload: %w", err)
	}
	return piece, nil
}

// DecodeHashes splits concatenated hashes: a proof, or the payload of KindTile.
func DecodeHashes(encoded []byte) ([]ledger.Hash, error) {
	const hashSize = len(ledger.Hash{})
	if len(encoded)%hashSize != 0 {
		return nil, fmt.Errorf("hash list has %d bytes, which is not a multiple of %d", len(encoded), hashSize)
	}
	return commitment.SplitHashes(encoded), nil
}
