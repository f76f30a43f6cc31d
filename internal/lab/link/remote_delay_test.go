package link

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

// pipeSocket is one end of a path without delay that keeps each write whole, as loopback does.
type pipeSocket struct {
	fakeSocket
	address    netip.AddrPort
	incoming   chan batch
	closed     chan struct{}
	other      *pipeSocket
	writeCount atomic.Int64
}

func newPipe() (first, second *pipeSocket) {
	newEnd := func(address netip.AddrPort) *pipeSocket {
		return &pipeSocket{address: address, incoming: make(chan batch, 1000), closed: make(chan struct{})}
	}
	first, second = newEnd(firstPeer), newEnd(secondPeer)
	first.other, second.other = second, first
	return first, second
}

func (s *pipeSocket) ReadSegments(buffer []byte) (int, int, netip.AddrPort, error) {
	select {
	case b := <-s.incoming:
		return copy(buffer, b.data), min(b.segmentSize, len(b.data)), s.other.address, nil
	case <-s.closed:
		return 0, 0, netip.AddrPort{}, net.ErrClosed
	}
}

func (s *pipeSocket) WriteSegments(data []byte, segmentSize int, _ netip.AddrPort) error {
	s.writeCount.Add(1)
	s.other.incoming <- batch{data: slices.Clone(data), segmentSize: segmentSize}
	return nil
}

func (*pipeSocket) GetReceiveDelay() time.Duration { return 0 }

func (s *pipeSocket) Close() error {
	close(s.closed)
	return nil
}

// arrival is one datagram that a client has read.
type arrival struct {
	checksum uint32
	elapsed  time.Duration
}

// sendRequest passes one datagram from client to node, and checks that node reads exactly that.
func sendRequest(t *testing.T, client, node transport.Socket) {
	request, buffer := []byte("request"), make([]byte, 100)
	if err := client.WriteSegments(request, transport.MaxDatagramSize, firstPeer); err != nil {
		t.Fatal(err)
	}
	if length, _, _, err := node.ReadSegments(buffer); err != nil || !slices.Equal(buffer[:length], request) {
		t.Fatalf("the node read %q, error %v; expected %q", buffer[:length], err, request)
	}
}

// recordDownload returns what a client reads of replyCount random writes, and the node's writes to its inner socket.
func recordDownload(
	t *testing.T, seed uint64, clientLink string, wrap func(*Link, transport.Socket) transport.Socket,
) (arrivals []arrival, writeCount int64) {
	nodeEnd, clientEnd := newPipe()
	node := New(netsim.MustParse("reference,queue=50ms,loss=2%"), seed).WrapSocket(nodeEnd)
	client := wrap(New(netsim.MustParse(clientLink+",loss=0,access-loss=0"), seed), clientEnd)
	sendRequest(t, client, node)
	startTime := time.Now()
	go func() {
		random := rand.NewChaCha8([32]byte{byte(seed)})
		for range replyCount {
			data := make([]byte, 2+2*(random.Uint64()%20_000))
			_, _ = random.Read(data)
			_ = node.WriteSegments(data, transport.MaxDatagramSize, secondPeer)
			time.Sleep(time.Duration(random.Uint64()%20) * time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		_ = client.Close()
	}()
	for buffer := make([]byte, 1<<16); ; {
		length, segmentSize, _, err := client.ReadSegments(buffer)
		if err != nil {
			time.Sleep(2 * LingerTime)
			return arrivals, nodeEnd.writeCount.Load()
		}
		for datagram := range slices.Chunk(buffer[:length], segmentSize) {
			arrivals = append(arrivals, arrival{crc32.ChecksumIEEE(datagram), time.Since(startTime)})
		}
	}
}

const (
	replyCount = 50
	// maxRounding covers the microseconds by which the delays of simultaneous runs differ.
	maxRounding = 5 * time.Microsecond
)

func TestReceiverAppliesTheSameDelaysAsSender(t *testing.T) {
	for _, clientLink := range []string{"reference", netsim.ClassWifi, netsim.ClassCellular} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprint(clientLink, seed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					expected, _ := recordDownload(t, seed, clientLink, (*Link).WrapSocket)
					arrivals, writeCount := recordDownload(t, seed, clientLink, (*Link).WrapClientSocket)
					if len(arrivals) != len(expected) || len(expected) < replyCount || writeCount > replyCount {
						t.Fatalf("%d datagrams in %d writes, expected %d in at most %d",
							len(arrivals), writeCount, len(expected), replyCount)
					}
					for index, actual := range arrivals {
						lateness := actual.elapsed - expected[index].elapsed
						if actual.checksum != expected[index].checksum || lateness < 0 || lateness > maxRounding {
							t.Fatalf("datagram %d is %+v, expected %+v", index, actual, expected[index])
						}
					}
				})
			})
		}
	}
}

func TestWriteWithoutOfferWithdrawsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := netsim.MustParse("rtt=80ms,uplink=20Mbit")
		nodeEnd, clientEnd := newPipe()
		node, client := New(config, 1).WrapSocket(nodeEnd), New(config, 1).WrapClientSocket(clientEnd)
		sendRequest(t, client, node)
		sendRequest(t, clientEnd, node)
		if err := node.WriteSegments([]byte("reply"), 5, secondPeer); err != nil || nodeEnd.writeCount.Load() != 0 {
			t.Errorf("%d writes before the delay, error %v", nodeEnd.writeCount.Load(), err)
		}
		_ = client.Close()
		time.Sleep(2 * LingerTime)
	})
}
