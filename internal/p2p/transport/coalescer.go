package transport

import (
	"net/netip"
	"sync"
	"time"
)

const (
	// coalesceDelay is the longest that a full-size QUIC packet waits for others
	// to the same peer. quic-go paces packets milliseconds apart, and each
	// packet sent alone wakes the receiving process.
	coalesceDelay = 15 * time.Millisecond
	// maxOpenBatches bounds the memory of waiting packets to 16 MB.
	maxOpenBatches = 256
)

// coalescer sends consecutive full-size packets to one peer as one batch. A
// shorter packet ends its batch at once, so acknowledgments and the end of a
// message are never delayed. It is safe for concurrent use.
type coalescer struct {
	endpoint *Endpoint

	// The mutex is held while sending, because QUIC takes reordering for loss.
	mutex   sync.Mutex
	batches map[netip.AddrPort][]byte
	timer   *time.Timer
}

func (c *coalescer) sendPacket(packet []byte, to netip.AddrPort) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	batch, isOpen := c.batches[to]
	const longHeaderBit = 0x80 // Handshake packets are padded to full size.
	canWait := len(packet) == MaxDatagramSize && packet[0]&longHeaderBit == 0
	if !isOpen && (!canWait || len(c.batches) == maxOpenBatches) {
		_ = c.endpoint.sendDatagrams(packet, len(packet), to)
		return
	}
	if !isOpen {
		batch = batchBuffers.Get().(*[batchBufferSize]byte)[:0]
	}
	batch = append(batch, packet...)
	c.batches[to] = batch
	if !canWait || len(batch) == maxBatchFragments*MaxDatagramSize {
		c.flushBatch(to)
	} else if c.timer == nil {
		c.timer = time.AfterFunc(coalesceDelay, c.flushAll)
	}
}

func (c *coalescer) flushBatch(to netip.AddrPort) {
	batch := c.batches[to]
	delete(c.batches, to)
	_ = c.endpoint.sendDatagrams(batch, MaxDatagramSize, to)
	batchBuffers.Put((*[batchBufferSize]byte)(batch[:batchBufferSize]))
}

func (c *coalescer) flushAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.timer = nil
	for to := range c.batches {
		c.flushBatch(to)
	}
}
