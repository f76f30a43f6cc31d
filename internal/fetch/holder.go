package fetch

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// One holder is asked for at most holderWindow chunks at a time, which fills
	// 20 Mbit/s at a 125 ms round trip. They go in several ranges, so that the end
	// of one prompts the next request before the holder runs dry.
	holderWindow   = 384
	maxRangeLength = 128
	maxOpenCalls   = 512
	// Each chunk that arrives extends a holder's deadline by chunkAllowance, so
	// a holder that sends less than 3.3 Mbit/s falls behind and is hedged.
	chunkAllowance = 3 * time.Millisecond
	// Up to maxTailLoss overdue chunks of each range are taken for packet loss, and are
	// requested again maxLossRetries times since the holder's last chunk. The rest is a stall.
	maxTailLoss    = 4
	maxLossRetries = 3
	// Repeated stalls add extraDelayStep to the deadlines, up to maxExtraDelay.
	extraDelayStep = 150 * time.Millisecond
	maxExtraDelay  = 1500 * time.Millisecond
	// A holder that has sent nothing for abandonFactor hedge delays, or whose range
	// loses maxLossRatio chunks for each that arrives, has failed. It is dropped
	// after maxHolderFailures failures.
	maxLossRatio      = 3
	abandonFactor     = 2
	maxHolderFailures = 2
)

// holder is a peer that announced the payload. The transfer's mutex guards it.
type holder struct {
	contact    wire.Contact
	evidence   *content.Evidence
	envelope   content.Envelope
	download   *download
	hedgeDelay time.Duration

	ranges []*chunkRange
	// expectedEnd is when the holder alone should have sent the whole payload. It is zero until the first request.
	expectedEnd time.Time
	// After deadline the holder is lagging, and others are asked for its chunks too.
	deadline, lastProgress  time.Time
	isLagging, hasDelivered bool
	failureCount            int
	retryAllowance          int
}

// chunkRange is one GetRange in flight.
type chunkRange struct {
	download      *download
	first, count  int
	isReceived    [maxRangeLength]bool
	receivedCount int
	requestTime   time.Time
	// isEnded is true once the last chunk or a refusal has arrived.
	isEnded bool
}

func (h *holder) countInFlight() (count int) {
	for _, requested := range h.ranges {
		count += requested.count - requested.receivedCount
	}
	return count
}

// hasOnlyPacketLoss reports whether lost datagrams explain the holder's open ranges.
func (h *holder) hasOnlyPacketLoss() bool {
	return h.retryAllowance > 0 && len(h.ranges) > 0 && !slices.ContainsFunc(h.ranges, func(requested *chunkRange) bool {
		return requested.count-requested.receivedCount > maxTailLoss
	})
}

// getNextDeadline returns when the holder needs attention if nothing arrives.
func (h *holder) getNextDeadline() time.Time {
	if h.isLagging {
		return h.lastProgress.Add(abandonFactor * h.hedgeDelay)
	}
	return h.deadline
}

// requestRange asks a holder for chunks that the caller has taken from the window.
func (t *transfer) requestRange(source *holder, first, count int, now time.Time) {
	if source.expectedEnd.IsZero() {
		source.expectedEnd = now.Add(source.hedgeDelay + time.Duration(source.download.missingCount)*t.chunkAllowance)
	}
	if len(source.ranges) == 0 {
		source.deadline, source.lastProgress = now.Add(source.hedgeDelay), now
	}
	requested := &chunkRange{download: source.download, first: first, count: count, requestTime: now}
	source.ranges = append(source.ranges, requested)
	// Each range waits in the holder's queue, and longer ones are worth a longer wait.
	source.deadline = source.deadline.Add(time.Duration(count) * t.chunkAllowance / 4)
	source.download.setClaimed(first, count, true)
	request := &wire.GetRange{
		Kind: t.request.Key.Kind, ID: source.evidence.ID(), Tag: source.download.tag,
		FirstChunk: uint32(first), ChunkCount: uint16(count), Purpose: t.request.Purpose, TransferID: t.id,
	}
	if request.Purpose == wire.PurposeCache {
		request.CacheKey = t.fetcher.NodeKey
	}
	// Start fails only for an invalid key, and this one has already answered.
	call, _ := t.endpoint.Start(source.contact, request, 0, func(fragment transport.Fragment) {
		t.receiveFragment(source, requested, fragment)
	})
	// Calls stay open after their range is given up, because late chunks are still useful.
	t.calls = append(t.calls, call)
	if len(t.calls) > maxOpenCalls {
		t.calls[0].Close()
		t.calls = t.calls[1:]
	}
	t.traceStep(source.contact, StepRequested, nil)
}

