package handoff_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// startFullMesh fills 8 nodes with saved, and 3 others with records that were never saved.
func startFullMesh(t *testing.T, mesh *testmesh.Mesh) (nodes []*testmesh.Node, state *commitment.State, saved, backlog []*record.Record) {
	const recordCount, batchSize = 45, 35 // Each record is 2% of the capacity.
	nodes = mesh.StartNodes(network.SavedCopies+3, func(config *node.Config) { config.Cap = node.MinCap })
	history := testmesh.NewLedger(t, mesh.Signers, 200, 200, 18_000)
	saved, neverSaved, backlog := history.Records[:recordCount], history.Records[50:99], history.Records[100:120]
	var offers sync.WaitGroup
	for index, holder := range nodes {
		stored := saved
		if index >= network.SavedCopies {
			stored = neverSaved
		}
		offers.Go(func() {
			holder.StoreRecords(history.State, stored[:batchSize]...)
			for _, single := range stored[batchSize:] {
				holder.StoreRecords(history.State, single)
			}
		})
	}
	offers.Wait()
	time.Sleep(2 * time.Minute)
	return nodes, history.State, saved, backlog
}

func TestPartlyLostDiskInFullMeshRestoresSavedRecordsFirst(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, state, saved, backlog := startFullMesh(t, mesh)
		opened := nodes[0].OpenStore()
		for _, lost := range saved[:35] {
			_ = opened.Discard(lost.ID()) // The node may have handed it off.
		}
		testmesh.RequireNoError(t, opened.Close())
		nodes[0].Start()
		nodes[0].WaitUntilReady()
		_, err := mesh.Requester.Offer(t.Context(), nodes[0].Contact, state, testmesh.NewItems(backlog...), true)
		testmesh.RequireNoError(t, err)
		time.Sleep(2 * time.Minute)
		copyCount := slices.Min(testmesh.CountCopies(nodes, saved...))
		if copyCount < network.SavedCopies {
			t.Errorf("a saved record has %d copies, expected at least %d", copyCount, network.SavedCopies)
		}
	})
}

func TestEmptyDiskInFullMeshRestoresSavedRecordsFirst(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, state, saved, backlog := startFullMesh(t, mesh)
		nodes[0].Stop()
		replacement := mesh.StartNodes(1, func(config *node.Config) { config.Cap = node.MinCap })[0]
		_, err := mesh.Requester.Offer(t.Context(), replacement.Contact, state, testmesh.NewItems(backlog...), true)
		testmesh.RequireNoError(t, err)
		testmesh.WaitUntil(t, 2*time.Minute, "every saved record has 8 copies", func() bool {
			return slices.Min(testmesh.CountCopies(mesh.Nodes[1:], saved...)) >= network.SavedCopies
		})
	})
}

func TestLargeEmptyDiskAcceptsNewBlocksDuringRestoration(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, state, saved, backlog := startFullMesh(t, mesh)
		nodes[0].Stop()
		added := mesh.StartNodes(1, nil)
		testmesh.WaitUntil(t, 2*time.Minute, "the added node holds half of the saved records", func() bool {
			return slices.Sorted(slices.Values(testmesh.CountCopies(added, saved...)))[len(saved)/2] == 1
		})
		added[0].StoreRecords(state, backlog...)
	})
}

func TestRadiusGrowsAfterLossOfMostNodes(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, _ := mesh.StartHolders(meshSize, 5, 100)
		time.Sleep(30 * time.Second)
		for _, lost := range nodes[minoritySize:] {
			lost.Stop()
		}
		opened := nodes[0].OpenStore()
		testmesh.RequireNoError(t, opened.SetRadius(placement.MaxRadius/2))
		testmesh.RequireNoError(t, opened.Close())
		nodes[0].Start()
		time.Sleep(placement.PartitionWindow + 5*time.Minute)
		testmesh.RequireEqual(t, "radius", nodes[0].FetchStatus().Radius, placement.MaxRadius)
	})
}

func TestInterruptedRestorationResumes(t *testing.T) {
	for name, interruptNode := range map[string]func(*testmesh.Mesh, *testmesh.Node){
		"restart": func(_ *testmesh.Mesh, added *testmesh.Node) {
			added.Stop()
			added.Start()
			added.WaitUntilReady()
		},
		"partition": func(mesh *testmesh.Mesh, added *testmesh.Node) {
			mesh.PartitionNodes([]*testmesh.Node{added})
			time.Sleep(time.Minute)
			mesh.PartitionNodes(nil)
			time.Sleep(30 * time.Second)
		},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			nodes, state, saved, backlog := startFullMesh(t, mesh)
			nodes[0].Stop()
			added := mesh.StartNodes(1, func(config *node.Config) { config.Cap = 3 * node.MinCap })
			testmesh.WaitUntil(t, 2*time.Minute, "the added node holds a saved record", func() bool {
				return slices.Contains(testmesh.CountCopies(added, saved...), 1)
			})
			interruptNode(mesh, added[0])
			_, err := mesh.Requester.Offer(t.Context(), added[0].Contact, state, testmesh.NewItems(backlog[0]), true)
			testmesh.RequireNoError(t, err)
			testmesh.RequireEqual(t, "copies of a new block", testmesh.CountCopies(added, backlog[0])[0], 0)

			time.Sleep(2 * time.Minute) // A completed reservation does not resume.
			interruptNode(mesh, added[0])
			added[0].StoreRecords(state, backlog[0])
		})
	}
}
