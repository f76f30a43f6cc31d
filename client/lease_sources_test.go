package client_test

import (
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

func TestEntryNodesShowLeaseIfOnlyForgedBootnodesRemain(t *testing.T) {
	runUnderBothLeases(t, func(t *testing.T, mesh *testmesh.Mesh, successors *commitmenttest.Signers) {
		m := startSplitMesh(t, mesh, successors, mesh.Signers, 6, nil)
		for index := range mesh.Config.Bootnodes[:4] {
			mesh.Config.Bootnodes[index].Address = netip.AddrPortFrom(mesh.AllocateHost(), 1)
		}
		mesh.Config.EntryURLs = []string{"http://10.9.0.1", "http://10.9.0.2", "http://10.9.0.3"}
		m.requireRealHeader(t, newClient(t, mesh, client.Options{HTTPClient: &http.Client{Transport: m}}))
	})
}

func TestSlowerOfTwoEntryNodesShowsLease(t *testing.T) {
	runUnderBothLeases(t, func(t *testing.T, mesh *testmesh.Mesh, successors *commitmenttest.Signers) {
		m := startSplitMesh(t, mesh, successors, mesh.Signers, 6, nil)
		m.honestRoundTrip.Store(int64(700 * time.Millisecond))
		mesh.Config.Bootnodes = []network.Bootnode{{PublicKey: m.forger.PublicKey, Address: netip.AddrPortFrom(mesh.AllocateHost(), 1)}}
		mesh.Config.EntryURLs = []string{"http://10.9.0.1", "http://10.9.0.5"}
		for range newClientCount {
			m.requireRealHeader(t, newClient(t, mesh, client.Options{HTTPClient: &http.Client{Transport: m}}))
		}
	})
}

// handshakeTransport gives each request the two round trips of a new TLS connection, and the forger a round trip of 80 ms.
type handshakeTransport struct{ mesh *splitMesh }

func (h handshakeTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	roundTrip := time.Duration(h.mesh.honestRoundTrip.Load())
	if request.URL.Host == "10.9.0.5" {
		roundTrip = 80 * time.Millisecond
		defer time.Sleep(roundTrip)
	}
	time.Sleep(roundTrip)
	if trace := httptrace.ContextClientTrace(request.Context()); trace.ConnectDone != nil {
		trace.ConnectDone("tcp", request.URL.Host, nil)
	}
	time.Sleep(roundTrip)
	return h.mesh.RoundTrip(request)
}

func TestDistantEntryNodesShowLeaseOnNewConnections(t *testing.T) {
	for name, test := range map[string]struct {
		roundTrip         time.Duration
		hasForgedBootnode bool
	}{
		"300 ms slower than an entry node": {380 * time.Millisecond, false},
		"800 ms slower than an entry node": {880 * time.Millisecond, false},
		"300 ms slower than a bootnode":    {380 * time.Millisecond, true},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			m := startSplitMesh(t, mesh, mesh.Signers.Rotate(2), mesh.Signers, 6, nil)
			m.honestRoundTrip.Store(int64(test.roundTrip))
			if mesh.Config.Bootnodes = mesh.Config.Bootnodes[4:]; test.hasForgedBootnode {
				mesh.Config.Bootnodes = append(mesh.Config.Bootnodes, network.Bootnode{PublicKey: mesh.Nodes[0].PublicKey})
			}
			mesh.Config.Bootnodes[len(mesh.Config.Bootnodes)-1].Address = netip.AddrPortFrom(mesh.AllocateHost(), 1)
			mesh.Config.EntryURLs = []string{"http://10.9.0.1", "http://10.9.0.2", "http://10.9.0.5"}
			for range newClientCount {
				m.requireRealHeader(t, newClient(t, mesh, client.Options{HTTPClient: &http.Client{Transport: handshakeTransport{m}}}))
			}
			time.Sleep(3 * test.roundTrip)
		})
	}
}

func TestRefreshFindsLeaseAtOneSeedOrNode(t *testing.T) {
	// Node 3 is a live seed, and node 8 a bootnode.
	for _, index := range []int{3, 8} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			_, resolver := startAgedMesh(t, mesh)
			informed := mesh.Nodes[index]
			mesh.Config.Bootnodes = append(mesh.Config.Bootnodes[:15],
				network.Bootnode{PublicKey: mesh.Nodes[8].PublicKey, Address: mesh.Nodes[8].Address})
			mesh.SetFilter(func(datagram testmesh.Datagram) bool {
				return datagram.From != informed.Address ||
					!slices.ContainsFunc(mesh.Nodes, func(node *testmesh.Node) bool { return node.Address == datagram.To })
			})
			informed.OfferLease(mesh.Signers.Rotate(2).Network.Lease)
			reader := newClient(t, mesh, client.Options{Resolver: resolver})
			testmesh.RequireNoError(t, reader.RefreshLease(t.Context()))
			testmesh.RequireEqual(t, "lease version", reader.GetPolicy().GetLeaseVersion(), 2)
		})
	}
}

