package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/network"
)

// This file is the course of a deletion audit. See journal/deletion-audit.md.

const (
	// DeletionCopies is the count down to which repair tolerates absent holders at the usual target of 16.
	DeletionCopies = 12
	// DefaultRepairTimeout outlasts repair's wait for an absent holder, its detection and the transfer.
	DefaultRepairTimeout = routing.AbsenceGracePeriod + 90*time.Second
	// DefaultVerdictLifetime lets an audit of 18 million blocks end at 250 blocks/s.
	DefaultVerdictLifetime = 24 * time.Hour
	// MaxVerdictLifetime keeps a mistyped lifetime from making a verdict permanent.
	MaxVerdictLifetime = 7 * 24 * time.Hour
	// firstRecheckDelay doubles with each recheck, because repair acts at once below DeletionCopies.
	firstRecheckDelay = 5 * time.Second
)

// errCutOff ends the windows of a deletion audit, whose result can no longer change.
var errCutOff = errors.New("cut off from most of the mesh")

// deletionScan is a deletion audit in progress.
type deletionScan struct {
	*scan
	store *verdictStore
	// verdicts cover the committed part of the range, one for each epoch, in ascending order.
	verdicts []*verdict
}

func (s *scan) checkForDeletion(ctx context.Context) error {
	d := &deletionScan{scan: s, store: s.openVerdictStore()}
	d.readBlock = d.newSourceReader()
	if err := d.loadVerdicts(ctx); err != nil {
		return err
	}
	isConfirmed, err := d.runPasses(ctx)
	if err != nil && !errors.Is(err, errCutOff) {
		return err
	}
	if len(d.verdicts) == 0 {
		d.checkQuorum(ctx)
	}
	d.tallyVerdicts()
	d.tally.isUnconfirmed = !isConfirmed
	if isConfirmed && !d.tally.CutOff {
		d.reportPassedRange(ctx)
	}
	return nil
}

// runPasses completes the verdicts, and reports whether those of the passed range hold now.
// If a sample contradicts them, it starts again from nothing, once.
func (d *deletionScan) runPasses(ctx context.Context) (isConfirmed bool, err error) {
	for range 2 {
		if err := d.completeVerdicts(ctx); err != nil {
			return false, err
		}
		passed := d.listPassedPrefix()
		if !slices.ContainsFunc(passed, (*verdict).needsConfirmation) {
			return true, nil
		}
		isContradicted, err := d.checkSample(ctx, passed)
		if err != nil || !isContradicted {
			return err == nil && len(d.listPassedPrefix()) == len(passed), err
		}
		d.printProgress("the sample has blocks with too few copies, so all verdicts are discarded")
		for _, discarded := range d.verdicts {
			discarded.clearOutcomes()
			if err := d.store.removeVerdict(discarded); err != nil {
				return false, err
			}
		}
	}
	return false, nil
}

// completeVerdicts checks all records that have not passed, and gives those that are short a chance to recover.
func (d *deletionScan) completeVerdicts(ctx context.Context) error {
	if err := d.checkRecords(ctx, d.verdicts, d.isOpen); err != nil {
		return err
	}
	if failing := d.listRepublishableRanges(); d.request.Republish != nil && len(failing) > 0 {
		d.printProgress("republishing %d ranges from the source", len(failing))
		if err := d.request.Republish(ctx, failing); err != nil {
			d.printProgress("republishing failed: %v", err)
		}
		if err := d.refreshCensus(ctx); err != nil {
			return err
		}
		if err := d.checkRecords(ctx, d.verdicts, d.isOpen); err != nil {
			return err
		}
	}
	return d.awaitRepair(ctx, d.verdicts)
}

func (d *deletionScan) isOpen(found outcome) bool { return !found.isPassed(d.tally.RequiredCopies) }

// isRepairable reports whether waiting may change an outcome. Repair needs a copy, and adds none
// to a record whose holders are enough by the network's own rules.
func (d *deletionScan) isRepairable(found outcome) bool {
	isUnrepairable := found.hasFlag(outcomeChecked) && found.getCopyCount() == 0 ||
		found.hasFlag(outcomeDependent) && found.getCopyCount() < network.SavedCopies
	return d.isOpen(found) && !isUnrepairable
}

// awaitRepair checks the repairable records again until none is left, or for Request.RepairTimeout.
func (d *deletionScan) awaitRepair(ctx context.Context, verdicts []*verdict) error {
	deadline := time.Now().Add(d.request.RepairTimeout)
	for delay := firstRecheckDelay; time.Now().Before(deadline); delay *= 2 {
		shortCount := countNumbers(verdicts, d.isRepairable)
		if shortCount == 0 || d.nodeCount < d.tally.RequiredCopies {
			break
		}
		remaining := time.Until(deadline)
		d.printProgress("%d blocks are short of copies or answers; waiting up to %v for repair",
			shortCount, remaining.Round(time.Second))
		if !timing.Sleep(ctx, min(delay, remaining)) {
			return ctx.Err()
		}
		if err := d.refreshCensus(ctx); err != nil {
			return err
		}
		if err := d.checkRecords(ctx, verdicts, d.isRepairable); err != nil {
			return err
		}
	}
	return nil
}

