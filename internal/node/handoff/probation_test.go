package handoff_test

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

func isOnProbation(asked *testmesh.Node) bool {
	return asked.FetchStatus().Radius == 0
}

func TestEmptyMeshStartsNoLateProbation(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.TargetCopies = network.SavedCopies
		mesh.StartNodes(26, func(config *node.Config) { config.InitialUptime = 54 * time.Minute })
		younger := mesh.StartNodes(4, nil)
		time.Sleep(25 * time.Minute)
		testmesh.RequireEqual(t, "index of a node on probation", slices.IndexFunc(younger, isOnProbation), -1)
	})
}

func TestProbationEndsAsAnnounced(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const uptime = 61 * time.Minute
		mesh.Config.TargetCopies = network.SavedCopies
		mesh.StartNodes(3*network.SavedCopies+1, func(config *node.Config) { config.InitialUptime = uptime })
		added := mesh.StartNodes(1, func(config *node.Config) { config.InitialUptime = uptime - 20*time.Minute })[0]
		time.Sleep(19 * time.Minute)
		testmesh.RequireEqual(t, "probation before its end", isOnProbation(added), true)
		testmesh.WaitUntil(t, 5*time.Minute, "the probation has ended", func() bool { return !isOnProbation(added) })
	})
}
