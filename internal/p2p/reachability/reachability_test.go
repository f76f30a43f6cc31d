package reachability_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/p2p/nat"

	"github.com/nuvola-mesh/nuvola/internal/p2p/reachability"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

var externalAddress = netip.MustParseAddrPort("198.51.100.1:40000")

// mockRouter implements nat.Interface in memory.
type mockRouter struct {
	addCount, deletedPort atomic.Int32
	isFailing             atomic.Bool
	// isPermanentOnly refuses every lifetime but 0.
	isPermanentOnly bool
}

func (r *mockRouter) AddMapping(_ string, _, _ int, _ string, lifetime time.Duration) (uint16, error) {
	r.addCount.Add(1)
	if r.isFailing.Load() || r.isPermanentOnly && lifetime != 0 {
		return 0, errors.New("mapping refused")
	}
	return externalAddress.Port(), nil
}

func (r *mockRouter) DeleteMapping(_ string, externalPort, _ int) error {
	r.deletedPort.Store(int32(externalPort))
	return nil
}

func (*mockRouter) ExternalIP() (net.IP, error) {
	return net.ParseIP(externalAddress.Addr().String()), nil
}
func (*mockRouter) String() string { return "mock" }

func (r *mockRouter) getInterface() nat.Interface { return r }

func startMonitor(ctx context.Context, mesh *testmesh.Mesh, mapping reachability.PortMapping, witnesses ...wire.Contact) *reachability.Monitor {
	monitor := &reachability.Monitor{Endpoint: mesh.Requester.Endpoint, Table: mesh.NewTable(witnesses...), Mapping: mapping, Logger: slog.New(slog.DiscardHandler)}
	go monitor.Run(ctx)
	time.Sleep(2 * time.Minute)
	return monitor
}

func TestMappingIsRenewedWithdrawnAndDeleted(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		ctx, cancel := context.WithCancel(t.Context())
		router := new(mockRouter)
		monitor := startMonitor(ctx, mesh, reachability.PortMapping{NewRouter: router.getInterface})
		for _, expected := range []netip.AddrPort{externalAddress, {}, externalAddress} {
			router.isFailing.Store(!expected.IsValid())
			time.Sleep(10 * time.Minute)
			testmesh.RequireEqual(t, "advertised address", monitor.GetContact().Address, expected)
		}
		cancel()
		synctest.Wait()
		// The refusal is followed by a request for a permanent mapping.
		testmesh.RequireEqual(t, "mapping request count", router.addCount.Load(), 5)
		testmesh.RequireEqual(t, "deleted port", router.deletedPort.Load(), int32(externalAddress.Port()))
	})
}

func TestPermanentMappingIsAddedAndDeleted(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		ctx, cancel := context.WithCancel(t.Context())
		router := &mockRouter{isPermanentOnly: true}
		monitor := startMonitor(ctx, mesh, reachability.PortMapping{NewRouter: router.getInterface})
		time.Sleep(10 * time.Minute)
		testmesh.RequireEqual(t, "advertised address", monitor.GetContact().Address, externalAddress)
		cancel()
		synctest.Wait()
		testmesh.RequireEqual(t, "mapping request count", router.addCount.Load(), 3)
		testmesh.RequireEqual(t, "deleted port", router.deletedPort.Load(), int32(externalAddress.Port()))
	})
}

func TestOnDemandMappingRequiresFailureFromPublicWitnesses(t *testing.T) {
	for name, test := range map[string]struct {
		hostFormat   string
		answers      []bool
		expected     reachability.State
		mappingCount int32
	}{
		"too few witnesses": {"198.18.%d.1", []bool{false, false}, reachability.Unknown, 0},
		"reachable":         {"198.18.%d.1", []bool{true, true, true}, reachability.Reachable, 0},
		"one success":       {"192.168.%d.1", []bool{false, false, false, true}, reachability.Reachable, 0},
		"private witnesses": {"192.168.%d.1", []bool{false, false, false}, reachability.Unreachable, 0},
		"public witnesses":  {"198.18.%d.1", []bool{false, false, false}, reachability.Unreachable, 1},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			var witnesses []wire.Contact
			for index, isReachable := range test.answers {
				script := testmesh.NewReplyScript(&wire.DialBackResult{IsReachable: isReachable})
				witnesses = append(witnesses, mesh.StartPeerAt(netip.MustParseAddr(fmt.Sprintf(test.hostFormat, index)), script).Contact)
			}
			router := new(mockRouter)
			monitor := startMonitor(t.Context(), mesh, reachability.PortMapping{NewRouter: router.getInterface, IsOnDemand: true}, witnesses...)
			testmesh.RequireEqual(t, "state", monitor.GetState(), test.expected)
			testmesh.RequireEqual(t, "mapping request count", router.addCount.Load(), test.mappingCount)
		})
	}
}

