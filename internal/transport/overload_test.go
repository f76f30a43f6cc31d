package transport_test

import (
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/testmesh"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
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

// countTimelyReplies sends requestCount pings, open loop, and counts the replies that take at most timeout.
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
		_, err := endpoint.StartMessage(peer, new(wire.Ping), 0, func([]byte) {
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
