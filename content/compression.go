package content

import (
	"fmt"

	"github.com/nuvola-mesh/nuvola/internal/compression"
)

const (
	// A segment may grow by 1/expansionDivisor plus frameAllowance bytes, which
	// is at least the reference encoder's bound. More would be padding.
	expansionDivisor = 256
	frameAllowance   = 64
	// maxCompressionRatio is that of a Zstandard block that repeats one byte: 128 KiB in 4 bytes.
	maxCompressionRatio = 32 << 10
)

func computeMaxCompressedSize(decodedSize int) int {
	return decodedSize + decodedSize/expansionDivisor + frameAllowance
}

// decompressSegment stops as soon as the result exceeds decodedSize. It uses the capacity of output if that suffices.
func decompressSegment(output, compressed []byte, decodedSize int) ([]byte, error) {
	capacity := decodedSize + compression.DecoderSlack
	if cap(output) < capacity {
		output = make([]byte, capacity)
	}
	segment, err := compression.DecodeFrame(output[:0:capacity], compressed)
	if err != nil {
		return nil, fmt.Errorf("decompress segment: %w", err)
	}
	if len(segment) != decodedSize {
		return nil, fmt.Errorf("decompress segment: result has %d bytes, expected %d", len(segment), decodedSize)
	}
	return segment, nil
}
