package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// jumpSize is a number of final blocks at which the first 8 tiles are no longer recent.
const jumpSize = (commitment.RecentTileCount + 8) * commitment.TileSize

// proofFixture is a long ledger whose blocks were published before their tiles filled.
type proofFixture struct {
	*testmesh.Ledger
	t    *testing.T
	mesh *testmesh.Mesh
	// initial has 10 final blocks, and the others pending.
	initial  *commitment.State
	unproven []*record.Record
}

func newProofFixture(t *testing.T, mesh *testmesh.Mesh, blockCount, dataSize int) *proofFixture {
	f := &proofFixture{Ledger: testmesh.NewLedger(t, mesh.Signers, jumpSize, blockCount, dataSize), t: t, mesh: mesh}
	f.initial = mesh.Signers.BuildState(t, f.Hashes[:10], f.Hashes[10:blockCount])
	for number, block := range f.Blocks {
		f.unproven = append(f.unproven, record.FromBlock(uint64(number), block, nil))
	}
	return f
}

// fillStore offers the blocks until holder declines one, and returns those that it confirmed.
func (f *proofFixture) fillStore(holder *testmesh.Node) (stored []*record.Record) {
	for {
		batch := f.unproven[len(stored):][:32]
		result, err := f.mesh.Requester.Offer(f.t.Context(), holder.Contact, f.initial, testmesh.NewItems(batch...), true)
		testmesh.RequireNoError(f.t, err)
		if result.Outcomes[0] != replication.OutcomeConfirmed {
			return stored
		}
		for index := 0; index < len(batch) && result.Outcomes[index] == replication.OutcomeConfirmed; index++ {
			stored = append(stored, batch[index])
		}
	}
}

// isServed reports whether holder serves each of blocks with a valid proof, by hash and by number.
func (f *proofFixture) isServed(holder *testmesh.Node, blocks ...*record.Record) bool {
	for _, block := range blocks {
		hash := f.Hashes[block.Number]
		for _, reference := range []content.Reference{content.ByHash(hash), content.ByNumber(block.Number)} {
			var reply wire.GetReply
			holder.Exchange(wire.NewGet(content.Key{Kind: content.KindHeader, Reference: reference}), &reply)
			if reply.Availability != wire.AvailabilityHeld || f.State.Checkpoint().CheckInclusion(block.Number, hash, commitment.SplitHashes(reply.Envelope.Proof)) != nil {
				return false
			}
		}
	}
	return true
}

func restartTogether(nodes []*testmesh.Node) {
	for _, holder := range nodes {
		holder.Stop()
	}
	for _, holder := range nodes {
		holder.Start()
	}
	nodes[0].WaitUntilReady()
}

func useMinCap(config *node.Config) { config.Cap = node.MinCap }

func TestSkippedTilesTravelWithTheState(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, f := mesh.StartNodes(3, nil), newProofFixture(t, mesh, 300, 10)
		blocks := []*record.Record{f.unproven[5], f.unproven[299]}
		for _, holder := range nodes {
			holder.StoreRecords(f.initial, blocks...)
		}
		mesh.Requester.GetTile = func(index uint64) ([]commitment.Hash, bool) {
			return commitment.SplitHashes(f.GetTile(index).Payload), true
		}
		nodes[0].StoreRecords(mesh.Signers.BuildState(t, f.Hashes, nil))
		for _, holder := range nodes {
			testmesh.WaitUntil(t, time.Minute, "the node has the state", func() bool { return holder.FetchStatus().Version.Size == jumpSize })
			testmesh.RequireEqual(t, "blocks are served", f.isServed(holder, blocks...), true)
		}
	})
}

func TestFullHolderWithdrawsUnprovableBlockUntilItsTileArrives(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, f := mesh.StartNodes(2, useMinCap), newProofFixture(t, mesh, 1000, 1000)
		// A reorganization replaces the last block of two tiles, so the initial state does not determine them.
		forked := slices.Clone(f.Hashes[:len(f.Blocks)])
		for _, number := range []int{2*commitment.TileSize - 1, commitment.TileSize - 1} {
			forked[number][0]++
			f.unproven = slices.Delete(f.unproven, number, number+1)
		}
		f.initial = mesh.Signers.BuildState(t, forked[:10], forked[10:])
		for _, holder := range nodes {
			f.fillStore(holder)
		}
		block, epoch := f.unproven[5], nodes[0].FetchStatus().Epoch
		for _, holder := range nodes {
			holder.StoreRecords(f.State)
		}
		status := nodes[0].FetchStatus()
		testmesh.RequireEqual(t, "copies without the tile", testmesh.CountCopies(nodes, block), []int{0})
		testmesh.RequireEqual(t, "epoch has advanced", status.Epoch != epoch, true)
		testmesh.RequireEqual(t, "oldest needed tile", status.OldestNeededTile, 1)

		_, err := mesh.Requester.Offer(t.Context(), nodes[1].Contact, f.State, testmesh.NewItems(f.GetTile(0)), true)
		testmesh.RequireNoError(t, err)
		testmesh.WaitUntil(t, 2*time.Minute, "both nodes confirm the block", func() bool { return testmesh.CountCopies(nodes, block)[0] == 2 })
		testmesh.RequireEqual(t, "block is served", f.isServed(nodes[0], block), true)
		testmesh.RequireEqual(t, "oldest needed tile", nodes[0].FetchStatus().OldestNeededTile, 2)
	})
}

