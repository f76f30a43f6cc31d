package lease_test

import (
	"io"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/publish/lease"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestForgedBootnodesGetNoRenewalForRetiredSigners(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		forgery := testmesh.NewLedger(t, mesh.Signers, 6, 6, 200)
		for _, forger := range mesh.StartNodes(2, nil) {
			forger.StoreRecords(forgery.State)
		}
		outdated := *mesh.Config // It predates the rotation.
		mesh.Config.Bootnodes = nil
		successors := mesh.Signers.Rotate(2)
		history := testmesh.NewLedger(t, successors, 4, 4, 100)
		for _, honest := range mesh.StartNodes(2, nil) {
			honest.StoreRecords(history.State)
		}
		outdated.StableNodes = mesh.Config.Bootnodes

		opened, err := lease.OpenMesh(&outdated, mesh.NewSocketWrapper(mesh.AllocateHost()))
		testmesh.RequireNoError(t, err)
		defer opened.Close()
		sample := opened.QueryAll(t.Context())
		proposal, err := opened.ProposeRenewal(t.Context(), sample, commitment.DefaultLeaseDuration, io.Discard)
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "signers", proposal.Signers.Keys, successors.Network.Lease.Signers.Keys)
		testmesh.RequireEqual(t, "root", proposal.Tree.Root(), commitment.ComputeRoot(history.Hashes))
	})
}
