package ledger_test

import (
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func benchmarkMainnetPieces(b *testing.B, process func(pieceKind, *types.Header, []byte) error) {
	for _, kind := range pieceKinds {
		for _, block := range testfixture.LoadMainnetBlocks(b) {
			header, piece := verifyBlock(b, block), kind.getPiece(block)
			b.Run(fmt.Sprintf("%s/%d/%dB", kind.name, header.Number, len(piece)), func(b *testing.B) {
				b.ReportAllocs()
				b.SetBytes(int64(len(piece)))
				for b.Loop() {
					if err := process(kind, header, piece); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

func BenchmarkVerify(b *testing.B) {
	benchmarkMainnetPieces(b, func(kind pieceKind, header *types.Header, piece []byte) error {
		return kind.verify(header, piece)
	})
}

// BenchmarkScalarKeccak hashes each piece once, as a single message.
func BenchmarkScalarKeccak(b *testing.B) {
	benchmarkMainnetPieces(b, func(_ pieceKind, _ *types.Header, piece []byte) error {
		crypto.Keccak256Hash(piece)
		return nil
	})
}

// BenchmarkGoEthereum decodes each piece and derives its roots with a StackTrie.
func BenchmarkGoEthereum(b *testing.B) {
	benchmarkMainnetPieces(b, func(kind pieceKind, _ *types.Header, piece []byte) error {
		if kind.name == "receipts" {
			receipts, err := ledger.DecodeReceipts(piece)
			deriveRoot(receipts)
			return err
		}
		body, err := ledger.DecodeBody(piece)
		if err == nil {
			deriveRoot(types.Transactions(body.Transactions))
			deriveRoot(types.Withdrawals(body.Withdrawals))
			types.CalcUncleHash(body.Uncles)
		}
		return err
	})
}
