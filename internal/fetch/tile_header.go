package fetch

import (
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// AcceptTileHeader returns the piece of block number, whose header has the hash in tile. It
// returns nil if a fetch would now refuse that header, or the signers of tile.
func (f *Fetcher) AcceptTileHeader(tile *Result, number uint64, header []byte) *Result {
	if decoded, err := ledger.DecodeCommittedHeader(header); err != nil || decoded.Number.Uint64() != number {
		return nil
	}
	evidence := content.Evidence{
		Checkpoint: tile.Evidence.Checkpoint, SignerGeneration: tile.Evidence.SignerGeneration,
		IsProven: true, Number: number, Hash: tile.TileHashes[number%commitment.TileSize],
	}
	if !f.AcceptEvidence(&evidence) {
		return nil
	}
	piece := &content.Piece{Number: number, Hash: evidence.Hash, Finalized: true, Confirmations: evidence.CountConfirmations(), Block: ledger.Block{Header: header}}
	return &Result{Piece: piece, Evidence: &evidence}
}
