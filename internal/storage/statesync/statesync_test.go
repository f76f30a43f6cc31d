package statesync_test

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestPullFollowsEveryKindOfChange(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, hashes := mesh.StartNodes(2, nil), commitmenttest.GenerateHashes(1, testmesh.LongLedgerSize)
		for _, step := range []struct {
			name           string
			final, pending []ledger.Hash
		}{
			{"the first state", hashes[:100], hashes[100:140]},
			{"a renewal", hashes[:100], hashes[100:140]},
			{"one block", hashes[:101], hashes[101:141]},
			{"a reorganization", hashes[:101], commitmenttest.GenerateHashes(2, 40)},
			{"many tiles", hashes, nil},
		} {
			state := mesh.Signers.BuildState(t, step.final, step.pending)
			nodes[0].StoreRecords(state)
			time.Sleep(2 * time.Second)
			testmesh.RequireEqual(t, "version after "+step.name, nodes[1].FetchStatus().Version, wire.NewVersion(state.Version()))
		}
		testmesh.RequireEqual(t, "version of a new node", mesh.StartNodes(1, nil)[0].FetchStatus().Version, nodes[0].FetchStatus().Version)
	})
}

func TestCatchUpToleratesMinorityOfFalseVersions(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		hashes, table := commitmenttest.GenerateHashes(1, 100), mesh.NewTable()
		addPeer := func(state *commitment.State, delay time.Duration) wire.Contact {
			peer := mesh.StartPeer(testmesh.Script{OnStream: func(_ wire.Request, stream transport.Stream) {
				timing.Sleep(t.Context(), delay)
				_ = wire.WriteMessage(stream, &wire.State{Delta: state.BuildDelta(0).Encode()})
			}})
			table.RecordAnswer(peer.Contact, wire.Status{Version: wire.NewVersion(state.Version())}, time.Now())
			return peer.Contact
		}
		valid, forged := mesh.Signers.BuildState(t, hashes[:10], nil), commitmenttest.NewSigners(2).BuildState(t, hashes, nil)
		keeper, rejected := mesh.OpenArchive(store.MinCap, new(commitment.State)).Keeper, make(chan wire.Contact, 8)
		syncer := statesync.NewSyncer(keeper, mesh.Requester.Endpoint, mesh.Requester.Streams, table, func(peer wire.Contact, _ error) { rejected <- peer })
		testmesh.RequireEqual(t, "CatchUp without peers", syncer.CatchUp(t.Context()), false)

		forger := addPeer(forged, 0)
		addPeer(forged, time.Hour)
		testmesh.RequireEqual(t, "CatchUp without honest peers", syncer.CatchUp(t.Context()), false)
		testmesh.RequireEqual(t, "rejection count", len(rejected), 1)
		testmesh.RequireEqual(t, "rejected peer", <-rejected, forger)

		for range 3 {
			addPeer(valid, 0)
		}
		testmesh.RequireEqual(t, "CatchUp with an honest majority", syncer.CatchUp(t.Context()), true)
		testmesh.RequireEqual(t, "version", keeper.GetState().Version(), valid.Version())
	})
}

func TestKeeperPersistsReorganizationAndIgnoresOlderState(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		hashes := commitmenttest.GenerateHashes(1, 3)
		older, newer := mesh.Signers.BuildState(t, hashes[:1], hashes[1:2]), mesh.Signers.BuildState(t, hashes[:1], hashes[2:])
		archive := mesh.OpenArchive(store.MinCap, new(commitment.State))
		for _, state := range []*commitment.State{older, newer, older} {
			testmesh.RequireNoError(t, archive.Keeper.Apply(statesync.NewStateMessage(state, state.BuildDelta(0), archive.GetState().BaseRoot())))
			testmesh.RequireNoError(t, archive.Keeper.Persist())
		}
		reloaded := statesync.NewKeeper(mesh.Config.Policy(), archive.Store, nil)
		testmesh.RequireNoError(t, reloaded.Load())
		testmesh.RequireEqual(t, "stored version", reloaded.GetState().Version(), newer.Version())
	})
}
