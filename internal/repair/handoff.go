package repair

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/replication"
	"github.com/nuvola-mesh/nuvola/internal/store"
	"github.com/nuvola-mesh/nuvola/internal/timing"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// After handOffTimeout the radius shrinks as far as the ready records allow.
	handOffTimeout = 30 * time.Second
	// restoreBackoff is the longest random wait after a failed hand-off. It
	// separates two nodes that each counted on the other.
	restoreBackoff = time.Minute
	// growDelay is the least time from a shrink to a growth, so that a store whose
	// few large records jump across the fill levels does not oscillate.
	growDelay = time.Hour
	// minEstablishedCopies of the copies that allow an eviction must be on
	// established peers, so that nodes created next to a key cannot take it over at once.
	minEstablishedCopies = network.SavedCopies / 2
	// A drain fails once it has evicted nothing for drainTimeout, which outlasts the
	// grace period of silent peers, or for blockedDrainTimeout if nothing can be tried.
	drainTimeout        = 3 * time.Minute
	blockedDrainTimeout = 15 * time.Second
)

// handOff is the state of the node's radius control.
type handOff struct {
	// desiredRadius is below the store's radius while a hand-off runs, and otherwise the maximum.
	desiredRadius                  uint64
	startTime, retryTime, growTime time.Time
	isDraining                     bool
}

// departure is a record that the node wants to evict.
type departure struct {
	entry     store.Entry
	readiness placement.Readiness
	holders   []*peerWork
}

// judgeDeparture fills in a departure from the region's latest plan.
func (h *handOff) judgeDeparture(judged *departure, neighborhood *region, isCovered bool) {
	if !neighborhood.plan.IsSettled() {
		return
	}
	establishedCount, minCopies := 0, neighborhood.GetMinCopies()
	for _, index := range neighborhood.plan.Holders {
		judged.holders = append(judged.holders, neighborhood.work[index])
		if neighborhood.established[neighborhood.Members[index].Position] {
			establishedCount++
		}
	}
	if h.isDraining {
		minCopies = network.SavedCopies
	} else if !isCovered {
		// Hysteresis: the radius is not restored because one other holder shrank at the same time.
		minCopies = max(minCopies-1, network.SavedCopies)
	}
	judged.readiness = placement.HandOffBlocked
	if len(judged.holders) >= minCopies && establishedCount >= minEstablishedCopies {
		judged.readiness = placement.HandOffReady
	}
}

// updateDesiredRadius starts a hand-off if the store is nearly full, and grows the radius if it has room.
func (r *Repairer) updateDesiredRadius(entries []store.Entry, now time.Time) {
	state, fill := &r.handOff, r.Archive.GetFill()
	switch {
	case state.desiredRadius != placement.MaxRadius || now.Before(state.retryTime):
	case fill.NeedsShrink():
		state.startTime = now
		state.desiredRadius = fill.ComputeShrunkRadius(func(yield func(uint64, int64) bool) {
			for _, entry := range entries {
				if !yield(r.Archive.GetDistance(entry.ID.Position()), entry.Size) {
					return
				}
			}
		})
	case fill.CanGrow() && !state.isDraining && !now.Before(state.growTime):
		r.setRadius(placement.MaxRadius)
	}
}

func (r *Repairer) setRadius(radius uint64) {
	previous := r.Archive.Radius()
	if radius == previous {
		return
	}
	// GrowCount is part of the node's epoch, so it changes before the radius covers evicted records.
	if radius > previous {
		r.Counters.GrowCount.Add(1)
	} else {
		r.Counters.ShrinkCount.Add(1)
		r.handOff.growTime = time.Now().Add(growDelay)
	}
	if err := r.Archive.SetRadius(radius); err != nil {
		r.Logger.Warn("changing the radius failed", "error", err)
		return
	}
	r.Logger.Info("radius changed", "radius_ratio", float64(radius)/placement.MaxRadius)
}

