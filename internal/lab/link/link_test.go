package link

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

var (
	firstPeer  = netip.MustParseAddrPort("127.0.0.2:9000")
	secondPeer = netip.MustParseAddrPort("127.0.0.3:9000")
)

const kernelDelay = 7 * time.Millisecond

// fakeSocket records the time of each write, and reads one datagram from each
// address in senders.
type fakeSocket struct {
	mutex      sync.Mutex
	writeTimes []time.Time
	senders    []netip.AddrPort
	isClosed   bool
}

func (s *fakeSocket) ReadSegments([]byte) (int, int, netip.AddrPort, error) {
	if len(s.senders) == 0 {
		return 0, 0, netip.AddrPort{}, net.ErrClosed
	}
	from := s.senders[0]
	s.senders = s.senders[1:]
	return 1, 1, from, nil
}

func (*fakeSocket) GetReceiveDelay() time.Duration { return kernelDelay }

func (*fakeSocket) SetNonblocking(bool) {}

func (s *fakeSocket) WriteSegments([]byte, int, netip.AddrPort) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		s.writeTimes = append(s.writeTimes, time.Now())
	}
	return nil
}

func (*fakeSocket) LocalAddress() netip.AddrPort { return netip.AddrPort{} }

func (s *fakeSocket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	return nil
}

func TestSocketsShareUplinkAndDeliverAfterClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, start := New(netsim.Config{RTT: 80 * time.Millisecond, Uplink: 1e6}, 1), time.Now()
		inners := []*fakeSocket{{}, {}}
		for _, inner := range inners {
			// 10 datagrams of 1,000 bytes with headers occupy the uplink for 10 ms.
			wrapped := link.WrapSocket(inner)
			if err := errors.Join(wrapped.WriteSegments(make([]byte, 9720), 972, firstPeer), wrapped.Close()); err != nil {
				t.Fatal(err)
			}
			if err := wrapped.WriteSegments([]byte{1}, 1, firstPeer); !errors.Is(err, net.ErrClosed) {
				t.Errorf("write after Close returned %v", err)
			}
		}
		time.Sleep(time.Second)
		synctest.Wait()
		for index, expected := range []time.Duration{50 * time.Millisecond, 60 * time.Millisecond} {
			inner := inners[index]
			if len(inner.writeTimes) != 1 || inner.writeTimes[0].Sub(start) != expected || !inner.isClosed {
				t.Errorf("socket %d: writes at %v, isClosed %t; expected one write after %s", index, inner.writeTimes, inner.isClosed, expected)
			}
		}
		if link.timer.(*time.Timer).Stop() {
			t.Error("the timer of an idle link is running")
		}
	})
}

// notifyingSocket reports the time of each write.
type notifyingSocket struct {
	fakeSocket
	writes chan time.Time
}

func (s *notifyingSocket) WriteSegments([]byte, int, netip.AddrPort) error {
	s.writes <- time.Now()
	return nil
}

func TestKernelTimerDeliversEveryWriteAndNeverEarly(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 2 * time.Millisecond} {
		link, err := NewForProcess(netsim.Config{RTT: roundTrip, Uplink: 1e9}, 1)
		if err != nil {
			t.Fatal(err)
		}
		inner := &notifyingSocket{writes: make(chan time.Time)}
		wrapped := link.WrapSocket(inner)
		for index := range 100 {
			start := time.Now()
			if err := wrapped.WriteSegments([]byte{1}, 1, firstPeer); err != nil {
				t.Fatal(err)
			}
			if delay := (<-inner.writes).Sub(start); delay < roundTrip/2 {
				t.Fatalf("write %d arrived after %s, expected at least %s", index, delay, roundTrip/2)
			}
		}
	}
}

func TestPartitionDirections(t *testing.T) {
	peers := []netip.AddrPort{secondPeer, firstPeer}
	for name, test := range map[string]struct {
		partition           Partition
		canSend, canReceive bool
	}{
		"none":       {Partition{}, true, true},
		"other peer": {Partition{DropTo: peers[:1], DropFrom: peers[:1]}, true, true},
		"outbound":   {Partition{DropTo: peers}, false, true},
		"inbound":    {Partition{DropFrom: peers}, true, false},
		"all":        {Partition{DropAll: true}, false, false},
	} {
		var filter Filter
		inner := &fakeSocket{senders: []netip.AddrPort{firstPeer}}
		wrapped := filter.WrapSocket(inner)
		filter.SetPartition(test.partition)
		if err := wrapped.WriteSegments([]byte{1}, 1, firstPeer); err != nil {
			t.Fatal(err)
		}
		_, _, _, err := wrapped.ReadSegments(nil)
		if (len(inner.writeTimes) == 1) != test.canSend || (err == nil) != test.canReceive {
			t.Errorf("%s: %d writes, read error %v", name, len(inner.writeTimes), err)
		}
	}
}

