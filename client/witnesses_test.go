package client_test

import (
	"cmp"
	"errors"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testutil/knownissue"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

func (m *splitMesh) requireRealHeader(t *testing.T, options client.Options) {
	t.Helper()
	options.HTTPClient = cmp.Or(options.HTTPClient, &http.Client{Transport: m})
	piece, err := newClient(t, m.Mesh, options).Fetch(t.Context(), content.KindHeader, content.ByNumber(3))
	testmesh.RequireNoError(t, err)
	testmesh.RequireEqual(t, "hash", piece.Hash, m.history.Hashes[3])
}

func TestEntryNodesShowRotationIfOnlyForgedBootnodesRemain(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startSplitMesh(t, mesh, mesh.Signers.Rotate(2), mesh.Signers, 6, nil)
		for index := range mesh.Config.Bootnodes[:4] {
			mesh.Config.Bootnodes[index].Address = netip.AddrPortFrom(mesh.AllocateHost(), 1)
		}
		mesh.Config.EntryURLs = []string{"http://10.9.0.1", "http://10.9.0.2", "http://10.9.0.3"}
		m.requireRealHeader(t, client.Options{})
	})
}

func TestSlowerOfTwoEntryNodesShowsRotation(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startSplitMesh(t, mesh, mesh.Signers.Rotate(2), mesh.Signers, 6, nil)
		m.honestRoundTrip.Store(int64(700 * time.Millisecond))
		mesh.Config.Bootnodes = []network.Bootnode{{PublicKey: m.forger.PublicKey, Address: netip.AddrPortFrom(mesh.AllocateHost(), 1)}}
		mesh.Config.EntryURLs = []string{"http://10.9.0.1", "http://10.9.0.5"}
		for range newClientCount {
			m.requireRealHeader(t, client.Options{})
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

func TestDistantEntryNodesShowRotationOnNewConnections(t *testing.T) {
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
				m.requireRealHeader(t, client.Options{HTTPClient: &http.Client{Transport: handshakeTransport{m}}})
			}
			time.Sleep(3 * test.roundTrip)
		})
	}
}

func TestTwoSeedsAreWitnessesOnceBootnodesHaveLeft(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, _ := mesh.StartHolders(8, 4, 100)
		resolver := &seedResolver{addresses: map[string]netip.Addr{}}
		for index, name := range []string{"a.example", "b.example"} {
			resolver.addresses[name] = nodes[index].Address.Addr()
			mesh.Config.Seeds = append(mesh.Config.Seeds, network.Seed{PublicKey: nodes[index].PublicKey, Host: name, Port: nodes[index].Address.Port()})
		}
		mesh.Config.Bootnodes = mesh.Config.Bootnodes[4:]
		for _, departed := range nodes[4:] {
			departed.Stop()
		}
		testmesh.RequireNoError(t, fetchHeader(t, newClient(t, mesh, client.Options{RequiresWitnesses: true, Resolver: resolver}), 3))
	})
}

func TestMeshWithoutCheckpointNeedsWitnessesToo(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes := mesh.StartNodes(5, nil)
		for _, silentCount := range []int{0, 3} {
			for _, silent := range nodes[:silentCount] {
				mesh.SetLink(silent.Address.Addr(), netsim.Config{AccessLossPercent: 100})
			}
			_, err := newClient(t, mesh, client.Options{RequiresWitnesses: true}).FetchCheckpoint(t.Context())
			if err == nil || errors.Is(err, client.ErrUnconfirmedSigners) != (silentCount > 0) {
				t.Errorf("with %d of 5 nodes silent, the error is %v", silentCount, err)
			}
		}
	})
}

func TestStrictClientWorksWithHalfOfTheSeedsDown(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		_, resolver := startAgedMesh(t, mesh)
		mesh.Nodes[3].Stop()
		err := fetchHeader(t, newClient(t, mesh, client.Options{RequiresWitnesses: true, Resolver: resolver}), 3)
		knownissue.ExpectFailure(t, "F150", func(t testing.TB) { testmesh.RequireNoError(t, err) })
	})
}

func TestReplyUnderARetiredCheckpointConfirmsNoSigners(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, _ := mesh.StartHolders(3, 4, 100)
		// The nodes adopt the rotation, but not the checkpoint, which contradicts their final blocks.
		foreign := testmesh.NewLedger(t, mesh.Signers.Rotate(2), 6, 6, 200)
		for _, holder := range nodes {
			_, _ = mesh.Requester.Offer(t.Context(), holder.Contact, foreign.State, testmesh.NewItems(foreign.Records...), true)
		}
		reader := newClient(t, mesh, client.Options{})
		testmesh.RequireError(t, fetchHeader(t, reader, 3), client.ErrUnavailable)
		testmesh.RequireEqual(t, "rotation count", len(reader.GetPolicy().Rotations), 1)
	})
}

func TestHonestBootnodesShowRotationBesideForgedMajorityOfSeeds(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes := mesh.StartNodes(5, nil) // The first wave of 4 then includes a forger.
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
		history, forgery := testmesh.NewLedger(t, mesh.Signers.Rotate(2), 4, 4, 100), testmesh.NewLedger(t, mesh.Signers, 6, 6, 200)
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
			requireNoDeception := func(t testing.TB) { testmesh.RequireEqual(t, "count of deceived clients", deceivedCount, 0) }
			if forgedCount == 1 {
				requireNoDeception(t)
			} else {
				knownissue.ExpectFailure(t, "F250", requireNoDeception)
			}
		}
	})
}
