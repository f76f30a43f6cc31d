package transport

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func TestSilentHostCannotFillTheSendBuffer(t *testing.T) {
	const defaultBufferSize, chargedSize = 212_992, 832
	synctest.Test(t, func(t *testing.T) {
		var table silenceTable
		silent, live, queueSize := netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2"), 0
		for table.getEntry(live) == table.getEntry(silent) {
			live = live.Next()
		}
		getQueueSize := func() int { return queueSize }
		// Address resolution takes 3 s to fail.
		for range 1000 {
			if table.admitWrite(silent, getQueueSize) {
				queueSize += chargedSize
			}
			if queueSize >= defaultBufferSize || !table.admitWrite(live, getQueueSize) {
				t.Fatalf("a write to the live host is blocked or dropped with %d bytes queued", queueSize)
			}
			table.recordArrival(live)
			time.Sleep(3 * time.Millisecond)
		}
		if queueSize = 0; !table.admitWrite(silent, getQueueSize) {
			t.Error("a write to the silent host was dropped although nothing is queued")
		}
	})
}