func TestRefreshAndFetchWorkWithHalfOfTheSeedsDown(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		_, resolver := startAgedMesh(t, mesh)
		mesh.Nodes[3].Stop()
		reader := newClient(t, mesh, client.Options{Resolver: resolver})
		testmesh.RequireNoError(t, reader.RefreshLease(t.Context()))
		testmesh.RequireNoError(t, fetchHeader(t, reader, 3))
	})
}

// The client receives the same replies as in TestRefreshAndFetchWorkWithHalfOfTheSeedsDown, but from holders of retired keys.
func TestHalfOfTheSeedsCannotConfirmExpiredSigners(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		successors := expireLease(mesh)
		_, resolver := startAgedMesh(t, mesh)
		mesh.PartitionNodes(mesh.Nodes[3:4]) // Only this seed learns the rotation.
		mesh.Nodes[3].StoreRecords(testmesh.NewLedger(t, successors, 4, 4, 30_000).State)
		mesh.Nodes[3].Stop()
		reader := newClient(t, mesh, client.Options{Resolver: resolver})
		testmesh.RequireNoError(t, reader.RefreshLease(t.Context()))
		testmesh.RequireError(t, fetchHeader(t, reader, 3), client.ErrLeaseExpired)
	})
}

func TestReplyUnderARetiredCheckpointConfirmsNoSigners(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.StartHolders(3, 4, 100)
		// The nodes have the lease, but no checkpoint of its signers.
		mesh.PublishLease(mesh.Signers.Rotate(2).Network.Lease)
		reader := newClient(t, mesh, client.Options{})
		testmesh.RequireError(t, fetchHeader(t, reader, 3), client.ErrUnavailable)
		testmesh.RequireEqual(t, "lease version", reader.GetPolicy().GetLeaseVersion(), 2)
	})
}

func TestHonestBootnodesShowLeaseBesideForgedMajorityOfSeeds(t *testing.T) {
	runUnderBothLeases(t, func(t *testing.T, mesh *testmesh.Mesh, successors *commitmenttest.Signers) {
		nodes := mesh.StartNodes(5, nil) // The first wave then includes a forger.
		forgers, honest := nodes[:2], nodes[2:]
		isForger := func(address netip.AddrPort) bool {
			return slices.ContainsFunc(forgers, func(forger *testmesh.Node) bool { return forger.Address == address })
		}
		isNode := func(address netip.AddrPort) bool {
			return slices.ContainsFunc(nodes, func(node *testmesh.Node) bool { return node.Address == address })
		}
		mesh.SetFilter(func(datagram testmesh.Datagram) bool {
			return !isNode(datagram.From) || !isNode(datagram.To) || isForger(datagram.From) == isForger(datagram.To)
		})
		history, forgery := testmesh.NewLedger(t, successors, 4, 4, 100), testmesh.NewLedger(t, mesh.Signers, 6, 6, 200)
		for _, forger := range forgers {
			forger.StoreRecords(forgery.State, forgery.Records...)
		}
		for _, holder := range honest {
			holder.StoreRecords(history.State, history.Records...)
			mesh.SetLink(holder.Address.Addr(), netsim.Config{RTT: 2 * farRoundTrip})
		}
		for forgedCount := 1; forgedCount <= 2; forgedCount++ {
			mesh.Config.Seeds = nil
			for _, bootnode := range mesh.Config.Bootnodes[2-forgedCount:][:3] {
				mesh.Config.Seeds = append(mesh.Config.Seeds, bootnode.ConvertToSeed())
			}
			deceivedCount := 0
			for range newClientCount {
				piece, err := newClient(t, mesh, client.Options{}).Fetch(t.Context(), content.KindHeader, content.ByNumber(3))
				if testmesh.RequireNoError(t, err); piece.Hash != history.Hashes[3] {
					deceivedCount++
				}
			}
			testmesh.RequireEqual(t, "count of deceived clients", deceivedCount, 0)
		}
	})
}

// The hosts of seeds that have left.
const unresolvedHost, silentHost = "gone.test", "192.168.0.2"

