package client_test

import (
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testutil/knownissue"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// The hosts of seeds that have left.
const unresolvedHost, silentHost = "gone.test", "192.168.0.2"

// startForgedBootnode lists 8 entry nodes, and bootnodeCount bootnodes of which only the forger is live. Unless seedHost is empty, it lists 3 seeds there.
func startForgedBootnode(t *testing.T, mesh *testmesh.Mesh, bootnodeCount int, seedHost string) *splitMesh {
	m := startSplitMesh(t, mesh, mesh.Signers.Rotate(2), mesh.Signers, 6, nil)
	for index := range mesh.Config.Bootnodes[:4] {
		mesh.Config.Bootnodes[index].Address = netip.AddrPortFrom(mesh.AllocateHost(), 1)
		if seedHost != "" && index > 0 {
			mesh.Config.Seeds = append(mesh.Config.Seeds, network.Seed{PublicKey: mesh.Config.Bootnodes[index].PublicKey, Host: seedHost, Port: 1})
		}
	}
	mesh.Config.Bootnodes, mesh.Config.EntryURLs = mesh.Config.Bootnodes[len(m.Nodes)-bootnodeCount:], listEntryURLs(8)
	return m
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

func TestHonestMajorityOfEntryNodesShowsRotationBesideForgedBootnodes(t *testing.T) {
	for name, test := range map[string]struct {
		bootnodeCount int
		seedHost      string
		forgerErr     error
	}{
		"no seeds":                           {5, "", nil},
		"silent seeds":                       {3, silentHost, nil},
		"no seeds, refusing forgers":         {3, "", syscall.ECONNREFUSED},
		"unresolved seeds, refusing forgers": {3, unresolvedHost, syscall.ECONNREFUSED},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			m := startForgedBootnode(t, mesh, test.bootnodeCount, test.seedHost)
			for _, requiresWitnesses := range []bool{false, true} {
				options := m.newWorstCaseOptions(test.forgerErr)
				options.RequiresWitnesses = requiresWitnesses
				m.requireRealHeader(t, options)
			}
			time.Sleep(5 * time.Second)
		})
	}
}

func TestExtendedSampleWaitsForDistantEntryNodes(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startForgedBootnode(t, mesh, 3, "")
		m.honestRoundTrip.Store(int64(380 * time.Millisecond))
		m.requireRealHeader(t, m.newWorstCaseOptions(nil))
		time.Sleep(5 * time.Second)
	})
}

func TestHonestMajorityOfEntryNodesShowsRotationIfSeedsAndSampleFail(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startForgedBootnode(t, mesh, 3, silentHost)
		piece, err := newClient(t, mesh, m.newWorstCaseOptions(syscall.ECONNREFUSED)).Fetch(t.Context(), content.KindHeader, content.ByNumber(3))
		testmesh.RequireNoError(t, err)
		knownissue.ExpectFailure(t, "F20", func(t testing.TB) { testmesh.RequireEqual(t, "hash", piece.Hash, m.history.Hashes[3]) })
	})
}

func TestExtendedSampleIsAskedOnceAndProlongsNoHold(t *testing.T) {
	for acceptsConnections, maxDuration := range map[bool]time.Duration{false: 1500 * time.Millisecond, true: 1800 * time.Millisecond} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			startForgedBootnode(t, mesh, 3, "")
			var requestCount atomic.Int64
			reader := newClient(t, mesh, client.Options{HTTPClient: &http.Client{Transport: transportFunction(func(request *http.Request) (*http.Response, error) {
				if strings.HasPrefix(request.URL.Path, "/v1/rotations/") {
					requestCount.Add(1)
				}
				if acceptsConnections {
					reportConnection(request)
				}
				<-request.Context().Done()
				return nil, request.Context().Err()
			})}})
			for _, expectedCount := range []int64{5, 2} {
				if duration := measureFetch(t, reader, content.KindHeader, content.ByNumber(3)) - testmesh.RoundTrip; duration > maxDuration {
					t.Errorf("the result was held for %v, expected at most %v", duration, maxDuration)
				}
				time.Sleep(15 * time.Second)
				testmesh.RequireEqual(t, "count of requests to entry nodes", requestCount.Swap(0), expectedCount)
			}
		})
	}
}
