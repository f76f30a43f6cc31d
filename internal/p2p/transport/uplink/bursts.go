package uplink

import (
	"net/netip"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// minBurstInterval bounds the wakeups that one range causes.
	minBurstInterval = 4 * time.Millisecond
	// A reader decides how long its paced transfers wait, at no cost to itself. They are therefore limited to
	// maxPacedCount, which leaves most of maxTransferCount to replies, and to maxPacedSize bytes of memory.
	maxPacedCount = maxTransferCount / 4
	maxPacedSize  = 16 << 20
)

// Pacing spreads a reply for the sake of its receiver's downlink: BurstLength fragments
// leave every BurstInterval. The zero value sends the reply as fast as the uplink allows.
type Pacing struct {
	BurstLength   int
	BurstInterval time.Duration
}

// GetPacing returns the pacing of a reply of size bytes to request, within the limits of the protocol.
func GetPacing(request *wire.GetRange, size int) Pacing {
	if request.BurstLength == 0 {
		return Pacing{}
	}
	pacing := Pacing{BurstLength: int(request.BurstLength)}
	maxInterval := wire.MaxCreditDuration / time.Duration(pacing.countBursts(size))
	pacing.BurstInterval = min(max(request.GetBurstInterval(), minBurstInterval), maxInterval)
	return pacing
}

func (p Pacing) countBursts(size int) int {
	return (transport.CountFragments(size) + p.BurstLength - 1) / p.BurstLength
}

// ComputeDuration returns the time from the first burst of size bytes to the last.
func (p Pacing) ComputeDuration(size int) time.Duration {
	if p.BurstLength == 0 {
		return 0
	}
	return time.Duration(p.countBursts(size)-1) * p.BurstInterval
}

// pacedQueue is the paced transfers of one receiver and priority. It passes them to the scheduler's flows one burst
// at a time. A burst that the uplink delays also delays the later ones, because catching up would flood the receiver.
type pacedQueue struct {
	transfers []*transfer
	// released is the burst that the scheduler has not finished, or nil.
	released *transfer
	dueTime  time.Time
}

func (q *pacedQueue) isFor(host netip.AddrPort, priority Priority) bool {
	return q.transfers[0].host == host && q.transfers[0].priority == priority
}

// addPacedTransfer reports whether added is paced, or must wait behind a paced transfer.
func (s *scheduler) addPacedTransfer(added *transfer) bool {
	index := slices.IndexFunc(s.pacedQueues, func(queue *pacedQueue) bool {
		return queue.isFor(added.host, added.priority) && queue.transfers[0].port == added.port
	})
	if added.pacing.BurstLength == 0 {
		if index < 0 || added.isSingleBatch {
			return false
		}
		added.pacing.BurstLength = transport.CountFragments(added.size)
	}
	if index < 0 {
		index = len(s.pacedQueues)
		s.pacedQueues = append(s.pacedQueues, new(pacedQueue))
	}
	s.pacedQueues[index].transfers = append(s.pacedQueues[index].transfers, added)
	s.transferCount++
	for s.exceedsPacingLimits() {
		s.flushOldestQueue()
	}
	return true
}

func (s *scheduler) exceedsPacingLimits() bool {
	count, size := 0, 0
	for _, queue := range s.pacedQueues {
		count += len(queue.transfers)
		for _, queued := range queue.transfers {
			size += queued.size
		}
	}
	return count > maxPacedCount || size > maxPacedSize
}

// flushOldestQueue passes the unsent bytes of that queue to the flows, where they count fully as backlog.
func (s *scheduler) flushOldestQueue() {
	oldest := s.pacedQueues[0]
	s.pacedQueues = slices.Delete(s.pacedQueues, 0, 1)
	s.transferCount -= len(oldest.transfers)
	if oldest.released != nil {
		oldest.released.pacedQueue = nil
	}
	for _, queued := range oldest.transfers {
		if queued.offset < queued.size {
			s.addToFlow(queued)
		}
	}
}

// releaseBursts passes the bursts that are due to the flows, and returns when the next is due, or zero.
func (s *scheduler) releaseBursts(now time.Time) (nextTime time.Time) {
	for _, queue := range s.pacedQueues {
		if queue.released != nil {
			continue
		}
		if now.Before(queue.dueTime) {
			nextTime = timing.GetEarlier(nextTime, queue.dueTime)
			continue
		}
		head := queue.transfers[0]
		burst := *head
		burst.size = min(head.size, head.offset+head.pacing.BurstLength*transport.FragmentSize)
		burst.pacedQueue = queue
		head.offset = burst.size
		// A late timer shifts the schedule only if it is late by half an interval.
		if now.Sub(queue.dueTime) > head.pacing.BurstInterval/2 {
			queue.dueTime = now
		}
		queue.dueTime = queue.dueTime.Add(head.pacing.BurstInterval)
		queue.released = &burst
		s.addToFlow(&burst)
	}
	return nextTime
}

// finishBurst follows the last batch of the released burst of queue.
func (s *scheduler) finishBurst(queue *pacedQueue) {
	queue.released = nil
	if head := queue.transfers[0]; head.offset == head.size {
		s.removePacedTransfers(head.host, head.priority, func(queued *transfer) bool { return queued == head })
	}
}

func (s *scheduler) removePacedTransfers(host netip.AddrPort, priority Priority, isRemoved func(*transfer) bool) {
	s.pacedQueues = slices.DeleteFunc(s.pacedQueues, func(queue *pacedQueue) bool {
		if !queue.isFor(host, priority) {
			return false
		}
		if queue.released != nil && isRemoved(queue.released) {
			queue.released = nil
		}
		s.transferCount -= len(queue.transfers)
		queue.transfers = slices.DeleteFunc(queue.transfers, isRemoved)
		s.transferCount += len(queue.transfers)
		return len(queue.transfers) == 0
	})
}

// countQueuedBytes returns the bytes of priority that each host waits for, and the transfers of ownHost. The paced
// transfers of other hosts count only with the bursts of the next nominalTransferTime.
func (s *scheduler) countQueuedBytes(priority Priority, ownHost netip.AddrPort, byHost map[netip.AddrPort]int) (ownCount int) {
	for host, queued := range s.classes[priority].flows {
		byHost[host] = queued.queuedBytes
		if host == ownHost {
			ownCount = len(queued.transfers)
		}
	}
	for _, queue := range s.pacedQueues {
		head := queue.transfers[0]
		if head.priority != priority {
			continue
		}
		for _, queued := range queue.transfers {
			byteCount := queued.countWireBytes()
			duration := queued.pacing.ComputeDuration(queued.size - queued.offset)
			if head.host != ownHost && duration > nominalTransferTime {
				byteCount = int(time.Duration(byteCount) * nominalTransferTime / duration)
			}
			byHost[head.host] += byteCount
		}
		if head.host == ownHost {
			ownCount += len(queue.transfers)
		}
	}
	return ownCount
}
