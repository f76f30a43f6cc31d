package statesync_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// waitForVersions waits until each of nodes has leaseVersion and the checkpoint of state.
func waitForVersions(
	t *testing.T,
	timeout time.Duration,
	leaseVersion uint32,
	state *commitment.State,
	nodes ...*testmesh.Node,
) {
	t.Helper()
	testmesh.WaitUntil(t, timeout, "every node has the lease and the checkpoint", func() bool {
		return !slices.ContainsFunc(nodes, func(asked *testmesh.Node) bool {
			status := asked.FetchStatus()
			return status.LeaseVersion != leaseVersion || status.Version != wire.NewVersion(state.Version())
		})
	})
}

func TestLeaseSpreadsWithoutCheckpointAndSurvivesRestart(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, hashes := mesh.StartNodes(6, nil), commitmenttest.GenerateHashes(1, 10)
		state := mesh.Signers.BuildState(t, hashes, nil)
		nodes[0].StoreRecords(state)
		renewed := mesh.Signers.Renew(hashes, commitmenttest.DefaultExpiry).RotateRoots(2)
		lease := renewed.Network.Lease
		nodes[5].Stop()
		nodes[0].OfferLease(lease)
		waitForVersions(t, 2*time.Second, lease.Version, state, nodes[:5]...)

		foreign := commitmenttest.NewSigners(2).RotateRoots(3).RotateRoots(4).Network.Lease
		byRetiredRoots := mesh.Signers.RotateRoots(5).RotateRoots(6).Network.Lease
		for _, refused := range []*commitment.Lease{mesh.Config.Lease, foreign, byRetiredRoots} {
			testmesh.RequireEqual(t, "version after a refused lease", nodes[1].OfferLease(refused), lease.Version)
		}

		// A node with an old disk shows no lease version before it has its peers'.
		nodes[5].Start()
		var reply wire.GetReply
		for reply.Envelope.LeaseVersion == 0 {
			_ = mesh.Requester.Endpoint.Exchange(t.Context(), nodes[5].Contact, new(wire.Get), &reply)
		}
		testmesh.RequireEqual(t, "first version in a reply", reply.Envelope.LeaseVersion, lease.Version)
		for knownVersion, expected := range map[uint32][]byte{1: lease.Encode(), lease.Version: {}} {
			var served wire.LeaseReply
			nodes[5].Exchange(&wire.GetLease{KnownVersion: knownVersion}, &served)
			testmesh.RequireEqual(t, "served lease", served, wire.LeaseReply{Version: lease.Version, Encoded: expected})
		}

		for _, stopped := range nodes {
			stopped.Stop()
		}
		nodes[3].Start()
		time.Sleep(time.Second)
		waitForVersions(t, 0, lease.Version, state, nodes[3])
	})
}

func TestLeaseReplacesLongerStateOfLeakedKeys(t *testing.T) {
	hashes := commitmenttest.GenerateHashes(1, 300)
	for _, hasNewSigners := range []bool{true, false} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			nodes, current := mesh.StartNodes(4, nil), mesh.Signers.Renew(hashes, commitmenttest.DefaultExpiry)
			if hasNewSigners {
				current = mesh.Signers.Rotate(2)
			}
			forged := mesh.Signers.BuildState(t, commitmenttest.GenerateHashes(2, 900), nil)
			nodes[0].StoreRecords(forged)
			waitForVersions(t, 2*time.Second, 1, forged, nodes...)

			// A bridge offers the real state, whose version is lower than the forged one.
			nodes[0].OfferLease(current.Network.Lease)
			state := current.BuildState(t, hashes, nil)
			nodes[0].StoreRecords(state)
			waitForVersions(t, time.Minute, current.Network.Lease.Version, state, nodes...)
		})
	}
}

