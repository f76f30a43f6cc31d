package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// newSparseFixture returns a ledger with the first blocksPerTile blocks of tileCount old tiles, which are pending in its initial state.
func newSparseFixture(t *testing.T, mesh *testmesh.Mesh, tileCount, blocksPerTile, dataSize int) *proofFixture {
	f := &proofFixture{Ledger: testmesh.NewLedger(t, mesh.Signers, tileCount*commitment.TileSize+jumpSize, 0, 0), t: t, mesh: mesh}
	for first := 0; first < tileCount*commitment.TileSize; first += commitment.TileSize {
		hashes, blocks := f.Hashes[first:][:commitment.TileSize], make([]ledger.Block, blocksPerTile)
		for offset := range blocks {
			blocks[offset] = testmesh.NewBlock(t, first+offset, dataSize)
			hashes[offset] = ledger.HashHeader(blocks[offset].Header)
		}
		for offset, block := range blocks {
			f.unproven = append(f.unproven, record.FromBlock(uint64(first+offset), block, nil))
			f.Records = append(f.Records, record.FromBlock(uint64(first+offset), block, commitment.ProveInTile(hashes, offset)))
		}
	}
	f.initial = mesh.Signers.BuildState(t, f.Hashes[:1], f.Hashes[1:min(tileCount*commitment.TileSize, commitment.MaxPendingCount)])
	f.State = mesh.Signers.BuildState(t, f.Hashes, nil)
	return f
}

// offerTiles publishes the first tileCount tiles to recipient, which may only retain them.
func (f *proofFixture) offerTiles(recipient *testmesh.Node, tileCount uint64) {
	for index := range tileCount {
		_, err := f.mesh.Requester.Offer(f.t.Context(), recipient.Contact, f.State, testmesh.NewItems(f.GetTile(index)), true)
		testmesh.RequireNoError(f.t, err)
	}
}

// isServedFromDisk stops all nodes, and reports whether the first one serves blocks after it has started beside a new, empty one.
func (f *proofFixture) isServedFromDisk(blocks []*record.Record) bool {
	for _, stopped := range f.mesh.Nodes {
		stopped.Stop()
	}
	f.mesh.Nodes[0].Start()
	f.mesh.StartNodes(1, nil)
	time.Sleep(5 * time.Second)
	return f.isServed(f.mesh.Nodes[0], blocks...)
}

// restartWithoutSpace restarts a node with the largest foreign file that its cap allows, so that every write fails.
func restartWithoutSpace(t *testing.T, full *testmesh.Node) {
	full.Stop()
	path := filepath.Join(full.Config.DataDirectory, "foreign")
	testmesh.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	for size := full.Config.Cap; ; size -= 4096 {
		testmesh.RequireNoError(t, os.Truncate(path, size))
		if opened, err := store.Open(store.Options{Directory: full.Config.DataDirectory, NetworkID: full.Config.Network.ID, Cap: full.Config.Cap}); err == nil {
			testmesh.RequireNoError(t, opened.Close())
			break
		}
	}
	full.Start()
}

// startBesideRetainer returns an empty node, and one that keeps up to 68 tiles in memory and stores nothing.
func (f *proofFixture) startBesideRetainer() (holder, retainer *testmesh.Node) {
	nodes := f.mesh.StartNodes(2, useMinCap)
	nodes[0].StoreRecords(f.State, f.Records[0])
	nodes[1].Config.Cap = 20_000_000
	restartWithoutSpace(f.t, nodes[1])
	time.Sleep(2 * time.Minute) // An empty node declines published tiles during its restoration.
	return nodes[0], nodes[1]
}

func TestPendingTileIsFetchedAfterRestart(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newSparseFixture(t, mesh, 1, 1, 10)
		holder, retainer := f.startBesideRetainer()
		holder.Stop()
		f.offerTiles(retainer, 1)
		holder.Start()
		time.Sleep(time.Minute)
		testmesh.RequireEqual(t, "the block is served", f.isServedFromDisk(f.Records), true)
	})
}

func TestHolderKeepsMoreTilesThanItCanRetainDurably(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const tileCount = 60
		f := newSparseFixture(t, mesh, tileCount, 1, 10)
		holder, retainer := f.startBesideRetainer()
		f.offerTiles(retainer, tileCount)
		holder.StoreRecords(f.State, f.Records...)
		time.Sleep(2 * time.Minute)
		testmesh.RequireEqual(t, "the blocks are served", f.isServedFromDisk(f.Records), true)
	})
}

