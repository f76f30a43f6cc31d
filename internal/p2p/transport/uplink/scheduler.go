package uplink

import (
	"net/netip"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// Priority is a class of traffic. Each has a weight, so load in one slows the
// others but cannot stop them.
type Priority uint8

const (
	// PriorityReply is for short replies. Each is sent whole, and does not wait for a preceding batch.
	PriorityReply Priority = iota
	// PriorityInteractive is for the reads of wallets.
	PriorityInteractive
	// PriorityFill is for cache fills. It and all later priorities yield to the owner's traffic.
	PriorityFill
	// PriorityBulk is for range downloads.
	PriorityBulk
	// PriorityBackground is for repair and state transfers.
	PriorityBackground
	priorityCount
)

// weights are the shares of the priorities that have data waiting. Repair gets
// more than range downloads, because its receivers time out. Short replies get less than
// running transfers, because an overload multiplies them, and they alone complete few fetches.
var weights = [priorityCount]float64{PriorityReply: 8, PriorityInteractive: 24, PriorityFill: 24, PriorityBulk: 1, PriorityBackground: 2}

const (
	// BackgroundPercent is the largest share of the ceiling for PriorityBackground.
	BackgroundPercent = 80
	// batchTime is the length of one host's turn, and of the burst that an idle
	// uplink saves up. Shorter turns cost more system calls and wakeups.
	batchTime = 8 * time.Millisecond
	// streamBurstTime fills a batch of the socket at 20 Mbit/s, and is half of the shortest common queue of a modem.
	streamBurstTime = 3 * batchTime
	// Further hosts share the time of turnsPerRound turns, so that no receiver takes the gap for a loss.
	turnsPerRound = 4
	// replyAdvance is how far ahead of the pace a short reply may leave: past one batch and a few other replies.
	replyAdvance = 2 * batchTime
	// maxTransferCount bounds memory under a flood from forged addresses. One host may queue an eighth of it.
	maxTransferCount = 2048
)

// transfer is data that waits for the uplink.
type transfer struct {
	host netip.AddrPort
	// port tells the clients behind one host apart.
	port     uint16
	priority Priority
	// The bytes from offset to size have not been sent.
	offset, size int
	// isSingleBatch ends the transfer after its first batch.
	isSingleBatch bool
	// isBurst makes each batch up to streamBurstTime long, however many hosts wait.
	isBurst bool
	pacing  Pacing
	// pacedQueue is set if the transfer is one burst of a paced one.
	pacedQueue *pacedQueue

	// The scheduler does not use these.
	write   func(offset, size int)
	message wire.Request
}

func (t *transfer) countWireBytes() int {
	return transport.CountReplyBytes(t.size - t.offset)
}

// batch is a part of a transfer that is due.
type batch struct {
	transfer     *transfer
	offset, size int
	isLast       bool
}

// flow is the transfers of one host and priority. Those of one port are in order of arrival.
type flow struct {
	transfers   []*transfer
	queuedBytes int
	// turnBytes counts what the flow has sent in its turn, with any excess of its previous turns.
	turnBytes int
}

// endTurn moves the transfers of port behind those of the host's other clients.
func (f *flow) endTurn(port uint16) {
	otherCount := 0
	for index, queued := range f.transfers {
		if queued.port != port {
			copy(f.transfers[otherCount+1:], f.transfers[otherCount:index])
			f.transfers[otherCount] = queued
			otherCount++
		}
	}
}

// class is the flows of one priority, which take turns of equal byte counts.
type class struct {
	flows map[netip.AddrPort]*flow
	order []*flow
	// queuedBytes is the sum over the flows, and roundBytes that of at most one short reply's size from each.
	queuedBytes, roundBytes int
	// finishTag is the virtual time at which the class's last batch ends.
	finishTag float64
}

// addQueuedBytes changes the queued bytes of f by byteCount.
func (c *class) addQueuedBytes(f *flow, byteCount int) {
	maxTurnBytes := transport.CountReplyBytes(maxShortReplySize)
	c.roundBytes += min(f.queuedBytes+byteCount, maxTurnBytes) - min(f.queuedBytes, maxTurnBytes)
	c.queuedBytes += byteCount
	f.queuedBytes += byteCount
}

// pacer spaces batches at a rate.
type pacer struct {
	dueTime time.Time
}

func (p *pacer) addBytes(now time.Time, byteCount int, rate float64) {
	p.dueTime = now.Add(max(p.dueTime.Sub(now), -batchTime) + computeSendTime(byteCount, rate))
}

func (p *pacer) addPause(now time.Time, duration time.Duration) {
	p.dueTime = now.Add(max(p.dueTime.Sub(now), 0) + duration)
}

func computeSendTime(byteCount int, rate float64) time.Duration {
	return time.Duration(float64(byteCount) / rate * float64(time.Second))
}

// scheduler decides what to send and when: by start-time fair queuing among
// priorities, and round robin among hosts. It counts bytes with their packet
// headers, and rates are in bytes per second. The zero value is ready to use.
type scheduler struct {
	// backgroundRate bounds PriorityBackground, unless it is 0.
	backgroundRate float64
	// yieldingRate bounds the sum of the priorities from PriorityFill on, unless it is 0.
	yieldingRate float64

	classes                     [priorityCount]class
	virtualTime                 float64
	total, yielding, background pacer
	pacedQueues                 []*pacedQueue
	transferCount               int
}

func (s *scheduler) addTransfer(added *transfer) {
	if !s.addPacedTransfer(added) {
		s.addToFlow(added)
	}
}

func (s *scheduler) addToFlow(added *transfer) {
	c := &s.classes[added.priority]
	if c.flows == nil {
		c.flows = make(map[netip.AddrPort]*flow)
	}
	f := c.flows[added.host]
	if f == nil {
		f = new(flow)
		c.flows[added.host], c.order = f, append(c.order, f)
	}
	f.transfers = append(f.transfers, added)
	c.addQueuedBytes(f, added.countWireBytes())
	s.transferCount++
}

func (s *scheduler) removeTransfers(host netip.AddrPort, priority Priority, isRemoved func(*transfer) bool) {
	s.removePacedTransfers(host, priority, isRemoved)
	s.removeFromFlow(host, priority, isRemoved)
}

func (s *scheduler) removeFromFlow(host netip.AddrPort, priority Priority, isRemoved func(*transfer) bool) {
	c := &s.classes[priority]
	f := c.flows[host]
	if f == nil {
		return
	}
	f.transfers = slices.DeleteFunc(f.transfers, func(queued *transfer) bool {
		if !isRemoved(queued) {
			return false
		}
		c.addQueuedBytes(f, -queued.countWireBytes())
		s.transferCount--
		return true
	})
	if len(f.transfers) == 0 {
		delete(c.flows, host)
		// A flow that has finished is the first, so moving its predecessors takes constant time.
		index := slices.Index(c.order, f)
		copy(c.order[1:], c.order[:index])
		c.order[0] = nil
		c.order = c.order[1:]
	}
}

// takeBatch returns the batch to send at now. If none is due, its transfer is
// nil, and delay is the time until the next call, or 0 if nothing is queued.
func (s *scheduler) takeBatch(now time.Time, rate float64) (due batch, delay time.Duration) {
	burstTime := s.releaseBursts(now)
	due, delay = s.takeReleasedBatch(now, rate)
	if due.transfer == nil && !burstTime.IsZero() && (delay == 0 || burstTime.Sub(now) < delay) {
		delay = burstTime.Sub(now)
	}
	if due.isLast && due.transfer.pacedQueue != nil {
		s.finishBurst(due.transfer.pacedQueue)
	}
	return due, delay
}

func (s *scheduler) takeReleasedBatch(now time.Time, rate float64) (due batch, delay time.Duration) {
	if !slices.ContainsFunc(s.classes[:], func(c class) bool { return len(c.order) > 0 }) {
		return batch{}, 0
	}
	priority, isDue := s.selectPriority(now)
	if !isDue {
		return batch{}, s.getClassDelay(priority, now)
	}
	if delay = s.total.dueTime.Sub(now); priority == PriorityReply && delay > 0 {
		delay -= replyAdvance
	}
	if delay > 0 {
		return batch{}, delay
	}
	if priority >= PriorityFill && s.yieldingRate > 0 {
		due = s.cutBatch(priority, s.yieldingRate)
		s.yielding.addBytes(now, transport.CountReplyBytes(due.size), s.yieldingRate)
	} else {
		due = s.cutBatch(priority, rate)
	}
	c, wireBytes := &s.classes[priority], transport.CountReplyBytes(due.size)
	s.virtualTime = s.getStartTag(priority)
	c.finishTag = s.virtualTime + float64(wireBytes)/weights[priority]
	s.total.addBytes(now, wireBytes, rate)
	if priority == PriorityBackground && s.backgroundRate > 0 {
		s.background.addBytes(now, wireBytes, s.backgroundRate)
	}
	return due, 0
}

func (s *scheduler) getStartTag(priority Priority) float64 {
	return max(s.virtualTime, s.classes[priority].finishTag)
}

// getClassDelay returns how long the bounds of priority itself hold it back. No later priority has a shorter delay.
func (s *scheduler) getClassDelay(priority Priority, now time.Time) (delay time.Duration) {
	if priority >= PriorityFill {
		delay = s.yielding.dueTime.Sub(now)
	}
	if priority == PriorityBackground {
		delay = max(delay, s.background.dueTime.Sub(now))
	}
	return delay
}

// selectPriority returns the priority whose turn it is. If none is due, it returns the first that has data.
func (s *scheduler) selectPriority(now time.Time) (selected Priority, isDue bool) {
	for priority := range priorityCount {
		switch {
		case len(s.classes[priority].order) == 0:
		case s.getClassDelay(priority, now) > 0:
			if !isDue {
				return priority, false
			}
		case !isDue || s.getStartTag(priority) < s.getStartTag(selected):
			selected, isDue = priority, true
		}
	}
	return selected, isDue
}

// cutBatch takes whole datagrams from the flow whose turn it is.
func (s *scheduler) cutBatch(priority Priority, rate float64) batch {
	c, datagramBytes := &s.classes[priority], transport.CountReplyBytes(transport.FragmentSize)
	quantum := max(1, int(rate*batchTime.Seconds())/datagramBytes*turnsPerRound/max(turnsPerRound, len(c.order))) * datagramBytes
	for c.order[0].turnBytes >= quantum {
		c.order[0].turnBytes -= quantum
		c.order = append(c.order[1:], c.order[0])
	}
	f := c.order[0]
	head := f.transfers[0]
	due := batch{transfer: head, offset: head.offset, size: head.size - head.offset}
	if head.isBurst {
		due.size = min(due.size, max(1, int(rate*streamBurstTime.Seconds())/datagramBytes)*transport.FragmentSize)
	} else if priority != PriorityReply {
		due.size = min(due.size, (quantum-f.turnBytes+datagramBytes-1)/datagramBytes*transport.FragmentSize)
	}
	f.turnBytes += transport.CountReplyBytes(due.size)
	if due.isLast = head.isSingleBatch || due.offset+due.size == head.size; due.isLast {
		s.removeFromFlow(head.host, priority, func(queued *transfer) bool { return queued == head })
	} else {
		head.offset += due.size
		c.addQueuedBytes(f, -transport.CountReplyBytes(due.size))
	}
	f.endTurn(head.port)
	return due
}

// nominalTransferTime is the size, in send time, that getBacklog assumes of a new
// transfer. One other host can add no more than this to an idle host's backlog.
const nominalTransferTime = 50 * time.Millisecond

// getBacklog returns the time for which the queued data of priority or above would delay a new transfer to host.
// Short replies delay only each other: an overload always fills their queue, and their weight leaves most of the rate.
func (s *scheduler) getBacklog(now time.Time, rate float64, host netip.AddrPort, priority Priority) time.Duration {
	var byteCount, ownCount int
	if priority == PriorityReply {
		byteCount, ownCount = s.countReplyBytesAhead(host)
	}
	for counted := PriorityInteractive; counted <= priority; counted++ {
		byHost := make(map[netip.AddrPort]int)
		ownCount = s.countQueuedBytes(counted, host, byHost)
		fairShare := int(rate*nominalTransferTime.Seconds()) + byHost[host]
		for _, queuedBytes := range byHost {
			byteCount += min(queuedBytes, fairShare)
		}
	}
	if s.transferCount >= maxTransferCount || ownCount >= maxTransferCount/8 {
		return time.Hour
	}
	return max(0, s.total.dueTime.Sub(now)) + computeSendTime(byteCount, rate)
}

// countReplyBytesAhead returns the bytes that would precede a new short reply to host, and the replies that host waits
// for. It takes constant time, because a node calls it for each request, and an overload queues thousands of replies.
func (s *scheduler) countReplyBytesAhead(host netip.AddrPort) (byteCount, ownCount int) {
	replies := &s.classes[PriorityReply]
	byteCount = replies.roundBytes
	if own := replies.flows[host]; own != nil {
		ownCount = len(own.transfers)
		byteCount = min(replies.queuedBytes, byteCount+len(replies.order)*own.queuedBytes)
	}
	if len(s.classes[PriorityInteractive].order) > 0 {
		byteCount *= 2 // They get only a quarter of the rate until those transfers end.
	}
	return byteCount, ownCount
}
