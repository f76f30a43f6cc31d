package chain

import (
	"fmt"

	"github.com/nuvola-mesh/nuvola/commitment"
)

// DescribeBlockRun returns the unsigned root of the run of block number, without its TrieRoot.
// The error matches ErrUnknownBlock if snapshot lacks the block.
func (f *Follower) DescribeBlockRun(snapshot *Snapshot, number uint64) (*commitment.RunRoot, error) {
	if blockCount := snapshot.Extent().BlockCount; number >= blockCount {
		return nil, fmt.Errorf("block %d of a chain with %d blocks: %w", number, blockCount, ErrUnknownBlock)
	}
	first := number - min(number, commitment.RunStride)
	hashes, err := f.readHashRange(snapshot, first, number+1)
	if err != nil {
		return nil, err
	}
	root := &commitment.RunRoot{FirstNumber: number, LastHash: hashes[len(hashes)-1]}
	if number > 0 {
		root.ParentHash = hashes[len(hashes)-2]
	}
	if number >= commitment.RunStride {
		root.StrideHash = hashes[0]
	}
	return root, nil
}
