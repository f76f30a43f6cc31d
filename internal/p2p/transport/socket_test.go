package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/ledger"
)

func openLoopbackSocket(t *testing.T, hasOffload bool) Socket {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetReadBuffer(socketBufferSize)
	if hasOffload {
		return newPlatformSocket(&portableSocket{UDPConn: conn})
	}
	return &portableSocket{UDPConn: conn}
}

// On Linux, this covers each combination of GSO and GRO.
func TestSocketsPreserveDatagramBoundaries(t *testing.T) {
	data, buffer := make([]byte, maxBatchFragments*MaxDatagramSize), make([]byte, batchBufferSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, offload := range []struct{ hasGSO, hasGRO bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		sender, receiver := openLoopbackSocket(t, offload.hasGSO), openLoopbackSocket(t, offload.hasGRO)
		for _, size := range []int{len(data), 1, MaxDatagramSize + 1, MaxDatagramSize} {
			if err := sender.WriteSegments(data[:size], MaxDatagramSize, receiver.LocalAddress()); err != nil {
				t.Fatal(err)
			}
			var datagrams [][]byte
			for remaining := size; remaining > 0; {
				length, segmentSize, from, err := receiver.ReadSegments(buffer)
				if err != nil || from != sender.LocalAddress() {
					t.Fatalf("read from %v with error %v, expected %v", from, err, sender.LocalAddress())
				}
				datagrams, remaining = slices.AppendSeq(datagrams, slices.Chunk(bytes.Clone(buffer[:length]), segmentSize)), remaining-length
			}
			if !slices.EqualFunc(datagrams, slices.Collect(slices.Chunk(data[:size], MaxDatagramSize)), bytes.Equal) {
				t.Errorf("%+v: the datagrams of a %d-byte write changed", offload, size)
			}
		}
		_ = receiver.Close()
		if _, _, _, err := receiver.ReadSegments(buffer); !errors.Is(err, net.ErrClosed) {
			t.Errorf("error after Close is %v, expected net.ErrClosed", err)
		}
	}
}

func TestCoalescerPreservesOrderAndBoundaries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, random := new(recordingSocket), rand.New(rand.NewPCG(1, 1))
		conn := NewEndpoint(socket, ledger.Hash{}, new(Counters)).OpenQUICConn().(*quicPacketConn)
		var expected [][]byte
		for index := range 1000 {
			packet := binary.BigEndian.AppendUint16(make([]byte, MaxDatagramSize-2), uint16(index))
			if random.IntN(40) == 0 {
				packet = packet[1+random.IntN(1000):]
			}
			conn.sendPacket(packet, testContact.Address)
			expected = append(expected, packet)
			if len(packet) < MaxDatagramSize && len(socket.datagrams) != len(expected) {
				t.Fatalf("short packet %d was delayed", index)
			}
		}
		time.Sleep(2 * coalesceDelay)
		conn.mutex.Lock()
		defer conn.mutex.Unlock()
		if !slices.EqualFunc(socket.datagrams, expected, bytes.Equal) {
			t.Fatalf("the %d datagrams differ from the %d packets", len(socket.datagrams), len(expected))
		}
	})
}

func TestSocketReportsSourceInEachAddressFamily(t *testing.T) {
	for _, bindAddress := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(bindAddress, func(t *testing.T) {
			server, err := OpenSocket(netip.MustParseAddrPort(bindAddress), nil)
			if err != nil {
				t.Skipf("the host lacks this loopback address: %v", err)
			}
			defer server.Close()
			dualStack, err := OpenSocket(netip.AddrPort{}, nil)
			if err != nil {
				t.Fatal(err)
			}
			defer dualStack.Close()
			sender, receiver, to := dualStack, server, server.LocalAddress()
			for range 2 {
				if err := sender.WriteSegments([]byte{1}, 1, to); err != nil {
					t.Fatal(err)
				}
				_, _, from, err := receiver.ReadSegments(make([]byte, 1))
				if expected := netip.AddrPortFrom(to.Addr(), sender.LocalAddress().Port()); err != nil || from != expected {
					t.Fatalf("read from %v with error %v, expected %v", from, err, expected)
				}
				sender, receiver, to = receiver, sender, from
			}
		})
	}
}
