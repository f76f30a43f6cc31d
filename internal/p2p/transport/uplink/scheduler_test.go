package uplink

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh/property"
)

const testRate = 1_000_000

func makeHost(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index))
}

// runScheduler passes each batch to onBatch, until s is empty or duration has passed.
func runScheduler(s *scheduler, duration time.Duration, onBatch func(due batch, elapsed time.Duration)) {
	for elapsed := time.Duration(0); elapsed < duration && s.transferCount > 0; {
		due, delay := s.takeBatch(time.Unix(0, int64(elapsed)), testRate)
		if elapsed += delay; due.transfer != nil {
			onBatch(due, elapsed)
		}
	}
}

func TestSchedulerDividesRate(t *testing.T) {
	type sender struct {
		priority            Priority
		size, transferCount int
		expectedPercent     float64
	}
	for name, senders := range map[string][]sender{
		"bulk alone":           {{PriorityBulk, 10_000, 1, 100}},
		"background alone":     {{PriorityBackground, 10_000, 1, BackgroundPercent}},
		"bulk yields":          {{PriorityInteractive, 10_000, 1, 96}, {PriorityBulk, 10_000, 1, 4}},
		"background yields":    {{PriorityInteractive, 10_000, 1, 92}, {PriorityBackground, 10_000, 1, 8}},
		"replies leave a part": {{PriorityReply, 3000, 50, 25}, {PriorityInteractive, 10_000, 1, 75}},
		"hosts share by bytes": {{PriorityInteractive, 300_000, 100, 50}, {PriorityInteractive, 500, 2, 50}},
	} {
		const seconds = 10
		s, sentBytes := scheduler{backgroundRate: testRate * BackgroundPercent / 100}, make([]int, len(senders))
		addTransfer := func(index int) {
			s.addTransfer(&transfer{host: makeHost(index), priority: senders[index].priority, size: senders[index].size})
		}
		for index, added := range senders {
			for range added.transferCount {
				addTransfer(index)
			}
		}
		runScheduler(&s, seconds*time.Second, func(due batch, _ time.Duration) {
			index := int(due.transfer.host.Port())
			if sentBytes[index] += transport.CountReplyBytes(due.size); due.isLast {
				addTransfer(index)
			}
		})
		for index, checked := range senders {
			if percent := 100 * float64(sentBytes[index]) / (testRate * seconds); math.Abs(percent-checked.expectedPercent) > 1 {
				t.Errorf("%s: sender %d used %.1f%%, expected %.0f%%", name, index, percent, checked.expectedPercent)
			}
		}
	}
}

func TestSchedulerSendsEveryByteInOrderWithinRate(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		type flowKey struct {
			host     netip.AddrPort
			priority Priority
		}
		var s scheduler
		queues, offsets, sentBytes := map[flowKey][]*transfer{}, map[*transfer]int{}, 0
		for range rapid.IntRange(1, 40).Draw(t, "transferCount") {
			key := flowKey{makeHost(rapid.IntRange(0, 3).Draw(t, "host")), Priority(rapid.IntRange(0, int(priorityCount)-1).Draw(t, "priority"))}
			added := &transfer{host: key.host, priority: key.priority, size: rapid.IntRange(0, 50_000).Draw(t, "size")}
			if s.addTransfer(added); rapid.Bool().Draw(t, "isCanceled") {
				s.removeTransfers(added.host, added.priority, func(queued *transfer) bool { return queued == added })
			} else {
				queues[key] = append(queues[key], added)
			}
		}
		runScheduler(&s, time.Hour, func(due batch, elapsed time.Duration) {
			key := flowKey{due.transfer.host, due.transfer.priority}
			if due.transfer != queues[key][0] || due.offset != offsets[due.transfer] || due.offset%transport.FragmentSize != 0 {
				t.Fatalf("batch %+v is out of order", due)
			}
			if computeSendTime(sentBytes, testRate) > elapsed+batchTime+replyAdvance+time.Microsecond {
				t.Fatalf("%d bytes were sent in %v", sentBytes, elapsed)
			}
			sentBytes += transport.CountReplyBytes(due.size)
			if offsets[due.transfer] += due.size; offsets[due.transfer] == due.transfer.size && due.isLast {
				queues[key] = queues[key][1:]
			}
		})
		for key, queue := range queues {
			if len(queue) > 0 {
				t.Fatalf("%d transfers of %v were not finished", len(queue), key)
			}
		}
	})
}

func TestShortReplyPassesRange(t *testing.T) {
	var s scheduler
	now := time.Unix(0, 0)
	s.addTransfer(&transfer{priority: PriorityInteractive, size: 300_000})
	for delay := time.Duration(0); delay == 0; {
		_, delay = s.takeBatch(now, testRate)
	}
	s.addTransfer(&transfer{priority: PriorityReply, size: maxShortReplySize})
	if due, delay := s.takeBatch(now, testRate); due.size != maxShortReplySize {
		t.Fatalf("batch is %+v with delay %v, expected the whole reply at once", due, delay)
	}
}

func TestBacklogCountsOnlyFairShareOfOtherHosts(t *testing.T) {
	var s scheduler
	large := &transfer{host: makeHost(0), priority: PriorityInteractive, size: testRate}
	s.addTransfer(large)
	s.addTransfer(&transfer{host: makeHost(1), priority: PriorityBulk, size: testRate})
	for _, test := range []struct {
		hostIndex int
		priority  Priority
		expected  time.Duration
	}{
		{0, PriorityInteractive, computeSendTime(large.countWireBytes(), testRate)}, {0, PriorityReply, 0},
		{2, PriorityInteractive, nominalTransferTime}, {2, PriorityBulk, 2 * nominalTransferTime},
	} {
		if backlog := s.getBacklog(time.Unix(0, 0), testRate, makeHost(test.hostIndex), test.priority); backlog != test.expected {
			t.Errorf("%+v: backlog is %v", test, backlog)
		}
	}
}

func TestReplyBacklogCountsOneReplyOfEachOtherHost(t *testing.T) {
	var s scheduler
	replyBytes := transport.CountReplyBytes(maxShortReplySize)
	for hostIndex, replyCount := range []int{100, 1, 1} {
		for range replyCount {
			s.addTransfer(&transfer{host: makeHost(hostIndex), size: maxShortReplySize})
		}
	}
	for hostIndex, replyCount := range []int{102, 6, 6, 3} {
		backlog := s.getBacklog(time.Unix(0, 0), testRate, makeHost(hostIndex), PriorityReply)
		if expected := computeSendTime(replyCount*replyBytes, testRate); backlog != expected {
			t.Errorf("the backlog of host %d is %v, expected %v", hostIndex, backlog, expected)
		}
	}
	runScheduler(&s, time.Hour, func(batch, time.Duration) {})
	if replies := s.classes[PriorityReply]; replies.queuedBytes != 0 || replies.roundBytes != 0 {
		t.Errorf("the empty queue is %+v, expected no bytes", replies)
	}
}

// BenchmarkQueuedReply does the scheduler's work for one request while 1,500 hosts wait for a reply.
func BenchmarkQueuedReply(b *testing.B) {
	const hostCount = 1500
	var s scheduler
	for index := range hostCount {
		s.addTransfer(&transfer{host: makeHost(index), size: 2400})
	}
	for now, index := time.Unix(0, 0), hostCount; b.Loop(); now, index = now.Add(time.Second), index+1 {
		s.getBacklog(now, testRate, makeHost(index), PriorityReply)
		s.addTransfer(&transfer{host: makeHost(index), size: 2400})
		s.takeBatch(now, testRate)
	}
}
