// Package compression reads and writes the Zstandard frames of payloads and header batches.
package compression

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// windowSize covers every segment of several items, and bounds an encoder's memory.
	windowSize = 256 << 10
	// DecoderSlack is the spare output capacity with which the decoder copies 16 bytes at a time.
	DecoderSlack = 16
)

// The constructors fail only on invalid options, and these are constants.
var (
	// A pool, unlike one shared encoder, frees its 1.4 MB when a node is idle.
	encoders = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithWindowSize(windowSize),
			zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true), zstd.WithEncoderConcurrency(1))
		return encoder
	}}
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(ledger.MaxBlockSize),
			zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderConcurrency(0))
		return decoder
	})
)

// WriteFrame writes data to output as one frame.
func WriteFrame(output *bytes.Buffer, data []byte) {
	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	// Writing to a bytes.Buffer cannot fail.
	encoder.ResetContentSize(output, int64(len(data)))
	_, _ = encoder.Write(data)
	_ = encoder.Close()
}

// DecodeFrame decompresses into the capacity of output, and fails as soon as the result exceeds that.
func DecodeFrame(output, compressed []byte) ([]byte, error) {
	return getDecoder().DecodeAll(compressed, output[:0])
}
