package link

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

// pipeSocket is one end of a real network without delay or loss.
type pipeSocket struct {
	fakeSocket
	address        netip.AddrPort
	inbox, outbox  chan batch
	closed         chan struct{}
	datagramCount  int
	getTransitTime func() time.Duration
}

func newPipe() (first, second *pipeSocket) {
	const capacity = 4096
	first = &pipeSocket{address: firstPeer, inbox: make(chan batch, capacity), closed: make(chan struct{})}
	second = &pipeSocket{address: secondPeer, inbox: make(chan batch, capacity), closed: make(chan struct{})}
	first.outbox = second.inbox
	second.outbox = first.inbox
	return first, second
}

func (s *pipeSocket) WriteSegments(data []byte, segmentSize int, _ netip.AddrPort) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.datagramCount += (len(data) + segmentSize - 1) / segmentSize
	s.outbox <- batch{data: bytes.Clone(data), segmentSize: segmentSize, peer: s.address}
	return nil
}

func (s *pipeSocket) ReadSegments(buffer []byte) (int, int, netip.AddrPort, error) {
	select {
	case b := <-s.inbox:
		if s.getTransitTime != nil {
			time.Sleep(s.getTransitTime())
		}
		return copy(buffer, b.data), b.segmentSize, b.peer, nil
	case <-s.closed:
		return 0, 0, netip.AddrPort{}, net.ErrClosed
	}
}

func (*pipeSocket) GetReceiveDelay() time.Duration { return 0 }

func (s *pipeSocket) LocalAddress() netip.AddrPort { return s.address }

func (s *pipeSocket) Close() error {
	close(s.closed)
	return nil
}

type arrival struct {
	datagram string
	time     time.Duration
}

// recordDownload returns what a client receives of 40 batches from a node, and the node's real datagrams.
func recordDownload(t *testing.T, nodeLink, clientLink string, getTransitTime func() time.Duration) (
	arrivals []arrival, datagramCount int,
) {
	const segmentSize = 1200
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		nodeEnd, clientEnd := newPipe()
		clientEnd.getTransitTime = getTransitTime
		node := New(netsim.MustParse(nodeLink), 1).WrapSocket(nodeEnd)
		client := New(netsim.MustParse(clientLink), 2).WrapSocket(clientEnd).(*duplexSocket)
		client.acceptsDelays = true
		_ = client.WriteSegments([]byte("request"), len("request"), firstPeer)
		buffer := make([]byte, 1<<16)
		if length, _, _, err := node.ReadSegments(buffer); err != nil || string(buffer[:length]) != "request" {
			t.Fatalf("the node read %q, error %v", buffer[:length], err)
		}
		go func() {
			random := rand.New(rand.NewPCG(3, 0))
			for batchIndex := range 40 {
				var data []byte
				for index := range 1 + random.IntN(20) {
					data = fmt.Appendf(data, "%*d", segmentSize, 100*batchIndex+index)
				}
				_ = node.WriteSegments(append(data, "end"...), segmentSize, secondPeer)
				time.Sleep(time.Duration(random.IntN(8)) * time.Millisecond)
			}
			time.Sleep(time.Minute)
			_, _ = client.Close(), node.Close()
		}()
		for {
			length, size, _, err := client.ReadSegments(buffer)
			if err != nil {
				break
			}
			for datagram := range slices.Chunk(buffer[:length], size) {
				arrivals = append(arrivals, arrival{string(bytes.TrimSpace(datagram)), time.Since(start)})
			}
		}
		time.Sleep(2 * LingerTime)
		datagramCount = nodeEnd.datagramCount
	})
	return arrivals, datagramCount
}

const (
	lossyNodeLink = "rtt=30ms,jitter=10ms,loss=3%,uplink=20Mbit,queue=50ms,mtu=1280"
	withEnvelopes = ",envelopes=true"
)

