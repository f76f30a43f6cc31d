// Package transfer decides which bytes of which payloads to request, from whom
// and when. It does no I/O, reads no clock and verifies nothing.
//
// A payload consists of parts: its manifest, and then its segments. Each part
// comes from one holder, so a part that fails verification identifies its forger.
// The receiver requests bytes as credits, which a holder sends at once. All
// congestion control is therefore in the timing of credits. One controller paces
// those of the whole downlink, and one more those of each holder.
package transfer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// advanceInterval lets the datagrams of one batch share a round of decisions.
const advanceInterval = 500 * time.Microsecond

// Engine runs all downloads that share a downlink. It is not safe for concurrent use.
type Engine struct {
	chunkSize int
	downlink  downlink
	bulk      bulkPolicy
	uplinks   map[uint64]*uplink
	// downloads have a holder, and waiting may be able to use a credit. Both are in order of priority.
	downloads, waiting []*Download
	// unconfirmed are the downloads that wait for arrivals to confirm the first window.
	unconfirmed   []*Download
	downloadCount uint64
	// pacedCredits have bursts that their holders have yet to send.
	pacedCredits []*Credit
	// deadline is not after that of any download.
	deadline time.Time
	// wakeTime is the latest result of Step. A much later call shows that the process did not
	// run, so nothing times out until catchUpEnd, while it reads the datagrams of that time.
	wakeTime, catchUpEnd time.Time
	actions              []Action
}

// NewEngine returns an engine for datagrams that carry chunkSize bytes of a payload.
func NewEngine(chunkSize int) *Engine {
	return &Engine{chunkSize: chunkSize, downlink: newDownlink(chunkSize), uplinks: make(map[uint64]*uplink)}
}

// Step applies event, and returns what to do and when to send Timeout, which is
// zero for never. The actions are valid until the next call. now must not decrease.
func (e *Engine) Step(now time.Time, event Event) (actions []Action, deadline time.Time) {
	clear(e.actions)
	e.actions = e.actions[:0]
	if lateness := now.Sub(e.wakeTime); !e.wakeTime.IsZero() && lateness > minTrainDuration && now.Sub(e.catchUpEnd) > lateness {
		e.catchUpEnd = now.Add(min(lateness, queueTarget))
	}
	e.advancePacedCredits(now)
	if changed := e.applyEvent(now, event); changed != nil && !changed.isClosed {
		e.advanceDownload(changed, now)
	}
	grantTime := timing.GetEarlier(e.grantCredits(now), e.sendDueCredits(now))
	if len(e.waiting) > 0 && now.Before(e.downlink.confirmationTime) {
		grantTime = timing.GetEarlier(grantTime, e.downlink.confirmationTime)
	}
	e.wakeTime = timing.GetEarlier(timing.GetEarlier(e.deadline, grantTime), e.getPacingDeadline())
	return e.actions, e.wakeTime
}

// applyEvent returns the download that needs new decisions, or nil.
func (e *Engine) applyEvent(now time.Time, event Event) *Download {
	switch event := event.(type) {
	case ReplyReceived:
		e.downlink.observeReply(now, Timing(event))
	case RepliesExpected:
		if len(e.downloads) > 0 {
			e.downlink.drainEnd = now.Add(drainDuration)
		}
	case RateRestored:
		e.downlink.restoreRate(event)
	case HolderFound:
		e.addHolder(now, event)
		return event.Download
	case ChunkReceived:
		download := event.Credit.Holder.Download
		if e.receiveDatagram(now, event) || now.Sub(download.advanceTime) >= advanceInterval {
			return download
		}
	case CreditRefused:
		if holder := event.Credit.Holder; event.Credit.isOpen() {
			e.failHolder(holder)
			holder.retryTime = now.Add(holder.roundTrip.smoothed + holder.computeMargin())
			return holder.Download
		}
	case PartsAnnounced:
		if holder := event.Holder; !holder.isRemoved {
			holder.setMissingParts(event.MissingParts)
			return holder.Download
		}
	case PartVerified:
		event.Holder.completePart(event.Index)
		return event.Holder.Download
	case HolderRejected:
		event.Holder.countIfFalse()
		e.removeHolder(event.Holder)
		return event.Holder.Download
	case DownloadClosed:
		e.closeDownload(event.Download)
	case Timeout:
		e.downlink.applyStartRate(now)
		e.deadline = time.Time{}
		for _, download := range e.downloads {
			if !download.deadline.IsZero() && !now.Before(download.deadline) {
				e.advanceDownload(download, now)
			}
			e.deadline = timing.GetEarlier(e.deadline, download.deadline)
		}
	}
	return nil
}

func (e *Engine) addAction(action Action) {
	e.actions = append(e.actions, action)
}

