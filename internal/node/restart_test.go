package node_test

import (
	"crypto/ed25519"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

type pingCounter struct {
	transport.Handler
	pingCount *atomic.Int64
}

func (c pingCounter) HandleRequest(request *transport.Request) {
	if _, isPing := request.Message.(*wire.Ping); isPing {
		c.pingCount.Add(1)
	}
	c.Handler.HandleRequest(request)
}

func TestRestartOfAllNodesRefillsTablesWithFewPings(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const nodeCount, blockCount, maxPingsPerPair = 60, 30, 1.3
		var pingCount atomic.Int64
		mesh.Config.TargetCopies = network.SavedCopies
		nodes := mesh.StartNodes(nodeCount, func(config *node.Config) {
			config.WrapHandler = func(inner transport.Handler, _ ed25519.PrivateKey) transport.Handler {
				return pingCounter{inner, &pingCount}
			}
		})
		history, contacts, owned := testmesh.NewLedger(t, mesh.Signers, blockCount, blockCount, 100), mesh.ListContacts(), map[wire.Contact][]*record.Record{}
		for _, stored := range history.Records {
			routing.SortByDistance(contacts, stored.ID().Position())
			for _, owner := range contacts[:network.SavedCopies] {
				owned[owner] = append(owned[owner], stored)
			}
		}
		for _, owner := range nodes {
			owner.StoreRecords(history.State, owned[owner.Contact]...)
		}
		for _, stopped := range nodes {
			stopped.Stop()
		}
		pingCount.Store(0)
		for _, started := range nodes {
			started.Start()
		}
		time.Sleep(3 * time.Second)
		pingsPerPair := float64(pingCount.Load()) / (nodeCount * (nodeCount - 1))
		if t.Logf("%.2f pings per ordered pair of nodes", pingsPerPair); pingsPerPair > maxPingsPerPair {
			t.Errorf("expected at most %g", maxPingsPerPair)
		}
		for _, asked := range nodes {
			var reply wire.Nodes
			asked.Exchange(&wire.FindNodes{Count: nodeCount}, &reply)
			testmesh.RequireEqual(t, "flags", reply.Status.Flags, 0)
			testmesh.RequireEqual(t, "usable peers", len(reply.Contacts), nodeCount-1)
		}
	})
}

func TestNodeServesOnlyFinalPiecesUntilItHasCaughtUp(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, f := mesh.StartNodes(2, nil), newProofFixture(t, mesh, 20, 10)
		nodes[0].StoreRecords(f.initial, f.unproven...)
		for _, stopped := range nodes {
			stopped.Stop()
		}
		checkReplies := func(expected error) {
			var final wire.GetReply
			nodes[0].Exchange(&wire.Get{Number: 9}, &final)
			testmesh.RequireEqual(t, "whether the reply has a signer generation", final.SignerGeneration > 0, expected == nil)
			for request, reply := range map[wire.Request]any{
				&wire.Get{Number: 10}: new(wire.GetReply), &wire.Get{Number: 20}: new(wire.GetReply), new(wire.GetRotations): new(wire.Rotations),
			} {
				testmesh.RequireError(t, mesh.Requester.Endpoint.Exchange(t.Context(), nodes[0].Contact, request, reply), expected)
			}
		}
		nodes[0].Start()
		checkReplies(transport.ErrBusy)
		nodes[1].Start()
		nodes[0].WaitUntilReady()
		checkReplies(nil)
	})
}
