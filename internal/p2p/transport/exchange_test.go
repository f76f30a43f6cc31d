package transport_test

import (
	"bytes"
	"encoding/json"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestTokenSavesRoundTripUntilItIsInvalid(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		expected := &wire.State{Delta: bytes.Repeat([]byte("delta"), 4000)}
		peer := mesh.StartPeer(testmesh.NewReplyScript(expected))
		countRoundTrips := func() int {
			start, reply := time.Now(), new(wire.State)
			testmesh.RequireNoError(t, mesh.Requester.Endpoint.Exchange(t.Context(), peer.Contact, new(wire.GetState), reply))
			testmesh.RequireEqual(t, "reply", reply, expected)
			return int(time.Since(start) / testmesh.RoundTrip)
		}
		testmesh.RequireEqual(t, "round trip count without a token", countRoundTrips(), 2)
		time.Sleep(31 * time.Minute)
		testmesh.RequireEqual(t, "round trip count in the next token period", countRoundTrips(), 1)
		time.Sleep(time.Hour)
		testmesh.RequireEqual(t, "round trip count with an expired token", countRoundTrips(), 2)
		peer.Stop()
		mesh.StartPeerAt(peer.Address.Addr(), testmesh.NewReplyScript(expected))
		testmesh.RequireEqual(t, "round trip count after a restart", countRoundTrips(), 2)
	})
}

func TestTokenOutlivesSocketAndRestart(t *testing.T) {
	// The second size leaves no room for the token in the last fragment.
	for _, firstReplySize := range []int{10, transport.FragmentSize - 10} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			reply := &wire.State{Delta: make([]byte, firstReplySize)}
			peer, host := mesh.StartPeer(testmesh.NewReplyScript(reply)), mesh.AllocateHost()
			countRoundTrips := func(host netip.Addr, sessions *transport.Sessions) int {
				// The earlier sockets stay open, so each has another port.
				endpoint := transport.NewEndpoint(mesh.OpenSocket(host), mesh.Config.ID, new(transport.Counters))
				t.Cleanup(func() { _ = endpoint.Close() })
				endpoint.SetSessions(sessions)
				start, replied := time.Now(), make(chan struct{})
				call, err := endpoint.StartMessage(peer.Contact, new(wire.GetState), 2*transport.FragmentSize, func([]byte) { close(replied) })
				testmesh.RequireNoError(t, err)
				defer call.Close()
				<-replied
				testmesh.RequireEqual(t, "HasToken", endpoint.HasToken(peer.Contact), true)
				return int(time.Since(start) / testmesh.RoundTrip)
			}
			var sessions, restored transport.Sessions
			testmesh.RequireEqual(t, "round trip count of a short reply", countRoundTrips(host, &sessions), 1)
			reply.Delta = make([]byte, 20_000)
			stored, err := json.Marshal(append(sessions.ExportTokens(), transport.SavedToken{Token: []byte("malformed")}))
			testmesh.RequireNoError(t, err)
			testmesh.RequireEqual(t, "round trip count on a new socket", countRoundTrips(host, &sessions), 1)
			var saved []transport.SavedToken
			testmesh.RequireNoError(t, json.Unmarshal(stored, &saved))
			restored.ImportTokens(saved)
			testmesh.RequireEqual(t, "round trip count after a restart", countRoundTrips(host, &restored), 1)
			testmesh.RequireEqual(t, "round trip count from another address", countRoundTrips(mesh.AllocateHost(), &restored), 2)
		})
	}
}

func TestReplayedRequestIsNotAmplifiedAndReusesNoNonce(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		script := testmesh.NewReplyScript(&wire.State{Delta: make([]byte, 10_000)})
		peer := mesh.StartPeer(script)
		datagrams := mesh.CaptureDatagrams(func() {
			testmesh.RequireNoError(t, mesh.Requester.Endpoint.Exchange(t.Context(), peer.Contact, new(wire.GetState), new(wire.State)))
		})
		validated := datagrams[2]
		replayFrom := func(source netip.AddrPort) int {
			replayed := mesh.CaptureDatagrams(func() {
				mesh.SendDatagram(testmesh.Datagram{From: source, To: peer.Address, Data: validated.Data})
				time.Sleep(time.Second)
			})
			datagrams = append(datagrams, replayed...)
			return testmesh.CountBytesTo(replayed, source)
		}
		for _, source := range []netip.AddrPort{validated.From, netip.AddrPortFrom(validated.From.Addr(), 1), netip.AddrPortFrom(mesh.AllocateHost(), validated.From.Port())} {
			if replySize := replayFrom(source); replySize > 3*len(validated.Data) {
				t.Errorf("replay from %v of a request from %v caused %d reply bytes", source, validated.From, replySize)
			}
		}
		peer.Stop()
		mesh.StartPeerAt(peer.Address.Addr(), script)
		replayFrom(validated.From)
		isUsed := map[string]bool{}
		for _, datagram := range datagrams {
			if nonce := string(datagram.Data[5:13]); datagram.From == peer.Address {
				testmesh.RequireEqual(t, "nonce reuse", isUsed[nonce], false)
				isUsed[nonce] = true
			}
		}
	})
}

