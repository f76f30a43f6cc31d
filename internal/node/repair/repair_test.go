package repair_test

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

func waitForCopies(t *testing.T, timeout time.Duration, nodes []*testmesh.Node, copyCount int, records ...*record.Record) {
	t.Helper()
	testmesh.WaitUntil(t, timeout, fmt.Sprintf("every record has %d copies", copyCount), func() bool {
		return slices.Min(testmesh.CountCopies(nodes, records...)) >= copyCount
	})
}

func sortByDistance(nodes []*testmesh.Node, block *record.Record) {
	slices.SortFunc(nodes, func(a, b *testmesh.Node) int {
		return cmp.Compare(a.Position^block.ID().Position(), b.Position^block.ID().Position())
	})
}

// findRankDistance returns the distance from block to the node that has rank closer ones.
func findRankDistance(nodes []*testmesh.Node, block *record.Record, rank int) uint64 {
	var distances []uint64
	for _, ranked := range nodes {
		distances = append(distances, ranked.Position^block.ID().Position())
	}
	slices.Sort(distances)
	return distances[rank]
}

func TestRepairFillsClosestNodesAndReplacesDeadOnes(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const targetCopies = 10
		mesh.Config.TargetCopies = targetCopies
		nodes, history := mesh.StartNodes(40, nil), testmesh.NewLedger(t, mesh.Signers, 200, 200, 100)
		time.Sleep(10 * time.Second)
		// Where few cores cover a block, the target alone decides its owners.
		block := slices.MinFunc(history.Records, func(a, b *record.Record) int {
			return cmp.Compare(findRankDistance(nodes, b, targetCopies), findRankDistance(nodes, a, targetCopies))
		})
		sortByDistance(nodes, block)
		nodes[0].StoreRecords(history.State, block)
		waitForCopies(t, 30*time.Second, nodes[:targetCopies], targetCopies, block)
		time.Sleep(30 * time.Second)

		nodes[0].Stop()
		time.Sleep(routing.AbsenceGracePeriod)
		testmesh.RequireEqual(t, "copy count beyond the owners", testmesh.CountCopies(nodes[targetCopies:], block)[0], 0)
		waitForCopies(t, 3*time.Minute, nodes[1:targetCopies+1], targetCopies, block)
		testmesh.RequireEqual(t, "copy count beyond the new owners", testmesh.CountCopies(nodes[targetCopies+1:], block)[0], 0)
	})
}

func TestNewNodeReceivesEachRecordOnceAndThenIdles(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const blockCount, dataSize = 8, 50_000
		_, history := mesh.StartHolders(4, blockCount, dataSize)
		joinDatagrams := mesh.CaptureDatagrams(func() {
			waitForCopies(t, 30*time.Second, mesh.StartNodes(1, nil), 1, history.Records...)
			time.Sleep(time.Minute)
		})
		idleDatagrams, address := mesh.CaptureDatagrams(func() { time.Sleep(5 * time.Minute) }), mesh.Nodes[4].Address
		if byteCount := testmesh.CountBytesTo(joinDatagrams, address); byteCount > blockCount*dataSize*3/2 {
			t.Errorf("the node received %d bytes for %d bytes of records", byteCount, blockCount*dataSize)
		}
		if byteCount := testmesh.CountBytesTo(idleDatagrams, address); byteCount > 20_000 {
			t.Errorf("the idle node received %d bytes in 5 minutes", byteCount)
		}
	})
}

func TestCorruptRecordIsReplaced(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartHolders(2, 1, 100)
		block, corruptedCount := history.Records[0], 0
		time.Sleep(time.Minute)
		testmesh.RequireNoError(t, filepath.WalkDir(nodes[0].Config.DataDirectory, func(path string, _ fs.DirEntry, err error) error {
			if data, _ := os.ReadFile(path); bytes.Contains(data, block.Payload) {
				data[bytes.Index(data, block.Payload)]++
				corruptedCount++
				return os.WriteFile(path, data, 0o600)
			}
			return err
		}))
		testmesh.RequireEqual(t, "corrupted file count", corruptedCount, 1)
		time.Sleep(time.Minute)
		testmesh.RequireEqual(t, "stored record", nodes[0].ReadStoredRecords()[block.ID()], block.Encode())
	})
}