// advanceDownload detects losses and failed holders, and queues the download for credits.
func (e *Engine) advanceDownload(d *Download, now time.Time) {
	d.advanceTime, d.deadline = now, time.Time{}
	for index := len(d.holders) - 1; index >= 0; index-- {
		holder := d.holders[index]
		e.detectLosses(holder, now)
		e.truncateIfTooFast(holder)
		if holder.isOutpaced(&e.downlink.controller) {
			e.failHolder(holder)
		}
		if holder.failureCount >= maxFailureCount {
			e.removeHolder(holder)
		}
	}
	if demand := d.computeDemand(e.downlink.rate); demand != d.demand {
		d.demand = demand
		e.addAction(SetDemand{d, demand})
	}
	e.waiting = insertDownload(e.waiting, d)
}

// scheduleAdvance makes the engine reconsider d at deadline, or earlier.
func (e *Engine) scheduleAdvance(d *Download, deadline time.Time) {
	d.deadline, e.deadline = timing.GetEarlier(d.deadline, deadline), timing.GetEarlier(e.deadline, deadline)
}

// grantCredits serves the waiting downloads in order until the downlink is
// full. It returns when pacing allows the next credit, or zero if that awaits an event.
func (e *Engine) grantCredits(now time.Time) time.Time {
	for len(e.waiting) > 0 {
		if e.waiting[0].Purpose == wire.PurposeBulk && now.Before(e.bulk.pacedUntil) {
			return e.bulk.pacedUntil
		}
		if e.isDownlinkReserved(e.waiting[0]) {
			return time.Time{}
		}
		next, exists := e.planCredit(e.waiting[0], now)
		if !exists {
			e.waiting = slices.Delete(e.waiting, 0, 1)
			continue
		}
		if grantTime, hasRoom := e.downlink.getGrantTime(now, next.getFirstBurstSize()); !hasRoom || now.Before(grantTime) {
			return grantTime
		}
		e.grantCredit(next, now)
	}
	return time.Time{}
}

func (e *Engine) closeDownload(d *Download) {
	for len(d.holders) > 0 {
		e.removeHolder(d.holders[0])
	}
	d.isClosed, e.downloads, e.waiting = true, deleteDownload(e.downloads, d), deleteDownload(e.waiting, d)
	e.unconfirmed = deleteDownload(e.unconfirmed, d)
	if len(e.downloads) == 0 {
		e.deadline = time.Time{}
	} else if compareDownloads(d, e.downloads[0]) < 0 {
		e.downloads[0].queueExitTime = e.downlink.arrivalTime
	}
}

// GetFirstCredit returns the payload bytes that one peer may append to its reply to a lookup, if the downlink is idle.
func (e *Engine) GetFirstCredit() int {
	if !e.downlink.isMeasured {
		return 0
	}
	return min(e.downlink.computeSize(queueTarget), wire.MaxCreditSize)
}

// GetLoad returns the rate of the downlink in bytes per second, which is 0 if unknown and infinite if
// too high to measure from replies, and the time that the interactive downloads still wait for it.
func (e *Engine) GetLoad() (rate float64, backlogTime time.Duration) {
	for _, d := range e.waiting {
		if d.Purpose == wire.PurposeInteractive && len(d.layouts) > 0 {
			smallest := slices.MinFunc(d.layouts, func(a, b *layout) int { return a.getSize() - b.getSize() })
			backlogTime += min(e.downlink.computeDuration(max(0, smallest.getSize()-smallest.grantedSize)), maxQueueDelay/2) // A short download can overtake the rest.
		}
	}
	switch rate = max(e.downlink.rate, e.downlink.provenRate); {
	case !e.downlink.isMeasured:
		return 0, backlogTime
	case rate > maxPairRate:
		return math.Inf(1), backlogTime
	default:
		return rate, backlogTime
	}
}

// GetQueueExitTime returns until when d has waited behind other downloads while chunks arrived, or zero. d must have a holder.
func (e *Engine) GetQueueExitTime(d *Download) time.Time {
	if e.downloads[0] != d {
		return e.downlink.arrivalTime
	}
	return d.queueExitTime
}

// compareDownloads serves downloads one after another, which gives a lower
// mean latency than sharing, and delivers a range in order.
func compareDownloads(a, b *Download) int {
	order := []wire.Purpose{wire.PurposeInteractive, wire.PurposeCache, wire.PurposeBulk}
	return cmp.Or(slices.Index(order, a.Purpose)-slices.Index(order, b.Purpose), a.QueueTime.Compare(b.QueueTime), cmp.Compare(a.sequence, b.sequence))
}

func insertDownload(sorted []*Download, d *Download) []*Download {
	if index, isPresent := slices.BinarySearchFunc(sorted, d, compareDownloads); !isPresent {
		return slices.Insert(sorted, index, d)
	}
	return sorted
}

func deleteDownload(sorted []*Download, d *Download) []*Download {
	if index, isPresent := slices.BinarySearchFunc(sorted, d, compareDownloads); isPresent {
		return slices.Delete(sorted, index, index+1)
	}
	return sorted
}