func TestOtherNetworkOrKeyGetsNoAnswer(t *testing.T) {
	for name, mutate := range map[string]func(*testmesh.Mesh, *wire.Contact){
		"network prefix": func(mesh *testmesh.Mesh, _ *wire.Contact) { mesh.Config.ID[0]++ },
		"network suffix": func(mesh *testmesh.Mesh, _ *wire.Contact) { mesh.Config.ID[31]++ },
		"node key":       func(mesh *testmesh.Mesh, contact *wire.Contact) { contact.PublicKey = mesh.Requester.PublicKey },
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			peer := mesh.StartPeer(testmesh.NewReplyScript(new(wire.Pong)))
			contact := peer.Contact
			mutate(mesh, &contact)
			requester := mesh.StartPeer(testmesh.Script{})
			testmesh.RequireError(t, requester.Endpoint.Exchange(t.Context(), contact, new(wire.Ping), new(wire.Pong)), transport.ErrTimeout)
			testmesh.RequireEqual(t, "malformed count", peer.Counters.MalformedMessages.Load(), requester.Counters.SentRequests.Load())
			if _, err := requester.Streams.Open(t.Context(), contact, new(wire.GetState)); err == nil {
				t.Error("the QUIC handshake succeeded")
			}
			testmesh.RequireEqual(t, "request count", peer.Counters.ReceivedRequests.Load(), 0)
		})
	}
}

func TestExchangeReportsSendErrorAsLocal(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		peer := mesh.StartPeer(testmesh.NewReplyScript(new(wire.Pong)))
		mesh.Requester.Stop()
		testmesh.RequireError(t, mesh.Requester.Endpoint.Exchange(t.Context(), peer.Contact, new(wire.Ping), new(wire.Pong)), transport.ErrLocalNetwork)
	})
}

func TestOversizedMessagesAreCounted(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		peer := mesh.StartPeer(testmesh.Script{})
		for _, firstByte := range []byte{4, 5, 0x40} { // A request, a reply and a QUIC packet.
			mesh.SendDatagram(testmesh.Datagram{From: mesh.Requester.Address, To: peer.Address, Data: bytes.Repeat([]byte{firstByte}, 2000)})
		}
		oversized := &wire.Challenge{IDs: make([]content.ID, 1000)}
		if _, err := mesh.Requester.Endpoint.Start(peer.Contact, oversized, 0, nil); err == nil {
			t.Error("Start accepted a request larger than a datagram")
		}
		_, _ = mesh.Requester.Streams.Open(t.Context(), peer.Contact, oversized) // The peer may reset the stream during the write.
		time.Sleep(time.Second)
		testmesh.RequireEqual(t, "malformed count", peer.Counters.MalformedMessages.Load(), 4)
		testmesh.RequireEqual(t, "request count", peer.Counters.ReceivedRequests.Load(), 0)
	})
}

func TestLargestMessagesSurviveLoss(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		contact := wire.NewContact([32]byte{1}, netip.MustParseAddrPort("[2001:db8::1]:9000"))
		expected := &wire.Nodes{Contacts: slices.Repeat([]wire.Contact{contact}, wire.MaxNodeCount)}
		peer, datagramCount := mesh.StartPeer(testmesh.NewReplyScript(expected)), 0
		mesh.SetFilter(func(datagram testmesh.Datagram) bool {
			datagramCount++
			return datagramCount != 1 && datagramCount != 8 && len(datagram.Data) <= transport.MaxDatagramSize
		})
		for _, request := range []wire.Request{
			&wire.Inventory{Positions: slices.Repeat([]uint64{math.MaxUint64}, wire.MaxInventoryCount), Since: &wire.ChangeCursor{LogID: math.MaxUint32, Count: math.MaxUint64}},
			&wire.Challenge{IDs: make([]content.ID, wire.MaxChallengeCount)},
		} {
			reply := new(wire.Nodes)
			testmesh.RequireNoError(t, mesh.Requester.Endpoint.Exchange(t.Context(), peer.Contact, request, reply))
			testmesh.RequireEqual(t, "reply", reply, expected)
		}
	})
}

func TestRateLimitAppliesPerPublicHost(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const requestCount = testmesh.PeerRequestBurst + 5
		peer := mesh.StartPeer(testmesh.Script{})
		for _, test := range []struct {
			host         string
			droppedCount uint64
		}{{"203.0.113.1", 5}, {"203.0.113.1", requestCount}, {"203.0.113.2", 5}, {"2001:db8::1", 5}, {"2001:db8::2", requestCount}, {"192.168.0.1", 0}} {
			requester := mesh.StartPeerAt(netip.MustParseAddr(test.host), testmesh.Script{})
			for range requestCount {
				_, err := requester.Endpoint.Start(peer.Contact, new(wire.Ping), 0, nil)
				testmesh.RequireNoError(t, err)
			}
			time.Sleep(time.Second)
			testmesh.RequireEqual(t, "dropped count of "+test.host, peer.Counters.DroppedRequests.Swap(0), test.droppedCount)
		}
	})
}

func TestBothSidesCountRequestsByTypeAndCause(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		peer, datagramCount := mesh.StartPeer(testmesh.NewReplyScript(&wire.State{Delta: make([]byte, 5000)})), 0
		mesh.SetFilter(func(testmesh.Datagram) bool {
			datagramCount++
			return datagramCount > 1
		})
		testmesh.RequireNoError(t, mesh.Requester.Endpoint.WithCause(transport.CauseHedge).Exchange(t.Context(), peer.Contact, new(wire.GetState), new(wire.State)))
		for direction, counters := range map[string]*transport.Counters{"sent": mesh.Requester.Endpoint.Counters(), "received": peer.Endpoint.Counters()} {
			expected := make(map[transport.RequestLabels]uint64)
			for _, cause := range []transport.Cause{transport.CauseHedge, transport.CauseRetry, transport.CauseValidation} {
				if cause != transport.CauseHedge || direction == "sent" {
					expected[transport.RequestLabels{Direction: direction, Type: "GetState", Cause: cause}] = 1
				}
			}
			testmesh.RequireEqual(t, direction+" requests", counters.GetRequestCounts(), expected)
		}
	})
}