func TestFullTileCompletesProofsAndDiscardsReplacedBlock(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		holder, history := mesh.StartNodes(2, nil)[0], testmesh.NewLedger(t, mesh.Signers, commitment.TileSize, 1, 100)
		replaced := testmesh.NewBlock(t, 1, 100)
		earlyState := mesh.Signers.BuildState(t, history.Hashes[:1], []ledger.Hash{ledger.HashHeader(replaced.Header)})
		holder.StoreRecords(earlyState, record.FromBlock(0, history.Blocks[0], nil), record.FromBlock(1, replaced, nil))
		epoch := holder.FetchStatus().Epoch
		holder.StoreRecords(history.State)
		time.Sleep(time.Minute)
		// A spot check bans a peer that loses a claimed record within one epoch.
		testmesh.RequireEqual(t, "change of the epoch", holder.FetchStatus().Epoch != epoch, true)
		block, tile := history.Records[0], history.GetTile(0)
		testmesh.RequireEqual(t, "stored records", holder.ReadStoredRecords(), map[content.ID][]byte{block.ID(): block.Encode(), tile.ID(): tile.Encode()})
	})
}

func TestFalseInventoryClaimIsBanned(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, _ := mesh.StartHolders(2, 1, 100)
		mesh.StartNodes(1, func(config *node.Config) {
			config.WrapHandler = interceptRequests(func(request *transport.Request, next transport.Handler) {
				if _, isInventory := request.Message.(*wire.Inventory); isInventory {
					request.Replier = falseInventoryReplier{request.Replier}
				}
				next.HandleRequest(request)
			})
		})
		for _, expected := range []int{2, 1} {
			var reply wire.Nodes
			nodes[0].Exchange(&wire.FindNodes{Count: 8}, &reply)
			testmesh.RequireEqual(t, "referral count", len(reply.Contacts), expected)
			testmesh.RequireEqual(t, "referral to the honest node", slices.Contains(reply.Contacts, nodes[1].Contact), true)
			time.Sleep(time.Minute)
		}
	})
}

type falseInventoryReplier struct{ transport.Replier }

func (r falseInventoryReplier) Reply(message any) {
	message.(*wire.InventoryReply).IsHeld[0] = true
	r.Replier.Reply(message)
}

func interceptRequests(intercept func(*transport.Request, transport.Handler)) func(transport.Handler, ed25519.PrivateKey) transport.Handler {
	return func(next transport.Handler, _ ed25519.PrivateKey) transport.Handler {
		return testmesh.Script{OnRequest: func(request *transport.Request) { intercept(request, next) }, OnStream: next.HandleStream}
	}
}

func TestOnlySavedRecordsAreRepairedAtLimitedPace(t *testing.T) {
	const blockCount, dataSize = 20, 1_100_000
	for holderCount, isPaced := range map[int]bool{network.SavedCopies - 1: false, network.SavedCopies: true} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			_, history := mesh.StartHolders(holderCount, blockCount, dataSize)
			time.Sleep(time.Minute)
			added := mesh.StartNodes(1, nil)
			time.Sleep(15 * time.Second)
			testmesh.RequireEqual(t, "absence of a record after 15 s", slices.Contains(testmesh.CountCopies(added, history.Records...), 0), isPaced)

			var reply wire.GetReply
			added[0].Exchange(&wire.Get{Hash: new(ledger.Hash)}, &reply)
			testmesh.RequireEqual(t, "availability during the catch-up", reply.Availability, wire.AvailabilityUnknown)
			waitForCopies(t, 2*time.Minute, added, 1, history.Records...)
			time.Sleep(time.Minute)
			added[0].Exchange(&wire.Get{Hash: new(ledger.Hash)}, &reply)
			testmesh.RequireEqual(t, "availability after the catch-up", reply.Availability, wire.AvailabilityUnknown)
		})
	}
}
