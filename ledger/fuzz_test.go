package ledger_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/nuvola-mesh/nuvola/ledger"
)

func checkCanonical(t *testing.T, input []byte, decoded any) {
	if canonical := encodeValue(t, decoded); !bytes.Equal(input, canonical) {
		t.Fatalf("accepted %x, whose canonical encoding is %x", input, canonical)
	}
}

func FuzzHeader(f *testing.F) {
	block := buildSampleBlock(f)
	f.Add(block.Header)
	for _, variant := range generateNestedVariants(f, block.Header) {
		f.Add([]byte(variant))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		if header, err := ledger.DecodeHeader(input); err == nil {
			checkCanonical(t, input, header)
		}
	})
}

// fuzzPiece checks that no input except the original verifies, then calls compare.
func fuzzPiece(f *testing.F, kind pieceKind, compare func(*testing.T, []byte)) {
	blocks := []ledger.Block{buildSampleBlock(f), buildBlock(f, types.Body{}, nil)}
	var headers []*types.Header
	for _, block := range blocks {
		f.Add(kind.getPiece(block))
		headers = append(headers, verifyBlock(f, block))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		for index, block := range blocks {
			if err := kind.verify(headers[index], input); isRejection(err) == bytes.Equal(input, kind.getPiece(block)) {
				t.Fatalf("%s %x: error is %v", kind.name, input, err)
			}
		}
		compare(t, input)
	})
}

func FuzzBody(f *testing.F) {
	fuzzPiece(f, pieceKinds[0], func(t *testing.T, input []byte) {
		body, err := ledger.DecodeBody(input)
		if err != nil {
			return
		}
		checkCanonical(t, input, body)
		header := &types.Header{TxHash: deriveRoot(types.Transactions(body.Transactions)), UncleHash: types.CalcUncleHash(body.Uncles)}
		if body.Withdrawals != nil {
			header.WithdrawalsHash = new(deriveRoot(types.Withdrawals(body.Withdrawals)))
		}
		requireNoError(t, ledger.VerifyBody(header, input))
	})
}

func FuzzReceipts(f *testing.F) {
	fuzzPiece(f, pieceKinds[1], func(t *testing.T, input []byte) {
		receipts, decodeErr := ledger.DecodeReceipts(input)
		root, bloom, err := ledger.ComputeReceiptsRoot(input)
		if errors.Is(decodeErr, ledger.ErrUpgradeRequired) {
			return // go-ethereum cannot compute the root of receipt types that it does not support.
		}
		if (err == nil) != (decodeErr == nil) {
			t.Fatalf("ComputeReceiptsRoot returns %v, DecodeReceipts returns %v", err, decodeErr)
		}
		if err != nil {
			return
		}
		encoded, err := ledger.EncodeReceipts(receipts)
		requireNoError(t, err)
		if !bytes.Equal(encoded, input) || root != deriveRoot(receipts) || bloom != types.MergeBloom(receipts) {
			t.Fatalf("encoding, root or bloom of %x differs from go-ethereum's", input)
		}
	})
}
