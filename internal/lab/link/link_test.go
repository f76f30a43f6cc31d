package link

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

var (
	firstPeer  = netip.MustParseAddrPort("127.0.0.2:9000")
	secondPeer = netip.MustParseAddrPort("127.0.0.3:9000")
)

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

func drainSchedule(s *schedule) (batches []*batch, byteCount int) {
	for due := s.popDue(time.Hour); due != nil; due = s.popDue(time.Hour) {
		batches = append(batches, due)
		byteCount += len(due.data)
	}
	return batches, byteCount
}

func TestSocketsShareUplinkAndDeliverAfterClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, start := New(Config{RTT: 80 * time.Millisecond, Uplink: 1e6}, 1), time.Now()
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
		link, err := NewForProcess(Config{RTT: roundTrip, Uplink: 1e9}, 1)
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

func TestScheduleKeepsOrderAndDelayBounds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newSchedule(Config{RTT: 80 * time.Millisecond, Jitter: 10 * time.Millisecond}, rapid.Uint64().Draw(t, "seed"))
		var now time.Duration
		var writeTimes []time.Duration
		for index, gap := range rapid.SliceOfN(rapid.IntRange(0, 3000), 1, 200).Draw(t, "gaps") {
			now += time.Duration(gap) * time.Microsecond
			writeTimes = append(writeTimes, now)
			s.addWrite(now, batch{data: []byte{byte(index)}, segmentSize: 1, to: []netip.AddrPort{firstPeer, secondPeer}[gap%2]})
		}
		batches, _ := drainSchedule(&s)
		if len(batches) != len(writeTimes) || len(s.lastDue) != 0 || s.queuedBytes != 0 {
			t.Fatalf("%d of %d writes arrived; lastDue %v, queuedBytes %d", len(batches), len(writeTimes), s.lastDue, s.queuedBytes)
		}
		lastIndex := map[netip.AddrPort]byte{}
		for _, b := range batches {
			index := b.data[0]
			delay := b.due - writeTimes[index]
			if index < lastIndex[b.to] || delay < 40*time.Millisecond || delay > 45*time.Millisecond+time.Microsecond {
				t.Fatalf("write %d arrived after write %d with delay %s", index, lastIndex[b.to], delay)
			}
			lastIndex[b.to] = index
		}
	})
}

func TestLossSplitsBatchOnlyAroundLostDatagrams(t *testing.T) {
	s := newSchedule(Config{LossPercent: 10}, 1)
	var data []byte
	for index := range byte(100) {
		data = append(data, index, index)
	}
	deliveredCount := 0
	for range 200 {
		s.addWrite(0, batch{data: data, segmentSize: 2, to: firstPeer})
		batches, byteCount := drainSchedule(&s)
		deliveredCount += byteCount / 2
		previousEnd := -1
		for _, b := range batches {
			start := 2 * int(b.data[0])
			if start <= previousEnd || !bytes.HasPrefix(data[start:], b.data) {
				t.Fatalf("batch %v follows a batch that ends at offset %d", b.data, previousEnd)
			}
			previousEnd = start + len(b.data)
		}
	}
	if deliveredCount < 17800 || deliveredCount > 18200 {
		t.Errorf("%d of 20000 datagrams arrived, expected about 18000", deliveredCount)
	}
}

func TestFullQueueDropsTail(t *testing.T) {
	s := newSchedule(Config{Uplink: 1e6}, 1)
	s.addWrite(0, batch{data: make([]byte, 972*1000), segmentSize: 972, to: firstPeer})
	if _, byteCount := drainSchedule(&s); byteCount != 972*251 {
		t.Errorf("%d datagrams of 1 ms arrived, expected 251", byteCount/972)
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

func TestParse(t *testing.T) {
	for _, text := range []string{"reference", Reference.String(), " RTT = 80 ms, jitter=10MS, loss=0.05 %, uplink=20Mbit\r\n"} {
		if config, err := Parse(text); err != nil || config != Reference {
			t.Errorf("Parse(%q) = %v, %v", text, config, err)
		}
	}
	for _, text := range []string{"rtt", "rtt=80", "rtt=-1ms", "jitter=1h", "loss=0.1", "loss=101%", "loss=NaN%", "uplink=fast", "delay=1ms"} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("Parse(%q) returned %v, expected an error that names the value", text, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(Reference.String())
	f.Fuzz(func(t *testing.T, text string) {
		config, err := Parse(text)
		if err != nil {
			return
		}
		s := newSchedule(config, 1)
		s.addWrite(0, batch{data: []byte{1}, segmentSize: 1, to: firstPeer})
		if s.popDue(config.RTT/2-1) != nil {
			t.Errorf("link %q delivers early", text)
		}
	})
}

func BenchmarkScheduleBatch(b *testing.B) {
	s := newSchedule(Reference, 1)
	write := batch{data: make([]byte, 16*1280), segmentSize: 1280, to: firstPeer}
	var now time.Duration
	b.ReportAllocs()
	for b.Loop() {
		now += 10 * time.Millisecond
		s.addWrite(now, write)
		for due := s.popDue(now); due != nil; due = s.popDue(now) {
			due.free()
		}
	}
}
