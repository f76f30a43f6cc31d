package headerbatch

import (
	"bytes"
	"fmt"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/compression"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// maxHeaderSize is 3 times that of a mainnet header. A larger one is reported as missing.
	maxHeaderSize = 2048
	// maxPrefixSize is that of an RLP string or list of under 64 KiB.
	maxPrefixSize = 3
)

// findParentHash returns the bytes of header that hold its parent's hash, or nil.
func findParentHash(header []byte) []byte {
	fields, _, _ := rlp.SplitList(header) // After an error, both results are empty.
	if parentHash, _, _ := rlp.SplitString(fields); len(parentHash) == len(ledger.Hash{}) {
		return parentHash
	}
	return nil
}

// PackHeaders returns a Zstandard frame of an RLP list with one string for each of blocks: empty
// for nil, or else the header. Its parent hash is zeroed if the parent is in the same tile.
func PackHeaders(blocks []*record.Record) []byte {
	headers := make([][]byte, len(blocks))
	for index, block := range blocks {
		if block == nil {
			continue
		}
		if headers[index] = bytes.Clone(block.Header); block.Number%commitment.TileSize != 0 {
			clear(findParentHash(headers[index]))
		}
	}
	encoded, _ := rlp.EncodeToBytes(headers) // RLP can encode every byte slice.
	var compressed bytes.Buffer
	compression.WriteFrame(&compressed, encoded)
	return compressed.Bytes()
}

// CanPack reports whether PackHeaders accepts stored.
func CanPack(stored *record.Record) bool {
	return !stored.IsTile && len(stored.Header) <= maxHeaderSize
}

// unpackHeaders returns the headerCount strings of a result of PackHeaders.
func unpackHeaders(compressed []byte, headerCount int) (headers [][]byte, err error) {
	encoded, err := compression.DecodeFrame(make([]byte, maxPrefixSize+headerCount*(maxPrefixSize+maxHeaderSize)), compressed)
	if err == nil {
		err = rlp.DecodeBytes(encoded, &headers)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: unpack headers: %w", wire.ErrMalformed, err)
	}
	if len(headers) != headerCount {
		return nil, fmt.Errorf("%w: reply has %d headers, expected %d", wire.ErrMalformed, len(headers), headerCount)
	}
	return headers, nil
}

// Block selects a header by a verified tile.
type Block struct {
	Number     uint64
	TileHashes []ledger.Hash
}

// GetHash returns the block's hash.
func (b Block) GetHash() ledger.Hash { return b.TileHashes[b.Number%commitment.TileSize] }

// restoreHeader completes an element of unpackHeaders in place, and verifies it.
func (b Block) restoreHeader(header []byte) error {
	if offset := b.Number % commitment.TileSize; offset > 0 {
		copy(findParentHash(header), b.TileHashes[offset-1][:])
	}
	if hash := ledger.HashHeader(header); hash != b.GetHash() {
		return fmt.Errorf("%w: header %d has hash %v, expected %v", content.ErrForged, b.Number, hash, b.GetHash())
	}
	return nil
}
