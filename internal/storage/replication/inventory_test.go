package replication_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestSummariesAgreeWithInventories(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const recordCount, storedCount = 768, 765
		random := rand.New(rand.NewPCG(1, 2))
		history := testmesh.NewLedger(t, mesh.Signers, recordCount, recordCount, 1)
		archive := mesh.OpenArchive(testmesh.DefaultCap, history.State, history.Records[:storedCount]...)
		testmesh.RequireNoError(t, archive.SetRadius(7<<61))
		archive.WithdrawRecords(history.Records[0].ID(), history.Records[1].ID())
		getStatus := func() wire.Status { return wire.Status{CoreRadius: 1 << 60} }
		receiver := replication.NewReceiver(archive, mesh.Config.ID, getStatus)
		var distances []uint64
		for _, listed := range history.Records {
			distances = append(distances, archive.GetDistance(listed.ID().Position()))
		}
		slices.Sort(distances)

		resultCounts := map[wire.RangeResult]int{}
		for range 2000 {
			start := random.IntN(recordCount)
			compared := slices.Clone(distances[start:min(start+1+random.IntN(1<<random.IntN(10)), recordCount)])
			if len(compared) > 2 && random.IntN(4) == 0 {
				compared[1]++ // The count is equal, and the set is not.
			}
			request := &wire.CompareRanges{Salt: random.Uint64()}
			size := len(compared)
			summary := wire.RangeSummary{First: compared[0], Last: compared[size-1], Count: uint16(size)}
			inventory := new(wire.Inventory)
			for _, distance := range compared {
				summary.Fingerprint += wire.HashDistance(distance, request.Salt)
				inventory.Positions = append(inventory.Positions, archive.GetDistance(distance))
			}
			request.Ranges = append(request.Ranges, summary)
			result, isHeld := receiver.CompareRanges(request).Results[0], receiver.AnswerInventory(inventory).IsHeld
			resultCounts[result]++
			isAllHeld := !slices.Contains(isHeld, false)
			if (result == wire.RangeEqual) != isAllHeld || result == wire.RangeEmpty && slices.Contains(isHeld, true) {
				t.Fatalf("the result for %+v is %d, and the inventory %v", summary, result, isHeld)
			}
		}
		testmesh.RequireEqual(t, "number of different results", len(resultCounts), 3)

		reply := receiver.AnswerInventory(&wire.Inventory{Since: &wire.ChangeCursor{Count: 1 << 40}})
		occupancy := reply.Changes.Occupancy
		expected := wire.NewOccupancyMap(1 << 60)
		for entry := range archive.All() {
			distance := archive.GetDistance(entry.ID.Position())
			expected.AddDistance(distance)
			testmesh.RequireEqual(t, "MayHold of a stored record", occupancy.MayHold(distance), true)
		}
		testmesh.RequireEqual(t, "occupancy map", occupancy, expected)
	})
}