// receiveFragment runs on the read goroutine. It wakes the fetch only when there is something to decide.
func (t *transfer) receiveFragment(source *holder, requested *chunkRange, fragment transport.Fragment) {
	t.request.PayloadBytes.Add(uint64(len(fragment.Data)))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isValid := fragment.Count == requested.count && requested.download.addChunk(requested.first+fragment.Index, fragment.Data, source)
	if isValid && !requested.isReceived[fragment.Index] {
		requested.isReceived[fragment.Index] = true
		requested.receivedCount++
		source.lastProgress, source.retryAllowance, source.hasDelivered = time.Now(), maxLossRetries, true
		source.deadline = getEarlier(source.deadline.Add(t.chunkAllowance), source.lastProgress.Add(abandonFactor*source.hedgeDelay))
	}
	if !isValid || fragment.Index == requested.count-1 || requested.receivedCount == requested.count || requested.download.missingCount == 0 {
		requested.isEnded = true
		sendSignal(t.progress)
	}
}

// settleRanges retires a holder's ended ranges, so that their lost chunks are
// requested again, and detects that the holder lags or has failed.
func (t *transfer) settleRanges(source *holder, now time.Time) {
	isAbandoned := source.isLagging && !now.Before(source.getNextDeadline())
	hasFailed := isAbandoned
	isRetried := !source.isLagging && !now.Before(source.deadline) && source.hasOnlyPacketLoss()
	if isRetried {
		source.retryAllowance--
	}
	source.ranges = slices.DeleteFunc(source.ranges, func(requested *chunkRange) bool {
		if !requested.isEnded && !isAbandoned && !isRetried {
			return false
		}
		lostCount := requested.count - requested.receivedCount
		if source.download.missingCount == 0 {
			lostCount = 0 // Other holders completed the download first.
		}
		hasFailed = hasFailed || requested.isEnded && lostCount > maxLossRatio*requested.receivedCount
		if requested.receivedCount == 0 && (requested.isEnded || t.request.Purpose != wire.PurposeBulk) {
			lostCount = 0 // A refusal or a dead peer says nothing about the downlink.
		}
		t.closeRange(source, requested, lostCount, now)
		return true
	})
	if hasFailed {
		source.failureCount++
	}
	if len(source.ranges) == 0 {
		source.isLagging = false
	} else if !source.isLagging && !now.Before(source.deadline) {
		source.isLagging = true
		t.traceStep(source.contact, StepStalled, nil)
		t.backOff()
		if slices.ContainsFunc(t.holders, func(other *holder) bool { return other.download == source.download && !other.isLagging }) {
			t.cancelRanges(source)
		}
		for _, requested := range source.ranges {
			source.download.setClaimed(requested.first, requested.count, false)
		}
	}
}

// cancelRanges tells a holder to stop sending, which spares its uplink and the client's data plan.
func (t *transfer) cancelRanges(source *holder) {
	request := &wire.GetRange{Kind: t.request.Key.Kind, ID: source.evidence.ID(), TransferID: t.id}
	if call, err := t.endpoint.Start(source.contact, request, 0, func(transport.Fragment) {}); err == nil {
		call.Close()
	}
}

// backOff lengthens every holder's deadline from the second stall on. One stall
// suggests a slow holder, but several suggest overload, which hedges would deepen.
func (t *transfer) backOff() {
	t.stallCount++
	if t.stallCount == 1 || t.extraDelay >= maxExtraDelay {
		return
	}
	t.extraDelay += extraDelayStep
	for _, source := range t.holders {
		source.hedgeDelay += extraDelayStep
	}
}

func (t *transfer) closeRange(source *holder, requested *chunkRange, lostCount int, now time.Time) {
	t.fetcher.window.releaseChunks(requested.count, requested.receivedCount, lostCount, requested.requestTime, now)
	if !source.isLagging {
		source.download.setClaimed(requested.first, requested.count, false)
	}
}

func (t *transfer) closeRanges(source *holder) {
	if source.countInFlight() > minShare {
		t.cancelRanges(source)
	}
	for _, requested := range source.ranges {
		t.closeRange(source, requested, 0, time.Now())
	}
	source.ranges, source.isLagging = nil, false
}

// getEarlier returns the earlier of two times, where the zero time means never.
func getEarlier(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}
