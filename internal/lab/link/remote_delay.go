package link

import (
	"encoding/binary"
	"hash/maphash"
	"net/netip"
	"slices"
	"time"
)

// A node that delays its own datagrams wakes up for each run of them, which a node on a real link
// does not. A client therefore offers to apply the delay, and the node writes to it at once:
//
//	client to node: datagrams, and then the datagram offerMarker, in one write
//	node to client: delayMarker (1) | delay in microseconds (4) | datagram
//
// The node's link still decides loss and delay. A node without this file ignores the offer.
// Neither marker begins a datagram of package transport or of QUIC.
const (
	offerMarker     = 0x3e
	delayMarker     = 0x3f
	delayHeaderSize = 5
	// maxWriteSize is the largest payload of a UDP packet, which bounds segmentation offload too.
	maxWriteSize = 65507
)

var offerSeed = maphash.MakeSeed()

// offerTable has the peers whose latest write had an offer. A collision only costs wakeups.
type offerTable [512]netip.AddrPort

func (t *offerTable) getEntry(peer netip.AddrPort) *netip.AddrPort {
	return &t[maphash.Comparable(offerSeed, peer)%uint64(len(t))]
}

// appendOffer adds the offer to b, unless the last datagram of b is a short one that must end the write.
func (b *batch) appendOffer() (data []byte, segmentSize int) {
	segmentSize = min(b.segmentSize, len(b.data))
	if segmentSize <= 1 || len(b.data)%segmentSize != 0 {
		return b.data, b.segmentSize
	}
	return append(b.data, offerMarker), segmentSize // A cloned batch has room for it.
}

// removeOffer notes whether data, the result of one read, ends with an offer, and returns the length without it.
func (s *sendingSocket) removeOffer(data []byte, segmentSize int, from netip.AddrPort) int {
	hasOffer := len(data) > 0 && data[len(data)-1] == offerMarker && (len(data)-1)%max(segmentSize, 1) == 0
	s.link.mutex.Lock()
	defer s.link.mutex.Unlock()
	if !hasOffer {
		// Another socket may have taken the port.
		if s.hasOffer(from) {
			*s.offers.getEntry(from) = netip.AddrPort{}
		}
		return len(data)
	}
	if s.offers == nil {
		s.offers = new(offerTable)
	}
	*s.offers.getEntry(from) = from
	return len(data) - 1
}

// hasOffer requires link.mutex.
func (s *sendingSocket) hasOffer(peer netip.AddrPort) bool {
	return s.offers != nil && *s.offers.getEntry(peer) == peer
}

// canDelayRemotely requires link.mutex. A receiver keeps the order of each sender's datagrams.
func (s *sendingSocket) canDelayRemotely(b batch) bool {
	size := len(b.data) + (len(b.data)/b.segmentSize+1)*delayHeaderSize
	return s.hasOffer(b.peer) && size <= maxWriteSize && s.link.config.ReorderPercent == 0
}

// appendDelayed passes b through the link, and appends each delivered datagram with its header to buffer.
// It requires link.mutex.
func (s *sendingSocket) appendDelayed(buffer []byte, b batch) []byte {
	now := time.Since(s.link.epoch)
	pass := func(size int) (time.Duration, bool) { return s.link.sendPacket(now, size, s.address, b.peer) }
	var microseconds uint32
	b.findRuns(s.link.batchSpan, pass, func(due time.Duration, start, end int) {
		// The delays of two runs differ, so that the receiver can tell them apart.
		microseconds = max(uint32((due-now).Microseconds()), microseconds) + 1
		for datagram := range slices.Chunk(b.data[start:end], b.segmentSize) {
			buffer = binary.BigEndian.AppendUint32(append(buffer, delayMarker), microseconds)
			buffer = append(buffer, datagram...)
		}
	})
	return buffer
}

// isDelayed reports whether the datagrams of b have delay headers.
func (b batch) isDelayed() bool {
	return b.segmentSize > delayHeaderSize && len(b.data) > delayHeaderSize && b.data[0] == delayMarker
}

// splitByDelay removes the headers of b in place, and calls emit with a copy of each run that has one delay.
func (b batch) splitByDelay(emit func(delay time.Duration, run *batch)) {
	plain := b
	plain.data = b.data[:0]
	plain.segmentSize -= delayHeaderSize
	var start int
	var runDelay time.Duration
	for segment := range slices.Chunk(b.data, b.segmentSize) {
		if len(segment) <= delayHeaderSize || segment[0] != delayMarker {
			break
		}
		delay := time.Duration(binary.BigEndian.Uint32(segment[1:])) * time.Microsecond
		if delay != runDelay && start < len(plain.data) {
			emit(runDelay, plain.cloneRange(start, len(plain.data)))
			start = len(plain.data)
		}
		runDelay = delay
		plain.data = append(plain.data, segment[delayHeaderSize:]...)
	}
	emit(runDelay, plain.cloneRange(start, len(plain.data)))
}

// arrivalOrder keeps the order of each sender's datagrams, whose delays count from separate writes.
type arrivalOrder struct {
	lastTimes map[netip.AddrPort]time.Duration
	maxTime   time.Duration
}

// scheduleArrival returns due, or the time of the previous arrival from peer if that is later.
func (o *arrivalOrder) scheduleArrival(peer netip.AddrPort, due, now time.Duration) time.Duration {
	if o.lastTimes == nil {
		o.lastTimes = make(map[netip.AddrPort]time.Duration)
	} else if o.maxTime < now {
		clear(o.lastTimes)
	}
	due = max(due, o.lastTimes[peer])
	o.lastTimes[peer] = due
	o.maxTime = max(o.maxTime, due)
	return due
}

// receiveDelayed is like receiveBatch for a batch with delay headers, which it overwrites.
func (l *Link) receiveDelayed(b batch, order *arrivalOrder) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queuedBytes >= maxQueuedBytes {
		return
	}
	now := time.Since(l.epoch)
	b.splitByDelay(func(delay time.Duration, run *batch) {
		due := order.scheduleArrival(b.peer, now+max(delay-b.receiveDelay, 0), now)
		run.receiveDelay = max(b.receiveDelay-delay, 0)
		run.arrivalTime = due
		l.queuedBytes += len(run.data)
		if l.config.ShapesIngress() {
			l.arrivals.Add(due, run)
		} else {
			l.batches.Add(due, run)
		}
	})
	l.updateTimer()
}

// passArrivals passes the batches that have reached the downlink through it, each at its own time.
// It requires l.mutex.
func (l *Link) passArrivals(now time.Duration) {
	for arrived, isDue := l.arrivals.PopDue(now); isDue; arrived, isDue = l.arrivals.PopDue(now) {
		l.queuedBytes -= len(arrived.data)
		l.passDownlink(*arrived, arrived.arrivalTime)
		arrived.free()
	}
}