func TestFullHolderKeepsBlockWhoseTileItsStateDetermines(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, f := mesh.StartNodes(2, useMinCap), newProofFixture(t, mesh, 1000, 1000)
		for _, holder := range nodes {
			f.fillStore(holder)
		}
		block := f.unproven[5]
		requireBothCopies := func(stage string) {
			testmesh.RequireEqual(t, "copies "+stage, testmesh.CountCopies(nodes, block), []int{2})
		}
		requireBothCopies("before the state")
		for _, holder := range nodes {
			holder.StoreRecords(f.State)
			requireBothCopies("after the state")
			testmesh.RequireEqual(t, "block is served before the tile is offered", f.isServed(holder, block), true)
		}

		_, err := mesh.Requester.Offer(t.Context(), nodes[1].Contact, f.State, testmesh.NewItems(f.GetTile(0)), true)
		testmesh.RequireNoError(t, err)
		for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(time.Second) {
			requireBothCopies("after the tile")
		}
		testmesh.RequireEqual(t, "block is served", f.isServed(nodes[0], block), true)
	})
}

func TestProvenCopyReplacesUnprovableBlock(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		holder, f := mesh.StartNodes(2, nil)[0], newProofFixture(t, mesh, 20, 10)
		holder.StoreRecords(f.initial, f.unproven[5])
		holder.StoreRecords(f.State)
		holder.StoreRecords(f.State, f.Records[5])
		testmesh.RequireEqual(t, "stored record", holder.ReadStoredRecords()[f.Records[5].ID()], f.Records[5].Encode())
	})
}

func TestFullHolderServesAndRepairsBlocksWithoutRoomForProofs(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, f := mesh.StartNodes(2, useMinCap), newProofFixture(t, mesh, 1000, 1000)
		stored := f.fillStore(nodes[0])
		f.fillStore(nodes[1])
		for _, size := range []int{jumpSize / 2, jumpSize} {
			nodes[0].StoreRecords(mesh.Signers.BuildState(t, f.Hashes[:size], nil))
			time.Sleep(time.Minute)
		}
		time.Sleep(15 * time.Minute)
		restartTogether(nodes)
		testmesh.RequireEqual(t, "blocks are served after a restart", f.isServed(nodes[0], stored...), true)

		added := mesh.StartNodes(1, nil)
		testmesh.WaitUntil(t, 10*time.Minute, "the new node has every block", func() bool {
			return !slices.ContainsFunc(slices.Collect(slices.Chunk(stored, 64)), func(blocks []*record.Record) bool {
				return slices.Contains(testmesh.CountCopies(added, blocks...), 0)
			})
		})
	})
}

func TestFinalitySurvivesCrash(t *testing.T) {
	t.Run("confirmed", func(t *testing.T) { checkFinalityAfterCrash(t, 0, 0) })
	t.Run("gossiped", func(t *testing.T) { checkFinalityAfterCrash(t, 1, time.Second) })
}

// checkFinalityAfterCrash crashes the first of two nodes, delay after the one at recipientIndex has confirmed a state.
func checkFinalityAfterCrash(t *testing.T, recipientIndex int, delay time.Duration) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, f := mesh.StartNodes(2, nil), newProofFixture(t, mesh, 20, 10)
		nodes[0].StoreRecords(f.initial, f.unproven...)
		nodes[recipientIndex].StoreRecords(mesh.Signers.BuildState(t, f.Hashes[:20], nil))
		time.Sleep(delay)
		snapshot := t.TempDir()
		testmesh.RequireNoError(t, os.CopyFS(snapshot, os.DirFS(nodes[0].Config.DataDirectory)))
		for _, stopped := range nodes {
			stopped.Stop()
		}
		nodes[0].Config.DataDirectory = snapshot
		nodes[0].Start()
		time.Sleep(time.Second)
		testmesh.RequireEqual(t, "final blocks", nodes[0].FetchStatus().Version.Size, 20)
	})
}