func TestRouterIsDiscoveredAgainAfterFailure(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		routerStart := time.Now().Add(time.Minute)
		monitor := startMonitor(t.Context(), mesh, reachability.PortMapping{NewRouter: func() nat.Interface {
			router := new(mockRouter)
			router.isFailing.Store(time.Now().Before(routerStart))
			return router
		}})
		time.Sleep(10 * time.Minute)
		testmesh.RequireEqual(t, "advertised address", monitor.GetContact().Address, externalAddress)
	})
}

func TestStateFollowsCurrentEvidence(t *testing.T) {
	reportFailure := func(request *transport.Request) { request.Reply(new(wire.DialBackResult)) }
	for name, test := range map[string]struct {
		answerLater  func(*transport.Request)
		expected     reachability.State
		mappingCount int32
	}{
		"failure": {reportFailure, reachability.Unreachable, 2},
		"silence": {func(*transport.Request) {}, reachability.Unknown, 1},
		"busy":    {(*transport.Request).ReplyBusy, reachability.Unknown, 1},
		"failure on a slow path": {func(request *transport.Request) {
			time.AfterFunc(2500*time.Millisecond, func() { reportFailure(request) })
		}, reachability.Unknown, 1},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			changeTime := time.Now().Add(2 * time.Minute)
			var witnesses []wire.Contact
			for range 3 {
				witnesses = append(witnesses, mesh.StartPeer(testmesh.Script{OnRequest: func(request *transport.Request) {
					if time.Now().Before(changeTime) {
						request.Reply(&wire.DialBackResult{IsReachable: true})
					} else {
						test.answerLater(request)
					}
				}}).Contact)
			}
			router := new(mockRouter)
			monitor := startMonitor(t.Context(), mesh, reachability.PortMapping{NewRouter: router.getInterface}, witnesses...)
			testmesh.RequireEqual(t, "state before the change", monitor.GetState(), reachability.Reachable)
			testmesh.WaitUntil(t, 70*time.Second, "one check has failed", func() bool { return monitor.GetState() == reachability.Unknown })
			time.Sleep(30 * time.Second)
			testmesh.RequireEqual(t, "state after the change", monitor.GetState(), test.expected)
			testmesh.RequireEqual(t, "mapping request count", router.addCount.Load(), test.mappingCount)
		})
	}
}

func TestNodeBehindStatefulFirewallIsNotAHolder(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.StartNodes(4, nil)
		host, isContacted := mesh.AllocateHost(), map[netip.AddrPort]bool{mesh.Requester.Address: true}
		mesh.SetFilter(func(datagram testmesh.Datagram) bool {
			// Only the next node has an address above host.
			if host.Less(datagram.From.Addr()) {
				isContacted[datagram.To] = true
			}
			return !host.Less(datagram.To.Addr()) || isContacted[datagram.From]
		})
		filtered := mesh.StartNodes(1, nil)[0]
		testmesh.WaitUntil(t, time.Minute, "FlagLeaving is set", func() bool {
			return filtered.FetchStatus().Flags.Has(wire.FlagLeaving)
		})
		mesh.SetFilter(nil)
		testmesh.WaitUntil(t, time.Minute, "no flag is set", func() bool { return filtered.FetchStatus().Flags == 0 })
	})
}

// Only inputs that select no router are parsed, so that no test can reach a real one.
func TestParsePortMappingWithoutRouter(t *testing.T) {
	for text, isValid := range map[string]bool{" None\r\n": true, "": false, "unknown": false, "pmp:router": false} {
		if mapping, err := reachability.ParsePortMapping(text); (err == nil) != isValid || mapping.NewRouter != nil {
			t.Errorf("ParsePortMapping(%q) returned error %v, expected isValid=%t and no router", text, err, isValid)
		}
	}
}
