package client_test

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestLatestHeaderTakesOneRoundTrip(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes := mesh.StartNodes(8, nil)
		hashes, records := buildChain(t, 100, 100, 100, 100, 100)
		state := mesh.Signers.BuildState(t, hashes[:1], hashes[1:3], hashes[3:]...)
		for _, holder := range nodes {
			holder.StoreRecordsBesideRepair(state, records...)
		}
		for confirmations, number := range map[uint64]uint64{0: 4, 1: 3, 5: 2} {
			reader := newClient(t, mesh, client.Options{Confirmations: &confirmations})
			startTime := time.Now()
			head, err := reader.Fetch(t.Context(), content.KindHeader, content.Latest())
			testmesh.RequireNoError(t, err)
			testmesh.RequireEqual(t, "duration", time.Since(startTime), testmesh.RoundTrip)
			testmesh.RequireEqual(t, "hash and labels",
				[]any{head.Hash, head.Finalized, head.Unconfirmed, head.Confirmations},
				[]any{hashes[number], false, number > 2, 4 - number})
		}
	})
}

func TestNearestNodeCannotReviveAReplacedLatestHeader(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startSplitNodes(mesh, nil)
		publishPendingChain(t, mesh, m.Nodes[4:], 100, 100, 101)
		_, expected := publishPendingChain(t, mesh, m.Nodes[:4], 100, 100, 100)
		m.setHonestLink(netsim.Config{RTT: 2 * farRoundTrip})
		mesh.Config.Bootnodes = mesh.Config.Bootnodes[2:]
		for range newClientCount {
			head, err := newClient(t, mesh, client.Options{}).Fetch(t.Context(), content.KindHeader, content.Latest())
			testmesh.RequireNoError(t, err)
			testmesh.RequireEqual(t, "hash", head.Hash, expected)
		}
	})
}
