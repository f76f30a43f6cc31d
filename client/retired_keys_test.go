package client_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/node/gateway"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// farRoundTrip is that to honest nodes, while the forger is near.
	farRoundTrip = 160 * time.Millisecond
	// newClientCount covers the random order in which clients ask their peers.
	newClientCount = 10
)

// splitMesh is four far honest nodes and a near forger, all in one network file, each with an entry URL.
type splitMesh struct {
	*testmesh.Mesh
	history        *testmesh.Ledger
	forger         *testmesh.Node
	honest, forged http.Handler
	blockedHost    netip.Addr
	// honestRoundTrip delays the responses of honest entry nodes.
	honestRoundTrip atomic.Int64
}

// startSplitMesh lets forgers sign a ledger of forgedCount blocks. The real one has 4.
func startSplitMesh(t *testing.T, mesh *testmesh.Mesh, signers, forgers *commitmenttest.Signers, forgedCount int, configureForger func(*node.Config)) *splitMesh {
	m := startSplitNodes(mesh, configureForger)
	m.history = testmesh.NewLedger(t, signers, 4, 4, 100)
	m.honest = startGateway(mesh, signers, m.history, m.Nodes[:4]...)
	m.forged = startGateway(mesh, forgers, testmesh.NewLedger(t, forgers, forgedCount, forgedCount, 200), m.forger)
	m.setHonestLink(netsim.Config{RTT: 2*farRoundTrip - testmesh.RoundTrip})
	return m
}

func startSplitNodes(mesh *testmesh.Mesh, configureForger func(*node.Config)) *splitMesh {
	honest := mesh.StartNodes(4, nil)
	m := &splitMesh{Mesh: mesh, forger: mesh.StartNodes(1, configureForger)[0], blockedHost: mesh.AllocateHost()}
	mesh.SetFilter(func(datagram testmesh.Datagram) bool {
		hosts := []netip.Addr{datagram.From.Addr(), datagram.To.Addr()}
		hasHonest := slices.ContainsFunc(honest, func(n *testmesh.Node) bool { return slices.Contains(hosts, n.Address.Addr()) })
		return hosts[0] != m.blockedHost && (!hasHonest || !slices.Contains(hosts, m.forger.Address.Addr()))
	})
	return m
}

func (m *splitMesh) setHonestLink(link netsim.Config) {
	m.honestRoundTrip.Store(int64(link.RTT+testmesh.RoundTrip) / 2)
	for _, honest := range m.Nodes[:4] {
		m.SetLink(honest.Address.Addr(), link)
	}
}

// startGateway stores history on nodes, and returns a gateway in front of them.
func startGateway(mesh *testmesh.Mesh, signers *commitmenttest.Signers, history *testmesh.Ledger, nodes ...*testmesh.Node) http.Handler {
	var contacts []wire.Contact
	for _, holder := range nodes {
		holder.StoreRecords(history.State, history.Records...)
		contacts = append(contacts, holder.Contact)
	}
	routing.SortByDistance(contacts, 0)
	backend := &entryNodes{history: history}
	backend.Endpoint, backend.Table = mesh.Requester.Endpoint, mesh.NewTable(contacts...)
	backend.fetcher.Directory, backend.fetcher.Anchor, backend.fetcher.Now = routing.NewContactCache(contacts), content.TrustSigners(signers.Network.Policy()), time.Now
	return gateway.New(gateway.Config{Backend: backend, Signers: commitment.NewPolicyTracker(signers.Network.Policy(), nil), PrivateKey: make(ed25519.PrivateKey, ed25519.PrivateKeySize)})
}

