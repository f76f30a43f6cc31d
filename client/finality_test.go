package client

import (
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestFinalBlocksOfAnotherChainOfTheSameLengthDoNotCount(t *testing.T) {
	previous := &commitment.Checkpoint{Size: 2, PendingCount: 7, Unconfirmed: []ledger.Hash{{1}}}
	newest := &commitment.Checkpoint{Size: 9, Unconfirmed: []ledger.Hash{{2}}}
	for name, test := range map[string]struct {
		latest   content.Piece
		previous *commitment.Checkpoint
		expected uint64
	}{
		"head of newest":      {content.Piece{Number: 9, Hash: ledger.Hash{2}, Unconfirmed: true}, previous, 9},
		"replaced head":       {content.Piece{Number: 9, Hash: ledger.Hash{1}, Unconfirmed: true}, previous, 2},
		"pending block":       {content.Piece{Number: 8, Hash: ledger.Hash{3}, Confirmations: 1}, previous, 2},
		"no prior checkpoint": {content.Piece{Number: 8, Hash: ledger.Hash{3}, Confirmations: 1}, nil, 0},
		"final block":         {content.Piece{Number: 8, Hash: ledger.Hash{4}, Finalized: true}, previous, 9},
	} {
		if actual := countFinalBlocks(&test.latest, test.previous, newest); actual != test.expected {
			t.Errorf("%s: final count is %d, expected %d", name, actual, test.expected)
		}
	}
}
