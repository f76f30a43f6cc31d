package handoff_test

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// observeRequests configures a node to pass each datagram request to observe before it handles it.
func observeRequests(observe func(wire.Request)) func(*node.Config) {
	return func(config *node.Config) {
		config.WrapHandler = func(handler transport.Handler, _ ed25519.PrivateKey) transport.Handler {
			return testmesh.Script{OnStream: handler.HandleStream, OnRequest: func(request *transport.Request) {
				observe(request.Message)
				handler.HandleRequest(request)
			}}
		}
	}
}

// fillUntilNearlyFull stores the leading records on receiver, and returns the rest.
func fillUntilNearlyFull(receiver *testmesh.Node, history *testmesh.Ledger, records []*record.Record) []*record.Record {
	for ; !receiver.FetchStatus().Flags.Has(wire.FlagNearlyFull); records = records[1:] {
		receiver.StoreRecords(history.State, records[0])
	}
	return records
}

func TestUnsavedRecordExtendsShrunkRadius(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes := mesh.StartNodes(network.SavedCopies-1, nil)
		shrunk := mesh.StartNodes(1, func(config *node.Config) { config.Cap = node.MinCap })[0]
		history := testmesh.NewLedger(t, mesh.Signers, 150, 150, 20_000)
		const radius = placement.MaxRadius / 2
		isOutside := func(listed *record.Record) bool { return listed.ID().Position()^shrunk.Position > radius }
		fillUntilNearlyFull(shrunk, history, slices.DeleteFunc(slices.Clone(history.Records), isOutside))
		shrunk.Stop()
		opened := shrunk.OpenStore()
		testmesh.RequireNoError(t, opened.SetRadius(radius))
		testmesh.RequireNoError(t, opened.Close())
		shrunk.Start()

		unsaved := history.Records[slices.IndexFunc(history.Records, isOutside)]
		nodes[0].StoreRecords(history.State, unsaved)
		testmesh.WaitUntil(t, 2*time.Minute, "the record is saved", func() bool { return testmesh.CountCopies(mesh.Nodes, unsaved)[0] == network.SavedCopies })
	})
}

// The only node that lacks the records of a full one is nearly full itself, and could pass its own records on.
func TestHandOffStartsNoOtherHandOff(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.TargetCopies = network.SavedCopies
		const excessCount = 4 // Each record is 2% of a small node's capacity.
		large := mesh.StartNodes(network.SavedCopies-1, nil)
		small := mesh.StartNodes(2, func(config *node.Config) { config.Cap = node.MinCap })
		history := testmesh.NewLedger(t, mesh.Signers, 120, 120, 18_000)
		// All of this ends before repair plans the first record.
		rest := fillUntilNearlyFull(small[1], history, fillUntilNearlyFull(small[0], history, history.Records))
		for _, holder := range large {
			holder.StoreRecords(history.State, history.Records[:len(history.Records)-len(rest)+excessCount]...)
		}
		small[1].StoreRecords(history.State, rest[:excessCount]...)
		time.Sleep(5 * time.Minute)
		datagrams := mesh.CaptureDatagrams(func() { time.Sleep(time.Minute) })
		for _, receiver := range small {
			if rate := testmesh.CountBytesTo(datagrams, receiver.Address) / 60; rate > 200 {
				t.Errorf("a small node receives %d bytes/s after 5 minutes, expected only pings", rate)
			}
		}
		small[0].Stop()
		opened := small[0].OpenStore()
		defer opened.Close()
		if fill := (placement.Fill{Used: opened.GetUsage().RecordBytes, Capacity: opened.GetUsage().RecordCapacity}); fill.NeedsSpace() || opened.Radius() < placement.MaxRadius {
			t.Errorf("the receiver has the fill %+v and the radius %x, expected no hand-off of its own", fill, opened.Radius())
		}
	})
}

func TestDeletionMakesPartnersAskOnlyForThatRecord(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const blockCount = 100
		var askedCount atomic.Int64
		nodes := mesh.StartNodes(4, observeRequests(func(request wire.Request) {
			if inventory, isInventory := request.(*wire.Inventory); isInventory {
				askedCount.Add(int64(len(inventory.Positions)))
			}
		}))
		history := testmesh.NewLedger(t, mesh.Signers, blockCount, blockCount, 100)
		last := blockCount - 1
		pending := mesh.Signers.BuildState(t, history.Hashes[:last], history.Hashes[last:])
		for _, holder := range nodes {
			holder.StoreRecords(pending, history.Records...)
		}
		time.Sleep(2 * time.Minute)
		askedCount.Store(0)
		nodes[0].StoreRecords(mesh.Signers.BuildState(t, append(history.Hashes[:last], ledger.Hash{1}), nil), history.Records[0])
		time.Sleep(2 * time.Minute)
		if count := askedCount.Load(); count >= blockCount/2 {
			t.Errorf("one deletion on each node caused inquiries for %d records", count)
		}
		testmesh.RequireEqual(t, "copies of the replaced block", testmesh.CountCopies(nodes, history.Records[last])[0], 0)
	})
}

// selectSurroundedRecord returns a node and its recordCount records, nearest first. All other nodes are closer to the one at targetIndex.
func selectSurroundedRecord(t *testing.T, nodes []*testmesh.Node, records []*record.Record, recordCount, targetIndex int) (*testmesh.Node, []*record.Record) {
	for _, selected := range nodes {
		getDistance := func(listed *record.Record) uint64 { return listed.ID().Position() ^ selected.Position }
		sorted := slices.SortedFunc(slices.Values(records), func(a, b *record.Record) int { return cmp.Compare(getDistance(a), getDistance(b)) })
		for ; len(sorted) >= recordCount; sorted = slices.Delete(sorted, targetIndex, targetIndex+1) {
			target := sorted[targetIndex]
			if !slices.ContainsFunc(nodes, func(other *testmesh.Node) bool { return target.ID().Position()^other.Position > getDistance(target) }) {
				return selected, sorted[:recordCount]
			}
		}
	}
	t.Fatal("no record is surrounded")
	return nil, nil
}

// Eight closer nodes hold a record of a full node's core, and have no room for its other records.
// The node cannot tell them from chosen IDs that will vanish, so it must keep its copy.
func TestBlockedNodeKeepsItsCore(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const recordCount, targetIndex, batchSize = 49, 30, 35 // Each record is 2% of the capacity.
		nodes := mesh.StartNodes(network.SavedCopies+1, func(config *node.Config) { config.Cap = node.MinCap })
		history := testmesh.NewLedger(t, mesh.Signers, 200, 200, 18_000)
		full, held := selectSurroundedRecord(t, nodes, history.Records, recordCount, targetIndex)
		others := slices.DeleteFunc(slices.Clone(history.Records), func(listed *record.Record) bool { return slices.Contains(held, listed) })
		var offers sync.WaitGroup // They end before repair plans the first record.
		for _, holder := range nodes {
			stored := held
			if holder != full {
				stored = append([]*record.Record{held[targetIndex]}, others[:recordCount-1]...)
			}
			offers.Go(func() {
				holder.StoreRecords(history.State, stored[:batchSize]...)
				for _, single := range stored[batchSize:] { // An offer is charged more than the final size of its records.
					holder.StoreRecords(history.State, single)
				}
			})
		}
		offers.Wait()
		time.Sleep(3 * time.Minute)
		testmesh.RequireEqual(t, "copies of the surrounded record", testmesh.CountCopies([]*testmesh.Node{full}, held[targetIndex])[0], 1)
	})
}
