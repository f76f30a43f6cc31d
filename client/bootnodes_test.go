package client_test

import (
	"errors"
	"testing"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/knownissue"
	"github.com/nuvola-mesh/nuvola/internal/testmesh"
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

func TestOneLiveBootnodeAmongManySuffices(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		startHolders(t, mesh)
		live := mesh.Config.Bootnodes[3]
		ageBootnodes(mesh)
		mesh.Config.Bootnodes[0] = live
		for range 3 {
			testmesh.RequireNoError(t, fetchHeader(t, newClient(t, mesh, client.Options{}), 0))
		}
	})
}

func TestOneLiveBootnodeSufficesBesideDeadSeeds(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		startHolders(t, mesh)
		live := mesh.Config.Bootnodes[3]
		ageBootnodes(mesh)
		mesh.Config.Bootnodes[0], mesh.Config.Seeds = live, []network.Seed{{PublicKey: mesh.Requester.PublicKey, Host: "gone.test", Port: 1}}
		var errs []error
		for number := range uint64(8) { // A client finds the live one by chance in a few percent of its fetches.
			errs = append(errs, fetchHeader(t, newClient(t, mesh, client.Options{Resolver: new(seedResolver)}), number))
		}
		knownissue.ExpectFailure(t, "F83", func(t testing.TB) { testmesh.RequireNoError(t, errors.Join(errs...)) })
	})
}