func TestRotationWithoutItsLeaseMovesOnlyNodesWithoutRootKeys(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		// The seed answers only for its lease, so the node cannot learn that from a status.
		var seedLease atomic.Pointer[commitment.Lease]
		seed := mesh.StartPeer(testmesh.Script{OnRequest: func(request *transport.Request) {
			if _, isMatch := request.Message.(*wire.GetState); isMatch {
				request.Reply(&wire.State{Lease: seedLease.Load().Encode()})
			}
		}})
		mesh.Config.SetPolicy(mesh.Config.Policy().WithoutLease())
		withoutRoots := mesh.StartNodes(4, nil)
		signers := commitmenttest.NewSigners(1)
		mesh.Config.SetPolicy(signers.Network.Policy())
		mesh.Config.Seeds = []network.Seed{
			network.Bootnode{PublicKey: seed.PublicKey, Address: seed.Address}.ConvertToSeed(),
		}
		withRoots := mesh.StartNodes(1, nil)[0]
		hashes := commitmenttest.GenerateHashes(1, 20)
		first := signers.BuildState(t, hashes[:10], nil)
		withoutRoots[0].StoreRecords(first)
		waitForVersions(t, 5*time.Second, 1, first, withRoots)

		successors := signers.Rotate(2)
		rotated := successors.BuildState(t, hashes, nil)
		withoutRoots[0].StoreRecords(rotated)
		waitForVersions(t, 5*time.Second, 0, rotated, withoutRoots...)
		time.Sleep(time.Minute)
		waitForVersions(t, 0, 1, first, withRoots)

		seedLease.Store(successors.Network.Lease)
		for range 12 {
			time.Sleep(15 * time.Second)
			rotated = successors.BuildState(t, hashes, nil)
			withoutRoots[0].StoreRecords(rotated)
		}
		waitForVersions(t, 5*time.Second, 2, rotated, withRoots)
		var reply wire.Rotations
		withRoots.Exchange(&wire.GetRotations{SetID: signers.Network.Policy().ComputeCurrentID()}, &reply)
		testmesh.RequireEqual(
			t,
			"served rotations",
			reply.Encoded,
			commitment.EncodeRotations(successors.Network.SignerRotations...),
		)
	})
}

func TestStoredStateOpensUnderEveryLease(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		hashes, first := commitmenttest.GenerateHashes(1, 20), mesh.Signers
		second := first.Rotate(2)
		for name, test := range map[string]struct {
			// The keeper has the file of writer, and takes a state of signers and then lease.
			writer, signers *commitmenttest.Signers
			lease           *commitment.Lease
			expectedVersion uint32
		}{
			"the lease is ahead of the state":      {first, first, second.Network.Lease, 2},
			"the state has the lease's signers":    {first, second, nil, 2},
			"a node without root keys has rotated": {first.WithoutLease(), second, nil, 1},
		} {
			nodeStore := mesh.OpenArchive(store.MinCap, new(commitment.State)).Store
			keeper := statesync.NewKeeper(test.writer.Network.Policy(), nodeStore, func(*commitment.State) {})
			for _, size := range []int{10, 20} {
				state := test.signers.BuildState(t, hashes[:size], nil)
				testmesh.RequireNoError(
					t,
					keeper.Apply(statesync.NewStateMessage(state, state.BuildDelta(0), commitment.Hash{})),
				)
				testmesh.RequireNoError(t, keeper.Persist())
			}
			testmesh.RequireNoError(t, keeper.AdoptLease(test.lease.Encode()))
			reloaded := statesync.NewKeeper(first.Network.Policy(), nodeStore, nil)
			testmesh.RequireNoError(t, reloaded.Load())
			testmesh.RequireEqual(t, "state if "+name, reloaded.GetState().Version(), keeper.GetState().Version())
			testmesh.RequireEqual(t, "lease if "+name, reloaded.GetLeaseVersion(), test.expectedVersion)
		}
	})
}

func TestNodeWithGrownTreeProvesBlocksUnderExpiredLease(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const blockCount, leasedCount = 12, 11
		holder := mesh.StartNodes(2, nil)[0]
		history := testmesh.NewLedger(t, mesh.Signers, testmesh.LongLedgerSize, blockCount, 100)
		holder.StoreRecords(history.State, history.Records...)
		expired := mesh.Signers.Renew(history.Hashes[:leasedCount], time.Now())
		anchor := content.TrustLeasedSigners(commitment.NewPolicyTracker(expired.Network.Policy(), nil), time.Now)
		for number, hash := range history.Hashes[:blockCount] {
			request, reply := &wire.Get{Hash: &hash}, new(wire.GetReply)
			holder.Exchange(request, reply)
			_, err := content.VerifyReply(anchor, request.Key(), &content.Reply{Envelope: reply.Envelope})
			if number < leasedCount {
				testmesh.RequireNoError(t, err)
			} else {
				testmesh.RequireError(t, err, commitment.ErrLeaseExpired)
			}
		}
	})
}
