package testmesh

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/klauspost/compress/zstd"

	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

// EncodeWholeManifest returns the manifest of a piece of one segment.
func EncodeWholeManifest(compressedSize, decodedSize int) []byte {
	encoded, _ := rlp.EncodeToBytes([][][]uint{{{uint(compressedSize), uint(decodedSize), 0}}, {}})
	return encoded
}

// EncodeUnsegmentedRecords returns the blocks as a node stored them in record format 1.
func (l *Ledger) EncodeUnsegmentedRecords(t testing.TB) (records []store.Record) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1))
	RequireNoError(t, err)
	for number, block := range l.Blocks {
		old, body := *l.Records[number], encoder.EncodeAll(block.Body, nil)
		old.Payload = slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body, encoder.EncodeAll(block.Receipts, nil))
		stored := store.Record{ID: old.ID(), Data: old.Encode()}
		if stored.Data[0] = 1; len(old.TileProof) == 0 {
			stored.Tag = old.Number + 1
		}
		records = append(records, stored)
	}
	return records
}
