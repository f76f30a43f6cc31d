package client_test

import (
	"errors"
	"testing"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/testmesh"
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
