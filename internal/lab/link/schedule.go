package link

import (
	"container/heap"
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"
)

const (
	// maxBacklog is the longest wait for the uplink, as in a home router's
	// buffer. A datagram that would wait longer is dropped.
	maxBacklog = 250 * time.Millisecond
	// maxQueuedBytes bounds the memory of a link that has no uplink limit. It
	// permits 25 Gbit/s at a one-way delay of 40 ms.
	maxQueuedBytes = 128 << 20
	// The IP and UDP headers occupy the uplink as the payload does.
	ipv4Overhead = 20 + 8
	ipv6Overhead = 40 + 8
)

// batch holds consecutive datagrams of one WriteSegments call.
type batch struct {
	due         time.Duration
	data        []byte
	segmentSize int
	to          netip.AddrPort
	socket      *socket
}

// batchPools[i] holds batches whose buffer has a capacity of 1<<i bytes.
var batchPools [bits.UintSize]sync.Pool

func (b batch) clone() *batch {
	sizeClass := bits.Len(uint(len(b.data)))
	clone, ok := batchPools[sizeClass].Get().(*batch)
	if !ok {
		clone = &batch{data: make([]byte, 0, 1<<sizeClass)}
	}
	b.data = append(clone.data[:0], b.data...)
	*clone = b
	return clone
}

func (b *batch) free() {
	b.socket = nil
	batchPools[bits.Len(uint(len(b.data)))].Put(b)
}

type batchHeap []*batch

func (h batchHeap) Len() int           { return len(h) }
func (h batchHeap) Less(i, j int) bool { return h[i].due < h[j].due }
func (h batchHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *batchHeap) Push(value any)    { *h = append(*h, value.(*batch)) }
func (h *batchHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return last
}

// schedule decides which datagrams arrive, and when. It does no I/O and reads
// no clock: times are offsets from an arbitrary epoch.
type schedule struct {
	config       Config
	random       *rand.Rand
	uplinkFreeAt time.Duration
	queue        batchHeap
	queuedBytes  int
	// lastDue has an entry for each destination with a queued batch.
	lastDue map[netip.AddrPort]time.Duration
}

func newSchedule(config Config, seed uint64) schedule {
	return schedule{config: config, random: rand.New(rand.NewPCG(seed, 0)), lastDue: map[netip.AddrPort]time.Duration{}}
}

// addWrite queues a copy of each run of datagrams of write that is neither
// lost nor dropped, and returns the number of runs.
func (s *schedule) addWrite(now time.Duration, write batch) (batchCount int) {
	initialLength := len(s.queue)
	s.uplinkFreeAt = max(s.uplinkFreeAt, now)
	start, offset := 0, 0
	for offset < len(write.data) && s.uplinkFreeAt-now <= maxBacklog && s.queuedBytes < maxQueuedBytes {
		size := min(write.segmentSize, len(write.data)-offset)
		if s.random.Float64()*100 < s.config.LossPercent {
			s.enqueueRun(write, start, offset)
			start = offset + size
		}
		// A lost datagram is lost on the path, so it still occupies the uplink.
		s.uplinkFreeAt += s.computeSerializationTime(size, write.to.Addr())
		offset += size
	}
	s.enqueueRun(write, start, offset)
	return len(s.queue) - initialLength
}

func (s *schedule) computeSerializationTime(size int, to netip.Addr) time.Duration {
	if s.config.Uplink == 0 {
		return 0
	}
	overhead := ipv6Overhead
	if to.Unmap().Is4() {
		overhead = ipv4Overhead
	}
	return time.Duration(size+overhead) * time.Second / time.Duration(s.config.Uplink)
}

// enqueueRun queues write.data[start:end], which leaves the uplink at
// s.uplinkFreeAt.
func (s *schedule) enqueueRun(write batch, start, end int) {
	if start == end {
		return
	}
	jitter := time.Duration(s.random.Int64N(int64(s.config.Jitter/2) + 1))
	write.data = write.data[start:end]
	write.due = max(s.uplinkFreeAt+s.config.RTT/2+jitter, s.lastDue[write.to]+1)
	s.lastDue[write.to] = write.due
	s.queuedBytes += len(write.data)
	heap.Push(&s.queue, write.clone())
}

// popDue removes the earliest batch if it is due, and returns nil otherwise.
func (s *schedule) popDue(now time.Duration) *batch {
	if len(s.queue) == 0 || s.queue[0].due > now {
		return nil
	}
	earliest := heap.Pop(&s.queue).(*batch)
	s.queuedBytes -= len(earliest.data)
	if s.lastDue[earliest.to] == earliest.due {
		delete(s.lastDue, earliest.to)
	}
	return earliest
}