// listForgedBootnode lists 8 entry nodes, and bootnodeCount bootnodes of which only the forger
// is live. Unless seedHost is empty, it lists 3 seeds there.
func (m *splitMesh) listForgedBootnode(bootnodeCount int, seedHost string) {
	config := m.Config
	for index := range config.Bootnodes[:4] {
		config.Bootnodes[index].Address = netip.AddrPortFrom(m.AllocateHost(), 1)
		if seedHost != "" && index > 0 {
			config.Seeds = append(config.Seeds, network.Seed{PublicKey: config.Bootnodes[index].PublicKey, Host: seedHost, Port: 1})
		}
	}
	config.Bootnodes = config.Bootnodes[len(m.Nodes)-bootnodeCount:]
	config.EntryURLs = listEntryURLs(8)
}

// newWorstCaseOptions gives the forger the first 3 entry nodes that the client asks, which is the worst case of a random sample.
// They fail with forgerErr, unless it is nil.
func (m *splitMesh) newWorstCaseOptions(forgerErr error) client.Options {
	var hostCount atomic.Int64
	var forgedByHost sync.Map
	resolver := &seedResolver{addresses: map[string]netip.Addr{unresolvedHost: {}}}
	return client.Options{Resolver: resolver, HTTPClient: &http.Client{Transport: transportFunction(func(request *http.Request) (*http.Response, error) {
		isForged, _ := forgedByHost.LoadOrStore(request.URL.Host, sync.OnceValue(func() bool { return hostCount.Add(1) <= 3 }))
		if request = request.Clone(request.Context()); isForged.(func() bool)() {
			if forgerErr != nil {
				return nil, forgerErr
			}
			request.URL.Host = "10.9.0.5"
		}
		return handshakeTransport{m}.RoundTrip(request)
	})}}
}

func TestEntryNodesRenewExpiredLeaseBesideForgedBootnodeAndEntryNodes(t *testing.T) {
	for name, test := range map[string]struct {
		bootnodeCount   int
		seedHost        string
		forgerErr       error
		honestRoundTrip time.Duration
	}{
		"no seeds":                           {5, "", nil, farRoundTrip},
		"silent seeds":                       {3, silentHost, nil, farRoundTrip},
		"distant entry nodes":                {3, "", nil, 380 * time.Millisecond},
		"no seeds, refusing forgers":         {3, "", syscall.ECONNREFUSED, farRoundTrip},
		"unresolved seeds, refusing forgers": {3, unresolvedHost, syscall.ECONNREFUSED, farRoundTrip},
		"silent seeds, refusing forgers":     {3, silentHost, syscall.ECONNREFUSED, farRoundTrip},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			m := startSplitMesh(t, mesh, expireLease(mesh), mesh.Signers, 6, nil)
			m.honestRoundTrip.Store(int64(test.honestRoundTrip))
			m.listForgedBootnode(test.bootnodeCount, test.seedHost)
			m.requireRealHeader(t, newClient(t, mesh, m.newWorstCaseOptions(test.forgerErr)))
			time.Sleep(5 * time.Second)
		})
	}
}

func TestRefreshFindsLeaseBehindForgedEntryNodes(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startSplitMesh(t, mesh, mesh.Signers.Rotate(2), mesh.Signers, 6, nil)
		m.listForgedBootnode(3, silentHost)
		reader := newClient(t, mesh, m.newWorstCaseOptions(nil))
		testmesh.RequireNoError(t, reader.RefreshLease(t.Context()))
		m.requireRealHeader(t, reader)
		time.Sleep(5 * time.Second)
	})
}

func TestSilentEntryNodesProlongTheWaitForAQuorumOnlyBriefly(t *testing.T) {
	for acceptsConnections, maxDuration := range map[bool]time.Duration{false: 1500 * time.Millisecond, true: 1800 * time.Millisecond} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			startSplitMesh(t, mesh, mesh.Signers.Rotate(2), mesh.Signers, 6, nil).listForgedBootnode(3, "")
			var requestCount atomic.Int64
			reader := newClient(t, mesh, client.Options{HTTPClient: &http.Client{Transport: transportFunction(func(request *http.Request) (*http.Response, error) {
				if requestCount.Add(1); acceptsConnections {
					reportConnection(request)
				}
				<-request.Context().Done()
				return nil, request.Context().Err()
			})}})
			for _, maxCount := range []int64{5, 2} {
				duration := measureFetch(t, reader, content.KindHeader, content.ByNumber(3)) - testmesh.RoundTrip
				if duration > maxDuration {
					t.Errorf("the result was held for %v, expected at most %v", duration, maxDuration)
				}
				time.Sleep(15 * time.Second)
				if count := requestCount.Swap(0); count > maxCount {
					t.Errorf("the entry nodes received %d requests, expected at most %d", count, maxCount)
				}
			}
		})
	}
}