func TestEnvelopesChangeNoArrival(t *testing.T) {
	for _, clientLink := range []string{"wifi,loss=0", "cellular,loss=0,queue=50ms"} {
		expected, plainCount := recordDownload(t, lossyNodeLink, clientLink, nil)
		actual, envelopeCount := recordDownload(t, lossyNodeLink+withEnvelopes, clientLink+withEnvelopes, nil)
		if envelopeCount != 40 || plainCount < 200 || len(expected) < 100 {
			t.Errorf("%s: %d envelopes for %d datagrams, of which %d arrived",
				clientLink, envelopeCount, plainCount, len(expected))
		}
		if !slices.EqualFunc(actual, expected, func(a, b arrival) bool {
			return a.datagram == b.datagram && (a.time-b.time).Abs() <= time.Microsecond
		}) {
			t.Errorf("%s: arrivals are %v, expected %v", clientLink, actual, expected)
		}
	}
}

func TestUnequalTransitOfEnvelopesReordersNothing(t *testing.T) {
	const nodeLink, clientLink = "rtt=80ms,jitter=40ms", "access-rtt=10ms"
	random := rand.New(rand.NewPCG(4, 0))
	getTransitTime := func() time.Duration { return time.Duration(random.IntN(500)) * time.Microsecond }
	expected, _ := recordDownload(t, nodeLink+",uplink=1Gbit", clientLink, nil)
	actual, _ := recordDownload(t, nodeLink+",uplink=1Gbit"+withEnvelopes, clientLink+withEnvelopes, getTransitTime)
	if !slices.EqualFunc(actual, expected, func(a, b arrival) bool { return a.datagram == b.datagram }) {
		t.Errorf("arrivals are %v, expected the order of %v", actual, expected)
	}
}

func TestPeerWithoutEnvelopesGetsPlainDatagrams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodeEnd, tool := newPipe()
		node := New(netsim.MustParse("reference"+withEnvelopes), 1).WrapSocket(nodeEnd)
		buffer := make([]byte, 1<<16)
		_ = tool.WriteSegments([]byte("ab"), 1, firstPeer)
		length, size, _, err := node.ReadSegments(buffer)
		if err != nil || string(buffer[:length]) != "ab" || size != 1 {
			t.Errorf("the node read %q in segments of %d, error %v", buffer[:length], size, err)
		}
		_ = node.WriteSegments([]byte("cde"), 2, secondPeer)
		length, size, _, err = tool.ReadSegments(buffer)
		if err != nil || string(buffer[:length]) != "cde" || size != 2 {
			t.Errorf("the peer read %q in segments of %d, error %v", buffer[:length], size, err)
		}
	})
}

func TestEnvelopesThatReceiveOffloadHasJoinedAreSeparated(t *testing.T) {
	nodeEnd, peer := newPipe()
	node := New(netsim.MustParse("reference"+withEnvelopes), 1).WrapSocket(nodeEnd)
	contents := []string{"abc", "def", "g"}
	var joined []byte
	for _, content := range contents {
		joined = append(joined, appendEnvelopeEnd([]byte(content), 2, 0, false)...)
	}
	_ = peer.WriteSegments(joined, len("abc")+envelopeFieldSize+len(envelopeMagic), firstPeer)
	buffer := make([]byte, 1<<16)
	for _, expected := range contents {
		length, size, _, err := node.ReadSegments(buffer)
		if err != nil || string(buffer[:length]) != expected || size != 2 {
			t.Errorf("read %q in segments of %d, error %v; expected %q", buffer[:length], size, err, expected)
		}
	}
}

func FuzzParseEnvelope(f *testing.F) {
	f.Add(appendEnvelopeEnd([]byte("abc"), 2, 0, true))
	f.Add(appendEnvelopeEnd(appendDelay(appendDelay([]byte("abc"), time.Second, true), 0, false), 2, 2, false))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		parsed, isEnvelope := parseEnvelope(datagram)
		if !isEnvelope || len(parsed.delays) == 0 {
			return
		}
		for range slices.Chunk(parsed.packets, parsed.segmentSize) {
			parsed.takeDelay()
		}
		if len(parsed.delays) != 0 {
			t.Errorf("%d bytes of delays belong to no packet", len(parsed.delays))
		}
	})
}
