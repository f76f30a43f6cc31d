package transport_test

import (
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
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

func TestQuotaOverflowGivesOneSlotToEachFurtherSubnet(t *testing.T) {
	quota := transport.NewQuotaWithOverflow(128, 32, 2)
	getAddress := func(subnetIndex, hostIndex int) netip.AddrPort {
		return netip.MustParseAddrPort(fmt.Sprintf("198.18.%d.%d:1", subnetIndex, hostIndex+1))
	}
	acquireSlots := func(subnetIndex int) (slotCount int) {
		for hostIndex := range 200 {
			for quota.TryAcquire(getAddress(subnetIndex, hostIndex)) {
				slotCount++
			}
		}
		return slotCount
	}
	for subnetIndex, expectedCount := range []int{96, 24, 6, 2, 1, 1, 0} {
		testmesh.RequireEqual(t, fmt.Sprintf("slot count of subnet %d", subnetIndex), acquireSlots(subnetIndex), expectedCount)
	}
	quota.Release(getAddress(0, 0))
	testmesh.RequireEqual(t, "new slots of the largest holder", acquireSlots(0), 0)
	testmesh.RequireEqual(t, "new slots of the refused subnet", acquireSlots(6), 1)
}

func TestFewSubnetsCannotTakeAllConnections(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		server := mesh.StartPeer(testmesh.Script{OnStream: func(_ wire.Request, stream transport.Stream) { _, _ = stream.Write([]byte{0, 0}) }})
		var connectionCount atomic.Int64
		for subnetIndex, socketCount := range []int{384, 96, 24, 6, 4} {
			// The batches fit the listener's accept queue, and all end within ConnectionIdleTimeout.
			for ; socketCount > 0; socketCount -= 24 {
				var dials sync.WaitGroup
				for hostIndex := range min(socketCount, 24) {
					peer := mesh.StartPeerAt(netip.MustParseAddr(fmt.Sprintf("198.18.%d.%d", subnetIndex, hostIndex+1)), testmesh.Script{})
					dials.Go(func() {
						if openAndReadStream(t, peer, server) == nil {
							connectionCount.Add(1)
						}
					})
				}
				dials.Wait()
			}
		}
		testmesh.RequireEqual(t, "connection count", connectionCount.Load(), 512)
		testmesh.RequireNoError(t, openAndReadStream(t, mesh.Requester, server))
	})
}

// openAndReadStream reads one byte of a new stream to server, and leaves the stream open.
func openAndReadStream(t *testing.T, peer, server *testmesh.Peer) error {
	stream, err := peer.Streams.Open(t.Context(), server.Contact, new(wire.GetState))
	if err == nil {
		_, err = stream.Read(make([]byte, 1))
	}
	return err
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
			var peers []*testmesh.Peer
			for range test.socketCount {
				peers = append(peers, mesh.StartPeerAt(netip.MustParseAddr("203.0.113.1"), testmesh.Script{}))
			}
			for index := range test.allowedCount {
				testmesh.RequireNoError(t, openAndReadStream(t, peers[index%len(peers)], server))
			}
			testmesh.RequireError(t, openAndReadStream(t, peers[len(peers)-1], server), transport.ErrBusy)
			testmesh.RequireNoError(t, openAndReadStream(t, mesh.Requester, server))
		})
	}
}
