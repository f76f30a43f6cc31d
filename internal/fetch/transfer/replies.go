package transfer

import (
	"math"
	"slices"
	"time"
)

// This file estimates the downlink's rate before the first chunk, from the replies to lookups.

const (
	// maxPairRate is the highest rate at which the gap between two datagrams is measurable.
	maxPairRate = 16 * bytesPerMegabit
	// Datagrams within batchGap were delivered together, by a radio or to a descheduled reader.
	batchGap = 50 * time.Microsecond
	// maxReplyCount replies answer the first wave of a new client.
	maxReplyCount = 8
)

// computePairRate returns the rate of the slowest link that a reply has crossed.
// It is infinite if that is too high to measure, and 0 if the reply is too short.
func (t Timing) computePairRate(chunkSize int) float64 {
	if t.TrainSize < chunkSize/2 {
		return 0
	}
	if rate := float64(t.TrainSize) / t.getTrainDuration().Seconds(); rate <= maxPairRate {
		return rate
	}
	return math.Inf(1)
}

// isLimitedBySender reports whether the pair has the rate of its sender's uplink, which is
// only a lower bound of the downlink's.
func (t Timing) isLimitedBySender(chunkSize int) bool {
	rate := t.computePairRate(chunkSize)
	return t.UplinkRate > 0 && rate <= maxPairRate && rate*rateTolerance > float64(t.UplinkRate)
}

// getTrainDuration bounds the effect of a peer that delays a datagram on purpose. Arrival times
// are converted from the kernel's clock, so those of consecutive datagrams can also be out of order.
func (t Timing) getTrainDuration() time.Duration { return min(max(t.TrainDuration, 0), 2*queueTarget) }

// replyHistory is the latest replies, in the order of their completion.
type replyHistory []Timing

// listPairRates returns the rates of the replies that have one, ascending. A batch
// shortens some gaps and lengthens others, so a batched pair counts as the mean of all.
func (h replyHistory) listPairRates(chunkSize int) (rates []float64) {
	pairs := slices.DeleteFunc(slices.Clone(h), func(reply Timing) bool { return reply.computePairRate(chunkSize) == 0 })
	if slices.ContainsFunc(pairs, func(pair Timing) bool { return !pair.isLimitedBySender(chunkSize) }) {
		pairs = slices.DeleteFunc(pairs, func(pair Timing) bool { return pair.isLimitedBySender(chunkSize) })
	}
	var mean Timing
	for _, pair := range pairs {
		mean.TrainSize, mean.TrainDuration = mean.TrainSize+pair.TrainSize, mean.TrainDuration+pair.getTrainDuration()
	}
	for _, pair := range pairs {
		if pair.TrainDuration < batchGap {
			pair.TrainSize, pair.TrainDuration = mean.TrainSize/len(pairs), mean.TrainDuration/time.Duration(len(pairs))
		}
		rates = append(rates, pair.computePairRate(chunkSize))
	}
	slices.Sort(rates)
	return rates
}

// countConfirmations omits the replies that arrived in one batch after a pause, as they could on any link.
func (h replyHistory) countConfirmations() (count int) {
	for index, reply := range h {
		if reply.TrainDuration >= batchGap || index > 0 && reply.ArrivalTime.Sub(h[index-1].ArrivalTime) < minTrainDuration {
			count++
		}
	}
	return count
}

// computeBurstRate returns the arrival rate of the largest run of two or more replies
// without a pause over maxPause, or 0. Unlike a pair's, it is not limited by one
// sender's uplink, and the error of its two timestamps is spread over many datagrams.
func (h replyHistory) computeBurstRate(maxPause time.Duration) (rate float64) {
	replies := slices.SortedFunc(slices.Values(h), func(a, b Timing) int { return a.ArrivalTime.Compare(b.ArrivalTime) })
	var start, end time.Time
	var size, maxSize int
	for index, reply := range replies {
		isFirst := index == 0 || reply.ArrivalTime.Sub(end) > maxPause
		if isFirst {
			start, end, size = reply.ArrivalTime, reply.ArrivalTime, -reply.FirstSize
		}
		end = reply.ArrivalTime.Add(max(end.Sub(reply.ArrivalTime), reply.getTrainDuration()))
		if size += reply.FirstSize + reply.TrainSize; !isFirst && size >= maxSize {
			rate, maxSize = float64(size)/end.Sub(start).Seconds(), size
		}
	}
	return rate
}
