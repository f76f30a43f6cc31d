package link

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

func startEchoServer(t *testing.T, config netsim.Config) netip.AddrPort {
	server, err := transport.OpenSocket(netip.MustParseAddrPort("127.0.0.1:0"), New(config, 1).WrapSocket)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	go func() {
		for buffer := make([]byte, 1<<16); ; {
			length, segmentSize, from, err := server.ReadSegments(buffer)
			if err != nil {
				return
			}
			_ = server.WriteSegments(buffer[:length], segmentSize, from)
		}
	}()
	return server.LocalAddress()
}

func TestDriverDeliversToEachClientAndNeverEarly(t *testing.T) {
	drivers, err := NewDrivers(1)
	if err != nil {
		t.Fatal(err)
	}
	var clients sync.WaitGroup
	for _, path := range []string{"rtt=6ms", "rtt=6ms" + withEnvelopes} {
		server := startEchoServer(t, netsim.MustParse(path))
		// The first access network is too short for polling.
		for _, accessRTT := range []time.Duration{2 * time.Millisecond, 10 * time.Millisecond, 30 * time.Millisecond} {
			config := netsim.MustParse(path)
			config.AccessRTT = accessRTT
			clients.Go(func() { checkEchoes(t, drivers.NewLink(config, 1), server) })
		}
	}
	clients.Wait()
}

func checkEchoes(t *testing.T, link *Link, server netip.AddrPort) {
	socket, err := link.OpenSocket(netip.MustParseAddr("127.0.0.2"), nil)
	if err != nil {
		t.Error(err)
		return
	}
	buffer := make([]byte, 1<<16)
	for index := range 5 {
		message := fmt.Sprint(link.config, index)
		sendTime := time.Now()
		_ = socket.WriteSegments([]byte(message), len(message), server)
		length, _, from, err := socket.ReadSegments(buffer)
		roundTrip := time.Since(sendTime)
		if err != nil || from != server || string(buffer[:length]) != message ||
			roundTrip < link.config.RTT+link.config.AccessRTT {
			t.Errorf("read %q from %s after %s, error %v; expected %q", buffer[:length], from, roundTrip, err, message)
		}
	}
	_ = socket.Close()
	if _, _, _, err := socket.ReadSegments(buffer); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a read after Close returned %v", err)
	}
}
