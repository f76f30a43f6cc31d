package content

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// compressionWindow covers every segment of several items, and bounds an encoder's memory.
	compressionWindow = 256 << 10
	// A segment may grow by 1/expansionDivisor plus frameAllowance bytes, which
	// is at least the reference encoder's bound. More would be padding.
	expansionDivisor = 256
	frameAllowance   = 64
	// maxCompressionRatio is that of a Zstandard block that repeats one byte: 128 KiB in 4 bytes.
	maxCompressionRatio = 32 << 10
	// decoderSlack is the spare output capacity with which the decoder copies 16 bytes at a time.
	decoderSlack = 16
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
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(ledger.MaxPieceSize),
			zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderConcurrency(0))
		return decoder
	})
)

func computeMaxCompressedSize(decodedSize int) int {
	return decodedSize + decodedSize/expansionDivisor + frameAllowance
}

func compressSegment(output *bytes.Buffer, segment []byte) {
	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	// Writing to a bytes.Buffer cannot fail.
	encoder.ResetContentSize(output, int64(len(segment)))
	_, _ = encoder.Write(segment)
	_ = encoder.Close()
}

// decompressSegment stops as soon as the result exceeds decodedSize. It uses the capacity of output if that suffices.
func decompressSegment(output, compressed []byte, decodedSize int) ([]byte, error) {
	capacity := decodedSize + decoderSlack
	if cap(output) < capacity {
		output = make([]byte, capacity)
	}
	segment, err := getDecoder().DecodeAll(compressed, output[:0:capacity])
	if err != nil {
		return nil, fmt.Errorf("decompress segment: %w", err)
	}
	if len(segment) != decodedSize {
		return nil, fmt.Errorf("decompress segment: result has %d bytes, expected %d", len(segment), decodedSize)
	}
	return segment, nil
}
