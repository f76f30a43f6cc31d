package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testutil/knownissue"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

func TestSetBootnodesRecoversFromReplacedMesh(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		original := mesh.StartNodes(2, nil)
		reader := newClient(t, mesh, client.Options{})
		for _, replaced := range original {
			replaced.Stop()
		}
		mesh.Config.Bootnodes = nil
		startHolders(t, mesh)
		if err := fetchHeader(t, reader, 0); !errors.Is(err, client.ErrUnavailable) || reader.SetBootnodes(nil) == nil {
			t.Fatalf("got error %v, expected an unavailable block and a refusal of empty bootnodes", err)
		}
		testmesh.RequireNoError(t, reader.SetBootnodes(mesh.Config.Bootnodes))
		testmesh.RequireNoError(t, fetchHeader(t, reader, 0))
	})
}

// startOneLiveBootnode lists one holder among 2,047 nodes that have left.
func startOneLiveBootnode(t *testing.T, mesh *testmesh.Mesh) {
	startHolders(t, mesh)
	live := mesh.Config.Bootnodes[3]
	ageBootnodes(mesh)
	mesh.Config.Bootnodes[0] = live
}

func TestOneLiveBootnodeAmongManySuffices(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		startOneLiveBootnode(t, mesh)
		for range 3 {
			testmesh.RequireNoError(t, fetchHeader(t, newClient(t, mesh, client.Options{}), 0))
		}
	})
}

func TestOneLiveBootnodeSufficesBesideDeadSeeds(t *testing.T) {
	refusing := &http.Client{Transport: transportFunction(func(*http.Request) (*http.Response, error) { return nil, syscall.ECONNREFUSED })}
	for _, entryCount := range []int{0, 8} {
		testmesh.RunSubtest(t, fmt.Sprint(entryCount, " entry nodes"), func(t *testing.T, mesh *testmesh.Mesh) {
			startOneLiveBootnode(t, mesh)
			mesh.Config.Seeds = []network.Seed{{PublicKey: mesh.Requester.PublicKey, Host: "gone.test", Port: 1}}
			for index := range entryCount {
				mesh.Config.EntryURLs = append(mesh.Config.EntryURLs, fmt.Sprint("http://10.9.0.", index))
			}
			for number := range uint64(8) { // A client finds the live one by chance in a few percent of its fetches.
				testmesh.RequireNoError(t, fetchHeader(t, newClient(t, mesh, client.Options{Resolver: new(seedResolver), HTTPClient: refusing}), number))
			}
		})
	}
}

func TestOneLiveBootnodeSufficesBesideSilentSeeds(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		startOneLiveBootnode(t, mesh)
		mesh.Config.Seeds = []network.Seed{{PublicKey: mesh.Requester.PublicKey, Host: "192.168.0.2", Port: 1}}
		var firstErrors []error
		for number := range uint64(8) {
			reader := newClient(t, mesh, client.Options{})
			firstErrors = append(firstErrors, fetchHeader(t, reader, number))
			if count := reader.GetStats().SentRequestCount; firstErrors[number] != nil && count > 40 {
				t.Errorf("the first fetch sent %d requests to what may be a paused mesh, expected at most 40", count)
			}
			testmesh.RequireNoError(t, fetchHeader(t, reader, number))
		}
		knownissue.ExpectFailure(t, "F83", func(t testing.TB) { testmesh.RequireNoError(t, errors.Join(firstErrors...)) })
	})
}

func TestStableNodeSufficesForTheFirstFetchBesideSilentSeedsAndEntryNodes(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		startHolders(t, mesh)
		live := mesh.Config.Bootnodes[3]
		ageBootnodes(mesh)
		mesh.Config.StableNodes = append(slices.Clone(mesh.Config.Bootnodes[:network.MaxStableNodeCount-1]), live)
		mesh.Config.Seeds = []network.Seed{{PublicKey: mesh.Requester.PublicKey, Host: "192.168.0.2", Port: 1}}
		mesh.Config.EntryURLs = listEntryURLs(8)
		silent := &http.Client{Transport: transportFunction(func(request *http.Request) (*http.Response, error) {
			<-request.Context().Done()
			return nil, request.Context().Err()
		})}
		for number := range uint64(8) {
			reader := newClient(t, mesh, client.Options{HTTPClient: silent})
			if elapsed := measureFetch(t, reader, content.KindHeader, content.ByNumber(number)); elapsed > 5*time.Second {
				t.Errorf("the first fetch took %v, expected at most 5s", elapsed)
			}
		}
	})
}
