package content

import (
	"fmt"
	"sync"

	"github.com/nuvola-mesh/nuvola/internal/base/compression"
)

const (
	// A segment may grow by 1/expansionDivisor plus frameAllowance bytes, which
	// is at least the reference encoder's bound. More would be padding.
	expansionDivisor = 256
	frameAllowance   = 64
	// maxCompressionRatio is that of a Zstandard block that repeats one byte: 128 KiB in 4 bytes.
	maxCompressionRatio = 32 << 10
	// Segments are inflated if their claimed size exceeds minInflatedSize and inflationRatio times their bytes.
	minInflatedSize = 1 << 20
	inflationRatio  = 32
)

// inflatedMutex lets a process verify one inflated claim at a time. Each can make it allocate 32 MiB per kB.
var inflatedMutex sync.Mutex

// reserveOutput waits until the claimed size of segments may be allocated, and returns the function to call after their verification.
func reserveOutput(segments []Segment) (release func()) {
	size, decodedSize := 0, 0
	for index := range segments {
		size, decodedSize = size+segments[index].Size, decodedSize+segments[index].DecodedSize
	}
	if decodedSize <= max(minInflatedSize, inflationRatio*size) {
		return func() {}
	}
	inflatedMutex.Lock()
	return inflatedMutex.Unlock
}

func computeMaxCompressedSize(decodedSize int) int {
	return decodedSize + decodedSize/expansionDivisor + frameAllowance
}

// decompressSegment stops as soon as the result exceeds decodedSize. It uses the capacity of output if that suffices.
func decompressSegment(output, compressed []byte, decodedSize int) ([]byte, error) {
	compressed, err := unwrapSegment(compressed)
	if err != nil {
		return nil, fmt.Errorf("decompress segment: %w", err)
	}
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
