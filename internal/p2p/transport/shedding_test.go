package transport_test

import (
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// requestLoad sends requests open loop, and counts what they get.
type requestLoad struct {
	requester                transport.Requester
	interval                 time.Duration
	sentCount                int
	replyCount, refusalCount atomic.Int64
	maxRatio                 atomic.Int64
}

func newLoad(mesh *testmesh.Mesh, interval time.Duration) *requestLoad {
	return &requestLoad{requester: mesh.StartPeer(testmesh.Script{}).Endpoint.Requester, interval: interval}
}

func newInitialLoad(mesh *testmesh.Mesh, interval, age time.Duration) *requestLoad {
	load := newLoad(mesh, interval)
	load.requester = load.requester.AsInitial(age)
	return load
}

// runLoads sends all loads to peer for warmUp and then for duration, and counts only the requests of the latter.
func runLoads(t *testing.T, peer wire.Contact, warmUp, duration time.Duration, loads ...*requestLoad) {
	var senders sync.WaitGroup
	startTime := time.Now().Add(warmUp)
	for _, load := range loads {
		senders.Go(func() {
			for ; time.Since(startTime) < duration; time.Sleep(load.interval) {
				onFragment := func(transport.Fragment) {}
				if !time.Now().Before(startTime) {
					load.sentCount++
					onFragment = load.countFragment
				}
				if _, err := load.requester.Start(peer, new(wire.GetState), 0, onFragment); err != nil {
					t.Error(err)
				}
			}
		})
	}
	senders.Wait()
	time.Sleep(time.Second)
}

func (l *requestLoad) countFragment(fragment transport.Fragment) {
	if !fragment.IsRefusal() {
		l.replyCount.Add(1)
		return
	}
	l.refusalCount.Add(1)
	l.maxRatio.Store(max(l.maxRatio.Load(), int64(fragment.GetOverloadRatio())))
}

func TestOverloadedNodeShedsOnlyInitialRequestsAndTheOldestFirst(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const duration = 4 * time.Second
		peer := startSlowPeer(mesh, 0)
		admitted := newLoad(mesh, 2*serviceTime)
		fresh := newInitialLoad(mesh, serviceTime/4, 0)
		old := newInitialLoad(mesh, serviceTime/4, 4*time.Second)
		runLoads(t, peer.Contact, 4*time.Second, duration, admitted, fresh, old)
		testmesh.RequireEqual(t, "replies to admitted jobs", int(admitted.replyCount.Load()), admitted.sentCount)
		freeCount := int64(duration/serviceTime) - int64(admitted.sentCount)
		if count := fresh.replyCount.Load(); count < freeCount*8/10 || old.replyCount.Load() > count/20 {
			t.Errorf("new jobs got %d replies and old ones %d, expected 80%% of the %d free ones for the new",
				count, old.replyCount.Load(), freeCount)
		}
		if count := int(old.refusalCount.Load()); count < old.sentCount/4 || count > old.sentCount*3/4 {
			t.Errorf("%d of %d shed requests got a refusal, expected about half", count, old.sentCount)
		}
		if ratio := old.maxRatio.Load(); ratio < 12 || ratio > 30 {
			t.Errorf("the overload ratio reached %d, expected about 16", ratio)
		}
		testmesh.RequireEqual(t, "IsShortOfCPU", peer.Endpoint.IsShortOfCPU(), true)

		after := newInitialLoad(mesh, 2*serviceTime, 7*time.Second)
		runLoads(t, peer.Contact, 2*time.Second, time.Second, after)
		testmesh.RequireEqual(t, "replies from 3 s after the overload", int(after.replyCount.Load()), after.sentCount)
	})
}

func TestShortStallCausesNoRefusal(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		peer := startSlowPeer(mesh, 300*time.Millisecond)
		time.AfterFunc(time.Second, func() {
			_, _ = mesh.Requester.Endpoint.Start(peer.Contact, new(wire.FindNodes), 0, func(transport.Fragment) {})
		})
		load := newInitialLoad(mesh, 10*serviceTime, 0)
		runLoads(t, peer.Contact, 0, 5*time.Second, load)
		testmesh.RequireEqual(t, "replies", int(load.replyCount.Load()), load.sentCount)
	})
}

func TestFloodOfOtherRequestsDoesNotLockOutInitialOnes(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		peer := startSlowPeer(mesh, 0)
		honest := newInitialLoad(mesh, 500*time.Millisecond, 0)
		runLoads(t, peer.Contact, 4*time.Second, 10*time.Second, honest, newLoad(mesh, serviceTime*2/3))
		testmesh.RequireEqual(t, "refusals", honest.refusalCount.Load(), 0)
		if count := int(honest.replyCount.Load()); count < honest.sentCount/3 {
			t.Errorf("%d of %d initial requests were answered, expected about their share", count, honest.sentCount)
		}
	})
}

func TestRefusedReadsOfManyHostsStartSheddingAndThoseOfOneDoNot(t *testing.T) {
	for hostCount, shouldShed := range map[int]bool{1: false, 100: true} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			endpoint := mesh.Requester.Endpoint
			hasShed := false
			for index := range 200 {
				host := netip.AddrFrom4([4]byte{198, 51, byte(index % hostCount), 1})
				endpoint.ObserveRead(netip.AddrPortFrom(host, uint16(1+index)), true)
				hasShed = !endpoint.AdmitConnection() || hasShed
				time.Sleep(50 * time.Millisecond)
			}
			testmesh.RequireEqual(t, "hasShed", hasShed, shouldShed)
			testmesh.RequireEqual(t, "IsShortOfCPU", endpoint.IsShortOfCPU(), false)
		})
	}
}

func TestExchangeOnceTakesARefusalAsBusy(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		peer := startSlowPeer(mesh, 0)
		requester := mesh.Requester.Endpoint.AsInitial(7 * time.Second)
		busyCount := 0
		var asking sync.WaitGroup
		asking.Go(func() {
			time.Sleep(4 * time.Second)
			for range 20 {
				err := requester.ExchangeOnce(t.Context(), peer.Contact, new(wire.GetState), new(wire.Pong), 0, 50*time.Millisecond)
				if errors.Is(err, transport.ErrBusy) {
					busyCount++
				}
			}
		})
		runLoads(t, peer.Contact, 0, 5*time.Second, newInitialLoad(mesh, serviceTime/2, 0))
		asking.Wait()
		if busyCount < 10 {
			t.Errorf("%d of 20 exchanges ended with ErrBusy, expected most", busyCount)
		}
	})
}
