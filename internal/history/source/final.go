package source

import (
	"context"
	"fmt"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// MaxForkLength bounds the length of an abandoned fork: 27 hours of 12-second blocks.
// Below Extent.FinalCount, a block with that many descendants needs no link to Extent.FinalHash.
const MaxForkLength = 8192

// ReadFinalHash returns the hash of block number, which is below extent.FinalCount,
// after checking its link to extent.FinalHash and to the head.
func ReadFinalHash(ctx context.Context, from Source, extent Extent, number uint64) (ledger.Hash, error) {
	count, hasFinalHash := uint64(1), extent.FinalHash != ledger.Hash{}
	if hasFinalHash {
		count = min(extent.BlockCount-number, MaxForkLength+1)
	}
	_, hashes, err := from.ReadHashes(ctx, number, int(count))
	if err != nil {
		return ledger.Hash{}, err
	}
	if uint64(len(hashes)) != count {
		return ledger.Hash{}, fmt.Errorf("source returned %d hashes from block %d on, expected %d", len(hashes), number, count)
	}
	if offset := extent.FinalCount - 1 - number; hasFinalHash && offset < count && hashes[offset] != extent.FinalHash {
		return ledger.Hash{}, fmt.Errorf("block %d with hash %s is no ancestor of the finalized block %s (%w)", number, hashes[0], extent.FinalHash, ErrTransient)
	}
	return hashes[0], nil
}
