package transfer

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

type chunkState uint8

const (
	chunkInFlight chunkState = iota
	chunkLost
	chunkReceived
)

// burst is the chunks of a credit that its holder sends at once.
type burst struct {
	credit *Credit
	// firstIndex is that of its first chunk in the credit.
	firstIndex int
	spans      spanSet
	// sendTime is when a request for this burst alone would have been sent.
	sendTime time.Time
	chunks   []chunkState
	// openSize of its size bytes are awaited, and lostSize were taken for lost.
	size, openSize, lostSize int
	// The chunks before nextIndex have arrived or been overtaken.
	nextIndex int
	// overtakenTime is when a chunk in flight was last overtaken.
	overtakenTime time.Time
	// isReleased is true once it counts as in flight.
	isReleased, hasArrival bool
}

func (b *burst) appendChunkSpans(result spanSet, index int) spanSet {
	chunkSize := b.credit.Holder.chunkSize
	return b.spans.appendSlice(result, index*chunkSize, chunkSize)
}

// releaseBurst counts the next burst of credit as in flight from releaseTime on.
func (e *Engine) releaseBurst(credit *Credit, releaseTime time.Time) {
	released := credit.bursts[credit.releasedCount]
	credit.releasedCount++
	if released.openSize == 0 {
		return
	}
	released.isReleased = true
	holder := credit.Holder
	holder.bursts = append(holder.bursts, released)
	delay := max(0, released.sendTime.Sub(releaseTime))
	holder.addBurst(releaseTime, released.size, holder.getWindowRoundTrip()+delay)
	delay += holder.backlog + max(0, holder.computeDuration(released.size)-e.downlink.computeDuration(released.size))/2
	if holder.Download.Purpose == wire.PurposeBulk {
		delay -= bulkYield
	}
	e.downlink.addBurst(releaseTime, released.size, max(0, holder.roundTrip.base+delay))
	if credit.pace.limiter != nil {
		credit.pace.limiter.interval.wasLimiting = true
	}
}

// acceptChunk reports whether the chunk calls for a decision at once. hasArrived is false if it was computed from a parity.
func (e *Engine) acceptChunk(now time.Time, chunk ChunkReceived, hasArrived bool) bool {
	credit := chunk.Credit
	holder := credit.Holder
	if holder.isRemoved || chunk.Index < 0 || chunk.Index >= credit.chunkCount {
		return false
	}
	arrived, index := credit.findBurst(chunk.Index)
	spans := arrived.appendChunkSpans(make(spanSet, 0, 2), index)
	data := chunk.Data
	if arrived.chunks[index] == chunkReceived || len(data) != spans.getSize() {
		return false
	}
	for arrived.openSize > 0 && !arrived.isReleased {
		e.releaseBurst(credit, now) // The holder is ahead of the schedule.
	}
	if hasArrived {
		e.measureChunk(now, arrived, index, chunk)
	}
	hasNewGap := holder.markOvertaken(now, arrived, index)
	if arrived.chunks[index] == chunkInFlight {
		e.settleBytes(arrived, len(data))
	} else if hasArrived && !arrived.overtakenTime.IsZero() {
		// RFC 9002 tolerates an eighth of the round trip, and RFC 8985 up to all of it.
		neededWindow := min(now.Sub(arrived.overtakenTime)+minReorderWindow, burstDuration)
		e.downlink.reorderWindow = max(e.downlink.reorderWindow, neededWindow)
	}
	arrived.chunks[index] = chunkReceived
	for _, received := range spans {
		e.storeBytes(holder, received.start, data[:received.getSize()])
		data = data[received.getSize():]
	}
	if credit.receivedCount++; credit.receivedCount == credit.chunkCount {
		e.addAction(CloseCredit{credit})
	}
	return hasNewGap || arrived.openSize == 0
}

// measureChunk passes the delay of chunk, which has the given index in arrived, to the controllers.
func (e *Engine) measureChunk(now time.Time, arrived *burst, index int, chunk ChunkReceived) {
	holder := arrived.credit.Holder
	size := len(chunk.Data)
	// A short chunk crosses a slow link sooner, which would make all others look queued.
	isFirst := !arrived.hasArrival && size == e.chunkSize
	sendTime := arrived.sendTime.Add(holder.computeDuration(index * e.chunkSize))
	if !chunk.SendTime.IsZero() {
		sendTime = holder.correctSendTime(chunk.SendTime, arrived.credit.sendTime, now)
		if isFirst {
			arrived.followLag(sendTime)
		}
		arrived.credit.measureHolder(chunk.Index, sendTime)
	}
	if isFirst {
		arrived.hasArrival = true
		holder.roundTrip.addSample(now.Sub(arrived.sendTime))
	}
	delay := now.Sub(sendTime) - holder.roundTrip.base
	if holder.isStarting {
		e.downlink.observeQueueDelay(max(0, delay))
	}
	if index > 0 && index == arrived.nextIndex {
		e.observeGap(holder, size, now.Sub(holder.lastArrival))
	}
	holder.lastArrival = now
	// The downlink's queue is common to all holders, and is measured only to within a minimal burst.
	holderDelay := delay - max(0, e.downlink.previous.minDelay) - e.downlink.computeDuration(minBurstChunks*e.chunkSize)
	if arrived.credit.pace.burstLength == 0 {
		holderDelay += max(0, sendTime.Sub(arrived.sendTime)-holder.computeDuration(index*e.chunkSize))
	}
	holder.observeArrival(now, size, holderDelay)
	if holder.Download.Purpose == wire.PurposeBulk {
		e.bulk.observeChunk(now)
	}
	if e.isContentionLikely(holder) && chunk.SendTime.IsZero() || e.isSlowerThanOthers(holder) {
		delay = 0
	}
	e.downlink.observeChunk(now, arrived.sendTime, size, delay, holder.peer)
}

// observeGap raises a first estimate that is far too low. The bursts of such a rate are too short for a train.
func (e *Engine) observeGap(holder *Holder, size int, gap time.Duration) {
	e.downlink.observeGap(size, gap)
	if holder.uplink.gaps.observeGap(size, gap); e.downlink.isStarting && holder.canPace() {
		e.downlink.rate = max(e.downlink.rate, holder.uplink.gaps.getCapacity())
	}
}

// correctSendTime takes a chunk that seems to precede its request as evidence that the reply to the lookup was delayed.
func (h *Holder) correctSendTime(reported, requestTime, now time.Time) time.Time {
	h.replyDelay = min(max(h.replyDelay, requestTime.Sub(reported)), maxQueueDelay)
	return requestTime.Add(min(max(reported.Add(h.replyDelay).Sub(requestTime), 0), now.Sub(requestTime)))
}

// settleBytes stops waiting for size bytes of a burst.
func (e *Engine) settleBytes(settled *burst, size int) {
	holder := settled.credit.Holder
	settled.openSize -= size
	holder.openSize -= size
	if !settled.isReleased {
		return
	}
	holder.inFlight -= size
	e.downlink.inFlight -= size
	if settled.openSize > 0 {
		return
	}
	holder.bursts = slices.DeleteFunc(holder.bursts, func(open *burst) bool { return open == settled })
	e.unblockDownloads(&holder.blocked)
	e.unblockDownloads(&e.unconfirmed)
	if 2*settled.lostSize <= settled.size {
		holder.lostBurstCount, holder.isStalled = 0, false
		return
	}
	if holder.lostBurstCount++; holder.lostBurstCount == 1 {
		holder.firstLossTime = settled.sendTime
	}
	holder.lastLossTime = settled.sendTime
}
