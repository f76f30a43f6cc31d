package nearcopy

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// The mean time between sweeps doubles from the first bound to the second, which is
	// far shorter than the 27 hours for which the state can complete a block's proof.
	minSweepInterval = 15 * time.Second
	maxSweepInterval = time.Hour
	// pollInterval is how often a sweep checks whether it can continue.
	pollInterval = 5 * time.Second
	// maxMeasurementTime covers two paced probes of each neighbor.
	maxMeasurementTime = 5 * time.Minute
	// Probes that are measurementInterval apart measure a whole neighborhood in under a minute. Only the
	// nodes of small regions need that. The prober's pace takes 2 minutes, with slowMeasurementCount in each poll.
	measurementInterval  = 125 * time.Millisecond
	slowMeasurementCount = 10
	// With timers that are later than maxMeasurementDelay, a round trip can gain routing.NearMargin.
	maxMeasurementDelay = routing.NearMargin / timing.WakeupCount
	// answerDelay lets the last probe of a poll return from another continent.
	answerDelay = 500 * time.Millisecond
	// A sweep receives sweepRate bytes per second, so 2.5 GB take 2 hours. Each fetch counts as lookupCost more.
	sweepRate  = 500_000
	lookupCost = 20_000
	// A failed lookup has asked dozens of nodes.
	failureCost = 2 * sweepRate
	// maxFailureCount failures end a sweep.
	maxFailureCount = 24
	// maxConcurrentFetches blocks of 70 kB reach sweepRate from another continent.
	maxConcurrentFetches = 8
)

// runSweeps returns to the shortest interval only for new history, or for a backlog that is shrinking.
func (k *Keeper) runSweeps(ctx context.Context) {
	for interval := minSweepInterval; ; {
		wakeup := k.sweepWakeup
		if interval == minSweepInterval {
			wakeup = nil
		}
		select {
		case <-ctx.Done():
			return
		case <-wakeup:
			interval = minSweepInterval
			k.Backlog.CompareAndSwap(0, 1)
		case <-time.After(interval/2 + rand.N(interval)):
			select {
			case <-k.sweepWakeup:
			default:
			}
			interval = min(2*interval, maxSweepInterval)
			if k.runSweep(ctx) > 0 && k.Backlog.Load() > 0 {
				interval = minSweepInterval
			}
		}
	}
}

// runSweep renews the scope and copies what it lacks. It returns the number of new copies.
func (k *Keeper) runSweep(ctx context.Context) int {
	ctx, cancel := context.WithTimeout(ctx, maxSweepInterval) // A busy node must still review its copies.
	defer cancel()
	vicinity := k.measureVicinity(ctx)
	if vicinity.HasOutage {
		return 0
	}
	var current *scope
	if status := k.GetStatus(); hasRegions(vicinity) && status.Radius > 0 && !status.Flags.Has(wire.FlagLeaving|wire.FlagFull) && k.Archive.GetNearUsage().Capacity > 0 {
		current = newScope(k.Table.GetPosition(), vicinity)
	}
	k.setScope(current, vicinity.Near)
	k.reviewCopies()
	if current == nil {
		k.Backlog.Store(0)
		return 0
	}
	return k.copyMissing(ctx)
}

// measureVicinity first probes the unmeasured neighbors on which the scope depends.
func (k *Keeper) measureVicinity(ctx context.Context) routing.Vicinity {
	for deadline := time.Now().Add(maxMeasurementTime); ; {
		vicinity := k.Table.MeasureVicinity()
		peers := selectPeersToMeasure(k.Table.GetPosition(), vicinity)
		if len(peers) == 0 || vicinity.HasOutage || time.Now().After(deadline) {
			return vicinity
		}
		k.Backlog.CompareAndSwap(0, 1)
		if !k.probePeers(ctx, peers) {
			return vicinity
		}
	}
}

// probePeers probes the first of peers for pollInterval, one at a time, because a burst would lengthen their round
// trips. So does a busy host, which leaves them to the prober's slower pace. It returns false if ctx has ended.
func (k *Keeper) probePeers(ctx context.Context, peers []wire.Contact) bool {
	endTime := time.Now().Add(pollInterval)
	for index, peer := range peers[:min(len(peers), int(pollInterval/measurementInterval))] {
		dueTime := time.Now().Add(measurementInterval)
		if !timing.Sleep(ctx, measurementInterval) {
			return false
		}
		if timing.MeasureLateness(dueTime) > maxMeasurementDelay || !k.HasSpareCapacity() {
			k.Prober.Refresh(peers[index:min(len(peers), index+slowMeasurementCount)]...)
			break
		}
		k.Prober.Schedule(peer)
	}
	return timing.Sleep(ctx, max(time.Until(endTime), answerDelay))
}

// waitForCapacity returns false if ctx ends before the node and the mesh are fit for optional work.
func (k *Keeper) waitForCapacity(ctx context.Context) bool {
	for ctx.Err() == nil {
		if vicinity := k.Table.MeasureVicinity(); !vicinity.HasOutage && k.HasSpareCapacity() {
			k.narrowScope(vicinity)
			return true
		}
		timing.Sleep(ctx, pollInterval)
	}
	return false
}

// hasRoom reports whether a sweep may add a copy that is older than all others. It stops
// short of the capacity, so that it does not fetch again what the store has just deleted.
func (k *Keeper) hasRoom() bool {
	const marginDivisor = 8
	usage := k.Archive.GetNearUsage()
	return usage.Bytes < usage.Capacity-usage.Capacity/marginDivisor
}

// copyMissing returns the number of records that it has copied. A record may displace those with lower tags.
//
// Each success allows one more concurrent fetch. Consecutive failures skip exponentially more records,
// so a run of blocks that are not yet published costs few lookups.
func (k *Keeper) copyMissing(ctx context.Context) (copiedCount int) {
	held, lowestTag := k.Archive.ListNearCopies(), uint64(tileTag)
	for _, entry := range held {
		lowestTag = min(lowestTag, entry.Tag)
	}
	missing := k.listMissing(held)
	k.Backlog.Store(int64(len(missing)))
	limiter, results := rate.NewLimiter(sweepRate, failureCost), make(chan error, maxConcurrentFetches)
	window, runningCount, failureCount, skipCount := 1, 0, 0, 0
	for len(missing) > 0 || runningCount > 0 {
		if len(missing) == 0 || runningCount >= window || len(results) > 0 {
			if runningCount--; <-results == nil {
				copiedCount, window, skipCount = copiedCount+1, min(window+1, maxConcurrentFetches), 0
				k.Backlog.Add(-1)
			} else {
				failureCount, window = failureCount+1, 1
				missing, skipCount = missing[min(skipCount, len(missing)/2):], 2*skipCount+1
			}
			continue
		}
		next := missing[0]
		switch missing = missing[1:]; {
		case !k.needsCopy(next.position) || next.tag <= lowestTag && !k.hasRoom():
			k.Backlog.Add(-1)
		case failureCount >= maxFailureCount || limiter.WaitN(ctx, lookupCost) != nil || !k.waitForCapacity(ctx):
			missing = nil
		default:
			runningCount++
			go func() {
				cost, err := k.copyRecord(ctx, next)
				if err != nil {
					cost += failureCost
				}
				for ; cost > 0; cost -= limiter.Burst() {
					limiter.ReserveN(time.Now(), min(cost, limiter.Burst()))
				}
				results <- err
			}()
		}
	}
	return copiedCount
}
