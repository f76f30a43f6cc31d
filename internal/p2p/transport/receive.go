package transport

import (
	"bytes"
	"errors"
	"net/netip"
	"runtime"
	"slices"
	"time"
)

const (
	// maxReadsPerRequest keeps a flood from taking all the time away from the queued requests.
	maxReadsPerRequest = 64
	// requestsPerYield requests of a backlog are followed by the goroutines that they have
	// started. Otherwise the backlog would move to the Go scheduler, where nothing drops it.
	requestsPerYield = 4
)

// readDatagrams empties the socket before it serves each request, because a full
// socket buffer drops replies and running transfers along with the excess load.
func (e *Endpoint) readDatagrams() {
	buffer := batchBuffers.Get().(*[batchBufferSize]byte)
	defer batchBuffers.Put(buffer)
	for e.readBatch(buffer[:]) == nil {
		server := e.server.Load()
		if server == nil || server.requests.isEmpty() {
			continue
		}
		e.socket.SetNonblocking(true)
		for servedCount := 1; !server.requests.isEmpty(); servedCount++ {
			if e.drainSocket(buffer[:]) != nil {
				return
			}
			if server.serveNextRequest(); servedCount%requestsPerYield == 0 {
				runtime.Gosched()
			}
		}
		e.socket.SetNonblocking(false)
	}
}

// drainSocket requires a nonblocking socket.
func (e *Endpoint) drainSocket(buffer []byte) error {
	for range maxReadsPerRequest {
		if err := e.readBatch(buffer); errors.Is(err, ErrWouldBlock) {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (e *Endpoint) readBatch(buffer []byte) error {
	length, segmentSize, from, err := e.socket.ReadSegments(buffer)
	if err != nil || length == 0 {
		return err
	}
	now, delay := time.Now(), e.socket.GetReceiveDelay()
	e.lateness.addDelay(delay, now)
	e.counters.ReceivedBytes.Add(countWireBytes(length, segmentSize))
	for datagram := range slices.Chunk(buffer[:length], segmentSize) {
		if !e.dispatchDatagram(datagram, from, now.Add(-delay)) {
			e.counters.MalformedMessages.Add(1)
		}
	}
	return nil
}

// dispatchDatagram reports whether the datagram was well formed. A request is only queued.
func (e *Endpoint) dispatchDatagram(datagram []byte, from netip.AddrPort, arrivalTime time.Time) bool {
	switch {
	case datagram[0]&quicHeaderMask != 0:
		conn := e.quicConn.Load()
		return conn != nil && conn.enqueuePacket(datagram, from)
	case len(datagram) > MaxDatagramSize:
		return false
	case datagram[0] == typeReply:
		return e.receiveReply(datagram, arrivalTime)
	case datagram[0] == typeRequest:
		server := e.server.Load()
		return server != nil && server.queueRequest(datagram, from, arrivalTime)
	case datagram[0]&1 == typeRequest&1 && bytes.HasPrefix(datagram[1:], e.networkID[:len(networkPrefix{})]):
		e.counters.ForeignRequest.Store(&ForeignRequest{from, datagram[0] >> 1})
		return false
	default:
		return false
	}
}