func (m *splitMesh) RoundTrip(request *http.Request) (*http.Response, error) {
	handler, recorder := m.forged, httptest.NewRecorder()
	if request.URL.Host != "10.9.0.5" {
		handler = m.honest
		time.Sleep(time.Duration(m.honestRoundTrip.Load()))
	}
	handler.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

// runOnEveryRoute passes test a function that creates new clients of a network file with the first lease.
func (m *splitMesh) runOnEveryRoute(t *testing.T, test func(route string, createClient func(client.Options) *client.Client)) {
	resolver := &seedResolver{addresses: map[string]netip.Addr{}}
	entries, aged := *m.Config, *m.Config
	aged.Bootnodes = aged.Bootnodes[4:]
	for index, listed := range m.Nodes {
		if entries.EntryURLs = append(entries.EntryURLs, fmt.Sprint("http://10.9.0.", 1+index)); listed != m.forger {
			seed := network.Seed{PublicKey: listed.PublicKey, Host: fmt.Sprintf("seed-%d.test", index), Port: listed.Address.Port()}
			aged.Seeds, resolver.addresses[seed.Host] = append(aged.Seeds, seed), listed.Address.Addr()
		}
	}
	for route, config := range map[string]*network.Config{"bootnodes": m.Config, "seeds": &aged, "entry nodes": &entries} {
		test(route, func(options client.Options) *client.Client {
			options.HTTPClient, options.Resolver, options.WrapSocket = &http.Client{Transport: m}, slowResolver{resolver}, m.NewSocketWrapper(m.AllocateHost())
			if config == &entries {
				options.WrapSocket = m.NewSocketWrapper(m.blockedHost)
			}
			created, err := client.New(config, options)
			testmesh.RequireNoError(t, err)
			t.Cleanup(func() { _ = created.Close() })
			return created
		})
	}
}

// slowResolver answers after a near node has.
type slowResolver struct{ client.Resolver }

func (r slowResolver) LookupNetIP(ctx context.Context, family, host string) ([]netip.Addr, error) {
	time.Sleep(testmesh.RoundTrip)
	return r.Resolver.LookupNetIP(ctx, family, host)
}

func TestFastestReplyOfRetiredSignersIsNotAccepted(t *testing.T) {
	// A shorter forged ledger denies that the block exists.
	for _, forgedCount := range []int{2, 6} {
		// Nobody renews a checkpoint, so each mesh serves only the fetches that end while it is fresh.
		for meshIndex := range newClientCount {
			testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
				m := startSplitMesh(t, mesh, mesh.Signers.Rotate(2), mesh.Signers, forgedCount, nil)
				m.runOnEveryRoute(t, func(route string, createClient func(client.Options) *client.Client) {
					for index, reference := range []content.Reference{content.ByNumber(3), content.ByHash(m.history.Hashes[3]), content.Latest()} {
						kind := content.Kind((meshIndex + index) % 2)
						piece, err := createClient(client.Options{}).Fetch(t.Context(), kind, reference)
						if err != nil || piece.Hash != m.history.Hashes[3] {
							t.Errorf("%s: %v %v is not the real block, error %v", route, kind, reference, err)
						}
					}
				})
			})
		}
	}
}

func requireConflict(t *testing.T, route string, reader *client.Client) {
	t.Helper()
	if err := fetchHeader(t, reader, 1); !strings.Contains(fmt.Sprint(err), "two signed histories conflict") {
		t.Fatalf("%s: error is %v, expected a conflict", route, err)
	}
}

// forgeLease returns the mesh's signers under root keys of their own, and the configuration of a node that trusts those.
func forgeLease(mesh *testmesh.Mesh) (*commitmenttest.Signers, func(*node.Config)) {
	forgers := commitmenttest.NewSigners(7)
	roots := forgers.Network.Roots
	forgers.Keys = mesh.Signers.Keys
	*forgers.Network = *mesh.Config
	forgers.Network.Roots = roots
	forgers.Network.Lease = new(*mesh.Config.Lease)
	forgers.SignLease(forgers.Network.Lease)
	return forgers, func(config *node.Config) {
		config.Network = new(*mesh.Config)
		config.Network.SetPolicy(forgers.Network.Policy())
	}
}

// expireLease ends the lease of the network file, and returns the successors of its signers, whose lease is valid.
func expireLease(mesh *testmesh.Mesh) *commitmenttest.Signers {
	mesh.Config.Lease.Expiry = time.Now().Unix()
	mesh.Signers.SignLease(mesh.Config.Lease)
	return mesh.Signers.Rotate(2).Renew(nil, commitmenttest.DefaultExpiry)
}

// runUnderBothLeases runs test with a network file whose lease is revoked, and with one whose lease has expired too.
func runUnderBothLeases(t *testing.T, test func(t *testing.T, mesh *testmesh.Mesh, successors *commitmenttest.Signers)) {
	testmesh.RunSubtest(t, "revoked", func(t *testing.T, mesh *testmesh.Mesh) { test(t, mesh, mesh.Signers.Rotate(2)) })
	testmesh.RunSubtest(t, "expired", func(t *testing.T, mesh *testmesh.Mesh) { test(t, mesh, expireLease(mesh)) })
}

func (m *splitMesh) requireRealHeader(t *testing.T, reader *client.Client) {
	t.Helper()
	piece, err := reader.Fetch(t.Context(), content.KindHeader, content.ByNumber(3))
	testmesh.RequireNoError(t, err)
	testmesh.RequireEqual(t, "hash", piece.Hash, m.history.Hashes[3])
}

