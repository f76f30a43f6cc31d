package transport

import (
	"hash/maphash"
	"net/netip"
	"sync/atomic"
	"time"
)

// Linux charges datagrams that wait for address resolution to their socket. Those
// for one powered-off host on the local link can fill it, and so block every send.
const (
	// A host is silent minSilenceTime after its minUnansweredCount-th write without a datagram from it.
	minUnansweredCount = 16
	minSilenceTime     = 500 * time.Millisecond
	// While over maxSilentQueueSize bytes are queued, a silent host gets 1 in silentWriteDivisor writes.
	maxSilentQueueSize = 64 << 10
	silentWriteDivisor = 128
)

var silenceSeed, silenceStartTime = maphash.MakeSeed(), time.Now()

// silenceTable counts the unanswered writes to each host. Hosts may share an entry. It is safe for concurrent use.
type silenceTable [512]silenceEntry

type silenceEntry struct {
	unansweredCount atomic.Int64
	// silentTime is when the host counts as silent, as a duration since silenceStartTime.
	silentTime atomic.Int64
}

func (t *silenceTable) getEntry(host netip.Addr) *silenceEntry {
	return &t[maphash.Comparable(silenceSeed, host.As16())%uint64(len(t))]
}

func (t *silenceTable) recordArrival(host netip.Addr) {
	t.getEntry(host).unansweredCount.Store(0)
}

// admitWrite counts a write to host, and reports whether to send it.
func (t *silenceTable) admitWrite(host netip.Addr, getQueueSize func() int) bool {
	entry := t.getEntry(host)
	count := entry.unansweredCount.Add(1)
	if count == minUnansweredCount {
		entry.silentTime.Store(int64(time.Since(silenceStartTime) + minSilenceTime))
	}
	return count <= minUnansweredCount || count%silentWriteDivisor == 0 ||
		int64(time.Since(silenceStartTime)) < entry.silentTime.Load() || getQueueSize() <= maxSilentQueueSize
}
