package oracle

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/source/sourceconfig"
)

// BenchmarkFirstComparison measures what a replay does for a piece of a 1.1 MB block that it has not seen.
func BenchmarkFirstComparison(b *testing.B) {
	const blockCount = 16
	opened, err := Open(b.Context(), sourceconfig.Config{BlockCount: blockCount, BlockSize: 1_100_000})
	if err != nil {
		b.Fatal(err)
	}
	defer opened.Close()
	for _, kind := range []content.Kind{content.KindHeader, content.KindBody, content.KindReceipts} {
		var pieces []*content.Piece
		for number := range uint64(blockCount) {
			piece, err := opened.ReadPiece(b.Context(), kind, number, time.Now())
			if err != nil {
				b.Fatal(err)
			}
			pieces = append(pieces, piece)
		}
		for name, compare := range map[string]func(*content.Piece){
			"source": func(piece *content.Piece) { _, _, _ = opened.ReadDigest(b.Context(), kind, piece.Number, time.Now()) },
			"answer": func(piece *content.Piece) { ComputeDigest(piece) },
			"size":   func(piece *content.Piece) { opened.ComputeEncodedSize(kind, piece) },
		} {
			b.Run(kind.String()+"/"+name, func(b *testing.B) {
				for index := 0; b.Loop(); index++ {
					opened.digests.Purge()
					opened.encodedSizes.Purge()
					compare(pieces[index%blockCount])
				}
			})
		}
	}
}