func TestSecondSuccessorNeitherDeceivesNorStopsAClient(t *testing.T) {
	runUnderBothLeases(t, func(t *testing.T, mesh *testmesh.Mesh, successors *commitmenttest.Signers) {
		forgers, configureForger := forgeLease(mesh)
		m := startSplitMesh(t, mesh, successors, forgers.Rotate(3).Rotate(4).Rotate(5), 6, configureForger)
		m.runOnEveryRoute(t, func(_ string, createClient func(client.Options) *client.Client) {
			// The first run starts from the forger.
			options := client.Options{StateFile: filepath.Join(t.TempDir(), "state")}
			options.WrapSocket = mesh.NewSocketWrapper(mesh.AllocateHost())
			eclipsed := *mesh.Config
			eclipsed.Bootnodes = eclipsed.Bootnodes[4:]
			first, err := client.New(&eclipsed, options)
			testmesh.RequireNoError(t, err)
			if piece, err := first.Fetch(t.Context(), content.KindHeader, content.ByNumber(3)); err == nil {
				testmesh.RequireEqual(t, "hash", piece.Hash, m.history.Hashes[3]) // The forger has named an honest node.
			}
			testmesh.RequireNoError(t, first.Close())
			m.requireRealHeader(t, createClient(options))
		})
	})
}

func TestConflictOfRevokedSignersDoesNotStopAClient(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startSplitMesh(t, mesh, mesh.Signers.Rotate(2), mesh.Signers, 6, nil)
		mesh.Config.EntryURLs = []string{"http://10.9.0.1", "http://10.9.0.2", "http://10.9.0.5"}
		otherForgery := testmesh.NewLedger(t, mesh.Signers, 6, 6, 300)
		var isOtherLedger, areHonestReachable atomic.Bool
		reader, err := client.New(mesh.Config, client.Options{
			WrapSocket: mesh.NewSocketWrapper(m.blockedHost),
			HTTPClient: &http.Client{Transport: transportFunction(func(request *http.Request) (*http.Response, error) {
				if request.URL.Host != "10.9.0.5" && !areHonestReachable.Load() {
					return nil, syscall.ECONNREFUSED
				}
				if request.URL.Host != "10.9.0.5" || !isOtherLedger.Load() {
					return m.RoundTrip(request)
				}
				recorder := httptest.NewRecorder()
				startGateway(mesh, mesh.Signers, otherForgery).ServeHTTP(recorder, request)
				return recorder.Result(), nil
			})},
		})
		testmesh.RequireNoError(t, err)
		defer reader.Close()
		testmesh.RequireNoError(t, fetchHeader(t, reader, 1))
		isOtherLedger.Store(true)
		_, err = reader.FetchCheckpoint(t.Context())
		testmesh.RequireError(t, err, client.ErrUnavailable)
		time.Sleep(15 * time.Second)
		areHonestReachable.Store(true)
		m.requireRealHeader(t, reader)
	})
}

func TestTwoLedgersOfCurrentSignersAreAnError(t *testing.T) {
	// The first count gives two roots of one size, and the second only two hashes of one block.
	for _, forgedCount := range []int{4, 6} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			startSplitMesh(t, mesh, mesh.Signers, mesh.Signers, forgedCount, nil)
			mesh.Config.Bootnodes = mesh.Config.Bootnodes[2:]
			requireConflict(t, "bootnodes", newClient(t, mesh, client.Options{}))
		})
	}
}

func TestWithheldLeaseDelaysFetchOnlyBriefly(t *testing.T) {
	for name, hasOtherSigners := range map[string]bool{"other signers": true, "same signers": false} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			liars, configureLiar := forgeLease(mesh)
			liars = liars.Renew(nil, commitmenttest.DefaultExpiry)
			m := startSplitNodes(mesh, func(config *node.Config) {
				configureLiar(config)
				config.Network.Lease = liars.Network.Lease
				config.WrapHandler = ignoreLeaseRequests
			})
			m.history = testmesh.NewLedger(t, mesh.Signers, 4, 4, 100)
			startGateway(mesh, mesh.Signers, m.history, m.Nodes[:4]...)
			if hasOtherSigners {
				startGateway(mesh, liars, testmesh.NewLedger(t, liars.Rotate(3), 6, 6, 200), m.forger)
			} else {
				startGateway(mesh, liars, m.history, m.forger)
			}
			m.setHonestLink(netsim.Config{RTT: 2*farRoundTrip - testmesh.RoundTrip})
			mesh.Config.Bootnodes = mesh.Config.Bootnodes[2:]
			reader := newClient(t, m.Mesh, client.Options{})
			for _, limit := range []time.Duration{350 * time.Millisecond, farRoundTrip} {
				startTime := time.Now()
				if m.requireRealHeader(t, reader); time.Since(startTime) > limit {
					t.Errorf("the fetch took %v, expected at most %v", time.Since(startTime), limit)
				}
			}
			testmesh.RequireEqual(t, "lease version", reader.GetPolicy().GetLeaseVersion(), 1)
			testmesh.RequireEqual(t, "whether one reply was rejected", reader.GetStats().RejectedCount == 1, hasOtherSigners)
		})
	}
}

