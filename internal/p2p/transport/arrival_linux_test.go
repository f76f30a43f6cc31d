package transport

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestBlockedReaderKeepsArrivalTimesAndDropsStaleRequests(t *testing.T) {
	for name, wrap := range map[string]func(*portableSocket) Socket{
		"kernel":   func(socket *portableSocket) Socket { return newPlatformSocket(socket) },
		"portable": func(socket *portableSocket) Socket { return socket },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:0")))
			if err != nil {
				t.Fatal(err)
			}
			endpoint := NewEndpoint(wrap(&portableSocket{UDPConn: conn}), ledger.Hash{}, new(Counters))
			defer endpoint.Close()
			self, unblockTimes, arrivalTimes := wire.NewContact(testContact.PublicKey, endpoint.LocalAddress()), make(chan time.Time, 1), make(chan time.Time, 2)
			sendRequest := func(request wire.Request) {
				_, _ = endpoint.Start(self, request, 0, func(fragment Fragment) { arrivalTimes <- fragment.ArrivalTime })
			}
			_ = endpoint.Serve(testKey, NewAddressLimiter(0, 0, false), requestHandler(func(request *Request) {
				switch request.Message.(type) {
				case *wire.FindNodes:
					time.Sleep(maxRequestAge) // The kernel enables timestamps asynchronously.
					sendRequest(new(wire.Get))
					request.Reply(new(wire.Nodes))
					time.Sleep(2 * maxRequestAge)
					unblockTimes <- time.Now()
				case *wire.Get:
					t.Error("the stale request was served")
				default:
					request.Reply(new(wire.Pong))
				}
			}))
			sendRequest(new(wire.FindNodes))
			if wait := (<-unblockTimes).Sub(<-arrivalTimes); wait < maxRequestAge {
				t.Errorf("the reply arrived %v before the reader resumed, expected about %v", wait, 2*maxRequestAge)
			}
			sendRequest(new(wire.Ping))
			<-arrivalTimes
		})
	}
}
