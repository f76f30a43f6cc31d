package chain

import (
	"fmt"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/index"
)

// DescribeRun returns the unsigned root of run, without its TrieRoot and EntryCount.
// The error matches ErrUnknownBlock if snapshot lacks the run's last block.
func (f *Follower) DescribeRun(snapshot *Snapshot, run index.RunID) (*commitment.RunRoot, error) {
	number := run.GetEndNumber() - 1
	if blockCount := snapshot.Extent().BlockCount; number >= blockCount {
		return nil, fmt.Errorf("block %d of a chain with %d blocks: %w", number, blockCount, ErrUnknownBlock)
	}
	first := number - min(number, commitment.RunStride)
	hashes, err := f.readHashRange(snapshot, first, number+1)
	if err != nil {
		return nil, err
	}
	root := &commitment.RunRoot{Level: run.Level, FirstNumber: run.FirstNumber, LastHash: hashes[len(hashes)-1]}
	if run.FirstNumber > 0 {
		if root.ParentHash, err = f.readHash(snapshot, run.FirstNumber-1); err != nil {
			return nil, err
		}
	}
	if number >= commitment.RunStride {
		root.StrideHash = hashes[0]
	}
	return root, nil
}
