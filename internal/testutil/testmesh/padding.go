package testmesh

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
)

// emptyFrame is a Zstandard frame without content, which Go's decoder accepts and libzstd refuses.
const emptyFrame = "\x28\xb5\x2f\xfd\x20\x00\x15\x00\x00\x00\x00"

// ListPaddedPayloads returns, by name, payloads of a block that verify although no honest encoder writes them.
func ListPaddedPayloads(t *testing.T, block *record.Record) map[string][]byte {
	bodyManifest, _ := block.SplitPayload(content.KindBody)
	manifests, segments := block.SplitPayload(content.KindBlock)
	padPayload := func(frame string, unknownFields ...[]byte) []byte {
		var fields struct {
			Entries    [][]uint64
			References rlp.RawValue
			Unknown    [][]byte `rlp:"tail"`
		}
		RequireNoError(t, rlp.DecodeBytes(bodyManifest, &fields))
		fields.Entries[0][0] += uint64(len(frame))
		fields.Unknown = unknownFields
		encoded, err := rlp.EncodeToBytes(fields)
		RequireNoError(t, err)
		return slices.Concat(encoded, manifests[len(bodyManifest):], []byte(frame), segments)
	}
	return map[string][]byte{"empty frame": padPayload(emptyFrame), "unknown manifest field": padPayload("", make([]byte, 100))}
}
