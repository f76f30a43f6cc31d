package handoff_test

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// drainNodes drains nodes to capBytes at the same time.
func drainNodes(t *testing.T, nodes []*testmesh.Node, capBytes int64) error {
	results := make([]error, len(nodes))
	var drains sync.WaitGroup
	for index, drained := range nodes {
		drained.Stop()
		config := drained.Config
		config.Cap = capBytes
		drains.Go(func() { results[index] = node.Drain(t.Context(), config) })
	}
	drains.Wait()
	return errors.Join(results...)
}

// countMinStoredCopies stops nodes and returns the copy count of the rarest record.
func countMinStoredCopies(nodes []*testmesh.Node, records []*record.Record) int {
	copyCounts := make([]int, len(records))
	for _, holder := range nodes {
		stored := holder.ReadStoredRecords()
		for index, expected := range records {
			if bytes.Equal(stored[expected.ID()], expected.Encode()) {
				copyCounts[index]++
			}
		}
	}
	return slices.Min(copyCounts)
}

// Each of the two nodes plans with 8 other holders, of which one is the other node.
func TestTwoShrinkingNodesDoNotRelyOnEachOther(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.TargetCopies = network.SavedCopies
		nodes, history := mesh.StartHolders(network.SavedCopies+1, 2, 100)
		// Unlike a cap of 0, a cap of 1 byte does not set FlagLeaving.
		err := drainNodes(t, nodes[:2], 1)
		if copyCount := countMinStoredCopies(nodes, history.Records); err == nil || copyCount < network.SavedCopies {
			t.Fatalf("the drains left %d copies with error %v, expected at least 8 and an error", copyCount, err)
		}
	})
}

func TestDrainDeletesOnlyAfterOtherNodesTakeOver(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartHolders(2, 3, 100)
		nodes[0].Stop()
		nodes[1].Stop()
		mesh.StartNodes(network.SavedCopies-1, nil)
		if drainNodes(t, nodes, 0) == nil {
			t.Fatal("the drains succeeded with 7 other nodes")
		}
		testmesh.RequireEqual(t, "copy count on the drained nodes", countMinStoredCopies(nodes, history.Records), 2)

		mesh.StartNodes(1, nil)
		testmesh.RequireNoError(t, drainNodes(t, nodes, 0))
		testmesh.RequireEqual(t, "record count", len(nodes[0].ReadStoredRecords())+len(nodes[1].ReadStoredRecords()), 0)
		testmesh.RequireEqual(t, "copy count", countMinStoredCopies(mesh.Nodes, history.Records), network.SavedCopies)
	})
}

func TestFullNodeShrinksOnlyWhenOthersCanHoldItsRecords(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.TargetCopies = network.SavedCopies
		mesh.StartNodes(network.SavedCopies-1, nil)
		full := mesh.StartNodes(1, func(config *node.Config) { config.Cap = node.MinCap })[0]
		history := testmesh.NewLedger(t, mesh.Signers, 60, 60, 30_000)
		var accepted []*record.Record
		for _, offered := range history.Records {
			if offerRecord(t, mesh, full, history.State, offered) {
				accepted = append(accepted, offered)
			}
		}
		time.Sleep(2 * time.Minute)
		testmesh.RequireEqual(t, "in-radius copy count with 7 other nodes", slices.Min(testmesh.CountCopies(mesh.Nodes, accepted...)), network.SavedCopies)

		mesh.StartNodes(1, nil)
		testmesh.WaitUntil(t, 3*time.Minute, "the radius has shrunk and covers all stored records", func() bool {
			status := full.FetchStatus()
			return status.Radius < placement.MaxRadius && status.Reach == status.Radius
		})
		testmesh.RequireEqual(t, "copy count of an evicted record", countMinStoredCopies(mesh.Nodes, accepted), network.SavedCopies)
	})
}

func TestDrainHandsOffUnconfirmedBlocks(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartNodes(1+network.SavedCopies, nil), testmesh.NewLedger(t, mesh.Signers, 3, 3, 100)
		nodes[0].StoreRecords(mesh.Signers.BuildState(t, history.Hashes[:1], nil, history.Hashes[1:]...), history.Records...)
		testmesh.RequireNoError(t, drainNodes(t, nodes[:1], 0))
		testmesh.RequireEqual(t, "copy count", countMinStoredCopies(nodes[1:], history.Records), network.SavedCopies)
	})
}

func TestRadiusPassesReplacedBlock(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const blockCount = 60
		mesh.Config.TargetCopies = network.SavedCopies
		mesh.StartNodes(network.SavedCopies, nil)
		full := mesh.StartNodes(1, func(config *node.Config) { config.Cap = node.MinCap })[0]
		history := testmesh.NewLedger(t, mesh.Signers, blockCount, blockCount, 30_000)
		var farthest *record.Record
		for dataSize := 0; farthest == nil || farthest.ID().Position()^full.Position < placement.MaxRadius/256*255; dataSize++ {
			farthest = record.FromBlock(blockCount, testmesh.NewBlock(t, blockCount, dataSize), nil)
		}
		full.StoreRecords(mesh.Signers.BuildState(t, history.Hashes, nil, ledger.HashHeader(farthest.Header)), farthest)
		reorganized := mesh.Signers.BuildState(t, history.Hashes, nil, ledger.Hash{1})
		for _, offered := range history.Records {
			offerRecord(t, mesh, full, reorganized, offered)
		}
		testmesh.WaitUntil(t, 3*time.Minute, "the radius has shrunk", func() bool { return full.FetchStatus().Radius < placement.MaxRadius/256*255 })
		testmesh.RequireEqual(t, "replaced block", full.ReadStoredRecords()[farthest.ID()], farthest.Encode())
	})
}

// offerRecord reports whether receiver confirms a copy that makes offered saved.
func offerRecord(t *testing.T, mesh *testmesh.Mesh, receiver *testmesh.Node, state *commitment.State, offered *record.Record) bool {
	return offerRankedRecord(t, mesh, receiver, state, offered, wire.OfferItem{})
}

func TestDrainEndsWhenOnlyReplacedBlocksRemain(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartNodes(1+network.SavedCopies, nil), testmesh.NewLedger(t, mesh.Signers, 3, 3, 100)
		nodes[0].StoreRecords(mesh.Signers.BuildState(t, history.Hashes[:2], nil, history.Hashes[2]), history.Records...)
		nodes[0].StoreRecords(mesh.Signers.BuildState(t, history.Hashes[:2], nil, ledger.Hash{1}))
		testmesh.RequireNoError(t, drainNodes(t, nodes[:1], 0))
		testmesh.RequireEqual(t, "copy count", countMinStoredCopies(nodes[1:], history.Records[:2]), network.SavedCopies)
		testmesh.RequireEqual(t, "kept copies of the replaced block", countMinStoredCopies(nodes[:1], history.Records[2:]), 1)
	})
}
