package statesync_test

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// oldLedgerSize exceeds the hashes that a state has, so nodes cannot build their shards themselves.
const oldLedgerSize = 40 * commitment.TileSize

var (
	indexedHashes = commitmenttest.GenerateHashes(1, 2*oldLedgerSize)
	unknownHashes = commitmenttest.GenerateHashes(2, 4)
)

// countProvers returns how many of nodes prove that all of unknownHashes are absent from state.
func countProvers(t *testing.T, mesh *testmesh.Mesh, state *commitment.State, nodes ...*testmesh.Node) int {
	return len(slices.DeleteFunc(slices.Clone(nodes), func(asked *testmesh.Node) bool {
		return slices.ContainsFunc(unknownHashes, func(hash commitment.Hash) bool {
			request, reply := &wire.Get{Hash: &hash, AcceptsAbsenceProof: true}, new(wire.GetReply)
			if asked.Exchange(request, reply); len(reply.Envelope.AbsenceProof) == 0 {
				return true
			}
			evidence, err := content.VerifyEnvelope(content.TrustSigners(mesh.Signers.Network.Policy()), request.Key(), &reply.Envelope)
			testmesh.RequireNoError(t, err)
			return evidence.Checkpoint.Version() != state.Version()
		})
	}))
}

// offerShards reports whether recipient has taken all shards of the index of hashes.
func offerShards(t *testing.T, mesh *testmesh.Mesh, recipient *testmesh.Node, hashes []commitment.Hash) bool {
	var status wire.ShardStatus
	recipient.Exchange(new(wire.GetShards), &status)
	return statesync.OfferShards(t.Context(), mesh.Requester.Streams, recipient.Contact, commitmenttest.BuildIndex(hashes), status.Missing) == nil
}

func TestShardsSpreadFromOneNodeAndFollowTheLedger(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes := mesh.StartNodes(6, nil)
		var state *commitment.State
		publishState := func(size int) {
			state = mesh.Signers.BuildState(t, indexedHashes[:size], indexedHashes[size:size+8], indexedHashes[size+8])
			nodes[0].StoreRecords(state)
		}
		requireProvers := func(situation string, delay time.Duration, expected int) {
			t.Helper()
			time.Sleep(delay)
			testmesh.RequireEqual(t, "prover count "+situation, countProvers(t, mesh, state, nodes...), expected)
		}
		publishState(oldLedgerSize - 2)
		forged := commitmenttest.GenerateHashes(3, oldLedgerSize-2)
		testmesh.RequireEqual(t, "acceptance of forged shards", offerShards(t, mesh, nodes[0], forged), false)
		requireProvers("without shards", time.Second, 0)
		testmesh.RequireEqual(t, "acceptance of shards", offerShards(t, mesh, nodes[0], indexedHashes[:oldLedgerSize-2]), true)
		requireProvers("after one offer", 5*time.Second, 6)

		publishState(oldLedgerSize + 2)
		requireProvers("after a new tile", time.Second, 6)
		nodes = append(nodes, mesh.StartNodes(1, nil)...)
		requireProvers("after a join", 2*time.Second, 7)
		nodes[1].Stop()
		nodes[1].Start()
		requireProvers("after a restart", 5*time.Second, 7)

		mesh.Signers = mesh.Signers.Rotate(2)
		publishState(oldLedgerSize + 300)
		requireProvers("after a rotation", 3*time.Second, 7)
		nodes[1].Stop()
		publishState(3 * oldLedgerSize / 2)
		time.Sleep(3 * time.Second)
		publishState(2*oldLedgerSize - 10)
		time.Sleep(3 * time.Second)
		nodes[1].Start()
		requireProvers("after a long outage", 5*time.Second, 7)
	})
}

func TestStatementAndProofAreSentOnlyOnRequest(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		asked := mesh.StartNodes(2, nil)[0]
		asked.StoreRecords(mesh.Signers.BuildState(t, indexedHashes[:300], nil))
		time.Sleep(time.Minute)
		var state wire.State
		var reply wire.GetReply
		asked.Exchange(new(wire.GetState), &state)
		asked.Exchange(&wire.Get{Hash: &unknownHashes[0]}, &reply)
		testmesh.RequireEqual(t, "size of the optional fields", len(state.Statement)+len(state.ShardRoots)+len(reply.Envelope.AbsenceProof), 0)
		testmesh.RequireEqual(t, "availability", reply.Availability, wire.AvailabilityUnknown)
	})
}

type fixedNeighborhood struct{ depth int }

func (*fixedNeighborhood) GetPosition() uint64 { return 0x41 << 56 }
func (n *fixedNeighborhood) GetDepth() int     { return n.depth }

func TestSliceFollowsTheNeighborhoodWithinItsSizeLimit(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const blockCount = 16 * commitment.TileSize
		keeper, neighborhood := mesh.OpenArchive(testmesh.DefaultCap, mesh.Signers.BuildState(t, indexedHashes[:blockCount], nil)).Keeper, new(fixedNeighborhood)
		slice := statesync.NewSlice(keeper, neighborhood, blockCount*commitment.IndexEntrySize/64)
		for _, step := range []struct {
			depth    int
			expected []uint8
		}{{0, []uint8{0x41, 0x40, 0x43, 0x42}}, {8, []uint8{0x41, 0x40}}, {12, []uint8{0x41}}, {8, []uint8{0x41}}, {7, []uint8{0x41, 0x40}}} {
			neighborhood.depth = step.depth
			testmesh.RequireEqual(t, "held shards", slice.UpdateStatus().Held, step.expected)
		}
	})
}
