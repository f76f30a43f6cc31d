package link

import (
	"bytes"
	"net/netip"
	"time"
)

// readEnvelope returns the packets of the next envelope, or those of a plain batch, at the start of buffer.
func (s *sendingSocket) readEnvelope(buffer []byte) (received envelope, from netip.AddrPort, err error) {
	length, segmentSize, from, err := s.readInner(buffer)
	plain := envelope{packets: buffer[:length], segmentSize: segmentSize}
	if err != nil || !s.link.config.HasEnvelopes {
		return plain, from, err
	}
	received, isEnvelope := parseEnvelope(buffer[:min(length, segmentSize)])
	if s.formats != nil {
		s.formats.plain.setPeer(from, !isEnvelope)
		s.formats.acceptsDelays.setPeer(from, received.acceptsDelays)
	}
	if !isEnvelope {
		return plain, from, nil
	}
	if length > segmentSize {
		s.unread = batch{data: bytes.Clone(buffer[segmentSize:length]), segmentSize: segmentSize, peer: from}
	}
	return received, from, nil
}

// readInner first returns the envelopes that receive offload has joined to the previous one.
func (s *sendingSocket) readInner(buffer []byte) (length, segmentSize int, from netip.AddrPort, err error) {
	unread := s.unread
	if len(unread.data) == 0 {
		return s.Socket.ReadSegments(buffer)
	}
	s.unread = batch{}
	return copy(buffer, unread.data), unread.segmentSize, unread.peer, nil
}

// ReadSegments drops packets with delays, which were meant for an earlier socket at this port.
func (s *sendingSocket) ReadSegments(buffer []byte) (length, segmentSize int, from netip.AddrPort, err error) {
	for {
		if received, from, err := s.readEnvelope(buffer); len(received.delays) == 0 {
			return len(received.packets), received.segmentSize, from, err
		}
	}
}

// writeInner may append to the data of b.
func (s *sendingSocket) writeInner(b *batch) error {
	if !s.link.config.HasEnvelopes || s.formats != nil && s.formats.plain.hasPeer(b.peer) {
		return s.Socket.WriteSegments(b.data, b.segmentSize, b.peer)
	}
	datagram := appendEnvelopeEnd(b.data, b.segmentSize, 0, s.acceptsDelays)
	return s.Socket.WriteSegments(datagram, len(datagram), b.peer)
}

// canWriteAhead reports whether peer applies the delays of the link. It keeps the order of a sender's packets.
func (s *sendingSocket) canWriteAhead(peer netip.AddrPort) bool {
	return s.formats != nil && s.link.config.ReorderPercent == 0 && s.formats.acceptsDelays.hasPeer(peer)
}

// writeAhead writes b at once, with what the link does to each packet. It requires s.link.mutex.
func (s *sendingSocket) writeAhead(b batch) {
	clone := b.cloneRange(0, len(b.data))
	defer clone.free()
	now := time.Since(s.link.epoch)
	datagram := clone.data
	packetCount := 0
	for offset := 0; offset < len(b.data); offset += b.segmentSize {
		due, isDelivered := s.link.sendPacket(now, min(b.segmentSize, len(b.data)-offset)+b.overhead, s.address, b.peer)
		datagram = appendDelay(datagram, due-now, isDelivered)
		packetCount++
	}
	datagram = appendEnvelopeEnd(datagram, b.segmentSize, packetCount, s.acceptsDelays)
	_ = s.Socket.WriteSegments(datagram, len(datagram), b.peer) // An error is equivalent to loss on the path.
}

// holdEnvelope passes the packets of received to the downlink when their sender's link would have.
func (s *duplexSocket) holdEnvelope(received envelope, from netip.AddrPort, arrivalTime time.Time) {
	l := s.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// The real network delays envelopes unequally, which must not reorder packets that are due together.
	lastDue := s.lastDueTimes[from]
	held := newUDPBatch(received.packets, received.segmentSize, from, s.release)
	l.scheduleBatch(held, func(int) (time.Duration, bool) {
		delay, isDelivered := received.takeDelay()
		if isDelivered {
			lastDue = max(lastDue, arrivalTime.Sub(l.epoch)+delay)
		}
		return lastDue, isDelivered
	})
	s.lastDueTimes[from] = lastDue
}

func (s *duplexSocket) releaseBatch(b *batch) {
	b.deliver = s.enqueue
	s.link.receiveBatch(*b, b.dueTime)
	b.free()
}