// checkRecords replaces the outcomes that isSelected accepts. It saves each verdict once a quorum has followed
// its challenges.
func (d *deletionScan) checkRecords(ctx context.Context, verdicts []*verdict, isSelected func(outcome) bool) error {
	windowSize := d.getWindowSize()
	windows := func(yield func([]uint64) bool) {
		var numbers []uint64
		for index, listed := range verdicts {
			numbers = append(numbers, listed.listNumbers(isSelected)...)
			if len(numbers) >= windowSize || len(numbers) > 0 && index == len(verdicts)-1 {
				if !yield(numbers) {
					return
				}
				numbers = nil
			}
		}
	}
	startTime := time.Now()
	return d.checkWindows(ctx, windows, countNumbers(verdicts, isSelected), func(counted *window) error {
		d.checkQuorum(ctx)
		changed := recordWindow(verdicts, counted, startTime, d.tally.RequiredCopies)
		startTime = time.Now()
		if d.tally.CutOff {
			return errCutOff
		}
		for _, saved := range changed {
			if err := d.store.saveVerdict(saved); err != nil {
				d.printProgress("warning: the audit cannot resume from this epoch: %v", err)
			}
		}
		return nil
	})
}

// checkSample checks random blocks of the passed verdicts again. Their outcomes are stored, so that
// a later run, whose sample is another, cannot pass a block that this one has found short.
func (d *deletionScan) checkSample(ctx context.Context, passed []*verdict) (isContradicted bool, err error) {
	first, last := passed[0].First, passed[len(passed)-1].Last
	d.printProgress("confirming the verdicts for blocks %d-%d with a sample", first, last)
	for _, number := range selectSample(passed, d.nodeCount) {
		*findVerdict(passed, number).getBlockOutcome(number) = 0
	}
	// The last hash shows that the mesh still has the chain of all verdicts.
	*passed[len(passed)-1].getBlockOutcome(last) = 0
	if err := d.checkRecords(ctx, passed, d.isOpen); err != nil {
		return false, err
	}
	isUnsaved := func(found outcome) bool {
		return found.hasFlag(outcomeChecked|outcomeProbablyLost) && found.getCopyCount() < network.SavedCopies
	}
	if countNumbers(passed, isUnsaved) > 0 {
		return true, nil
	}
	if err := d.awaitRepair(ctx, passed); err != nil {
		return false, err
	}
	return countNumbers(passed, func(found outcome) bool { return found.isFailing(d.tally.RequiredCopies) }) > 0, nil
}

// listPassedPrefix returns the leading verdicts whose blocks meet every condition.
func (d *deletionScan) listPassedPrefix() []*verdict {
	for index, listed := range d.verdicts {
		if listed.Last >= d.tally.countDeletableBlocks() || len(listed.listNumbers(d.isOpen)) > 0 {
			return d.verdicts[:index]
		}
	}
	return d.verdicts
}

func (d *deletionScan) listRepublishableRanges() []units.BlockRange {
	var failing units.RangeSet
	isFailing := func(found outcome) bool { return found.isFailing(d.tally.RequiredCopies) }
	for _, listed := range d.verdicts {
		for _, number := range listed.listNumbers(isFailing) {
			if number < d.tally.finalCount {
				failing.AddRange(units.BlockRange{First: number, Last: number})
			}
		}
	}
	return failing.ListRanges()
}

// tallyVerdicts counts the records of a verdict that has expired during the audit as unchecked.
func (d *deletionScan) tallyVerdicts() {
	for _, added := range d.verdicts {
		if !added.StartTime.IsZero() && !added.isValidAt(time.Now()) {
			d.tally.ExpiredEpochCount++
			added.clearOutcomes()
		}
		if !added.StartTime.IsZero() && added.StartTime.Before(d.tally.StartTime) {
			d.tally.StartTime = added.StartTime
		}
		added.addToTally(d.tally)
	}
}

func (d *deletionScan) reportPassedRange(ctx context.Context) {
	passed := d.listPassedPrefix()
	if len(passed) == 0 {
		return
	}
	last := passed[len(passed)-1]
	d.tally.PassedRange = units.BlockRange{First: d.request.First, Last: last.Last}.String()
	compareExpiry := func(a, b *verdict) int { return a.getExpiryTime().Compare(b.getExpiryTime()) }
	d.tally.ValidUntil = slices.MinFunc(passed, compareExpiry).getExpiryTime()
	if !d.request.IsRehearsal && d.startsAtOldestBlock(ctx) {
		d.tally.SafeToPruneThrough = fmt.Sprintf("%d:%s", last.Last, last.LastHash.Hex())
	}
}

// startsAtOldestBlock reports whether the source has no block below the range. Pruning would delete those too.
func (d *deletionScan) startsAtOldestBlock(ctx context.Context) bool {
	if d.request.First == 0 {
		return true
	}
	_, err := d.request.Source.ReadBlock(ctx, d.request.First-1)
	return errors.Is(err, source.ErrPruned) && !errors.Is(err, source.ErrReceiptsPruned)
}

func (s *scan) printProgress(format string, arguments ...any) {
	if s.request.Progress != nil {
		fmt.Fprintf(s.request.Progress, format+"\n", arguments...)
	}
}
