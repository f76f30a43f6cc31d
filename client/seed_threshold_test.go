package client_test

import (
	"errors"
	"testing"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// The client receives the same replies as in TestStrictClientWorksWithHalfOfTheSeedsDown, but from holders of retired keys.
func TestHalfOfTheSeedsCannotConfirmRetiredSigners(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		_, resolver := startAgedMesh(t, mesh)
		mesh.PartitionNodes(mesh.Nodes[3:4]) // Only this seed learns the rotation.
		mesh.Nodes[3].StoreRecords(testmesh.NewLedger(t, mesh.Signers.Rotate(2), 4, 4, 30_000).State)
		mesh.Nodes[3].Stop()
		err := fetchHeader(t, newClient(t, mesh, client.Options{RequiresWitnesses: true, Resolver: resolver}), 3)
		if !errors.Is(err, client.ErrUnconfirmedSigners) {
			t.Errorf("the error is %v, expected ErrUnconfirmedSigners", err)
		}
	})
}
