package handoff_test

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestLossOfMostPartnersInSmallOutageCutsNobodyOff(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const lostCount = 12
		nodes, history := mesh.StartNodes(40, nil), testmesh.NewLedger(t, mesh.Signers, 1, 1, 100)
		nodes[0].StoreRecords(history.State, history.Records...)
		time.Sleep(3 * time.Minute)
		holders := slices.DeleteFunc(slices.Clone(nodes), func(asked *testmesh.Node) bool {
			return testmesh.CountCopies([]*testmesh.Node{asked}, history.Records...)[0] == 0
		})
		for _, lost := range holders[:lostCount] {
			lost.Stop()
		}
		time.Sleep(2 * time.Minute)
		survivors := holders[lostCount:]
		testmesh.RequireEqual(t, "listings of a lost holder", testmesh.CountListings(survivors, holders[0].Contact), 0)
		for _, survivor := range survivors {
			if isCutOff(survivor) || survivor.FetchStatus().CutOffUptime > 0 {
				t.Errorf("node %v has been cut off with 70%% of the mesh up", survivor.Contact)
			}
		}
	})
}
