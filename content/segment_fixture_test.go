package content_test

import (
	"bytes"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func encodeValue(t testing.TB, value any) []byte {
	encoded, err := rlp.EncodeToBytes(value)
	requireNoError(t, err)
	return encoded
}

// trieValues is a types.DerivableList of consensus encodings.
type trieValues [][]byte

func (v trieValues) Len() int                                    { return len(v) }
func (v trieValues) EncodeIndex(index int, output *bytes.Buffer) { output.Write(v[index]) }

// opaqueBlock has transactions that do not decode, so they can be shorter than a hash.
type opaqueBlock struct {
	ledger.Block
	values map[content.Kind]trieValues
}

// buildOpaqueBlock returns a block whose roots go-ethereum computed. Each transaction
// and each receipt has one of dataSizes in highly compressible bytes.
func buildOpaqueBlock(t testing.TB, dataSizes []int) opaqueBlock {
	return buildTypedBlock(t, types.DynamicFeeTxType, dataSizes)
}

func buildTypedBlock(t testing.TB, transactionType byte, dataSizes []int) opaqueBlock {
	var transactions, encodedReceipts trieValues
	var receipts types.Receipts
	for index, size := range dataSizes {
		data := bytes.Repeat([]byte{byte(index % 7)}, size)
		receipt := &types.Receipt{Type: byte(index % 3), Logs: []*types.Log{{Data: data}}}
		receipt.Bloom = types.CreateBloom(receipt)
		encoded, err := receipt.MarshalBinary()
		requireNoError(t, err)
		transactions, receipts, encodedReceipts = append(transactions, append([]byte{transactionType}, data...)), append(receipts, receipt), append(encodedReceipts, encoded)
	}
	deriveRoot := func(list types.DerivableList) ledger.Hash { return types.DeriveSha(list, trie.NewStackTrie(nil)) }
	ommers, withdrawals := []*types.Header{{Extra: []byte("ommer")}}, types.Withdrawals{{Index: 1}}
	header := &types.Header{
		Number: big.NewInt(5), BaseFee: big.NewInt(1), TxHash: deriveRoot(transactions), ReceiptHash: deriveRoot(receipts),
		UncleHash: types.CalcUncleHash(ommers), WithdrawalsHash: new(deriveRoot(withdrawals)),
	}
	slimReceipts, err := ledger.EncodeReceipts(receipts)
	requireNoError(t, err)
	return opaqueBlock{
		ledger.Block{Header: encodeValue(t, header), Body: encodeValue(t, []any{transactions, ommers, withdrawals}), Receipts: slimReceipts},
		map[content.Kind]trieValues{content.KindBody: transactions, content.KindReceipts: encodedReceipts},
	}
}

func proveHeader(t testing.TB, kind content.Kind, header []byte) *content.Evidence {
	signers := commitmenttest.NewSigners(1)
	envelope := buildSparseReply(t, signers, content.KindHeader, ledger.Block{Header: header}).Envelope
	evidence, err := content.VerifyEnvelope(content.TrustSigners(signers.Network.Policy()), content.Key{Kind: kind, Reference: content.ByNumber(envelope.Number)}, &envelope)
	requireNoError(t, err)
	return evidence
}

// editablePiece is a second encoder of the payload format. Its exported fields are the manifest.
type editablePiece struct {
	Entries    []editableEntry
	References []rlp.RawValue
	Unknown    []uint `rlp:"tail"`

	decoded, compressed [][]byte
}

type editableEntry struct {
	Size, DecodedSize, ItemCount uint64
	Unknown                      []uint `rlp:"tail"`
}

func newEditablePiece(t testing.TB, list ledger.List, encoded []byte) editablePiece {
	outline, segments := list.SplitPiece(encoded)
	piece := editablePiece{Entries: make([]editableEntry, len(segments)), decoded: segments, compressed: make([][]byte, len(segments))}
	requireNoError(t, rlp.DecodeBytes(encodeValue(t, []rlp.RawValue{outline.References}), &piece.References))
	for index, segment := range segments {
		piece.setSegment(index, segment)
		piece.Entries[index].ItemCount = uint64(outline.ItemCounts[index])
	}
	return piece
}

func newWholePiece(encoded []byte, references ...rlp.RawValue) editablePiece {
	piece := editablePiece{Entries: make([]editableEntry, 1), References: references, compressed: make([][]byte, 1)}
	piece.setSegment(0, encoded)
	return piece
}

func (p *editablePiece) setSegment(index int, decoded []byte) {
	p.compressed[index] = otherEncoder.EncodeAll(decoded, nil)
	p.Entries[index].Size, p.Entries[index].DecodedSize = uint64(len(p.compressed[index])), uint64(len(decoded))
}

func encodePieces(t testing.TB, pieces ...editablePiece) []byte {
	var manifests, segments [][]byte
	for _, piece := range pieces {
		manifests, segments = append(manifests, encodeValue(t, piece)), append(segments, piece.compressed...)
	}
	return slices.Concat(append(manifests, segments...)...)
}
