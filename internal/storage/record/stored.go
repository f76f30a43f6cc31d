package record

import (
	"bytes"
	"fmt"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/crypto/cryptobyte"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// IsUnsegmented reports whether a stored record has format 1, whose payload is a
// big-endian uint32 length, a zstd body of that length, and zstd receipts.
func IsUnsegmented(encoded []byte) bool {
	return len(encoded) > 0 && encoded[0] == formatUnsegmentedBlock
}

// DecodeStored is Decode for a record on a node's own disk. It converts format 1.
func DecodeStored(encoded []byte) (*Record, error) {
	if !IsUnsegmented(encoded) {
		return Decode(encoded)
	}
	stored, format, err := decodeFields(encoded)
	if err != nil {
		return nil, err
	}
	block, err := decompressUnsegmented(stored.Payload)
	if err != nil {
		return nil, fmt.Errorf("block %d in record format %d: %w", stored.Number, format, err)
	}
	block.Header = bytes.Clone(stored.Header) // A subslice would keep the old payload in a cache.
	return FromBlock(stored.Number, block, stored.TileProof), nil
}

// DecodePrefix decodes the leading bytes of a stored record. The payload is incomplete.
func DecodePrefix(prefix []byte) (*Record, error) {
	stored, _, err := decodeFields(prefix)
	return stored, err
}

func decompressUnsegmented(payload cryptobyte.String) (block ledger.Block, err error) {
	var bodyLength uint32
	var body []byte
	if !payload.ReadUint32(&bodyLength) || !payload.ReadBytes(&body, int(bodyLength)) {
		return block, fmt.Errorf("body length %d exceeds the payload", bodyLength)
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(ledger.MaxPieceSize), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return block, err
	}
	defer decoder.Close()
	if block.Body, err = decoder.DecodeAll(body, nil); err == nil {
		block.Receipts, err = decoder.DecodeAll(payload, nil)
	}
	return block, err
}

// ReplaceTileProof returns a stored block with another proof. It keeps the format,
// so the record grows by no more than the proof, for which a full store has a reserve.
func ReplaceTileProof(encoded []byte, tileProof []ledger.Hash) ([]byte, error) {
	stored, format, err := decodeFields(encoded)
	if err != nil {
		return nil, err
	}
	stored.TileProof = tileProof
	return stored.encodeFields(format), nil
}
