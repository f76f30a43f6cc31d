package scenario

import (
	"context"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

// This file holds the scenarios about new blocks.

var tipScenario = Scenario{
	Name:        "tip",
	Summary:     "New 1.1 MB blocks, with a third of the requests bunched after each",
	SetDefaults: func(o *Options) { o.Source.LiveBlockSize, o.Duration = 1_100_000, 2*time.Minute },
	Script: func(h *Harness) {
		h.StartLoad(WithMix(func(m *workload.Mix) { m.BunchShare = 1.0 / 3 }))
		savedAt := h.observeSaveTimes()
		isSavedTip := func(e history.Entry) bool {
			number := *e.Number
			if e.By == workload.ByNumber {
				number += commitment.PendingConfirmations // The client also waits for these.
			}
			at, isSaved := savedAt[number]
			return e.IsTip() && isSaved && e.GetOffset() >= at
		}
		statistics := h.MeasureRequests(0, isSavedTip)
		h.RequireP99("saved blocks under 2 minutes old", statistics, 2*time.Second)
		h.Require("saved blocks reported as not yet available, % of their requests",
			100*float64(statistics.NotYetAvailableCount)/float64(statistics.RequestCount), Below(1))
		h.RequireP99("older blocks", h.MeasureRequests(0, history.Entry.IsBelowTip), 2*time.Second)
	},
}

// observeSaveTimes follows the bridge until the end of the load, and returns the
// trace time by which each block was saved.
func (h *Harness) observeSaveTimes() map[uint64]time.Duration {
	savedAt, committedAt := map[uint64]time.Duration{}, map[uint64]time.Time{}
	maxUnsavedAge, maxSaveDelay := 0.0, 0.0
	for h.IsLoadScheduled() {
		status, now := h.ReadBridgeStatus(), time.Now()
		for number := uint64(len(committedAt)); number < max(status.CommittedCount, status.SavedCount); number++ {
			committedAt[number] = now
		}
		for number := uint64(len(savedAt)); number < status.SavedCount; number++ {
			savedAt[number] = now.Sub(h.load.startedAt)
			maxSaveDelay = max(maxSaveDelay, now.Sub(committedAt[number]).Seconds())
		}
		h.RunStep("read the source's extent", func(ctx context.Context) error {
			extent, err := h.oracle.ReadExtentAt(ctx, now)
			// A request by number counts only once the block's confirmations are saved, so the limit includes them.
			if oldest := status.SavedCount - min(status.SavedCount, commitment.PendingConfirmations); oldest < extent.BlockCount {
				maxUnsavedAge = max(maxUnsavedAge, now.Sub(h.oracle.GetPublishTime(oldest)).Seconds())
			}
			return err
		})
		h.Sleep(pollInterval)
	}
	h.Require("seconds from a block's creation until it and its confirmations are saved, maximum", maxUnsavedAge, AtMost(history.TipAge.Seconds()))
	h.Report("seconds from a block's checkpoint until it is saved, maximum", maxSaveDelay)
	return savedAt
}

var finalityScenario = Scenario{
	Name:    "finality",
	Summary: "A source that reorganizes, and finalizes only after 15 minutes",
	// The source reorganizes once per period of 16 blocks, or 192 s. Any 7
	// minutes contain a whole period.
	SetDefaults: func(o *Options) { o.Source.FinalityDepth, o.Duration = 75, 7*time.Minute },
	Script: func(h *Harness) {
		h.StartLoad()
		h.RequireP99("pending blocks at least 2 minutes old", h.MeasureRequests(0, func(e history.Entry) bool { return e.IsBelowTip() && !e.IsFinalized }), 2*time.Second)
		h.Require("blocks replaced by reorganizations during the load", float64(h.countReorganizedBlocks()), AtLeast(1))
	},
}

// countReorganizedBlocks counts the blocks that the source had during the load
// and has replaced since.
func (h *Harness) countReorganizedBlocks() (blockCount int) {
	h.RunStep("count reorganizations", func(ctx context.Context) error {
		extent, err := h.oracle.ReadExtentAt(ctx, time.Now())
		for number := h.BlockCount; number < extent.BlockCount; number++ {
			firstSeenAt := h.load.startedAt.Add(max(h.oracle.GetPublishTime(number).Sub(h.load.startedAt), 0))
			first, err := h.oracle.ReadHashAt(ctx, number, firstSeenAt)
			if err != nil {
				return err
			}
			last, err := h.oracle.ReadHashAt(ctx, number, time.Now())
			if err != nil {
				return err
			}
			if first != last {
				blockCount++
			}
		}
		return err
	})
	return blockCount
}
