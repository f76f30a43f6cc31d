package bridge

import (
	"math"
	"time"

	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
)

const (
	// Each priority may always run minTransferCount transfers, which covers the
	// owners of one record, and never more than maxTransferCount.
	minTransferCount = 32
	maxTransferCount = 256
	// Between those counts, the bytes in flight are limited to inFlightFactor times
	// those delivered in the last throughputPeriod. The limit therefore grows until
	// a batch takes 12 s, which is 4 times its duration on a long path. On a slow
	// uplink, more transfers would only miss their progress deadlines.
	throughputPeriod = 4 * time.Second
	inFlightFactor   = 3
	// Transfers to crowds may all stall, so they have a fixed budget: that of minTransferCount full batches.
	maxCrowdBytes = minTransferCount * replication.MaxBatchSize
	// The transport keeps an idle connection for connectionLinger, so at most
	// 1,000 idle connections of a priority accumulate at maxDialRate handshakes per second.
	connectionLinger = 2 * time.Second
	maxDialRate      = 500
)

// admission bounds the transfers, bytes and connections in flight.
type admission struct {
	transferCounts [priorityCount]int
	byteCounts     [priorityCount]int
	// stalledCounts of the transfers are stalled. They are no part of minTransferCount,
	// because they end only once other transfers have placed their records.
	stalledCounts [priorityCount]int
	// deliveredBytes decays exponentially over throughputPeriod, as of deliveryTime.
	deliveredBytes float64
	deliveryTime   time.Time
	// Each priority has its own limiter, so that new blocks cannot starve backfill.
	dials  [priorityCount]*rate.Limiter
	window congestionWindow
}

func newAdmission() admission {
	var created admission
	for level := range created.dials {
		created.dials[level] = rate.NewLimiter(maxDialRate, maxTransferCount)
	}
	return created
}

// admitTransfer reports whether a transfer to owner may start, and accounts for its handshake.
func (a *admission) admitTransfer(owner *peer, level priority, now time.Time) bool {
	count := a.transferCounts[level]
	if count >= maxTransferCount || count-a.stalledCounts[level] >= minTransferCount && a.isByteLimitReached(level) {
		return false
	}
	if level != priorityCrowd && a.window.isFull(count) {
		return false
	}
	return now.Sub(owner.lastTransferTime) < connectionLinger || a.dials[level].AllowN(now, 1)
}

func (a *admission) isByteLimitReached(level priority) bool {
	if level == priorityCrowd {
		return a.byteCounts[level] >= maxCrowdBytes
	}
	return float64(a.byteCounts[priorityLive]+a.byteCounts[priorityBackfill]) >= inFlightFactor*a.deliveredBytes
}

// estimateDrainTime returns how long byteCount bytes take at the latest throughput, and at most maxTransferAge.
func (a *admission) estimateDrainTime(byteCount int) time.Duration {
	periodCount := float64(byteCount) / max(a.deliveredBytes, 1)
	return time.Duration(min(periodCount*float64(throughputPeriod), float64(maxTransferAge)))
}

func (a *admission) addTransfer(started *transfer) {
	a.transferCounts[started.priority]++
	a.byteCounts[started.priority] += started.byteCount
}

func (a *admission) markStalled(overdue *transfer) {
	overdue.isStalled = true
	a.stalledCounts[overdue.priority]++
	a.window.increaseSize() // Otherwise a few slow peers could fill it.
}

func (a *admission) removeTransfer(finished *transfer, isDelivered bool, now time.Time) {
	if finished.isStalled {
		a.stalledCounts[finished.priority]--
	}
	a.transferCounts[finished.priority]--
	a.byteCounts[finished.priority] -= finished.byteCount
	a.deliveredBytes *= math.Exp(-now.Sub(a.deliveryTime).Seconds() / throughputPeriod.Seconds())
	a.deliveryTime = now
	if isDelivered {
		a.deliveredBytes += float64(finished.byteCount)
	}
}
