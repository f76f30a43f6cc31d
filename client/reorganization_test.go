package client_test

import (
	"testing"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testmesh"
)

// The blocks of a testmesh ledger have no parent links, like blocks of different forks.
func TestRangeOfPendingBlocksNeverMixesForks(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := testmesh.NewLedger(t, mesh.Signers, 3, 3, 100)
		mesh.StartNodes(3, nil)[0].StoreRecords(mesh.Signers.BuildState(t, nil, history.Hashes), history.Records...)
		var errs []error
		for _, err := range newClient(t, mesh, client.Options{}).FetchRange(t.Context(), content.KindHeader, 0, 2) {
			errs = append(errs, err)
		}
		testmesh.RequireEqual(t, "result count", len(errs), 2)
		testmesh.RequireNoError(t, errs[0])
		testmesh.RequireError(t, errs[1], client.ErrUnavailable)
	})
}
