package runs_test

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/index/indextest"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func offerRoot(receiver *testmesh.Node, root *commitment.RunRoot) {
	receiver.Exchange(&wire.ExchangeRoots{Offered: [][]byte{root.Encode()}}, new(wire.Roots))
}

func askForBucket(holder *testmesh.Node, number uint64) wire.Availability {
	var reply wire.GetReply
	holder.Exchange(wire.NewGet(content.Key{Kind: content.KindBucket, Reference: content.ByNumber(number)}), &reply)
	return reply.Availability
}

func TestNodeWithoutTheSettingServesOnlySignedRootsThatItReproduces(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := testmesh.NewLedger(t, mesh.Signers, 3, 3, 100)
		holder := mesh.StartNodes(2, nil)[0]
		holder.StoreRecords(history.State, history.Records...)
		signRun := func(signers *commitmenttest.Signers, number uint64) *commitment.RunRoot {
			return indextest.SignRoot(
				signers,
				history.Hashes[:number+1],
				indextest.BuildRun(t, number, history.Blocks[number]),
			)
		}
		offerRoot(holder, signRun(commitmenttest.NewSigners(2), 0))
		testmesh.RequireEqual(
			t,
			"availability after a root of strangers",
			askForBucket(holder, 0),
			wire.AvailabilityUnknown,
		)
		offerRoot(holder, signRun(mesh.Signers, 0))
		testmesh.RequireEqual(t, "availability with the root", askForBucket(holder, 0), wire.AvailabilityHeld)
		testmesh.RequireEqual(t, "availability without a root", askForBucket(holder, 1), wire.AvailabilityBusy)
		offerRoot(holder, indextest.SignRoot(mesh.Signers, history.Hashes, index.NewRun(nil)))
		testmesh.RequireEqual(t, "availability with a false root", askForBucket(holder, 2), wire.AvailabilityUnknown)
	})
}

func TestRunsOnDemandStayWithinTheBudget(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const blockCount = 13
		const largeBlockCount = 3
		history := testmesh.BuildLedger(t, mesh.Signers, blockCount, blockCount, func(number int) ledger.Block {
			transactionCount := 1
			if number < largeBlockCount {
				transactionCount = 11_000
			}
			return testmesh.NewItemBlock(t, number, testmesh.PlanTransfers(transactionCount, 0))
		})
		holder := mesh.StartNodes(2, nil)[0]
		holder.StoreRecords(history.State, history.Records...)
		for number := range uint64(blockCount) {
			run := indextest.BuildRun(t, number, history.Blocks[number])
			offerRoot(holder, indextest.SignRoot(mesh.Signers, history.Hashes[:number+1], run))
		}
		for number, expected := range []wire.Availability{
			wire.AvailabilityHeld, wire.AvailabilityHeld, wire.AvailabilityHeld, wire.AvailabilityBusy,
		} {
			testmesh.RequireEqual(t, "availability", askForBucket(holder, uint64(number)), expected)
		}
		testmesh.RequireEqual(t, "availability of a cached run", askForBucket(holder, 0), wire.AvailabilityHeld)
		testmesh.RequireEqual(t, "availability of the head", askForBucket(holder, blockCount-1), wire.AvailabilityHeld)
		time.Sleep(10 * time.Second)
		testmesh.RequireEqual(t, "availability after a pause", askForBucket(holder, 3), wire.AvailabilityHeld)
	})
}
