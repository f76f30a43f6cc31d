package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
)

// Request selects the blocks of an audit. Their full tiles are checked with them.
type Request struct {
	// First and Last are inclusive. If Last is math.MaxUint64, the range ends at
	// the newest committed block or, for deletion, at the source's newest final one.
	First, Last uint64
	// SampleCount is the number of random blocks to check, or 0 for all.
	SampleCount int
	// ForDeletion requires DeletionCopies independent copies, and final
	// blocks whose hashes are those of Source.
	ForDeletion bool
	// Source is the ledger from which the blocks are to be deleted.
	Source source.Source
	// IsRehearsal makes a deletion audit count copies by the network's own subnet
	// limits, which may allow all of them on one host, and accept the blocks of a partial tile.
	IsRehearsal bool
	// RepairTimeout is how long a deletion audit waits for repair to restore the records that are short of copies.
	RepairTimeout time.Duration
	// Republish, if set, is called with the failing final blocks of a deletion audit, which are then checked again.
	Republish func(context.Context, []units.BlockRange) error
	// VerdictDirectory, if set, keeps the verdict of each epoch of a deletion audit, so that a later one resumes.
	VerdictDirectory string
	// SourceName identifies Source. A stored verdict applies only under the same name.
	SourceName string
	// VerdictLifetime is how long after its first challenge a verdict holds, or 0 for DefaultVerdictLifetime.
	VerdictLifetime time.Duration
	// Progress, if set, receives progress lines.
	Progress io.Writer
	// findsOneCopy ends the search for each record at its first holder.
	findsOneCopy bool
}

func (r Request) checkFields() error {
	switch {
	case r.First > r.Last:
		return fmt.Errorf("first block %d is above last block %d", r.First, r.Last)
	case r.SampleCount < 0:
		return fmt.Errorf("sample count %d is negative", r.SampleCount)
	case r.ForDeletion && r.SampleCount > 0:
		return errors.New("a deletion audit checks every block and takes no sample count")
	case r.ForDeletion && r.Source == nil:
		return errors.New("a deletion audit needs a source")
	}
	return nil
}

func (r Request) getVerdictLifetime() time.Duration {
	return min(cmp.Or(r.VerdictLifetime, DefaultVerdictLifetime), MaxVerdictLifetime)
}

// getRequiredCopies lowers the requirement of a deletion audit to a network's small target only in a rehearsal.
func (r Request) getRequiredCopies(targetCopies int) int {
	if r.IsRehearsal {
		return min(DeletionCopies, targetCopies)
	}
	return DeletionCopies
}

// resolveRange ends an open range before block end.
func (r Request) resolveRange(checkpoint *commitment.Checkpoint, end uint64) (units.BlockRange, error) {
	if r.Last != units.NoLastBlock {
		return units.BlockRange{First: r.First, Last: r.Last}, nil
	}
	if r.First >= end {
		return units.BlockRange{}, fmt.Errorf(
			"no block to audit from %d on: the checkpoint has %d final and %d pending blocks, of which %d are verifiable",
			r.First, checkpoint.Size, checkpoint.PendingCount, end)
	}
	return units.BlockRange{First: r.First, Last: end - 1}, nil
}

// selectWindows yields the numbers of [first, end) in ascending windows of at
// most windowSize: all of them if sampleCount is 0, and otherwise a uniform sample.
func selectWindows(first, end uint64, sampleCount, windowSize int) iter.Seq[[]uint64] {
	return func(yield func([]uint64) bool) {
		var window []uint64
		for number, neededCount := first, uint64(sampleCount); number < end; number++ {
			if sampleCount == 0 || rand.Uint64N(end-number) < neededCount {
				window, neededCount = append(window, number), neededCount-1
			}
			if len(window) == windowSize || len(window) > 0 && number == end-1 {
				if !yield(window) {
					return
				}
				window = nil
			}
		}
	}
}
