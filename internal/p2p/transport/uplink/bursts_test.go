package uplink

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh/property"
)

func TestPacedTransferKeepsItsSchedule(t *testing.T) {
	const burstSize, burstCount, interval = 4 * transport.FragmentSize, 10, 15 * time.Millisecond
	var s scheduler
	for range 2 {
		s.addTransfer(&transfer{priority: PriorityInteractive, size: burstCount * burstSize, pacing: Pacing{4, interval}})
	}
	sentSize := 0
	runScheduler(&s, time.Hour, func(due batch, elapsed time.Duration) {
		if expected := time.Duration(sentSize/burstSize) * interval; elapsed != expected {
			t.Errorf("offset %d left at %v, expected %v", sentSize, elapsed, expected)
		}
		sentSize += due.size
	})
	if sentSize != 2*burstCount*burstSize || s.transferCount != 0 {
		t.Errorf("%d bytes were sent, and %d transfers remain", sentSize, s.transferCount)
	}
}

func TestPacedTransfersNeverCatchUp(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		var s scheduler
		remainingSizes, intervals := map[uint16]int{}, map[uint16]time.Duration{}
		for port := range uint16(rapid.IntRange(1, 8).Draw(t, "portCount")) {
			intervals[port] = time.Duration(rapid.IntRange(4, 40).Draw(t, "interval")) * time.Millisecond
			for range rapid.IntRange(1, 3).Draw(t, "transferCount") {
				added := &transfer{
					host: makeHost(int(port % 3)), port: port, priority: PriorityInteractive,
					size: rapid.IntRange(1, 100_000).Draw(t, "size"), pacing: Pacing{rapid.IntRange(1, 30).Draw(t, "length"), intervals[port]},
				}
				s.addTransfer(added)
				remainingSizes[port] += added.size
			}
		}
		canceledPort, cancelTime := uint16(rapid.IntRange(0, 8).Draw(t, "canceledPort")), time.Duration(rapid.IntRange(0, 200).Draw(t, "cancelTime"))*time.Millisecond
		dueTimes := map[*transfer]time.Time{}
		runScheduler(&s, time.Hour, func(due batch, elapsed time.Duration) {
			port := due.transfer.port
			if remainingSizes[port] -= due.size; remainingSizes[port] < 0 {
				t.Fatalf("port %d got more than its transfers", port)
			}
			if _, isStarted := dueTimes[due.transfer]; !isStarted {
				dueTimes[due.transfer] = due.transfer.pacedQueue.dueTime
				for other, dueTime := range dueTimes {
					if other != due.transfer && other.port == port && dueTimes[due.transfer].Sub(dueTime) < intervals[port] {
						t.Fatalf("two bursts of port %d were released within %v", port, intervals[port])
					}
				}
			}
			if elapsed >= cancelTime {
				s.removeTransfers(makeHost(int(canceledPort%3)), PriorityInteractive, func(queued *transfer) bool { return queued.port == canceledPort })
				remainingSizes[canceledPort] = 0
			}
		})
		for port, size := range remainingSizes {
			if size != 0 || s.transferCount != 0 {
				t.Fatalf("port %d lacks %d bytes, and %d transfers remain", port, size, s.transferCount)
			}
		}
	})
}

func TestRequesterCannotProlongOrFragmentARange(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		request := &wire.GetRange{BurstLength: rapid.Uint16Min(1).Draw(t, "length"), BurstMicroseconds: rapid.Uint32().Draw(t, "interval")}
		size := rapid.IntRange(1, wire.MaxCreditSize).Draw(t, "size")
		if pacing := GetPacing(request, size); pacing.BurstInterval < minBurstInterval || pacing.ComputeDuration(size) > wire.MaxCreditDuration {
			t.Fatalf("pacing is %+v", pacing)
		}
	})
}

func TestBacklogCountsThePaceOfOtherHosts(t *testing.T) {
	var s scheduler
	paced := &transfer{host: makeHost(0), priority: PriorityInteractive, size: 101 * transport.FragmentSize, pacing: Pacing{1, 5 * time.Millisecond}}
	s.addTransfer(paced)
	for hostIndex, byteCount := range []int{paced.countWireBytes(), paced.countWireBytes() / 10} {
		if backlog := s.getBacklog(time.Unix(0, 0), testRate, makeHost(hostIndex), PriorityInteractive); backlog != computeSendTime(byteCount, testRate) {
			t.Errorf("backlog of host %d is %v, expected %v", hostIndex, backlog, computeSendTime(byteCount, testRate))
		}
	}
}
