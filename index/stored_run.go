package index

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/nuvola-mesh/nuvola/commitment"
)

// A stored run has 256, 4,096 or 65,536 final blocks. Each is the union of 16 runs of the level below.
const (
	MinStoredLevel = 8
	MaxStoredLevel = 16
	LevelStep      = 4
)

// RunID names the 2^Level blocks from FirstNumber, which is a multiple of that count.
type RunID struct {
	Level       uint8
	FirstNumber uint64
}

// GetRunID returns the blocks of root.
func GetRunID(root *commitment.RunRoot) RunID { return RunID{root.Level, root.FirstNumber} }

// IsStored reports whether the run has the level of a stored run.
func (r RunID) IsStored() bool {
	return r.Level >= MinStoredLevel && r.Level <= MaxStoredLevel && r.Level%LevelStep == 0
}

// GetEndNumber returns the number of the first block after the run.
func (r RunID) GetEndNumber() uint64 { return r.FirstNumber + 1<<r.Level }

// GetParent returns the run of the next level that contains r.
func (r RunID) GetParent() RunID {
	level := r.Level + LevelStep
	return RunID{level, r.FirstNumber >> level << level}
}

// ListChildren returns the runs of the level below that r contains, oldest first.
func (r RunID) ListChildren() (children []RunID) {
	level := r.Level - LevelStep
	for first := r.FirstNumber; first < r.GetEndNumber(); first += 1 << level {
		children = append(children, RunID{level, first})
	}
	return children
}

// String returns the range of the run's blocks.
func (r RunID) String() string { return fmt.Sprintf("%d-%d", r.FirstNumber, r.GetEndNumber()-1) }

// ListStoredRuns returns the largest runs of an index that starts at fromBlock, on a ledger with finalCount final
// blocks, oldest first. They start at the last multiple of 256 that does not exceed fromBlock.
func ListStoredRuns(fromBlock, finalCount uint64) (runs []RunID) {
	first := fromBlock >> MinStoredLevel << MinStoredLevel
	for first+1<<MinStoredLevel <= finalCount {
		run := RunID{MaxStoredLevel, first}
		for first%(1<<run.Level) != 0 || run.GetEndNumber() > finalCount {
			run.Level -= LevelStep
		}
		runs = append(runs, run)
		first = run.GetEndNumber()
	}
	return runs
}

// SelectRuns returns those of roots that have a block from first up to end, and that no other of them contains,
// oldest first. They do not overlap, and may leave gaps.
func SelectRuns(roots []*commitment.RunRoot, first, end uint64) (selected []*commitment.RunRoot) {
	sorted := slices.SortedFunc(slices.Values(roots), func(a, b *commitment.RunRoot) int {
		return cmp.Or(cmp.Compare(a.FirstNumber, b.FirstNumber), cmp.Compare(b.Level, a.Level))
	})
	for _, root := range sorted {
		if root.GetLastNumber() >= first && max(first, root.FirstNumber) < end {
			selected = append(selected, root)
			first = root.GetLastNumber() + 1
		}
	}
	return selected
}

// DecodeStoredRoot parses the root of a stored run, and verifies its signatures.
func DecodeStoredRoot(policy commitment.Policy, encoded []byte) (*commitment.RunRoot, error) {
	root, err := commitment.DecodeRunRoot(encoded)
	if err != nil {
		return nil, err
	}
	if !GetRunID(root).IsStored() {
		return nil, fmt.Errorf("%w: run level is %d, expected 8, 12 or 16", commitment.ErrMalformed, root.Level)
	}
	if err := policy.VerifyRunRoot(root); err != nil {
		return nil, err
	}
	return root, nil
}

// computeDepth returns the least depth at which the subtrees of a trie of entryCount entries have at most meanCount
// of them on average.
func computeDepth(entryCount, meanCount uint64) (depth int) {
	for depth < maxMeanDepth && entryCount > meanCount<<depth {
		depth++
	}
	return depth
}

// maxMeanDepth keeps the first request for a fingerprint within that fingerprint. No ledger reaches it.
const maxMeanDepth = 40

// CountFirstPages returns the number of pages that NewBucketRequest can name in the run of root. It is a power of 2.
// The run has further pages only below busy addresses.
func CountFirstPages(root *commitment.RunRoot) uint64 {
	return 1 << computeDepth(root.EntryCount, meanPageWeight)
}

// GetFirstPage returns the prefix of one of those pages. pageIndex is below CountFirstPages.
func GetFirstPage(root *commitment.RunRoot, pageIndex uint64) Prefix {
	depth := computeDepth(root.EntryCount, meanPageWeight)
	return NewPrefix(binary.BigEndian.AppendUint64(nil, pageIndex<<(64-depth)), depth)
}
