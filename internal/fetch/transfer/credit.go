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

// Credit is one request for bytes of a payload. The reply is their concatenation, cut into chunks.
type Credit struct {
	Holder *Holder

	spans    spanSet
	sendTime time.Time
	chunks   []chunkState
	// openSize of its size bytes are in flight, and lostSize were taken for lost.
	size, openSize, lostSize int
	// The chunks before nextIndex have arrived or been overtaken.
	nextIndex int
	// overtakenTime is when a chunk in flight was last overtaken.
	overtakenTime time.Time
	hasArrival    bool
	parity        parity
}

// ListSpans returns the requested bytes.
func (c *Credit) ListSpans() []wire.Span {
	spans := make([]wire.Span, len(c.spans))
	for index, requested := range c.spans {
		spans[index] = wire.Span{Offset: uint32(requested.start), Size: uint32(requested.getSize())}
	}
	return spans
}

// CountChunks returns the number of datagrams in the reply.
func (c *Credit) CountChunks() int { return len(c.chunks) }

func (c *Credit) appendChunkSpans(result spanSet, index int) spanSet {
	chunkSize := c.Holder.chunkSize
	return c.spans.appendSlice(result, index*chunkSize, chunkSize)
}

// openCredit accounts for spans as granted to holder at grantTime.
func (e *Engine) openCredit(credit *Credit, holder *Holder, spans spanSet, grantTime time.Time) {
	size, delay, yield := spans.getSize(), time.Duration(0), time.Duration(0)
	holderRoundTrip := holder.roundTrip.base
	if holder.Download.Purpose == wire.PurposeBulk {
		delay, yield = e.bulk.addCredit(grantTime, size, holder.roundTrip.base, &e.downlink), bulkYield
		// A holder serves other reads first, which adds a delay that no lower rate would remove.
		holderRoundTrip = min(holder.roundTrip.smoothed, holderRoundTrip+2*queueTarget)
	} else if !holder.isProven {
		// A forger wastes its first window, so that has half of the headroom, unless a short path keeps it small.
		holderRoundTrip = max(holderRoundTrip-queueTarget/2, min(holderRoundTrip, queueTarget))
	}
	if len(holder.credits) > 0 {
		delay = max(delay, holder.credits[len(holder.credits)-1].sendTime.Sub(grantTime))
	}
	sendTime := grantTime.Add(delay)
	*credit = Credit{Holder: holder, spans: spans, sendTime: sendTime, size: size, openSize: size, chunks: make([]chunkState, (size+e.chunkSize-1)/e.chunkSize)}
	for _, requested := range spans {
		holder.unrequested.removeSpan(requested)
	}
	holder.credits, holder.openSize = append(holder.credits, credit), holder.openSize+size
	holder.addCredit(grantTime, size, holderRoundTrip+delay)
	delay += holder.backlog + max(0, holder.computeDuration(size)-e.downlink.computeDuration(size))/2
	e.downlink.addCredit(grantTime, size, max(0, holder.roundTrip.base+delay-yield))
	if holder.layout.grantedSize == 0 {
		holder.layout.startTime = sendTime
	}
	holder.layout.grantedSize += size
	e.scheduleAdvance(holder.Download, holder.getDueTime().Add(holder.computeMargin()))
}

// receiveChunk reports whether the chunk calls for a decision at once.
func (e *Engine) receiveChunk(now time.Time, chunk ChunkReceived) bool {
	credit, holder := chunk.Credit, chunk.Credit.Holder
	if holder.isRemoved || chunk.Index < 0 || chunk.Index >= len(credit.chunks) || credit.chunks[chunk.Index] == chunkReceived {
		return false
	}
	spans, data := credit.appendChunkSpans(make(spanSet, 0, 2), chunk.Index), chunk.Data
	if len(data) != spans.getSize() {
		return false
	}
	e.measureChunk(now, credit, chunk.Index, len(data))
	hasNewGap := holder.markOvertaken(now, credit, chunk.Index)
	if credit.chunks[chunk.Index] == chunkInFlight {
		e.settleBytes(credit, len(data))
	} else if !credit.overtakenTime.IsZero() {
		// RFC 9002 tolerates an eighth of the round trip, and RFC 8985 up to all of it.
		e.downlink.reorderWindow = max(e.downlink.reorderWindow, min(now.Sub(credit.overtakenTime)+minReorderWindow, creditDuration))
	}
	credit.chunks[chunk.Index] = chunkReceived
	for _, received := range spans {
		e.storeBytes(holder, received.start, data[:received.getSize()])
		data = data[received.getSize():]
	}
	if credit.openSize == 0 && !slices.Contains(credit.chunks, chunkLost) {
		e.addAction(CloseCredit{credit})
	}
	return hasNewGap || credit.openSize == 0
}

func (e *Engine) measureChunk(now time.Time, credit *Credit, index, size int) {
	holder, elapsed := credit.Holder, now.Sub(credit.sendTime)
	// A short chunk crosses a slow link sooner, which would make all others look queued.
	if !credit.hasArrival && size == e.chunkSize {
		credit.hasArrival = true
		holder.roundTrip.addSample(elapsed)
	}
	delay := elapsed - holder.roundTrip.base - holder.computeDuration(index*e.chunkSize)
	if holder.isStarting {
		e.downlink.observeQueueDelay(max(0, delay))
	}
	if index > 0 && index == credit.nextIndex {
		e.downlink.observeGap(size, now.Sub(holder.lastArrival))
	}
	holder.lastArrival = now
	// The downlink's queue is common to all holders, and is measured only to within a minimal credit.
	holder.observeArrival(now, size, delay-max(0, e.downlink.previous.minDelay)-e.downlink.computeDuration(minCreditChunks*e.chunkSize))
	if holder.Download.Purpose == wire.PurposeBulk {
		e.bulk.observeChunk(now)
	}
	if e.isContentionLikely(holder) {
		delay = 0
	}
	e.downlink.observeChunk(now, credit.sendTime, size, delay)
}

// settleBytes takes size bytes of a credit out of flight.
func (e *Engine) settleBytes(credit *Credit, size int) {
	holder := credit.Holder
	credit.openSize -= size
	holder.openSize -= size
	holder.inFlight -= size
	e.downlink.inFlight -= size
	if credit.openSize > 0 {
		return
	}
	holder.credits = slices.DeleteFunc(holder.credits, func(open *Credit) bool { return open == credit })
	for _, blocked := range holder.blocked {
		e.waiting = insertDownload(e.waiting, blocked)
	}
	holder.blocked = holder.blocked[:0]
	if 2*credit.lostSize <= credit.size {
		holder.lostCreditCount, holder.isStalled = 0, false
		return
	}
	if holder.lostCreditCount++; holder.lostCreditCount == 1 {
		holder.firstLossTime = credit.sendTime
	}
	holder.lastLossTime = credit.sendTime
}