func TestLossSplitsBatchOnlyAroundLostDatagrams(t *testing.T) {
	host := netsim.NewHost(netsim.Config{LossPercent: 10}, 1)
	pass := func(size int) (time.Duration, bool) { return host.Send(0, size, netip.Addr{}, firstPeer) }
	var data []byte
	for index := range byte(100) {
		data = append(data, index, index)
	}
	deliveredCount := 0
	for range 200 {
		previousEnd := -1
		batch{data: data, segmentSize: 2}.splitIntoRuns(time.Hour, pass, func(_ time.Duration, run *batch) {
			start := 2 * int(run.data[0])
			if start <= previousEnd || !bytes.HasPrefix(data[start:], run.data) {
				t.Fatalf("batch %v follows a batch that ends at offset %d", run.data, previousEnd)
			}
			previousEnd = start + len(run.data)
			deliveredCount += len(run.data) / 2
		})
	}
	if deliveredCount < 17800 || deliveredCount > 18200 {
		t.Errorf("%d of 20000 datagrams arrived, expected about 18000", deliveredCount)
	}
}

// burstSocket reads 20 datagrams of 1,000 bytes with headers for each value in bursts.
type burstSocket struct {
	fakeSocket
	bursts chan struct{}
}

func (s *burstSocket) ReadSegments([]byte) (int, int, netip.AddrPort, error) {
	if _, isOpen := <-s.bursts; !isOpen {
		return 0, 0, netip.AddrPort{}, net.ErrClosed
	}
	return 20 * 972, 972, firstPeer, nil
}

func (s *burstSocket) Close() error {
	close(s.bursts)
	return nil
}

// A host is late by the time since a batch was due, whether the batch waited in the kernel or for its reader.
func TestReceiveDelayCountsFromTheDueTime(t *testing.T) {
	const linkDelay = 2 * time.Millisecond
	for _, readerDelay := range []time.Duration{0, 30 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			link := New(netsim.Config{AccessRTT: 2 * linkDelay}, 1)
			time.Sleep(kernelDelay)
			inner := &burstSocket{bursts: make(chan struct{})}
			wrapped := link.WrapSocket(inner)
			inner.bursts <- struct{}{}
			time.Sleep(readerDelay)
			_, _, _, err := wrapped.ReadSegments(make([]byte, 1<<16))
			expected := kernelDelay - linkDelay + readerDelay
			if delay := wrapped.GetReceiveDelay(); err != nil || delay != expected {
				t.Errorf("receive delay is %s with error %v, expected %s", delay, err, expected)
			}
			_ = wrapped.Close()
			time.Sleep(2 * LingerTime)
		})
	}
}

func TestDownlinkPacesDropsAndCountsAfterClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, start := New(netsim.MustParse("downlink=8Mbit,queue=5ms,access-rtt=20ms"), 1), time.Now()
		// The first burst reaches the kernel at start, and the wait there counts toward the delay of the link.
		time.Sleep(kernelDelay)
		inner := &burstSocket{bursts: make(chan struct{})}
		wrapped, buffer := link.WrapSocket(inner), make([]byte, 1<<16)
		inner.bursts <- struct{}{}
		for _, expected := range []time.Duration{13 * time.Millisecond, 16 * time.Millisecond} {
			if length, _, from, err := wrapped.ReadSegments(buffer); err != nil || from != firstPeer || length != 3*972 || time.Since(start) != expected {
				t.Errorf("read %d bytes from %s after %s, error %v; expected 3 datagrams after %s", length, from, time.Since(start), err, expected)
			}
			if delay := wrapped.GetReceiveDelay(); delay != 0 {
				t.Errorf("receive delay is %s, expected 0 for a batch that is read when it is due", delay)
			}
		}
		time.AfterFunc(time.Second, func() { _ = wrapped.Close() })
		if _, _, _, err := wrapped.ReadSegments(buffer); !errors.Is(err, net.ErrClosed) {
			t.Errorf("a read beyond the queue's capacity returned %v", err)
		}
		inner.bursts <- struct{}{}
		time.Sleep(2 * LingerTime)
		if _, downlink := link.GetCounters(); downlink.OfferedBytes != 40_000 || downlink.DroppedBytes != 28_000 {
			t.Errorf("the downlink's counters are %+v", downlink)
		}
	})
}

func TestForwardPacketPassesBothLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, destination := New(netsim.MustParse("rtt=80ms,uplink=8Mbit"), 1), New(netsim.MustParse("downlink=800kbit"), 1)
		packet, delivered, start := bytes.Repeat([]byte{7}, 1000), make(chan []byte), time.Now()
		source.ForwardPacket(packet, firstPeer.Addr(), secondPeer.Addr(), destination, func(data []byte) { delivered <- slices.Clone(data) })
		if data := <-delivered; !bytes.Equal(data, packet) || time.Since(start) != 51*time.Millisecond {
			t.Errorf("%d bytes arrived after %s, expected the packet after 51ms", len(data), time.Since(start))
		}
	})
}

func BenchmarkScheduleBatch(b *testing.B) {
	host, write := netsim.NewHost(netsim.Reference, 1), batch{data: make([]byte, 16*1280), segmentSize: 1280}
	var batches netsim.Timeline[*batch]
	var now time.Duration
	pass := func(size int) (time.Duration, bool) { return host.Send(now, size, netip.Addr{}, firstPeer) }
	b.ReportAllocs()
	for b.Loop() {
		now += 10 * time.Millisecond
		write.splitIntoRuns(time.Hour, pass, batches.Add)
		for due, isDue := batches.PopDue(now); isDue; due, isDue = batches.PopDue(now) {
			due.free()
		}
	}
}
