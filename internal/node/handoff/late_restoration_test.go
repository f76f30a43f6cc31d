package handoff_test

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestEmptyNodesThatStartInPartitionReserveSpaceAfterIt(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, state, _, backlog := startFullMesh(t, mesh)
		mesh.PartitionNodes(nodes)
		added := mesh.StartNodes(2, func(config *node.Config) { config.Cap = node.MinCap })
		mesh.PartitionNodes(nil)
		testmesh.WaitUntil(t, 2*time.Minute, "the added node counts the whole mesh", func() bool {
			return int(added[0].FetchStatus().KnownNodeCount) == len(mesh.Nodes)
		})
		time.Sleep(3 * time.Second)
		_, err := mesh.Requester.Offer(t.Context(), added[0].Contact, state, testmesh.NewItems(backlog[0]), true)
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "copies of a new block", testmesh.CountCopies(added[:1], backlog[0])[0], 0)
	})
}