func ignoreLeaseRequests(handler transport.Handler, _ ed25519.PrivateKey) transport.Handler {
	return filteringHandler{handler, func(request wire.Request) bool {
		_, isMatch := request.(*wire.GetLease)
		return isMatch
	}}
}

type pushOnlyHandler struct{ transport.Handler }

func (h pushOnlyHandler) HandleRequest(request *transport.Request) {
	if _, isGet := request.Message.(*wire.Get); !isGet {
		h.Handler.HandleRequest(request)
	}
}

func TestPushedHeadNeedsALeaseQuorum(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes := mesh.StartNodes(4, func(config *node.Config) {
			config.WrapHandler = func(inner transport.Handler, _ ed25519.PrivateKey) transport.Handler { return pushOnlyHandler{inner} }
		})
		history := testmesh.NewLedger(t, mesh.Signers, 4, 4, 100)
		for _, holder := range nodes {
			holder.StoreRecords(history.State, history.Records...)
		}
		errorCount := 0
		for head, err := range newClient(t, mesh, client.Options{}).SubscribeHeads(t.Context()) {
			if err == nil {
				t.Fatalf("head %d was accepted on the word of one node", head.Number)
			}
			if errorCount++; errorCount == 3 {
				break
			}
		}
	})
}

func TestSlowHonestNodesShowLease(t *testing.T) {
	runUnderBothLeases(t, func(t *testing.T, mesh *testmesh.Mesh, successors *commitmenttest.Signers) {
		m := startSplitMesh(t, mesh, successors, mesh.Signers, 6, nil)
		m.setHonestLink(netsim.Config{RTT: 1500 * time.Millisecond})
		m.runOnEveryRoute(t, func(_ string, createClient func(client.Options) *client.Client) {
			m.requireRealHeader(t, createClient(client.Options{}))
		})
	})
}

func TestMissingQuorumIsAskedAgain(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startSplitMesh(t, mesh, mesh.Signers.Rotate(2), mesh.Signers, 6, nil)
		m.setHonestLink(netsim.Config{AccessLossPercent: 100})
		mesh.Config.Bootnodes = mesh.Config.Bootnodes[2:]
		wallet := newClient(t, mesh, client.Options{})
		for _, limit := range []time.Duration{1500 * time.Millisecond, farRoundTrip} {
			if elapsed := measureFetch(t, wallet, content.KindHeader, content.ByNumber(3)); elapsed > limit {
				t.Errorf("the fetch took %v, expected at most %v", elapsed, limit)
			}
		}
		time.Sleep(15 * time.Second)
		m.setHonestLink(netsim.Config{RTT: farRoundTrip})
		m.requireRealHeader(t, wallet)
	})
}

func TestExpiredKeysDeceiveNoClientWithoutHonestNodes(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startSplitMesh(t, mesh, expireLease(mesh), mesh.Signers, 6, nil)
		m.setHonestLink(netsim.Config{AccessLossPercent: 100})
		mesh.Config.Bootnodes = mesh.Config.Bootnodes[2:]
		reader := newClient(t, mesh, client.Options{})
		// The references are a forged block, one that the forger denies, and a hash that it lacks.
		for _, reference := range []content.Reference{
			content.ByNumber(3), content.ByNumber(9), content.ByHash(m.history.Hashes[3]), content.Latest(),
		} {
			_, err := reader.Fetch(t.Context(), content.KindHeader, reference)
			testmesh.RequireError(t, err, client.ErrLeaseExpired)
			testmesh.RequireError(t, err, client.ErrUnavailable)
		}
		m.setHonestLink(netsim.Config{RTT: farRoundTrip})
		m.requireRealHeader(t, reader)
	})
}