// fillDuringFinalityStall fills the first holderCount of nodeCount nodes with the first blocksPerTile blocks of up
// to 24 pending tiles, and lets these become old. It returns the blocks that the first node has stored.
func fillDuringFinalityStall(t *testing.T, mesh *testmesh.Mesh, nodeCount, holderCount, blocksPerTile, dataSize int) (*proofFixture, []*testmesh.Node, []*record.Record) {
	const blockCount = 24 * commitment.TileSize
	history := testmesh.NewLedger(t, mesh.Signers, blockCount+jumpSize, blockCount, dataSize)
	f := &proofFixture{Ledger: history, t: t, mesh: mesh, initial: mesh.Signers.BuildState(t, history.Hashes[:1], history.Hashes[1:blockCount])}
	for number, block := range f.Blocks {
		if number%commitment.TileSize < blocksPerTile {
			f.unproven = append(f.unproven, record.FromBlock(uint64(number), block, nil))
		}
	}
	nodes := mesh.StartNodes(nodeCount, useMinCap)
	stored := f.fillStore(nodes[0])
	for _, holder := range nodes[1:holderCount] {
		for batch := range slices.Chunk(stored, wire.MaxOfferCount) {
			// Concurrent repair can defer an offer, so fillStore would give the holders different blocks.
			testmesh.WaitUntil(t, time.Minute, "the holder confirms all blocks", func() bool {
				result, err := mesh.Requester.Offer(t.Context(), holder.Contact, f.initial, testmesh.NewItems(batch...), true)
				testmesh.RequireNoError(t, err)
				return !slices.ContainsFunc(result.Outcomes, func(outcome replication.Outcome) bool { return outcome != replication.OutcomeConfirmed })
			})
		}
	}
	testmesh.RequireEqual(t, "the store has blocks of over 10 tiles", len(stored) > 10*blocksPerTile, true)
	for _, size := range []int{blockCount, len(f.Hashes)} {
		nodes[0].StoreRecords(mesh.Signers.BuildState(t, f.Hashes[:size], nil))
		time.Sleep(time.Minute)
	}
	return f, nodes, stored
}

// survivesFinalityStall reports whether the node of fillDuringFinalityStall serves its blocks after a restart.
func survivesFinalityStall(t *testing.T, mesh *testmesh.Mesh, blocksPerTile, dataSize int) bool {
	f, nodes, stored := fillDuringFinalityStall(t, mesh, 2, 1, blocksPerTile, dataSize)
	restartTogether(nodes)
	time.Sleep(5 * time.Second)
	return f.isServed(nodes[0], stored...)
}

func TestStoreThatFillsDuringFinalityStallKeepsItsTiles(t *testing.T) {
	testmesh.RunSubtest(t, "small blocks", func(t *testing.T, mesh *testmesh.Mesh) {
		testmesh.RequireEqual(t, "blocks are served", survivesFinalityStall(t, mesh, 64, 10), true)
	})
	testmesh.RunSubtest(t, "large blocks, whose proofs all fit", func(t *testing.T, mesh *testmesh.Mesh) {
		testmesh.RequireEqual(t, "blocks are served", survivesFinalityStall(t, mesh, 8, 6000), true)
	})
}

// replaceDisk restarts a node with only its key and its directory's manifest.
func replaceDisk(t *testing.T, replaced *testmesh.Node) {
	replaced.Stop()
	entries, err := os.ReadDir(replaced.Config.DataDirectory)
	testmesh.RequireNoError(t, err)
	for _, entry := range entries {
		if name := entry.Name(); !strings.HasPrefix(name, "node.key") && !strings.HasPrefix(name, "directory.json") {
			testmesh.RequireNoError(t, os.RemoveAll(filepath.Join(replaced.Config.DataDirectory, name)))
		}
	}
	replaced.Start()
}

func TestRetainedTilesSurviveReplacementOfAllDisks(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f, nodes, stored := fillDuringFinalityStall(t, mesh, 8, 8, 8, 6000)
		expectedCounts := slices.Repeat([]int{len(nodes)}, len(stored))
		testmesh.RequireEqual(t, "copies before the replacement", testmesh.CountCopies(nodes, stored...), expectedCounts)
		for group := range slices.Chunk(nodes, 3) {
			for _, replaced := range group {
				replaceDisk(t, replaced)
			}
			time.Sleep(2 * time.Minute)
		}
		restartTogether(nodes)
		time.Sleep(5 * time.Second)
		testmesh.RequireEqual(t, "a block has no copy", slices.Contains(testmesh.CountCopies(nodes, stored...), 0), false)
		unservedCount := 0
		for _, holder := range nodes {
			for index, copyCount := range testmesh.CountCopies([]*testmesh.Node{holder}, stored...) {
				if copyCount > 0 && !f.isServed(holder, stored[index]) {
					unservedCount++
				}
			}
		}
		testmesh.RequireEqual(t, "copies that are not served by hash and by number", unservedCount, 0)
	})
}
