package index

import (
	"fmt"
	"slices"

	"github.com/nuvola-mesh/nuvola/commitment"
)

// Range is the blocks from First up to before End.
type Range struct {
	First, End uint64
}

// IsEmpty reports whether the range has no block.
func (r Range) IsEmpty() bool { return r.First >= r.End }

// Intersect returns the blocks that are in both ranges.
func (r Range) Intersect(other Range) Range {
	return Range{max(r.First, other.First), min(r.End, other.End)}
}

// String returns the first and the last block.
func (r Range) String() string { return fmt.Sprintf("%d-%d", r.First, r.End-1) }

// GetRange returns the blocks of the run.
func (r RunID) GetRange() Range { return Range{r.FirstNumber, r.GetEndNumber()} }

// ReadPlan assigns each block of a range to exactly one of its fields.
type ReadPlan struct {
	// Runs are stored runs, oldest first. They can extend beyond the range.
	Runs []*commitment.RunRoot
	// Gaps are in no known run, oldest first.
	Gaps []Range
	// Blocks are read from their own runs. They end the range, so they are one chain with its last block.
	Blocks Range
}

// PlanReads covers blocks with the fewest of the stored runs in roots, and from recentStart on with runs of single
// blocks where those leave a block out.
func PlanReads(roots []*commitment.RunRoot, blocks Range, recentStart uint64) (plan ReadPlan) {
	next := blocks.First
	// skipTo reports whether no block before end needs its own run.
	skipTo := func(end uint64) bool {
		if gap := (Range{next, min(end, recentStart)}); !gap.IsEmpty() {
			plan.Gaps = append(plan.Gaps, gap)
			next = gap.End
		}
		return next >= end
	}
	for _, root := range SelectRuns(roots, blocks.First, blocks.End) {
		if !skipTo(root.FirstNumber) {
			break
		}
		plan.Runs = append(plan.Runs, root)
		next = min(root.GetLastNumber()+1, blocks.End)
	}
	skipTo(blocks.End)
	plan.Blocks = Range{next, blocks.End}
	return plan
}

// FindUnlisted returns the least range with all of blocks for which a larger stored run than those in roots can exist.
// fromBlock and finalCount are as in ListStoredRuns. The result is the zero value if there are none.
func FindUnlisted(roots []*commitment.RunRoot, blocks Range, fromBlock, finalCount uint64) (unlisted Range) {
	for _, run := range ListStoredRuns(fromBlock, finalCount) {
		needed := run.GetRange().Intersect(blocks)
		containsRun := func(root *commitment.RunRoot) bool {
			return root.FirstNumber <= run.FirstNumber && GetRunID(root).GetEndNumber() >= run.GetEndNumber()
		}
		if needed.IsEmpty() || slices.ContainsFunc(roots, containsRun) {
			continue
		}
		if unlisted.IsEmpty() {
			unlisted.First = needed.First
		}
		unlisted.End = needed.End
	}
	return unlisted
}
