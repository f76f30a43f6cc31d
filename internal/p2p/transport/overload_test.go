package transport_test

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

const serviceTime = 5 * time.Millisecond

// startSlowPeer returns a peer whose read goroutine spends serviceTime on a request, and stallTime on a FindNodes.
func startSlowPeer(mesh *testmesh.Mesh, stallTime time.Duration) *testmesh.Peer {
	return mesh.StartPeer(testmesh.Script{OnRequest: func(request *transport.Request) {
		if _, isStalling := request.Message.(*wire.FindNodes); isStalling {
			time.Sleep(stallTime)
		} else {
			time.Sleep(serviceTime)
		}
		request.Reply(new(wire.Pong))
	}})
}

// countTimelyReplies sends requestCount requests, open loop, and counts the replies that take at most timeout.
func countTimelyReplies(t *testing.T, mesh *testmesh.Mesh, peer wire.Contact, requestCount int, interval, timeout time.Duration, usesNewSessions bool) int {
	endpoint := transport.NewEndpoint(mesh.OpenSocket(mesh.AllocateHost()), mesh.Config.ID, new(transport.Counters))
	defer endpoint.Close()
	replies := make(chan struct{}, requestCount)
	for range requestCount {
		if usesNewSessions {
			endpoint = transport.NewEndpoint(mesh.OpenSocket(mesh.AllocateHost()), mesh.Config.ID, new(transport.Counters))
			defer endpoint.Close()
		}
		start := time.Now()
		_, err := endpoint.StartMessage(peer, new(wire.GetState), 0, func([]byte) {
			if time.Since(start) <= timeout {
				replies <- struct{}{}
			}
		})
		testmesh.RequireNoError(t, err)
		time.Sleep(interval)
	}
	time.Sleep(timeout)
	return len(replies)
}

func TestOverloadedNodeAnswersInTimeAtFullRate(t *testing.T) {
	const capacity = 600 // Requests in 3 s.
	for _, usesNewSessions := range []bool{false, true} {
		for _, loadFactor := range []int{2, 5} {
			testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
				peer := startSlowPeer(mesh, 0)
				count := countTimelyReplies(t, mesh, peer.Contact, loadFactor*capacity, serviceTime/time.Duration(loadFactor), 60*time.Millisecond, usesNewSessions)
				if count < capacity*95/100 {
					t.Errorf("load factor %d, usesNewSessions=%t: %d timely replies, expected 95%% of %d", loadFactor, usesNewSessions, count, capacity)
				}
				time.Sleep(time.Minute)
			})
		}
	}
}

func TestEstablishedSessionsGoFirstButLeaveRoomForHandshakes(t *testing.T) {
	for _, floodUsesNewSessions := range []bool{false, true} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			peer := startSlowPeer(mesh, 0)
			var flood sync.WaitGroup
			flood.Go(func() {
				time.Sleep(serviceTime)
				countTimelyReplies(t, mesh, peer.Contact, 2000, serviceTime/5, time.Minute, floodUsesNewSessions)
			})
			requestCount := 10
			if floodUsesNewSessions {
				requestCount = 200
			}
			count := countTimelyReplies(t, mesh, peer.Contact, requestCount, 2*time.Second/time.Duration(requestCount), 120*time.Millisecond, !floodUsesNewSessions)
			flood.Wait()
			testmesh.RequireEqual(t, "timely replies beside a flood", count, requestCount)
		})
	}
}

func TestRequestsSurviveSchedulingDelayButNotPause(t *testing.T) {
	for stallTime, expectedCount := range map[time.Duration]int{300 * time.Millisecond: 15, 5 * time.Second: 0} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			peer := startSlowPeer(mesh, stallTime)
			_, err := mesh.Requester.Endpoint.Start(peer.Contact, new(wire.FindNodes), 0, func(transport.Fragment) {})
			testmesh.RequireNoError(t, err)
			time.Sleep(serviceTime)
			testmesh.RequireEqual(t, "replies to the delayed requests", countTimelyReplies(t, mesh, peer.Contact, 15, 0, stallTime+time.Second/2, true), expectedCount)
			if lateness := peer.Endpoint.GetLateness(); lateness < stallTime-serviceTime {
				t.Errorf("lateness is %v after a stall of %v", lateness, stallTime)
			}
			testmesh.RequireEqual(t, "replies to later requests", countTimelyReplies(t, mesh, peer.Contact, 15, serviceTime, 3*time.Second, true), 15)
			testmesh.RequireEqual(t, "later lateness", peer.Endpoint.GetLateness(), 0)
		})
	}
}

func TestOverloadedNodeAnswersEveryPing(t *testing.T) {
	for _, floodUsesNewSessions := range []bool{false, true} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			peer := startSlowPeer(mesh, 0)
			var flood sync.WaitGroup
			defer flood.Wait()
			flood.Go(func() {
				countTimelyReplies(t, mesh, peer.Contact, 2000, serviceTime/5, time.Minute, floodUsesNewSessions)
			})
			for range 20 {
				time.Sleep(50 * time.Millisecond)
				start := time.Now()
				testmesh.RequireNoError(t, mesh.StartPeer(testmesh.Script{}).Endpoint.Exchange(t.Context(), peer.Contact, new(wire.Ping), new(wire.Pong)))
				if delay := time.Since(start); delay > 120*time.Millisecond {
					t.Fatalf("a ping from a new session took %v", delay)
				}
			}
		})
	}
}

func TestCrowdBehindOneAddressTakesOnlyItsShareFromOthers(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		// Per second, the peer serves 1,000 requests, the crowd sends 2,000, and the others 500.
		const intervalCount, interval = 1000, 2 * time.Millisecond
		peer := mesh.StartPeer(testmesh.Script{})
		peer.Stop()
		server := transport.NewEndpoint(mesh.OpenSocket(peer.Address.Addr()), mesh.Config.ID, new(transport.Counters))
		defer server.Close()
		testmesh.RequireNoError(t, server.Serve(peer.PrivateKey, transport.NewAddressLimiter(5000, 5000, false), testmesh.Script{OnRequest: func(request *transport.Request) {
			time.Sleep(time.Millisecond)
			request.Reply(new(wire.Pong))
		}}))
		crowd, others := mesh.StartPeerAt(netip.MustParseAddr("203.0.113.1"), testmesh.Script{}), mesh.Requester
		sendLoad := func() map[*testmesh.Peer]*atomic.Int64 {
			replyCounts := map[*testmesh.Peer]*atomic.Int64{crowd: {}, others: {}}
			for range intervalCount {
				for _, sender := range []*testmesh.Peer{crowd, crowd, others, crowd, crowd} {
					_, err := sender.Endpoint.StartMessage(peer.Contact, new(wire.GetState), 0, func([]byte) { replyCounts[sender].Add(1) })
					testmesh.RequireNoError(t, err)
				}
				time.Sleep(interval)
			}
			return replyCounts
		}
		sendLoad() // The crowd spends its burst.
		replyCounts := sendLoad()
		time.Sleep(time.Second)
		testmesh.RequireEqual(t, "replies to others", replyCounts[others].Load(), intervalCount)
		if count := replyCounts[crowd].Load(); count < intervalCount*95/100 {
			t.Errorf("the crowd got %d replies, expected the free capacity of %d", count, intervalCount)
		}
	})
}
