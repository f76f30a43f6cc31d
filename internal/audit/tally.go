package audit

import (
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/network"
)

// tally accumulates a Report.
type tally struct {
	Report
	blocks             units.BlockRange
	finalCount         uint64
	failing, unchecked units.RangeSet
	// isUnconfirmed means that a deletion audit could not show that its verdicts still hold.
	isUnconfirmed bool
}

// newTally starts from a report that identifies the audit.
func newTally(report Report, blocks units.BlockRange, finalCount uint64) *tally {
	report.Range = blocks.String()
	report.CopiesHistogram = map[int]uint64{}
	report.MinCopies = max(report.TargetCopies, report.RequiredCopies)
	return &tally{Report: report, blocks: blocks, finalCount: finalCount}
}

// countDeletableBlocks returns how many blocks from block 0 on lack nothing for a deletion but their copies.
func (t *tally) countDeletableBlocks() uint64 {
	if t.Rehearsal {
		return min(t.LeasedCount, t.finalCount)
	}
	return min(t.LeasedCount, roundDownToTile(t.finalCount))
}

// addRecord counts what blocks and tiles have in common, and reports whether the record was checked.
func (t *tally) addRecord(number uint64, found outcome) bool {
	block := units.BlockRange{First: number, Last: number}
	if found.isFailing(t.RequiredCopies) {
		t.failing.AddRange(block)
	}
	if !found.hasFlag(outcomeChecked) {
		t.UncheckedCount++
		t.unchecked.AddRange(block)
	}
	if found.hasFlag(outcomeCrowded) {
		t.CrowdedCount++
	}
	if found.hasFlag(outcomeCoreIncomplete) {
		t.IncompleteCoreCount++
	}
	return found.hasFlag(outcomeChecked)
}

func (t *tally) addTile(index uint64, found outcome) {
	if t.addRecord(max(index*commitment.TileSize, t.blocks.First), found) {
		t.TilesChecked++
		if found.isFailing(t.RequiredCopies) {
			t.FailingTileCount++
		}
	}
}

func (t *tally) addBlock(number uint64, found outcome) {
	if !t.addRecord(number, found) {
		return
	}
	copyCount := found.getCopyCount()
	t.addCopyCount(copyCount, 1)
	if found.hasFlag(outcomeReduced) && copyCount >= network.SavedCopies {
		t.ReducedTargetCount++
	}
	if found.hasFlag(outcomeDependent) && copyCount < t.TargetCopies {
		t.DependentCount++
	}
	if number >= t.finalCount {
		t.NotFinalCount++
		if t.ForDeletion {
			t.failing.AddRange(units.BlockRange{First: number, Last: number})
		}
	} else if t.ForDeletion && number >= roundDownToTile(t.finalCount) {
		t.PartialTileCount++
	}
	if t.ForDeletion && number >= t.LeasedCount && number < t.finalCount {
		t.UnleasedCount++
	}
}

// addRemainder adds the blocks from first on, to which no checkpoint with authority commits.
func (t *tally) addRemainder(first uint64) {
	if first > t.blocks.Last {
		return
	}
	remainder := units.BlockRange{First: first, Last: t.blocks.Last}
	blockCount := remainder.Last - remainder.First + 1
	if t.LeaseExpired {
		t.UncheckedCount += blockCount
		t.unchecked.AddRange(remainder)
		return
	}
	t.UncommittedCount = blockCount
	t.addCopyCount(0, blockCount)
	t.failing.AddRange(remainder)
}

func (t *tally) addCopyCount(copyCount int, blockCount uint64) {
	t.BlocksChecked += blockCount
	t.CopiesHistogram[copyCount] += blockCount
	t.MinCopies = min(t.MinCopies, copyCount)
	if copyCount == 0 {
		t.MissingCount += blockCount
	}
	if copyCount < network.SavedCopies {
		t.BelowSavedCount += blockCount
	}
	if copyCount < t.TargetCopies {
		t.BelowTargetCount += blockCount
	}
}

func (t *tally) buildReport() Report {
	report := t.Report
	report.FailingRanges = t.failing.FormatRanges()
	report.UncheckedRanges = t.unchecked.FormatRanges()
	report.Passed = len(report.FailingRanges) == 0 && t.UncheckedCount == 0 && !t.CutOff && !t.isUnconfirmed &&
		t.UnleasedCount == 0 && (t.PartialTileCount == 0 || t.Rehearsal)
	if t.BlocksChecked == 0 {
		report.MinCopies = 0
	}
	return report
}
