package transport_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/testmesh"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

func TestQuotaShares(t *testing.T) {
	for _, test := range []struct {
		addressFormat              string
		senderCount, expectedCount int
	}{
		{"203.0.113.1:%d", 200, 32},
		{"[2001:db8::%d]:1", 200, 32},
		{"203.0.113.%d:1", 200, 96},
		{"[2001:db8:0:%d::1]:1", 200, 96},
		{"127.0.0.1:%d", 1, 32},
		{"127.0.0.1:%d", 200, 96},
		{"127.0.0.%d:1", 200, 128},
		{"198.18.%d.1:1", 200, 128},
	} {
		quota := transport.NewQuota(128, 32)
		for range 2 { // The second iteration checks Release.
			var holders []netip.AddrPort
			for index := range test.senderCount {
				for from := netip.MustParseAddrPort(fmt.Sprintf(test.addressFormat, index+1)); quota.TryAcquire(from); {
					holders = append(holders, from)
				}
			}
			testmesh.RequireEqual(t, fmt.Sprintf("slot count of %+v", test), len(holders), test.expectedCount)
			for _, from := range holders {
				quota.Release(from)
			}
		}
	}
}

func TestExchangeRetriesAfterBusyReply(t *testing.T) {
	for busyDuration, expected := range map[time.Duration]error{time.Second: nil, time.Minute: transport.ErrBusy} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			start := time.Now()
			peer := mesh.StartPeer(testmesh.Script{OnRequest: func(request *transport.Request) {
				if time.Since(start) < busyDuration {
					request.ReplyBusy()
				} else {
					request.Reply(new(wire.Pong))
				}
			}})
			testmesh.RequireError(t, mesh.Requester.Endpoint.Exchange(t.Context(), peer.Contact, new(wire.Ping), new(wire.Pong)), expected)
			testmesh.RequireEqual(t, "malformed count", mesh.Requester.Counters.MalformedMessages.Load(), 0)
		})
	}
}

func TestExcessStreamsAndConnectionsGetBusyError(t *testing.T) {
	for name, test := range map[string]struct {
		socketCount, allowedCount int
		streamDuration            time.Duration
	}{
		"streams of a connection": {1, 32, time.Minute},
		"streams of a host":       {2, 32, time.Minute},
		"connections of a host":   {65, 64, 0},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			server := mesh.StartPeer(testmesh.Script{OnStream: func(_ wire.Request, stream transport.Stream) {
				_, _ = stream.Write([]byte{0, 0})
				time.Sleep(test.streamDuration)
			}})
			openStream := func(peer *testmesh.Peer) error {
				stream, err := peer.Streams.Open(t.Context(), server.Contact, new(wire.GetState))
				if err == nil {
					_, err = stream.Read(make([]byte, 1))
				}
				return err
			}
			var peers []*testmesh.Peer
			for range test.socketCount {
				peers = append(peers, mesh.StartPeerAt(netip.MustParseAddr("203.0.113.1"), testmesh.Script{}))
			}
			for index := range test.allowedCount {
				testmesh.RequireNoError(t, openStream(peers[index%len(peers)]))
			}
			testmesh.RequireError(t, openStream(peers[len(peers)-1]), transport.ErrBusy)
			testmesh.RequireNoError(t, openStream(mesh.Requester))
		})
	}
}