// finalizeBlocks gives recipient a state of size final blocks, and waits for its effects.
func (f *proofFixture) finalizeBlocks(recipient *testmesh.Node, size int) {
	recipient.StoreRecords(f.mesh.Signers.BuildState(f.t, f.Hashes[:size], nil))
	time.Sleep(time.Minute)
}

func TestJumpKeepsTheHashesOfThePreviousState(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, f := mesh.StartNodes(2, useMinCap), newSparseFixture(t, mesh, 3, 1, 10)
		nodes[0].StoreRecords(f.initial, f.unproven...)
		restartWithoutSpace(t, nodes[0])
		f.finalizeBlocks(nodes[1], len(f.Hashes))
		testmesh.RequireEqual(t, "final blocks", nodes[0].FetchStatus().Version.Size, uint64(len(f.Hashes)))
		testmesh.RequireEqual(t, "the blocks are served", f.isServed(nodes[0], f.unproven...), true)
	})
}

const stalledTileCount = commitment.RecentTileCount

// fillWithoutReservation fills the store of holder as a release did that reserved no room for tiles,
// and then stores lastState. It returns the stored blocks.
func (f *proofFixture) fillWithoutReservation(holder *testmesh.Node, lastState *commitment.State) (stored []*record.Record) {
	opened := holder.OpenStore()
	archive := &replication.Archive{Store: opened, Keeper: statesync.NewKeeper(f.mesh.Config.Policy(), opened, func(*commitment.State) {})}
	storeState := func(state *commitment.State) {
		testmesh.RequireNoError(f.t, archive.Keeper.Apply(statesync.NewStateMessage(state, state.BuildDelta(0), commitment.Hash{})))
		testmesh.RequireNoError(f.t, archive.Keeper.Persist())
	}
	storeState(f.initial)
	for index, err := range archive.WriteRecords(f.unproven) {
		if err == nil {
			stored = append(stored, f.unproven[index])
		} else {
			testmesh.RequireError(f.t, err, store.ErrFull)
		}
	}
	testmesh.RequireEqual(f.t, "the store is full, with most tiles", len(stored) > len(f.unproven)/2 && len(stored) < len(f.unproven), true)
	storeState(lastState)
	testmesh.RequireNoError(f.t, opened.Close())
	return stored
}

// startWithoutReservation starts two nodes whose stores come from fillWithoutReservation.
func (f *proofFixture) startWithoutReservation(lastState *commitment.State) (holder *testmesh.Node, stored []*record.Record) {
	nodes := f.mesh.StartNodes(2, useMinCap)
	f.fillWithoutReservation(nodes[1], lastState)
	stored = f.fillWithoutReservation(nodes[0], lastState)
	restartTogether(nodes)
	return nodes[0], stored
}

func TestStoreFilledWithoutReservationStoresTilesAndState(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newSparseFixture(t, mesh, stalledTileCount, 3, 11_000)
		holder, stored := f.startWithoutReservation(f.initial)
		f.finalizeBlocks(holder, stalledTileCount*commitment.TileSize)
		_, offerErr := mesh.Requester.Offer(t.Context(), holder.Contact, f.State, nil, true)
		time.Sleep(time.Minute)
		testmesh.RequireEqual(t, "final blocks", holder.FetchStatus().Version.Size, uint64(len(f.Hashes)))
		testmesh.RequireEqual(t, "the blocks are served", f.isServed(holder, stored...), true)

		restartTogether(mesh.Nodes)
		_, _ = mesh.Requester.Offer(t.Context(), holder.Contact, f.State, nil, true)
		time.Sleep(time.Minute)
		testmesh.RequireEqual(t, "the blocks are served after a restart", f.isServed(holder, stored...), true)
		testmesh.RequireEqual(t, "the state was confirmed as durable", offerErr == nil, true)

		restartTogether(mesh.Nodes)
		f.finalizeBlocks(holder, len(f.Hashes))
		testmesh.RequireEqual(t, "the blocks are served from one disk", f.isServedFromDisk(stored), true)
	})
}

func TestStoreWithoutRoomKeepsRecoveredTiles(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newSparseFixture(t, mesh, stalledTileCount, 3, 11_000)
		holder, stored := f.startWithoutReservation(f.State)
		f.offerTiles(holder, stalledTileCount)
		time.Sleep(time.Minute)
		testmesh.RequireEqual(t, "the blocks are served", f.isServed(holder, stored...), true)
		testmesh.RequireEqual(t, "the blocks are served after a restart", f.isServedFromDisk(stored), true)
	})
}