// advanceHandOff takes the steps that follow replication, in the order that
// keeps two nodes from each relying on the other: persist the smaller radius,
// collect fresh confirmations, delete.
func (r *Repairer) advanceHandOff(ctx context.Context, current *pass) {
	state, previous := &r.handOff, r.Archive.Radius()
	departures, hasPending := make([]placement.Departure, len(current.departures)), false
	for index, planned := range current.departures {
		departures[index] = placement.Departure{Distance: r.Archive.GetDistance(planned.entry.ID.Position()), Readiness: planned.readiness}
		hasPending = hasPending || planned.readiness == placement.HandOffPending
	}
	isOverdue := current.now.Sub(state.startTime) > handOffTimeout
	r.setRadius(placement.DecideRadius(previous, state.desiredRadius, departures, isOverdue))
	if r.Archive.Radius() > previous && !state.isDraining {
		state.retryTime = current.now.Add(rand.N(restoreBackoff))
	}
	if !hasPending || isOverdue {
		state.desiredRadius = placement.MaxRadius
	}
	evictable := slices.DeleteFunc(slices.Clone(current.departures), func(planned departure) bool {
		return planned.readiness != placement.HandOffReady || r.Archive.Covers(planned.entry.ID.Position())
	})
	r.evictRecords(ctx, evictable)
	current.isSettled = current.isSettled && !hasPending && len(evictable) == 0 && !current.now.Before(state.retryTime)
}

// evictRecords deletes each record that all its planned holders confirm now.
func (r *Repairer) evictRecords(ctx context.Context, departures []departure) {
	entriesByHolder := make(map[*peerWork][]store.Entry)
	for _, planned := range departures {
		for _, holder := range planned.holders {
			entriesByHolder[holder] = append(entriesByHolder[holder], planned.entry)
		}
	}
	var (
		challenges     sync.WaitGroup
		mutex          sync.Mutex
		confirmedCount = make(map[content.ID]int)
	)
	for holder, entries := range entriesByHolder {
		challenges.Go(func() {
			confirmed, err := r.collectConfirmations(ctx, holder, entries)
			r.judgeResult(ctx, holder, err)
			mutex.Lock()
			defer mutex.Unlock()
			for _, id := range confirmed {
				confirmedCount[id]++
			}
		})
	}
	challenges.Wait()
	for _, planned := range departures {
		if confirmedCount[planned.entry.ID] == len(planned.holders) && r.Archive.Evict(planned.entry.ID) == nil {
			r.Counters.EvictedCount.Add(1)
		}
	}
}

func (r *Repairer) collectConfirmations(ctx context.Context, holder *peerWork, entries []store.Entry) (confirmed []content.ID, err error) {
	for batch := range slices.Chunk(entries, wire.MaxChallengeCount) {
		result, err := replication.Challenge(ctx, r.Endpoint, holder.peer, r.newItems(batch))
		if err != nil {
			return confirmed, err
		}
		r.recordOutcomes(holder, batch, result, placement.HoldingMissing)
		for index, outcome := range result.Outcomes {
			if outcome == replication.OutcomeConfirmed {
				confirmed = append(confirmed, batch[index].ID)
			}
		}
	}
	return confirmed, nil
}

// Drain hands records off until the store is within its capacity. Call it in place of Run.
func (r *Repairer) Drain(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer r.tasks.Wait()
	defer cancel()
	r.handOff.isDraining = true
	r.completeProofs(ctx)
	r.tasks.Go(func() { timing.Repeat(ctx, tileCheckInterval, func() { r.completeProofs(ctx) }) })
	progressTime, remaining := time.Now(), r.Archive.GetFill().Used
	for remaining > r.Archive.GetFill().Capacity {
		isBlocked := r.runPass(ctx).isSettled
		switch usage, idleTime := r.Archive.GetUsage(), time.Since(progressTime); {
		case usage.RecordBytes < remaining:
			progressTime, remaining = time.Now(), usage.RecordBytes
			r.Logger.Info("draining", "records_left", usage.RecordCount, "bytes_left", remaining)
			continue
		case r.offerCount.Load() > 0:
			progressTime = time.Now()
		case idleTime > drainTimeout || isBlocked && idleTime > blockedDrainTimeout:
			return fmt.Errorf("drain stopped with %d records (%d bytes) kept: %s", usage.RecordCount, remaining, r.explainStoppedDrain())
		}
		if !timing.Sleep(ctx, passInterval) {
			return ctx.Err()
		}
	}
	return nil
}

func (r *Repairer) explainStoppedDrain() string {
	state := r.Archive.GetState()
	for _, entry := range slices.Backward(r.Archive.List()) {
		if !isProvable(entry, state) {
			number, _ := replication.GetUnprovenNumber(entry)
			return fmt.Sprintf("peers cannot verify the stored block %d; retry once that number is final and its tile is published", number)
		}
	}
	return fmt.Sprintf("fewer than %d other nodes hold or accept the farthest of them; add nodes and retry", network.SavedCopies)
}
