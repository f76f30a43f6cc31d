//go:build unix

package test

import (
	"iter"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/network"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

// wakeupCounter counts the datagrams that follow a second without any.
type wakeupCounter struct{ lastTime, count atomic.Int64 }

func (c *wakeupCounter) observeDatagram() {
	if now := time.Now().UnixNano(); now-c.lastTime.Swap(now) > int64(time.Second) {
		c.count.Add(1)
	}
}

type wakeupSocket struct {
	client.Socket
	*wakeupCounter
}

func (s wakeupSocket) ReadSegments(buffer []byte) (length, segmentSize int, from netip.AddrPort, err error) {
	if length, segmentSize, from, err = s.Socket.ReadSegments(buffer); err == nil {
		s.observeDatagram()
	}
	return length, segmentSize, from, err
}

func (s wakeupSocket) WriteSegments(data []byte, segmentSize int, to netip.AddrPort) error {
	s.observeDatagram()
	return s.Socket.WriteSegments(data, segmentSize, to)
}

// BenchmarkFollowHead extrapolates a client's cost to a day. An iteration is one block, so run it with -benchtime 60x.
func BenchmarkFollowHead(b *testing.B) {
	mesh := harness.StartDevnet(b, strings.Fields("--nodes 40 --blocks 200 --block-size 3kB --finality-depth 75")...)
	config, err := network.Load(mesh.NetworkFile)
	requireNoError(b, err)
	var wakeups wakeupCounter
	reader, err := client.New(config, client.Options{WrapSocket: func(socket client.Socket) client.Socket { return wakeupSocket{socket, &wakeups} }})
	requireNoError(b, err)
	defer reader.Close()
	readHead, stop := iter.Pull2(reader.SubscribeHeads(b.Context()))
	defer stop()
	readNumber := func() uint64 {
		head, err, _ := readHead()
		requireNoError(b, err)
		return head.Number
	}
	readNumber()
	number, before := readNumber(), reader.GetStats()
	wakeups.count.Store(0)
	for b.Loop() {
		if number++; readNumber() != number {
			b.Fatalf("the next head is not block %d", number)
		}
	}
	after, dayCount := reader.GetStats(), b.Elapsed().Hours()/24
	b.ReportMetric(float64(after.SentBytes+after.ReceivedBytes-before.SentBytes-before.ReceivedBytes)/1e6/dayCount, "MB/day")
	b.ReportMetric(float64(wakeups.count.Load())/dayCount, "wakeups/day")
}
